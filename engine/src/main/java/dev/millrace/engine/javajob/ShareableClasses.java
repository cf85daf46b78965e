package dev.millrace.engine.javajob;

import dev.millrace.api.Text;
import dev.millrace.engine.bytecode.ImmutableTypes;
import java.lang.annotation.Annotation;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Member;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.Currency;
import java.util.List;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;

/** The loaded classes whose instances a snapshot need not inspect. */
final class ShareableClasses {
  /** JDK types whose instances are immutable or, like a logger, belong to the whole JVM. */
  private static final List<Class<?>> SHAREABLE_TYPES =
      List.of(
          Annotation.class,
          Base64.Decoder.class,
          Base64.Encoder.class,
          Charset.class,
          Class.class,
          Currency.class,
          Enum.class,
          InetAddress.class,
          Level.class,
          Logger.class,
          Member.class,
          Path.class,
          System.Logger.class,
          URI.class,
          UUID.class,
          VarHandle.class);

  private static final ClassValue<Boolean> HAS_NO_TASK_STATE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type == Text.class || (type.getModule().isNamed() && isShareableJdkClass(type));
        }
      };

  private ShareableClasses() {}

  /** Returns whether nothing in an instance of the loaded class {@code type} can record a task. */
  static boolean hasNoTaskState(Class<?> type) {
    return HAS_NO_TASK_STATE.get(type);
  }

  private static boolean isShareableJdkClass(Class<?> type) {
    // Comparator.comparing hides its functions, but a comparator's contract fixes their results.
    return ImmutableTypes.isImmutableJdkClass(type.getName().replace('.', '/'))
        || type.getPackageName().startsWith("java.time")
        || (type.getPackageName().equals("java.util") && Comparator.class.isAssignableFrom(type))
        || SHAREABLE_TYPES.stream().anyMatch(shareable -> shareable.isAssignableFrom(type));
  }
}
