import dev.millrace.api.Emitter;
import dev.millrace.api.GroupBy;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.util.function.Consumer;

/** Counts each campaign's distinct users. They arrive sorted, so no set is held in memory. */
@GroupBy("campaignId")
public class DistinctUsers implements Job<DistinctUsers.Key, Text> {
  record Key(Text campaignId, Text userId) {}

  @Override
  public void map(Line line, Emitter<Key, Text> output) {
    Text userId = line.getField(6);
    output.emit(new Key(line.getField(3), userId), userId);
  }

  @Override
  public void combine(Key key, Iterable<Text> duplicates, Consumer<Text> output) {
    output.accept(key.userId());
  }

  @Override
  public void reduce(Key firstKey, Iterable<Text> userIds, Output output) {
    long userCount = 0;
    Text previous = null;
    for (Text userId : userIds) {
      userCount += userId.equals(previous) ? 0 : 1;
      previous = userId;
    }
    output.write(userCount);
  }
}
