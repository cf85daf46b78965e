import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.Text;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Lists, for each segment of a page URL's path, the publishers that use it. */
public class InvertedIndex implements Job<Text, String> {
  @Override
  public void map(Line line, Emitter<Text, String> output) {
    String publisher = line.getField(5).toString();
    var segments = line.getField(10).split('/');
    for (Text segment : segments.subList(3, segments.size())) {
      output.emit(segment, publisher);
    }
  }

  @Override
  public void combine(Text segment, Iterable<String> publishers, Consumer<String> output) {
    sortDistinct(publishers).forEach(output);
  }

  @Override
  public void reduce(Text segment, Iterable<String> publishers, Output output) {
    output.write(String.join(",", sortDistinct(publishers)));
  }

  private static Set<String> sortDistinct(Iterable<String> publishers) {
    Set<String> distinct = new TreeSet<>();
    publishers.forEach(distinct::add);
    return distinct;
  }
}
