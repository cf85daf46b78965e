package dev.millrace.engine.javajob;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.security.Provider;
import java.security.Security;
import java.util.Optional;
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
          | java/sql/DriverManager\\..*  # Its first use loads the drivers of one class loader.
          | java/time/zone/ZoneRulesProvider\\.registerProvider
          | java/util/logging/Logger\\.(addHandler|removeHandler|setFilter)
          | java/util/logging/LogManager\\.(reset|.*Configuration)
          | javax/management/MBeanServer\\.(registerMBean|createMBean)
          | javax/naming/spi/NamingManager\\.set.*
          | javax/security/auth/login/Configuration\\.setConfiguration
          | javax/sql/rowset/spi/SyncFactory\\.(set|register).*
          """,
          Pattern.COMMENTS);

  private static @Nullable String possibleChange;

  private JdkRegistries() {}

  /** Names a call with which a job may have changed this JVM for good. */
  public static synchronized Optional<String> findPossibleChange() {
    return Optional.ofNullable(possibleChange);
  }

  /** Inspects a class of a job before it is defined. */
  static void inspectClass(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member) {
        String name = member.owner().asInternalName() + "." + member.name().stringValue();
        if (MUTATORS.matcher(name).matches()) {
          recordPossibleChange(
              (model.thisClass().asInternalName() + " can call " + name).replace('/', '.'));
        }
      }
    }
  }

  /** A provider of a closed loader cannot load its classes, and would shadow the next task's. */
  static void removeSecurityProviders(ClassLoader loader) {
    if (findPossibleChange().isPresent()) { // Listing the providers initializes all of them.
      for (Provider provider : Security.getProviders()) {
        if (loader.equals(provider.getClass().getClassLoader())) {
          Security.removeProvider(provider.getName());
        }
      }
    }
  }

  private static synchronized void recordPossibleChange(String description) {
    if (possibleChange == null) {
      possibleChange = description;
      System.err.println(
          "Note: "
              + description
              + ", so a cluster starts a new JVM for each task, which is slower.");
    }
  }
}
