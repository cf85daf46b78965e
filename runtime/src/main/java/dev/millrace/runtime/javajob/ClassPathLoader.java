package dev.millrace.runtime.javajob;

import dev.millrace.runtime.bytecode.LoaderBoundServices;
import dev.millrace.runtime.bytecode.OwnClasses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.Enumeration;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/** Defines one copy of a job's own classes and of its libraries. */
final class ClassPathLoader extends JobClassLoader {
  static {
    registerAsParallelCapable();
  }

  private final JobClassPath classPath;
  final StaticState staticState;

  /** Whether a class that this loader has defined uses a socket class of the JDK. */
  volatile boolean mayOpenSockets;

  ClassPathLoader(JobClassPath classPath) {
    super(classPath.jars);
    this.classPath = classPath;
    staticState = new StaticState(classPath);
  }

  @Override
  Class<?> findJobClass(String name) throws ClassNotFoundException {
    JobClassPath.Definition definition = classPath.readDefinition(name);
    definition
        .registryChange()
        .ifPresent(
            change ->
                JdkRegistries.recordChange(change, this, classPath.ownClasses.contains(name)));
    definition.reloadCause().ifPresent(staticState::addReloadCause);
    if (definition.mayOpenSockets()) {
      mayOpenSockets = true;
    }
    String packageName = OwnClasses.getPackageName(name);
    Manifest manifest = definition.manifest();
    if (manifest != null && getDefinedPackage(packageName) == null) {
      try {
        definePackage(packageName, manifest, definition.source().getLocation());
      } catch (IllegalArgumentException _) {
        // Another thread has defined the package meanwhile.
      }
    }
    byte[] classFile = definition.classFile();
    Class<?> type = defineClass(name, classFile, 0, classFile.length, definition.source());
    if (definition.hasPureInitializer()) {
      staticState.addPureClass(type);
    }
    return type;
  }

  @Override
  public @Nullable URL getResource(String name) {
    return classPath.accessResources().getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    return classPath.accessResources().getResources(name);
  }

  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    return classPath.accessResources().getResourceAsStream(name);
  }

  /** Leaves the jars open, because they belong to {@link #classPath}. */
  @Override
  public void close() {
    JdkRegistries.releaseLoader(this);
    LoaderBoundServices.deregisterDrivers(this);
  }

  @Override
  boolean isLibraryClass(String name) {
    return !classPath.ownClasses.contains(name);
  }
}
