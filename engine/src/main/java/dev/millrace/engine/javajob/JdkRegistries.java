package dev.millrace.engine.javajob;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.security.Provider;
import java.security.Security;
import java.util.Map;
import java.util.Optional;
import java.util.WeakHashMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Detects job code that can change a JVM-wide registry or default of the JDK. Several of these can
 * be neither read nor reset, so only a new JVM isolates later tasks from them. Thread-safe.
 */
public final class JdkRegistries {
  /** System properties, the locale, the time zone, stdout and stderr are reset for each task. */
  private static final Pattern MUTATORS =
      Pattern.compile(
          """
          java/io/ObjectInputFilter\\$Config\\.set.*
          | java/lang/System\\.setIn
          | java/lang/Thread\\.setDefaultUncaughtExceptionHandler
          | javax?/net/.*\\.set(Default.*|FollowRedirects|FileNameMap|SocketFactory|.*(Impl|Handler)Factory)
          | java/rmi/server/RMISocketFactory\\.set.*
          | java/security/Security\\.(add|insert|remove|set).*
          | java/sql/DriverManager\\.(set|register|deregister).*
          | java/time/zone/ZoneRulesProvider\\.registerProvider
          | java/util/logging/Logger\\.(addHandler|removeHandler|setFilter)
          | java/util/logging/LogManager\\.(reset|.*Configuration)
          | javax/management/MBeanServer\\.(registerMBean|createMBean)
          | javax/naming/spi/NamingManager\\.set.*
          | javax/security/auth/login/Configuration\\.setConfiguration
          | javax/sql/rowset/spi/SyncFactory\\.(set|register).*
          """,
          Pattern.COMMENTS);

  /** Weak, so that a process which runs many jobs can unload their classes. */
  private static final Map<ClassLoader, String> CALLS_BY_LOADER = new WeakHashMap<>();

  private static @Nullable String jobChange;
  private static @Nullable String taskChange;

  private JdkRegistries() {}

  /** Names a call after which this JVM may run only tasks of the job that could make it. */
  public static synchronized Optional<String> findChangeByJob() {
    return Optional.ofNullable(jobChange);
  }

  /**
   * Names a call after which this JVM should run no further task, because the call is in a job's
   * own class or in a discarded library.
   */
  public static synchronized Optional<String> findChangeByTask() {
    return Optional.ofNullable(taskChange);
  }

  /** Describes a call in {@code classFile} that can change a registry. */
  static Optional<String> findMutatorCall(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        String name = member.owner().asInternalName() + "." + member.name().stringValue();
        if (name.startsWith("java") && MUTATORS.matcher(name).matches()) {
          return Optional.of(
              (model.thisClass().asInternalName() + " can call " + name).replace('/', '.'));
        }
      }
    }
    return Optional.empty();
  }

  /** Records that {@code loader} defines a class with {@code call}. */
  static synchronized void recordChange(String call, ClassLoader loader, boolean isOwnClass) {
    CALLS_BY_LOADER.put(loader, call);
    jobChange = call;
    if (isOwnClass && taskChange == null) {
      taskChange = call;
      System.err.println(
          "Note: " + call + ", so a cluster starts a new JVM for each task, which is slower.");
    }
  }

  /** Removes the security providers of a closed loader, which would shadow the next task's. */
  static void releaseLoader(ClassLoader loader) {
    synchronized (JdkRegistries.class) {
      String call = CALLS_BY_LOADER.remove(loader);
      if (call != null) {
        taskChange = call;
      } else if (jobChange == null) {
        return; // Listing the providers initializes all of them.
      }
    }
    for (Provider provider : Security.getProviders()) {
      if (loader.equals(provider.getClass().getClassLoader())) {
        Security.removeProvider(provider.getName());
      }
    }
  }
}
