package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.OwnClasses;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.Enumeration;
import java.util.jar.Manifest;
import org.jspecify.annotations.Nullable;

/**
 * Defines a part of a job's classes. The two subclasses delegate to each other, so that the job and
 * its libraries see one class path.
 */
abstract sealed class ClassPathLoader extends JobClassLoader
    permits LibraryClassLoader, TaskClassLoader {
  static {
    registerAsParallelCapable();
  }

  final JobClassPath classPath;

  ClassPathLoader(JobClassPath classPath) {
    super(classPath.jars);
    this.classPath = classPath;
  }

  /** Records that a library may have found an own class by its name, and may keep it. */
  abstract void bindLibraries();

  final Class<?> defineJobClass(String name, JobClassPath.Definition definition) {
    definition
        .registryChange()
        .ifPresent(
            change ->
                JdkRegistries.recordChange(change, this, classPath.ownClasses.contains(name)));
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
    return defineClass(name, classFile, 0, classFile.length, definition.source());
  }

  @Override
  public @Nullable URL getResource(String name) {
    return classPath.accessResources().getResource(name);
  }

  @Override
  public Enumeration<URL> getResources(String name) throws IOException {
    if (classPath.listsOwnProvider(name)) {
      bindLibraries();
    }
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
  }
}
