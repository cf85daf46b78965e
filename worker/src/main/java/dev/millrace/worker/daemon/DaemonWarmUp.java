package dev.millrace.worker.daemon;

import dev.millrace.shuffle.disk.LocalFiles;
import dev.millrace.storage.hdfs.HdfsTraining;
import dev.millrace.worker.executor.ExecutorTraining;
import dev.millrace.worker.process.ExecutorLauncher;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the code of merges and uploads before maps saturate the disk, when each page of a jar would
 * wait behind their reads. See {@code journal/decisions/recovery-on-machines.md}.
 */
final class DaemonWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(DaemonWarmUp.class);

  private static final String MAPPED_JARS_GLOB = "{hadoop-client,millrace,protobuf}-*.jar";

  /** Keeps the pages resident of the classes that only a real NameNode's replies load. */
  private final List<ByteBuffer> mappedJars = new ArrayList<>();

  /** Has files in {@code directory} only during this call. */
  void loadCode(Path directory) {
    try {
      LocalFiles.deleteRecursively(directory);
      mapJars();
      ExecutorTraining.exerciseMerge(directory);
      HdfsTraining.exerciseClient(System.getenv());
      ExecutorTraining.exerciseMerge(directory); // Lets the compiler finish.
    } catch (IOException | RuntimeException | LinkageError e) {
      LOG.debug("The warm-up failed, so the first job's replicas are written later", e);
    }
  }

  private void mapJars() throws IOException {
    Path jarDirectory = ExecutorLauncher.listProgramPaths().getLast().getParent();
    try (DirectoryStream<Path> jars = Files.newDirectoryStream(jarDirectory, MAPPED_JARS_GLOB)) {
      for (Path jar : jars) {
        try (FileChannel channel = FileChannel.open(jar)) {
          mappedJars.add(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()).load());
        }
      }
    }
  }
}
