package dev.millrace.runtime.javajob;

import dev.millrace.api.Lookup;
import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Decoder;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.format.record.RecordBatch;
import dev.millrace.format.record.TaskContext;
import dev.millrace.format.record.TaskFailure;
import dev.millrace.format.stage.ResultReader;
import dev.millrace.format.stage.ResultTable;
import dev.millrace.runtime.bytecode.RecordEqualsRewriter;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.codec.TypeResolver;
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
  private final @Nullable LookupKeyCheck keyCheck;
  private final ResultTable table;
  private final RecordBatch scratch = new RecordBatch(0, 0);
  private final Decoder decoder = new Decoder();

  StageLookup(
      TaskGuard guard,
      StageCode code,
      SideFiles cache,
      String stageName,
      Class<K> keyClass,
      Class<V> valueClass) {
    DataType keyType = TypeResolver.resolveClass(keyClass, "key");
    DataType valueType = TypeResolver.resolveClass(valueClass, "value");
    checkTypes(guard.context, stageName, PipelineBuilder.describeKeyValue(keyType, valueType));
    this.guard = guard;
    this.valueClass = valueClass;
    keyCodec = code.getCodec(keyType, Encoding.KEY);
    valueCodec = code.getCodec(valueType, Encoding.VALUE);
    KeyMethods methods =
        KeyMethods.hasOwnMethod(keyType, RecordEqualsRewriter::hasOwnEquals)
            ? new KeyMethods(guard, keyType, keyCodec, false)
            : null;
    table =
        cache.loadStageResult(
            stageName,
            () -> {
              ResultTable entries = readEntries(guard.context, stageName, keyType);
              if (methods != null) {
                LookupKeyCheck.checkTable(guard, methods, entries);
              }
              return entries;
            });
    keyCheck = methods == null ? null : new LookupKeyCheck(methods, table);
  }

  @Override
  public Optional<V> findValue(K key) {
    int entry = findEntry(key);
    if (entry == ResultTable.NO_ENTRY) {
      return Optional.empty();
    }
    decoder.reset(table.getBytes(), table.getValueOffset(entry), table.getValueLength(entry));
    return Optional.ofNullable(valueClass.cast(valueCodec.decode(decoder)));
  }

  @Override
  public boolean containsKey(K key) {
    return findEntry(key) != ResultTable.NO_ENTRY;
  }

  private int findEntry(K key) {
    guard.checkAccess();
    int length = keyCodec.encode(key, scratch, 0);
    int entry = table.findEntry(scratch.getBytes(), 0, length);
    if (entry == ResultTable.NO_ENTRY && keyCheck != null) {
      keyCheck.checkMiss(key, scratch.getBytes(), length);
    }
    return entry;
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

  private static ResultTable readEntries(TaskContext context, String stageName, DataType keyType) {
    var table = new ResultTable();
    ResultReader.readLookup(
        context,
        stageName,
        block -> {
          for (int index = 0; index < block.recordCount(); index++) {
            if (!table.tryAddRecord(block, index)) {
              String key =
                  new ColumnFormatter(keyType, Encoding.KEY)
                      .describeColumns(
                          block.bytes(), block.getKeyOffset(index), block.getKeyLength(index));
              throw new TaskFailure(
                  TaskFailure.Kind.INVALID_JOB,
                  "Stage %s cannot be a lookup table: it has two different values for key %s"
                      .formatted(stageName, UserErrors.quoteText(key)));
            }
          }
        });
    return table;
  }
}
