import dev.millrace.api.Emitter;
import dev.millrace.api.GroupBy;
import dev.millrace.api.JobContext;
import dev.millrace.api.JoinMapper;
import dev.millrace.api.KeyValue;
import dev.millrace.api.Lookup;
import dev.millrace.api.Mapper;
import dev.millrace.api.Output;
import dev.millrace.api.Pipeline;
import dev.millrace.api.Reducer;
import dev.millrace.api.Sum;
import dev.millrace.api.Text;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

/**
 * A night's billing: removes duplicate events, joins clicks to impressions, looks up each
 * campaign's advertiser, totals each advertiser's hours and takes the 100 most expensive.
 *
 * <pre>
 * millrace run BillingPipeline.java --input impressions --named-input clicks=clicks \
 *     --named-input campaigns=campaigns.csv --output billing
 * </pre>
 */
public class BillingPipeline implements Pipeline {
  record Campaign(Text campaignId, Text advertiser) {}

  record Impression(Text eventId, Instant timestamp, Text campaignId, long costMicros) {}

  record Click(Text eventId, Text impressionId, long costMicros) {}

  /** What an impression or a click adds to the bill. Only an impression has a placement. */
  record Charge(Optional<Placement> placement, long costMicros) {}

  record Placement(Text campaignId, Instant hour) {}

  record BilledImpression(Placement placement, long clicks, long costMicros) {}

  record Key(Text advertiser, Instant hour) {}

  record Totals(@Sum long impressions, @Sum long clicks, @Sum long costMicros) {}

  record Rank(long negatedCost, Key key) {}

  record Ranked(Key key, long costMicros) {}

  @Override
  public void define(Graph graph) {
    Stage campaigns = graph.addStage("campaigns", Campaigns.class, graph.getInput("campaigns"));
    Stage clicks = graph.addStage("clicks", UniqueClicks.class, graph.getInput("clicks"));
    Stage billed =
        graph
            .addJoin("billed", Attribution.class, graph.getInput(), clicks)
            .setResultType(BilledImpression.class);
    Stage hourly = graph.addStage("hourly", Rollup.class, billed).addLookup(campaigns).publish();
    graph.addStage("top", Top.class, hourly).setReducerCount(1).publish();
  }

  static class Campaigns implements Mapper<Campaign, Text, Text> {
    @Override
    public void map(Campaign campaign, Emitter<Text, Text> output) {
      output.emit(campaign.campaignId(), campaign.advertiser());
    }
  }

  static class UniqueClicks implements Mapper<Click, Text, Click>, Reducer<Text, Click> {
    @Override
    public void map(Click click, Emitter<Text, Click> output) {
      output.emit(click.eventId(), click);
    }

    @Override
    public void reduce(Text eventId, Iterable<Click> copies, Output output) {
      output.write(copies.iterator().next());
    }
  }

  /** Groups by impression, so it also removes the duplicates of each. */
  static class Attribution
      implements JoinMapper<Impression, Click, Text, Charge>, Reducer<Text, Charge> {
    @Override
    public void mapLeft(Impression impression, Emitter<Text, Charge> output) {
      Instant hour = impression.timestamp().truncatedTo(ChronoUnit.HOURS);
      var placement = new Placement(impression.campaignId(), hour);
      output.emit(
          impression.eventId(), new Charge(Optional.of(placement), impression.costMicros()));
    }

    @Override
    public void mapRight(Click click, Emitter<Text, Charge> output) {
      output.emit(click.impressionId(), new Charge(Optional.empty(), click.costMicros()));
    }

    @Override
    public void reduce(Text impressionId, Iterable<Charge> charges, Output output) {
      Placement placement = null;
      long clicks = 0;
      long costMicros = 0;
      for (Charge charge : charges) {
        if (charge.placement().isEmpty()) {
          clicks++;
          costMicros += charge.costMicros();
        } else if (placement == null) {
          placement = charge.placement().get();
          costMicros += charge.costMicros();
        }
      }
      if (placement == null) {
        output.getCounter("clicks without an impression").add(clicks);
      } else {
        output.write(new BilledImpression(placement, clicks, costMicros));
      }
    }
  }

  static class Rollup implements Mapper<BilledImpression, Key, Totals> {
    private Lookup<Text, Text> advertisers;

    @Override
    public void setUp(JobContext context) {
      advertisers = context.loadLookup("campaigns", Text.class, Text.class);
    }

    @Override
    public void map(BilledImpression impression, Emitter<Key, Totals> output) {
      Placement placement = impression.placement();
      Text advertiser = advertisers.findValue(placement.campaignId()).orElseThrow();
      output.emit(
          new Key(advertiser, placement.hour()),
          new Totals(1, impression.clicks(), impression.costMicros()));
    }
  }

  /** Has one group, whose values arrive in the order of the rest of the key. */
  @GroupBy({})
  static class Top implements Mapper<KeyValue<Key, Totals>, Rank, Ranked>, Reducer<Rank, Ranked> {
    @Override
    public void map(KeyValue<Key, Totals> row, Emitter<Rank, Ranked> output) {
      long costMicros = row.value().costMicros();
      output.emit(new Rank(-costMicros, row.key()), new Ranked(row.key(), costMicros));
    }

    @Override
    public void reduce(Rank first, Iterable<Ranked> rows, Output output) {
      int count = 0;
      for (Ranked row : rows) {
        if (count++ == 100) {
          break;
        }
        output.write(row);
      }
    }
  }
}
