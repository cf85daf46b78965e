package dev.millrace.storage.log.object;

import dev.millrace.storage.ConcurrentCalls;
import dev.millrace.storage.FileStatus;
import dev.millrace.storage.ObjectStore;
import dev.millrace.storage.PathExistsException;
import dev.millrace.storage.PathNotFoundException;
import dev.millrace.storage.StorageException;
import dev.millrace.storage.StoragePath;
import dev.millrace.storage.StorageUnavailableException;
import dev.millrace.storage.log.BatchId;
import dev.millrace.storage.log.LogCorruptException;
import dev.millrace.storage.log.LogStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A log that needs only put-if-absent. A paused writer can create a deleted key again, so:
 *
 * <ol>
 *   <li>The floor, the oldest complete generation, is raised before anything below it is deleted.
 *   <li>A fence is never deleted, so the next write of its predecessor always fails.
 *   <li>Whoever has written a fence or read batches checks afterwards that the floor has not passed
 *       their generation.
 * </ol>
 *
 * <pre>
 * origin
 * floors/GENERATION-NONCE                    the highest is the floor
 * generations/GENERATION-NONCE/batch-INDEX
 * generations/GENERATION-NONCE/fence-INDEX   written before a batch that may be a fence
 * </pre>
 */
public final class ObjectLogStore implements LogStore {
  private static final Pattern GENERATION_NAME = Pattern.compile("([0-9]{18})-([0-9a-f]{16})");
  private static final String BATCH_PREFIX = "batch-";
  private static final String FENCE_PREFIX = "fence-";

  private final ObjectStore storage;
  private final StoragePath root;
  private final StoragePath origin;
  private final StoragePath floors;
  private final StoragePath generations;

  public ObjectLogStore(ObjectStore storage, StoragePath root) {
    this.storage = storage;
    this.root = root;
    origin = root.resolve("origin");
    floors = root.resolve("floors");
    generations = root.resolve("generations");
  }

  @Override
  public void createIfAbsent(BatchId start, byte[] firstBatch, byte[] originContent)
      throws StorageException {
    if (hasLog()) {
      return;
    }
    if (root.authority().endsWith("--x-s3")) { // See findFloor.
      throw new StorageException(root + " is in a directory bucket, whose listings have no order");
    }
    writeProbe(start.generationNonce());
    publishOrConfirm(getLocation(start), firstBatch);
    try {
      storage.publishFile(origin, originContent);
    } catch (PathExistsException _) {
      // Another coordinator has created the log.
    }
  }

  @Override
  public boolean hasLog() throws StorageException {
    return storage.exists(origin) || findFloor().isPresent();
  }

  @Override
  public void requireExistingLog() throws StorageException {
    if (!hasLog()) {
      throw new StorageUnavailableException(root + " no longer exists", null);
    }
  }

  @Override
  public void restrictAccess() {}

  /** Also refuses a server that ignores the condition, on which two leaders could both write. */
  @Override
  public void writeProbe(long nonce) throws StorageException {
    StoragePath file = root.resolve(".probe-" + HexFormat.of().toHexDigits(nonce));
    storage.createMarker(file);
    try {
      storage.publishFile(file, new byte[1]);
    } catch (PathExistsException _) {
      storage.deleteFile(file);
      return;
    }
    throw new StorageException(
        "The server of " + root + " ignores If-None-Match, so it cannot hold the log");
  }

  @Override
  public StoragePath getLocation(BatchId id) {
    return resolveGeneration(generations, id).resolve(BATCH_PREFIX + id.index());
  }

  @Override
  public BatchId findStart(OriginDecoder decoder) throws StorageException {
    Optional<BatchId> floor = findFloor();
    return floor.isPresent()
        ? floor.get()
        : decoder.decodeOrigin(origin, storage.readFile(origin)).getFirstBatch();
  }

  @Override
  public long findLastIndex(BatchId id) throws StorageException {
    return listIndexes(id, BATCH_PREFIX).stream().max(Comparator.naturalOrder()).orElse(-1L);
  }

  /** One GET. A look-up would also list the prefix of that name. */
  @Override
  public boolean hasBatch(BatchId id) throws StorageException {
    try {
      storage.readFile(getLocation(id));
      return true;
    } catch (PathNotFoundException _) {
      return false;
    }
  }

  @Override
  public Optional<byte[]> readBatch(BatchId id) throws StorageException {
    try {
      return Optional.of(storage.readFile(getLocation(id)));
    } catch (PathNotFoundException _) {
      requireGeneration(id);
      throw new LogCorruptException(getLocation(id), "is missing");
    }
  }

  /** A stale candidate's fence may have taken the key of a deleted batch before the seal. */
  @Override
  public void followSeal(BatchId seal, BatchId continuation) throws StorageException {
    requireGeneration(seal);
  }

  @Override
  public void requireGeneration(BatchId id) throws StorageException {
    if (isSuperseded(id)) {
      throw new PathNotFoundException(getLocation(id.getFirstBatch()));
    }
  }

  @Override
  public void publishFence(BatchId id, byte[] content) throws StorageException {
    storage.createMarker(resolveGeneration(generations, id).resolve(FENCE_PREFIX + id.index()));
    publishOrConfirm(getLocation(id), content);
  }

  @Override
  public boolean isSuperseded(BatchId id) throws StorageException {
    return findFloor().filter(floor -> floor.generation() > id.generation()).isPresent();
  }

  @Override
  public void publishBatch(BatchId id, byte[] content, boolean isInline) throws StorageException {
    publishOrConfirm(getLocation(id), content);
  }

  @Override
  public void createPendingGeneration(BatchId start) {}

  @Override
  public void publishPendingBatch(BatchId id, byte[] content, boolean isInline)
      throws StorageException {
    publishOrConfirm(getLocation(id), content);
  }

  @Override
  public void activateGeneration(BatchId seal, BatchId continuation) {}

  @Override
  public void deleteObsoleteGenerations(BatchId current) throws StorageException {
    storage.createMarker(resolveGeneration(floors, current));
    for (BatchId floor : listGenerations(floors)) {
      if (floor.generation() < current.generation()) {
        storage.deleteFile(resolveGeneration(floors, floor));
      }
    }
    for (BatchId start : listGenerations(generations)) {
      if (start.generation() <= current.generation() && !start.equals(current.getFirstBatch())) {
        // In this order, the second listing has the marker of every fence in the first.
        Set<Long> indexes = listIndexes(start, BATCH_PREFIX);
        indexes.removeAll(listIndexes(start, FENCE_PREFIX));
        StoragePath directory = resolveGeneration(generations, start);
        ConcurrentCalls.runForEach(
            directory,
            indexes.stream().sorted().toList(),
            index -> storage.deleteFile(directory.resolve(BATCH_PREFIX + index)));
      }
    }
  }

  @Override
  public boolean isCopyLossy() {
    return false;
  }

  @Override
  public void markEmptyBatch(BatchId id) {}

  @Override
  public boolean isMarkedEmpty(BatchId id) {
    return false;
  }

  private void publishOrConfirm(StoragePath file, byte[] content) throws StorageException {
    try {
      storage.publishFile(file, content);
    } catch (PathExistsException e) {
      // An earlier try may have succeeded and lost its reply.
      if (!Arrays.equals(storage.readFile(file), content)) {
        throw e;
      }
    }
  }

  /**
   * A listing ascends, and a floor is deleted only after a higher one exists. The result is thus at
   * least the floor at the start of the call, even if the listing is no snapshot.
   */
  private Optional<BatchId> findFloor() throws StorageException {
    return listGenerations(floors).stream().max(Comparator.comparingLong(BatchId::generation));
  }

  private List<BatchId> listGenerations(StoragePath directory) throws StorageException {
    List<BatchId> starts = new ArrayList<>();
    for (FileStatus entry : storage.listDirectory(directory)) {
      Matcher name = GENERATION_NAME.matcher(entry.path().getName());
      if (name.matches()) {
        long nonce = HexFormat.fromHexDigitsToLong(name.group(2));
        starts.add(new BatchId(Long.parseLong(name.group(1)), nonce, 0));
      }
    }
    return starts;
  }

  private Set<Long> listIndexes(BatchId id, String prefix) throws StorageException {
    Set<Long> indexes = new HashSet<>();
    for (FileStatus entry : storage.listDirectory(resolveGeneration(generations, id))) {
      String name = entry.path().getName();
      if (name.startsWith(prefix)) {
        indexes.add(Long.parseLong(name.substring(prefix.length())));
      }
    }
    return indexes;
  }

  private static StoragePath resolveGeneration(StoragePath directory, BatchId id) {
    return directory.resolve(
        String.format(Locale.ROOT, "%018d-%016x", id.generation(), id.generationNonce()));
  }
}
