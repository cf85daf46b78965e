package dev.millrace.worker;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.millrace.protocol.config.ConfigException;
import dev.millrace.protocol.security.ClusterCertificate;
import dev.millrace.protocol.security.ClusterKeys;
import java.io.IOException;
import java.io.InputStream;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.lang.management.ManagementFactory;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * Receives the cluster secret on stdin, and keeps it from tasks, which run as the same OS user
 * ({@code journal/cluster-secret.md}).
 */
final class ProtectedSecret {
  static final String OPTION = "--secret-from-stdin";

  private static final int PR_SET_DUMPABLE = 4;

  private ProtectedSecret() {}

  /** Reads and closes stdin. {@code keyDirectory} supplies only the certificate. */
  static ClusterKeys readKeys(Path keyDirectory) throws IOException {
    requireUnreadableKeys(keyDirectory);
    requireAttachDisabled();
    denyProcessInspection();
    try (InputStream stdin = System.in) {
      return ClusterKeys.readSecret(stdin, "stdin", keyDirectory);
    }
  }

  private static void requireUnreadableKeys(Path keyDirectory) throws IOException {
    try (DirectoryStream<Path> files = Files.newDirectoryStream(keyDirectory)) {
      for (Path file : files) {
        if (Files.isReadable(file) && !file.endsWith(ClusterCertificate.CERTIFICATE_FILE_NAME)) {
          throw new ConfigException(
              "tasks could read %s as user %s; %s requires another owner for it"
                  .formatted(file, System.getProperty("user.name"), OPTION));
        }
      }
    }
  }

  /** The attach mechanism would let any process of this user request a heap dump. */
  private static void requireAttachDisabled() {
    var diagnostics = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    if (!diagnostics.getVMOption("DisableAttachMechanism").getValue().equals("true")) {
      throw new ConfigException(OPTION + " requires the JVM option -XX:+DisableAttachMechanism");
    }
  }

  /** Disables ptrace, core dumps and access to /proc/PID/mem and /proc/PID/fd; see prctl(2). */
  @SuppressWarnings("restricted")
  private static void denyProcessInspection() throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle prctl =
        linker.downcallHandle(
            linker
                .defaultLookup()
                .find("prctl")
                .orElseThrow(() -> new ConfigException(OPTION + " requires Linux")),
            FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG),
            Linker.Option.firstVariadicArg(1));
    int result;
    try {
      result = (int) prctl.invokeExact(PR_SET_DUMPABLE, 0L);
    } catch (Throwable e) {
      throw new IOException("cannot call prctl(PR_SET_DUMPABLE, 0)", e);
    }
    if (result != 0) {
      throw new IOException("prctl(PR_SET_DUMPABLE, 0) returned " + result);
    }
  }
}
