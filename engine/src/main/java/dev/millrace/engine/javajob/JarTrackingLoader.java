package dev.millrace.engine.javajob;

import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/** Defines the classes of a submitted jar. */
final class JarTrackingLoader extends TrackingClassLoader {
  private final JarFile jarFile;

  JarTrackingLoader(Path jar) throws IOException {
    super(jar.toUri().toURL());
    jarFile = new JarFile(jar.toFile(), true, JarFile.OPEN_READ, Runtime.version());
  }

  @Override
  Class<?> findJobClass(String name, String packageName) throws ClassNotFoundException {
    JarEntry entry = jarFile.getJarEntry(name.replace('.', '/') + ".class");
    if (entry == null) {
      throw new ClassNotFoundException(name);
    }
    try (InputStream input = jarFile.getInputStream(entry)) {
      URL jarUrl = getURLs()[0];
      Manifest manifest = jarFile.getManifest();
      if (manifest != null && getDefinedPackage(packageName) == null) {
        definePackage(packageName, manifest, jarUrl);
      }
      return defineTrackedClass(
          name, input.readAllBytes(), new CodeSource(jarUrl, (CodeSigner[]) null));
    } catch (IOException exception) {
      throw new ClassNotFoundException(name, exception);
    }
  }

  @Override
  public void close() throws IOException {
    try (jarFile) {
      super.close();
    }
  }
}
