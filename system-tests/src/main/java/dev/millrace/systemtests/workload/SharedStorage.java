package dev.millrace.systemtests.workload;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.millrace.systemtests.history.OutputSnapshot;
import dev.millrace.systemtests.history.OutputSnapshot.FileSummary;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.regex.Pattern;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.permission.FsPermission;

/**
 * A {@code file:} or {@code hdfs:} directory, accessed with Hadoop's client as a downstream
 * consumer would access it, and not with the product's storage code. Paths are relative to it.
 */
public final class SharedStorage implements AutoCloseable {
  private static final int WRITE_BUFFER_BYTES = 64 << 10;
  private static final Pattern ATTEMPT_STAMP = Pattern.compile("<(\\d+):([^>\n]*)>");

  /** The attributes that change when a file is rewritten. */
  public record FileVersion(long length, long modificationTimeMillis) {}

  private final String baseUri;
  private final FileSystem fileSystem;

  SharedStorage(String baseUri) throws IOException {
    // The client logs a stack trace for each replica that it skips on a killed DataNode.
    System.setProperty("org.slf4j.simpleLogger.log.org.apache.hadoop", "error");
    this.baseUri = baseUri;
    Configuration configuration = new Configuration();
    configuration.set("fs.file.impl", RawLocalFileSystem.class.getName()); // Lists .crc files too.
    configuration.setInt("dfs.client.socket-timeout", 10_000);
    fileSystem = FileSystem.newInstance(new Path(baseUri).toUri(), configuration);
  }

  public String resolveUri(String path) {
    return baseUri + "/" + path;
  }

  /** Creates a file whose HDFS blocks are synced as they are closed, so it survives power loss. */
  OutputStream createFile(String path) throws IOException {
    Path file = new Path(resolveUri(path));
    return fileSystem.create(
        file,
        FsPermission.createImmutable((short) 0644),
        EnumSet.of(CreateFlag.CREATE, CreateFlag.SYNC_BLOCK),
        WRITE_BUFFER_BYTES,
        fileSystem.getDefaultReplication(file),
        fileSystem.getDefaultBlockSize(file),
        null);
  }

  /** Returns the directory's entries, or nothing if it does not exist. */
  public Optional<SortedMap<String, FileVersion>> listDirectory(String path) throws IOException {
    SortedMap<String, FileVersion> entries = new TreeMap<>();
    try {
      for (FileStatus entry : fileSystem.listStatus(new Path(resolveUri(path)))) {
        entries.put(
            entry.getPath().getName(),
            new FileVersion(entry.getLen(), entry.getModificationTime()));
      }
    } catch (FileNotFoundException _) {
      return Optional.empty();
    }
    return Optional.of(entries);
  }

  /** Reads the listed entries. One that is no regular file, or has gone, gets an empty digest. */
  OutputSnapshot readOutput(String directory, SortedMap<String, FileVersion> listing)
      throws IOException {
    OutputSnapshot snapshot = new OutputSnapshot(new TreeMap<>(), new TreeMap<>());
    for (String name : listing.keySet()) {
      try (InputStream file = fileSystem.open(new Path(resolveUri(directory + "/" + name)))) {
        // ISO 8859-1 maps bytes to characters one to one, so string order is unsigned byte order.
        String content = new String(file.readAllBytes(), ISO_8859_1);
        snapshot.files().put(name, summarizeFile(removeStamps(content, snapshot.attemptsByMap())));
      } catch (FileNotFoundException _) {
        snapshot.files().put(name, new FileSummary("", 0, true));
      }
    }
    return snapshot;
  }

  private static String removeStamps(String content, Map<Integer, Set<String>> attemptsByMap) {
    return ATTEMPT_STAMP
        .matcher(content)
        .replaceAll(
            stamp -> {
              attemptsByMap
                  .computeIfAbsent(Integer.parseInt(stamp.group(1)), _ -> new TreeSet<>())
                  .add(stamp.group(2));
              return "<$1>";
            });
  }

  private static FileSummary summarizeFile(String content) {
    List<String> keys = content.lines().map(row -> row.split("\t", 2)[0]).toList();
    try {
      byte[] digest = MessageDigest.getInstance("SHA-256").digest(content.getBytes(ISO_8859_1));
      return new FileSummary(
          HexFormat.of().formatHex(digest),
          keys.size(),
          keys.stream().sorted().toList().equals(keys));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  @Override
  public void close() throws IOException {
    fileSystem.close();
  }
}
