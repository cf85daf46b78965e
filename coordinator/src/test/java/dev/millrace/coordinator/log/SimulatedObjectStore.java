package dev.millrace.coordinator.log;

import dev.millrace.storage.FileStatus;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.Permissions;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StorageOutput;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/**
 * Flat keys in memory, with S3's failures: a write may be lost, lose its reply, or take effect
 * again at any later time, and a listing is no snapshot. It calls {@code pause} before each step.
 */
final class SimulatedObjectStore implements ObjectStore {
  private final TreeMap<String, byte[]> objects = new TreeMap<>();
  private final List<Runnable> lateWrites = new ArrayList<>();
  private final Random random;
  private final Runnable pause;

  SimulatedObjectStore(Random random, Runnable pause) {
    this.random = random;
    this.pause = pause;
  }

  @Override
  public Optional<FileStatus> findStatus(StoragePath path) throws StorageException {
    startRequest();
    return Optional.ofNullable(objects.get(path.path())).map(_ -> describe(path));
  }

  @Override
  public List<FileStatus> listDirectory(StoragePath directory) throws StorageException {
    startRequest();
    String prefix = directory.path() + "/";
    List<FileStatus> entries = new ArrayList<>();
    for (String key = objects.higherKey(prefix); key != null && key.startsWith(prefix); ) {
      String name = key.substring(prefix.length()).split("/", 2)[0];
      entries.add(describe(directory.resolve(name)));
      if (random.nextInt(4) == 0) {
        pause.run();
      }
      key = objects.higherKey(key.equals(prefix + name) ? key : prefix + name + "/\uffff");
    }
    return entries;
  }

  @Override
  public byte[] readFile(StoragePath file) throws StorageException {
    startRequest();
    return Optional.ofNullable(objects.get(file.path()))
        .orElseThrow(() -> new PathNotFoundException(file));
  }

  @Override
  public void publishFile(StoragePath file, byte[] content) throws StorageException {
    startWrite(() -> objects.putIfAbsent(file.path(), content));
    boolean isNew = objects.putIfAbsent(file.path(), content) == null;
    finishWrite();
    if (!isNew) {
      throw new PathExistsException(file);
    }
  }

  @Override
  public void createMarker(StoragePath path) throws StorageException {
    try {
      publishFile(path, new byte[0]);
    } catch (PathExistsException _) {
      // As the interface demands.
    }
  }

  @Override
  public void deleteRecursively(StoragePath file) throws StorageException {
    startWrite(() -> objects.remove(file.path()));
    objects.remove(file.path());
    finishWrite();
  }

  @Override
  public InputStream openFile(StoragePath file, long offset) {
    throw new UnsupportedOperationException();
  }

  @Override
  public StorageOutput createFile(StoragePath file) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void transferFile(StoragePath source, StoragePath target) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void createPrivateDirectory(StoragePath directory) {}

  private void startRequest() throws StorageException {
    pause.run();
    if (!lateWrites.isEmpty() && random.nextInt(40) == 0) {
      lateWrites.remove(random.nextInt(lateWrites.size())).run();
    }
    failSometimes();
  }

  private void startWrite(Runnable write) throws StorageException {
    if (random.nextInt(10) == 0) {
      lateWrites.add(write);
    }
    startRequest();
  }

  private void finishWrite() throws StorageException {
    pause.run();
    failSometimes();
  }

  private void failSometimes() throws StorageException {
    if (random.nextInt(60) == 0) {
      throw new StorageUnavailableException("timeout", null);
    }
  }

  private static FileStatus describe(StoragePath path) {
    return new FileStatus(path, FileStatus.Kind.FILE, "", 0, 0, new Permissions("", "", 0, false));
  }
}
