package dev.millrace.storage.hdfs;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;

/** Loads the Hadoop client without a NameNode, for a start-up cache or a warm-up. */
public final class HdfsTraining {
  private static final String HOST = "127.0.0.1";

  private HdfsTraining() {}

  /**
   * Makes a task's calls to a private server that closes each connection. Does nothing if {@code
   * environment} selects Kerberos, because a process logs in only once.
   */
  public static void exerciseClient(Map<String, String> environment) throws IOException {
    if (!HadoopConfigurations.loadSiteConfiguration(environment)
        .get("hadoop.security.authentication", "simple")
        .equals("simple")) {
      return;
    }
    try (var server = new ServerSocket(0, 1, InetAddress.ofLiteral(HOST))) {
      Thread.startVirtualThread(() -> closeConnections(server));
      StoragePath path = StoragePath.parse("hdfs://" + HOST + ":" + server.getLocalPort() + "/a");
      try (FileSystem storage = HdfsStorage.connect(path, environment)) {
        expectFailure(() -> storage.findStatus(path));
        expectFailure(() -> storage.openFile(path, 0).close());
        expectFailure(() -> storage.createFile(path).close());
      }
    }
  }

  private static void expectFailure(HdfsErrors.HadoopAction call) throws IOException {
    try {
      call.run();
    } catch (StorageException _) {
      return;
    }
    throw new IOException("an HDFS call succeeded without a NameNode");
  }

  private static void closeConnections(ServerSocket server) {
    try {
      while (true) {
        server.accept().close();
      }
    } catch (IOException _) {
      // The server was closed.
    }
  }
}
