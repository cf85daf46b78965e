//DEPS com.google.protobuf:protobuf-java:4.36.2
import com.google.protobuf.Struct;
import com.google.protobuf.Value;
import dev.millrace.api.*;

/** Sums the cost of each campaign, after a round trip through protobuf. */
public class WithProtobuf implements SumJob<String, Long> {
  public void map(Line line, Emitter<String, Long> output) throws Exception {
    Value cost = Value.newBuilder().setNumberValue(line.getJsonField("cost").parseLong()).build();
    Struct event = Struct.parseFrom(Struct.newBuilder().putFields("cost", cost).build().toByteArray());
    output.emit(
        line.getJsonField("campaign").toString(), (long) event.getFieldsOrThrow("cost").getNumberValue());
  }
}
