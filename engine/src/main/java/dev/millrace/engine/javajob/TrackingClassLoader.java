package dev.millrace.engine.javajob;

import dev.millrace.engine.bytecode.InitializerHook;
import dev.millrace.engine.collection.OrderRewriter;
import java.io.IOException;
import java.net.URL;
import java.security.CodeSource;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Records the initial static state of each class that it defines, libraries included. */
abstract sealed class TrackingClassLoader extends JobClassLoader implements Consumer<Class<?>>
    permits JarTrackingLoader, ClassPathTrackingLoader {
  final StaticState staticState = new StaticState();

  TrackingClassLoader(URL... jars) {
    super(jars);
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
