package dev.millrace.cli.support;

import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import picocli.CommandLine.IVersionProvider;

/** The installation from which this process runs. */
public final class Distribution implements IVersionProvider {
  /** Returns the directory that holds {@code bin}, {@code lib} and {@code examples}. */
  public static Path getRootDirectory() {
    Path location = findClassPathEntry(Distribution.class);
    // Tests and IDEs load classes from cli/target/classes or from a jar in cli/target.
    Path root =
        location.resolveSibling("").endsWith("lib")
            ? location.resolveSibling("..")
            : location.resolveSibling("millrace");
    return root.normalize();
  }

  /**
   * Returns the jar or directory that holds {@code type}. Its {@code CodeSource} has no location if
   * the start-up cache was created under another path.
   */
  public static Path findClassPathEntry(Class<?> type) {
    String resourceName = "/" + type.getName().replace('.', '/') + ".class";
    String url = Objects.requireNonNull(type.getResource(resourceName)).toString();
    String entryUrl = url.substring(0, url.length() - resourceName.length());
    return Path.of(URI.create(entryUrl.replaceFirst("^jar:(.*)!$", "$1")));
  }

  /** Returns the path of a program of this JDK, such as {@code java}. */
  public static String getJdkProgram(String name) {
    return Path.of(System.getProperty("java.home"), "bin", name).toString();
  }

  /** Returns a builder that runs {@code bin/millrace} with {@code arguments} on this JDK. */
  public static ProcessBuilder createLauncherBuilder(List<String> arguments) {
    var builder = new ProcessBuilder(getRootDirectory().resolve("bin/millrace").toString());
    builder.command().addAll(arguments);
    builder.environment().put("MILLRACE_JAVA_HOME", System.getProperty("java.home"));
    return builder;
  }

  @Override
  public String[] getVersion() {
    return new String[] {
      "millrace " + Distribution.class.getPackage().getImplementationVersion(),
      "Java " + Runtime.version() + " in " + System.getProperty("java.home")
    };
  }
}
