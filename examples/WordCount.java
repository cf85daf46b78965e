import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.Line;
import dev.millrace.api.Output;

/** Counts the occurrences of each word between spaces or tabs. */
public class WordCount implements Job<String, Long> {
  @Override
  public void map(Line line, Emitter<String, Long> output) {
    for (String word : line.toString().replace('\t', ' ').split(" ")) {
      if (!word.isEmpty()) {
        output.emit(word, 1L);
      }
    }
  }

  @Override
  public void reduce(String word, Iterable<Long> counts, Output output) {
    long total = 0;
    for (long count : counts) {
      total += count;
    }
    output.write(total);
  }
}
