package dev.millrace.runtime.javajob;

import dev.millrace.format.encoding.ColumnFormatter;
import dev.millrace.format.encoding.DataType;
import dev.millrace.format.encoding.Encoding;
import dev.millrace.runtime.codec.Codec;
import dev.millrace.runtime.codec.CodecGenerator;
import dev.millrace.runtime.codec.KeyPacker;
import dev.millrace.runtime.codec.KeyPackerGenerator;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The classes that are loaded and generated for one job class. Holds no data of any job. */
final class JobCode {
  final JobClass jobClass;

  /** Whether a line or a view of it may be used after the map call that received it. */
  final boolean mayRetainViews;

  final StageCode stageCode;

  final Codec keyCodec;
  final Codec valueCodec;

  private final Map<Encoding, Codec> referenceCodecs = new ConcurrentHashMap<>();
  final Map<Class<?>, Codec> outputCodecs = new ConcurrentHashMap<>();

  private @Nullable KeyPacker keyPacker;

  JobCode(JobClass jobClass, boolean mayRetainViews) {
    this.jobClass = jobClass;
    this.mayRetainViews = mayRetainViews;
    this.stageCode = new StageCode(jobClass, mayRetainViews);
    this.keyCodec = stageCode.getCodec(jobClass.keyType(), Encoding.KEY);
    this.valueCodec = stageCode.getCodec(jobClass.valueType(), Encoding.VALUE);
  }

  /** Returns the codec of the keys that a map emits, or for another encoding that of its values. */
  Codec getEmitCodec(Encoding encoding, boolean isReference) {
    DataType type = encoding == Encoding.KEY ? jobClass.keyType() : jobClass.valueType();
    return isReference
        ? referenceCodecs.computeIfAbsent(
            encoding, _ -> CodecGenerator.generateReferenceCodec(type, encoding))
        : stageCode.getCodec(type, encoding);
  }

  /** Returns null if the job's keys have no form as words. */
  synchronized @Nullable KeyPacker findKeyPacker() {
    if (keyPacker == null) {
      keyPacker =
          KeyPackerGenerator.generatePacker(
                  jobClass.keyType(),
                  getEmitCodec(Encoding.AGGREGATE, false),
                  jobClass.aggregates().getLaneCount())
              .orElse(null);
    }
    return keyPacker;
  }

  ColumnFormatter createKeyFormatter() {
    return new ColumnFormatter(jobClass.keyType(), Encoding.KEY);
  }
}
