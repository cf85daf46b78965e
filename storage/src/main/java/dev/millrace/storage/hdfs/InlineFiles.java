package dev.millrace.storage.hdfs;

import static dev.millrace.storage.hdfs.HdfsErrors.callHadoop;
import static dev.millrace.storage.hdfs.HdfsErrors.runHadoop;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileSystem;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.zip.Deflater;
import java.util.zip.DeflaterInputStream;
import java.util.zip.InflaterInputStream;
import org.apache.hadoop.hdfs.protocol.HdfsFileStatus;
import org.apache.hadoop.ipc.RemoteException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores content in the extended attributes of a directory, so that the NameNode's edit log makes
 * it durable and no DataNode is involved. docs/reference/log.md has the format. Thread-safe.
 */
final class InlineFiles {
  private static final Logger LOG = LoggerFactory.getLogger(InlineFiles.class);
  private static final String ATTRIBUTE_PREFIX = "user.millrace.v1.";

  // Within the defaults of dfs.namenode.fs-limits.max-xattr-size and max-xattrs-per-inode.
  private static final int ATTRIBUTE_BYTES = 16_000;
  private static final int ATTRIBUTES_PER_INODE = 32;

  /** These have no exception class of their own, and the one of safe mode also names XAttrs. */
  private static final Pattern REFUSAL =
      Pattern.compile(
          "Cannot add additional XAttr|The XAttr (is too big|operation has been rejected)");

  private final FileSystem storage;
  private final HdfsClient client;

  /** The smallest compressed length that the NameNode's settings do not allow. */
  private final AtomicInteger minRefusedBytes = new AtomicInteger(Integer.MAX_VALUE);

  InlineFiles(FileSystem storage, HdfsClient client) {
    this.storage = storage;
    this.client = client;
  }

  /** Returns false, and publishes nothing, if {@code content} must be stored in blocks. */
  boolean tryPublishFile(StoragePath file, byte[] content) throws StorageException {
    if (isInEncryptionZone(file.getParent())) {
      return false;
    }
    byte[] compressed = callHadoop(file, () -> compressBytes(content));
    if (compressed.length >= minRefusedBytes.get()) {
      return false;
    }
    StoragePath temporary = file.getParent().resolve(".temporary-" + UUID.randomUUID());
    int attributeCount = Math.ceilDiv(compressed.length, ATTRIBUTE_BYTES);
    storage.createDirectory(temporary);
    // The last inode is never full, which tells a reader that it is the last.
    ConcurrentCalls.runForEachIndex(
        temporary,
        attributeCount / ATTRIBUTES_PER_INODE,
        index -> storage.createDirectory(resolveInode(temporary, index + 1)));
    ConcurrentCalls.runForEachIndex(
        temporary,
        attributeCount,
        index -> runHadoop(temporary, () -> writeAttribute(temporary, compressed, index)));
    if (compressed.length >= minRefusedBytes.get()) {
      storage.deleteRecursively(temporary);
      return false;
    }
    try {
      storage.publishIfAbsent(temporary, file);
    } catch (PathExistsException e) {
      storage.deleteRecursively(temporary);
      throw e;
    }
    return true;
  }

  byte[] readFile(StoragePath file) throws StorageException {
    var compressed = new ByteArrayOutputStream();
    Map<String, byte[]> attributes = Map.of();
    for (int index = 0; ; index++) {
      if (index % ATTRIBUTES_PER_INODE == 0) {
        StoragePath inode = resolveInode(file, index / ATTRIBUTES_PER_INODE);
        attributes = callHadoop(inode, () -> client.getAttributes(inode.path()));
      }
      byte[] value = attributes.get(formatAttributeName(index));
      if (value == null) {
        break;
      }
      compressed.writeBytes(value);
    }
    if (compressed.size() == 0) {
      return new byte[0];
    }
    try (InputStream input =
        new InflaterInputStream(new ByteArrayInputStream(compressed.toByteArray()))) {
      return input.readAllBytes();
    } catch (IOException e) {
      throw new StorageException("The extended attributes of " + file + " are damaged", e);
    }
  }

  /** HDFS does not encrypt attributes. */
  private boolean isInEncryptionZone(StoragePath directory) throws StorageException {
    return callHadoop(
        directory,
        () -> client.findStatus(directory.path()).filter(HdfsFileStatus::isEncrypted).isPresent());
  }

  /** Lowers {@link #minRefusedBytes} if the NameNode's settings do not allow the attribute. */
  private void writeAttribute(StoragePath directory, byte[] compressed, int index)
      throws IOException {
    int start = index * ATTRIBUTE_BYTES;
    try {
      client.setAttribute(
          resolveInode(directory, index / ATTRIBUTES_PER_INODE).path(),
          formatAttributeName(index),
          Arrays.copyOfRange(
              compressed, start, Math.min(compressed.length, start + ATTRIBUTE_BYTES)));
    } catch (RemoteException e) {
      String reason = String.valueOf(e.getMessage()).lines().findFirst().orElse("");
      if (!REFUSAL.matcher(reason).lookingAt()) {
        throw e;
      }
      if (minRefusedBytes.getAndAccumulate(compressed.length, Math::min) == Integer.MAX_VALUE) {
        LOG.warn("Writes to {} will wait for DataNodes: {}", directory.getParent(), reason);
      }
    }
  }

  private static byte[] compressBytes(byte[] content) throws IOException {
    try (var deflater = new Deflater(Deflater.BEST_SPEED);
        var input = new DeflaterInputStream(new ByteArrayInputStream(content), deflater, 8 << 10)) {
      return input.readAllBytes();
    }
  }

  private static StoragePath resolveInode(StoragePath directory, int inodeIndex) {
    return inodeIndex == 0 ? directory : directory.resolve(Integer.toString(inodeIndex));
  }

  private static String formatAttributeName(int index) {
    return ATTRIBUTE_PREFIX + index % ATTRIBUTES_PER_INODE;
  }
}
