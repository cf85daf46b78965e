package dev.millrace.cli.compile;

import java.nio.file.Path;
import java.util.List;
import org.apache.commons.lang3.exception.ExceptionUtils;
import org.apache.maven.settings.building.SettingsBuildingException;
import org.eclipse.aether.RepositorySystem;
import org.eclipse.aether.RepositorySystemSession;
import org.eclipse.aether.artifact.DefaultArtifact;
import org.eclipse.aether.collection.CollectRequest;
import org.eclipse.aether.graph.Dependency;
import org.eclipse.aether.resolution.ArtifactResult;
import org.eclipse.aether.resolution.DependencyRequest;
import org.eclipse.aether.resolution.DependencyResolutionException;
import org.eclipse.aether.supplier.RepositorySystemSupplier;
import org.eclipse.aether.supplier.SessionBuilderSupplier;
import org.eclipse.aether.util.artifact.JavaScopes;
import org.eclipse.aether.util.filter.DependencyFilterUtils;
import org.eclipse.aether.util.repository.SimpleArtifactDescriptorPolicy;

/** Resolves Maven coordinates to local jars, as a Maven build of the same user would. */
final class DependencyResolver {
  private DependencyResolver() {}

  /**
   * Returns the run-time class path of {@code coordinates}.
   *
   * @param userDirectory Maven's directory with the user's settings, such as ~/.m2
   */
  static List<Path> resolveJars(List<String> coordinates, Path userDirectory)
      throws JobCompileException {
    try (RepositorySystem system = new RepositorySystemSupplier().get()) {
      var settings = new MavenSettings(userDirectory);
      RepositorySystemSession.SessionBuilder builder =
          new SessionBuilderSupplier(system)
              .get()
              .setSystemProperties(System.getProperties())
              // A missing POM would silently drop the artifact's own dependencies.
              .setArtifactDescriptorPolicy(new SimpleArtifactDescriptorPolicy(false, false));
      settings.configureSession(builder);
      try (var session = builder.build()) {
        var request = new CollectRequest();
        request.setRepositories(
            system.newResolutionRepositories(session, settings.listRepositories()));
        for (String coordinate : coordinates) {
          request.addDependency(
              new Dependency(new DefaultArtifact(coordinate), JavaScopes.COMPILE));
        }
        var filter = DependencyFilterUtils.classpathFilter(JavaScopes.RUNTIME);
        return system
            .resolveDependencies(session, new DependencyRequest(request, filter))
            .getArtifactResults()
            .stream()
            .map(ArtifactResult::getArtifact)
            .filter(artifact -> artifact.getExtension().equals("jar"))
            .map(artifact -> artifact.getPath())
            .toList();
      }
    } catch (DependencyResolutionException | SettingsBuildingException exception) {
      Throwable cause = ExceptionUtils.getRootCause(exception);
      throw new JobCompileException(
          "cannot resolve //DEPS: "
              + exception.getMessage()
              + (String.valueOf(exception.getMessage()).contains(String.valueOf(cause.getMessage()))
                  ? ""
                  : ": " + cause.getMessage()),
          exception);
    }
  }
}
