package dev.millrace.cli.support;

import java.net.URISyntaxException;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.IVersionProvider;

/** The installation from which this process runs. */
public final class Distribution implements IVersionProvider {
  /** Returns the directory that holds {@code bin}, {@code lib} and {@code examples}. */
  public static Path getRootDirectory() {
    try {
      Path location =
          Path.of(Distribution.class.getProtectionDomain().getCodeSource().getLocation().toURI());
      // Tests and IDEs load classes from cli/target/classes or from a jar in cli/target.
      Path root =
          location.resolveSibling("").endsWith("lib")
              ? location.resolveSibling("..")
              : location.resolveSibling("millrace");
      return root.normalize();
    } catch (URISyntaxException e) {
      throw new IllegalStateException("the class path entry of the command line is not a URI", e);
    }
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
