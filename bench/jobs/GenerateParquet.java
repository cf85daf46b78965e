import dev.millrace.api.Emitter;
import dev.millrace.api.Line;
import dev.millrace.api.Mapper;
import dev.millrace.api.Text;
import dev.millrace.cli.generate.Dataset;
import dev.millrace.cli.generate.EventFormat;
import dev.millrace.cli.generate.EventGenerator;
import java.time.Instant;
import java.util.List;

/**
 * Writes what LogsToParquet makes of generated events, without storing their text. Each input line
 * has the dataset's size in bytes, its file count and one file's index. Needs lib/millrace-cli.jar.
 */
public class GenerateParquet implements Mapper<Line, Void, GenerateParquet.Event> {
  record Event(Text eventId, Instant timestamp, Text eventType, Text campaignId, Text creativeId, Text publisher, Text userId, Text country, Text device, long costMicros, Text pageUrl, Text userAgent) {}

  @Override
  public void map(Line line, Emitter<Void, Event> output) {
    int fileCount = line.getField(1).parseInt();
    long eventsPerFile = Dataset.computeEventsPerFile(line.getField(0).parseLong(), fileCount);
    new EventGenerator(new Dataset(fileCount, eventsPerFile, Dataset.DEFAULT_CAMPAIGN_COUNT, Dataset.DEFAULT_SKEW, 42))
        .generateLines(line.getField(2).parseInt(), EventFormat.TSV, event -> output.emit(null, createEvent(Text.of(event).split('\t'))));
  }

  private static Event createEvent(List<Text> fields) {
    return new Event(fields.get(0), fields.get(1).parseInstant(), fields.get(2), fields.get(3), fields.get(4), fields.get(5), fields.get(6), fields.get(7), fields.get(8), fields.get(9).parseLong(), fields.get(10), fields.get(11));
  }
}
