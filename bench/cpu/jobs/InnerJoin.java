import dev.millrace.api.*;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Optional;

/** Join.java, declaring that only the keys of clicks matter. */
public class InnerJoin implements Pipeline {
  record Impression(Text eventId, Text campaignId, Instant eventTime) {}
  record Click(Text impressionId, long costMicros) {}
  record Key(Text campaignId, Instant hour) {}
  record Side(Optional<Key> key, long costMicros) {}
  record Match(Key key, long costMicros) {}
  record Totals(@Sum long clicks, @Sum long costMicros) {}

  @Override
  public void define(Graph graph) {
    Stage matches = graph.addLeftJoin("matches", Matcher.class, graph.getInput("clicks"), graph.getInput()).setResultType(Match.class);
    graph.addStage("hourly", Rollup.class, matches).publish();
  }

  static class Matcher implements JoinMapper<Click, Impression, Text, Side>, Reducer<Text, Side> {
    @Override
    public void mapLeft(Click click, Emitter<Text, Side> output) {
      output.emit(click.impressionId(), new Side(Optional.empty(), click.costMicros()));
    }

    @Override
    public void mapRight(Impression impression, Emitter<Text, Side> output) {
      var key = new Key(impression.campaignId(), impression.eventTime().truncatedTo(ChronoUnit.HOURS));
      output.emit(impression.eventId(), new Side(Optional.of(key), 0));
    }

    @Override
    public void reduce(Text impressionId, Iterable<Side> sides, Output output) {
      var costs = new ArrayList<Long>();
      for (Side side : sides) {
        if (side.key().isEmpty()) {
          costs.add(side.costMicros());
        } else if (costs.isEmpty()) {
          return;
        } else {
          for (long cost : costs) {
            output.write(new Match(side.key().get(), cost));
          }
        }
      }
    }
  }

  static class Rollup implements Mapper<Match, Key, Totals> {
    @Override
    public void map(Match match, Emitter<Key, Totals> output) {
      output.emit(match.key(), new Totals(1, match.costMicros()));
    }
  }
}
