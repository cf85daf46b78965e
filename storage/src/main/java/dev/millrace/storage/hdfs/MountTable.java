package dev.millrace.storage.hdfs;

import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import java.net.URI;
import java.util.Map;
import java.util.TreeMap;
import org.apache.hadoop.conf.Configuration;

/**
 * The ViewFs links of one authority. Hadoop's clients apply them to {@code hdfs:} URIs if {@code
 * fs.hdfs.impl} names {@code ViewFileSystemOverloadScheme} or {@code ViewDistributedFileSystem}.
 */
final class MountTable {
  private static final String PREFIX = "fs.viewfs.mounttable.";
  private static final String LINK_PREFIX = "link.";

  private final TreeMap<StoragePath, String> targetsByMountPoint = new TreeMap<>();

  /** Reads the links of the file system at {@code uri} from the site's settings. */
  MountTable(Configuration site, URI uri) throws StorageException {
    if (!site.getTrimmed("fs.hdfs.impl", "").contains(".View")) {
      return;
    }
    if (site.get(PREFIX + "path") != null) {
      throw createUnsupportedError(PREFIX + "path");
    }
    boolean ignoresPort = site.getBoolean("fs.viewfs.ignore.port.in.mount.table.name", true);
    String tablePrefix = PREFIX + (ignoresPort ? uri.getHost() : uri.getAuthority()) + ".";
    var root = StoragePath.parse(uri + "/");
    for (Map.Entry<String, String> setting : site.getPropsWithPrefix(tablePrefix).entrySet()) {
      String key = setting.getKey();
      if (key.equals("linkFallback") || key.equals("linkMergeSlash")) {
        targetsByMountPoint.put(root, setting.getValue());
      } else if (key.startsWith(LINK_PREFIX)) {
        targetsByMountPoint.put(
            root.resolve(key.substring(LINK_PREFIX.length())), setting.getValue());
      } else if (key.startsWith("link")) {
        throw createUnsupportedError(tablePrefix + key);
      }
    }
  }

  /**
   * Returns the path that Hadoop's clients use for {@code path}. The result resolves to itself.
   *
   * @throws StorageException if no single such path exists
   */
  StoragePath resolvePath(StoragePath path) throws StorageException {
    for (StoragePath mountPoint : targetsByMountPoint.keySet()) {
      if (mountPoint.startsWith(path) && !mountPoint.equals(path)) {
        throw new StorageException(
            "%s holds the ViewFs mount point %s; name each mounted directory separately"
                .formatted(path, mountPoint.path()));
      }
    }
    StoragePath target = followLink(path);
    if (!followLink(target).equals(target)) {
      throw new StorageException(
          "The ViewFs mount table maps %s to %s, and maps that path again; let its links name"
                  .formatted(path, target)
              + " the NameNode by another authority");
    }
    return target;
  }

  /** Descending order visits a nested mount point before its ancestors. */
  private StoragePath followLink(StoragePath path) throws StorageException {
    for (Map.Entry<StoragePath, String> link : targetsByMountPoint.descendingMap().entrySet()) {
      if (path.startsWith(link.getKey())) {
        try {
          StoragePath target = StoragePath.parse(link.getValue().trim());
          if (target.isS3()) {
            throw new IllegalArgumentException("name the s3: URI itself");
          }
          return target.resolve(path.path().substring(link.getKey().path().length()));
        } catch (IllegalArgumentException e) {
          throw new StorageException(
              "The ViewFs mount table maps %s into %s: %s"
                  .formatted(path, link.getValue(), e.getMessage()),
              e);
        }
      }
    }
    return path;
  }

  private static StorageException createUnsupportedError(String key) {
    return new StorageException(
        "The ViewFs setting "
            + key
            + " is not supported; use link, linkFallback or linkMergeSlash in core-site.xml");
  }
}
