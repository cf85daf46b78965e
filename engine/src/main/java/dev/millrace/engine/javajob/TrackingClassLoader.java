package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.InitializerHook;
import java.io.IOException;
import java.io.InputStream;
import java.net.URL;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.CodeSource;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;
import java.util.jar.Manifest;

/** Records the initial static state of each class that it defines, libraries included. */
final class TrackingClassLoader extends JobClassLoader implements Consumer<Class<?>> {
  final StaticState staticState = new StaticState();
  private final JarFile jarFile;

  TrackingClassLoader(Path jar) throws IOException {
    super(jar);
    jarFile = new JarFile(jar.toFile(), true, JarFile.OPEN_READ, Runtime.version());
  }

  /**
   * Called at the end of the initializer of {@code type}, by the code of {@link InitializerHook}.
   */
  @Override
  public void accept(Class<?> type) {
    staticState.addInitializedClass(type);
  }

  @Override
  Class<?> findJarClass(String name, String packageName) throws ClassNotFoundException {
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

  private Class<?> defineTrackedClass(String name, byte[] classFile, CodeSource source) {
    Optional<byte[]> instrumented = Optional.empty();
    try {
      instrumented = InitializerHook.instrumentClass(classFile, this);
    } catch (IllegalArgumentException _) {
      staticState.addUntrackedClass(name);
    }
    byte[] bytes = instrumented.orElse(classFile);
    Class<?> type = defineClass(name, bytes, 0, bytes.length, source);
    if (instrumented.isEmpty()) {
      staticState.addClassWithoutInitializer(type);
    }
    return type;
  }

  @Override
  public void close() throws IOException {
    try (jarFile) {
      super.close();
    }
  }
}
