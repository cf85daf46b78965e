package dev.millrace.cli.submit;

import dev.millrace.cli.support.CommandException;
import dev.millrace.cli.support.ExitCode;
import dev.millrace.table.catalog.CatalogSettings;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine.Option;

/** The options that define Iceberg catalogs for one job. */
public final class CatalogOptions {
  @Option(
      names = "--catalog",
      paramLabel = "NAME=URI",
      description = "An Iceberg catalog: the URL of a REST catalog, or jdbc:sqlite:FILE.")
  private List<String> catalogs = new ArrayList<>();

  @Option(
      names = "--catalog-option",
      paramLabel = "NAME.KEY=VALUE",
      description =
          "An option of a catalog, such as lake.token=env:VARIABLE or lake.warehouse=URI.")
  private List<String> options = new ArrayList<>();

  PreparedProgram addToProgram(PreparedProgram program) {
    Map<String, String> settings = new TreeMap<>(program.settings());
    settings.putAll(parseSettings());
    return new PreparedProgram(program.name(), settings, program.parameters(), program.artifacts());
  }

  /** No error quotes a value, which may be a secret. */
  public Map<String, String> parseSettings() {
    Map<String, String> settings = new TreeMap<>();
    catalogs.forEach(text -> addSetting(settings, "--catalog needs NAME=URI", text, ".uri"));
    options.forEach(
        text -> addSetting(settings, "--catalog-option needs NAME.KEY=VALUE", text, ""));
    return settings;
  }

  private static void addSetting(
      Map<String, String> settings, String usage, String text, String keySuffix) {
    String[] parts = text.split("=", 2);
    if (parts.length < 2 || !parts[0].matches("[\\w.-]+")) {
      throw new CommandException(ExitCode.USAGE, usage);
    }
    String key = CatalogSettings.PREFIX + parts[0] + keySuffix;
    String value = parts[1].startsWith("env:") ? System.getenv(parts[1].substring(4)) : parts[1];
    if (value == null) {
      throw new CommandException(ExitCode.USAGE, "the variable for " + key + " is not set");
    }
    if (value.startsWith(CatalogSettings.SQLITE_PREFIX)) {
      Path file = Path.of(value.substring(CatalogSettings.SQLITE_PREFIX.length()));
      value = CatalogSettings.SQLITE_PREFIX + file.toAbsolutePath();
    }
    try {
      CatalogSettings.checkJobSetting(key, value);
    } catch (IllegalArgumentException e) {
      throw new CommandException(ExitCode.USAGE, e.getMessage(), e);
    }
    settings.put(key, value);
  }
}
