package dev.millrace.engine.javajob;

import dev.millrace.api.Lookup;
import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.engine.codec.Codec;
import dev.millrace.engine.codec.ColumnFormatter;
import dev.millrace.engine.codec.DataType;
import dev.millrace.engine.codec.Decoder;
import dev.millrace.engine.codec.Encoding;
import dev.millrace.engine.codec.TypeResolver;
import dev.millrace.engine.pipeline.ResultReader;
import dev.millrace.engine.program.RecordBatch;
import dev.millrace.engine.program.ResultBlock;
import dev.millrace.engine.program.TaskContext;
import dev.millrace.engine.program.TaskFailure;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * One task's view of a stage's result. The tasks of an executor share the encoded entries, which
 * user code cannot reach and so cannot change.
 */
final class StageLookup<K, V> implements Lookup<K, V> {
  private final TaskGuard guard;
  private final Class<V> valueClass;
  private final Codec keyCodec;
  private final Codec valueCodec;
  private final Map<Text, byte[]> valuesByKey;
  private final RecordBatch scratch = new RecordBatch(0, 0);
  private final Decoder decoder = new Decoder();

  StageLookup(
      JobInstance instance,
      SideFiles cache,
      String stageName,
      Class<K> keyClass,
      Class<V> valueClass) {
    DataType keyType = TypeResolver.resolveClass(keyClass, "key");
    DataType valueType = TypeResolver.resolveClass(valueClass, "value");
    checkTypes(instance.context, stageName, PipelineBuilder.describeKeyValue(keyType, valueType));
    this.guard = instance.guard;
    this.valueClass = valueClass;
    keyCodec = instance.code.stageCode.getCodec(keyType, Encoding.KEY);
    valueCodec = instance.code.stageCode.getCodec(valueType, Encoding.VALUE);
    valuesByKey =
        cache.loadStageResult(stageName, () -> readEntries(instance.context, stageName, keyType));
  }

  @Override
  public Optional<V> findValue(K key) {
    byte[] value = findBytes(key);
    return value == null
        ? Optional.empty()
        : Optional.ofNullable(
            valueClass.cast(valueCodec.decode(decoder.reset(value, 0, value.length))));
  }

  @Override
  public boolean containsKey(K key) {
    return findBytes(key) != null;
  }

  private byte @Nullable [] findBytes(K key) {
    guard.checkAccess();
    int length = keyCodec.encode(key, scratch, 0);
    return valuesByKey.get(TextAccess.wrapBytes(scratch.getBytes(), 0, length));
  }

  private static void checkTypes(TaskContext context, String stageName, String requested) {
    String actual = context.getStage().findLookupType(stageName).orElse(null);
    if (actual == null) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "The job looks up stage " + stageName + ", so a pipeline must pass that to addLookup");
    }
    if (!actual.equals(requested)) {
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "The job looks up %s, but the result of stage %s is %s"
              .formatted(requested, stageName, actual));
    }
  }

  private static Map<Text, byte[]> readEntries(
      TaskContext context, String stageName, DataType keyType) {
    Map<Text, byte[]> valuesByKey = new HashMap<>();
    ResultReader.readLookup(
        context,
        stageName,
        block -> {
          for (int index = 0; index < block.recordCount(); index++) {
            addEntry(block, index, valuesByKey, stageName, keyType);
          }
        });
    return valuesByKey;
  }

  private static void addEntry(
      ResultBlock block,
      int index,
      Map<Text, byte[]> valuesByKey,
      String stageName,
      DataType keyType) {
    int valueOffset = block.getValueOffset(index);
    byte[] key = Arrays.copyOfRange(block.bytes(), block.getKeyOffset(index), valueOffset);
    byte[] value =
        Arrays.copyOfRange(block.bytes(), valueOffset, valueOffset + block.getValueLength(index));
    byte[] previous = valuesByKey.put(TextAccess.wrapBytes(key, 0, key.length), value);
    if (previous != null && !Arrays.equals(previous, value)) {
      String text = new ColumnFormatter(keyType, Encoding.KEY).describeColumns(key, 0, key.length);
      throw new TaskFailure(
          TaskFailure.Kind.INVALID_JOB,
          "Stage %s cannot be a lookup table: it has two different values for key %s"
              .formatted(stageName, UserErrors.quoteText(text)));
    }
  }
}
