package dev.millrace.engine.javajob;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.util.Enumeration;
import org.jspecify.annotations.Nullable;

/** Defines private copies of the classes that a unit test's loader can load. */
final class ClassPathTrackingLoader extends TrackingClassLoader {
  private final ClassLoader testLoader;

  ClassPathTrackingLoader(ClassLoader testLoader) {
    this.testLoader = testLoader;
  }

  @Override
  Class<?> findJobClass(String name, String packageName) throws ClassNotFoundException {
    try (InputStream input = testLoader.getResourceAsStream(name.replace('.', '/') + ".class")) {
      if (input == null) {
        throw new ClassNotFoundException(name);
      }
      return defineTrackedClass(
          name,
          input.readAllBytes(),
          testLoader.loadClass(name).getProtectionDomain().getCodeSource());
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  @Override
  public @Nullable URL findResource(String name) {
    return testLoader.getResource(name);
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    return testLoader.getResources(name);
  }

  /** The inherited method would close the test's jars together with this loader. */
  @Override
  public @Nullable InputStream getResourceAsStream(String name) {
    return testLoader.getResourceAsStream(name);
  }
}
