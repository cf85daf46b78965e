package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.InitializerHook;
import dev.millrace.engine.collection.OrderRewriter;
import java.io.IOException;
import java.net.URL;
import java.security.CodeSource;
import java.util.Enumeration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records the initial static state of each class that it defines, libraries included. */
abstract sealed class TrackingClassLoader extends JobClassLoader implements Consumer<Class<?>>
    permits JarTrackingLoader, ClassPathTrackingLoader {
  final StaticState staticState = new StaticState();

  /** Set by each search for a class or resource in the jar. */
  final AtomicBoolean hasRead = new AtomicBoolean();

  TrackingClassLoader(URL... jars) {
    super(jars);
  }

  @Override
  protected Class<?> findClass(String name) throws ClassNotFoundException {
    hasRead.set(true);
    return super.findClass(name);
  }

  @Override
  public @Nullable URL findResource(String name) {
    hasRead.set(true);
    return super.findResource(name);
  }

  @Override
  public Enumeration<URL> findResources(String name) throws IOException {
    hasRead.set(true);
    return super.findResources(name);
  }

  /**
   * Called at the end of the initializer of {@code type}, by the code of {@link InitializerHook}.
   */
  @Override
  public void accept(Class<?> type) {
    staticState.addInitializedClass(type);
  }

  final Class<?> defineTrackedClass(String name, byte[] classFile, @Nullable CodeSource source) {
    Optional<byte[]> instrumented = Optional.empty();
    byte[] rewritten = classFile;
    try {
      JdkRegistries.inspectClass(classFile);
      rewritten = OrderRewriter.rewriteClass(classFile);
      instrumented = InitializerHook.instrumentClass(rewritten, this);
    } catch (IllegalArgumentException _) {
      staticState.addUntrackedClass(name);
    }
    byte[] bytes = instrumented.orElse(rewritten);
    Class<?> type = defineClass(name, bytes, 0, bytes.length, source);
    if (instrumented.isEmpty()) {
      staticState.addClassWithoutInitializer(type);
    }
    return type;
  }

  @Override
  public void close() throws IOException {
    JdkRegistries.removeSecurityProviders(this);
    super.close();
  }
}
