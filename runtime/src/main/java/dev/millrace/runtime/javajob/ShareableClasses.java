package dev.millrace.runtime.javajob;

import dev.millrace.api.Text;
import dev.millrace.runtime.bytecode.ClassCache;
import dev.millrace.runtime.bytecode.ImmutableTypes;
import java.lang.annotation.Annotation;
import java.lang.invoke.VarHandle;
import java.lang.reflect.Member;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.time.InstantSource;
import java.time.format.DateTimeFormatterBuilder;
import java.util.Arrays;
import java.util.Base64;
import java.util.Currency;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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

  /**
   * Types of libraries that fill caches, which no result reveals: a logger, which its library would
   * return to a reloaded class too, and the immutable descriptors of generated protobuf classes.
   */
  private static final Set<String> SHAREABLE_LIBRARY_TYPES =
      Set.of(
          "com.google.protobuf.Descriptors$GenericDescriptor",
          "com.google.protobuf.GeneratedMessage$FieldAccessorTable",
          "com.google.protobuf.GeneratedMessageV3$FieldAccessorTable",
          "org.apache.commons.logging.Log",
          "org.apache.logging.log4j.Logger",
          "org.slf4j.Logger");

  private static final ClassValue<Boolean> HAS_NO_TASK_STATE =
      new ClassCache<>(
          type ->
              type == Text.class
                  || (type.getModule().isNamed()
                      ? isShareableJdkClass(type)
                      : isShareableLibraryClass(type)));

  private ShareableClasses() {}

  /** Returns whether nothing in an instance of the loaded class {@code type} can record a task. */
  static boolean hasNoTaskState(Class<?> type) {
    return HAS_NO_TASK_STATE.get(type);
  }

  private static boolean isShareableJdkClass(Class<?> type) {
    return ImmutableTypes.isImmutableJdkClass(type.getName().replace('.', '/'))
        || isImmutableTimeClass(type)
        || SHAREABLE_TYPES.stream().anyMatch(shareable -> shareable.isAssignableFrom(type));
  }

  /** A lambda or a clock may wrap an object of the job. */
  private static boolean isImmutableTimeClass(Class<?> type) {
    return type.getPackageName().startsWith("java.time")
        && !type.isHidden()
        && Stream.of(DateTimeFormatterBuilder.class, InstantSource.class, Throwable.class)
            .noneMatch(mutable -> mutable.isAssignableFrom(type));
  }

  private static boolean isShareableLibraryClass(@Nullable Class<?> type) {
    return type != null
        && type.getClassLoader() instanceof JobClassLoader loader
        && loader.isLibraryClass(type.getName())
        && (SHAREABLE_LIBRARY_TYPES.contains(type.getName())
            || isShareableLibraryClass(type.getSuperclass())
            || Arrays.stream(type.getInterfaces())
                .anyMatch(ShareableClasses::isShareableLibraryClass));
  }
}
