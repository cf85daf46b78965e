import dev.millrace.api.*;
import java.nio.file.*;

/**
 * Sums each key's amounts, and then the even and the odd sums. The second stage waits for "gate".
 */
public class SumByParity implements Pipeline {
  record Total(@Sum long amount) {}

  @Override
  public void define(Graph graph) {
    Stage keys = graph.addStage("keys", ByKey.class, graph.getInput()).publish();
    graph.addStage("parities", ByParity.class, keys).setReducerCount(1).publish();
  }

  static class ByKey implements Mapper<Line, Text, Total> {
    @Override
    public void map(Line line, Emitter<Text, Total> output) {
      output.emit(line.getField(0), new Total(line.getField(1).parseLong()));
    }
  }

  static class ByParity implements Mapper<Total, Long, Total> {
    @Override
    public void setUp(JobContext context) throws Exception {
      while (!Files.exists(Path.of(context.getParameter("gate")))) {
        Thread.sleep(50);
      }
    }

    @Override
    public void map(Total total, Emitter<Long, Total> output) {
      output.emit(total.amount() % 2, total);
    }
  }
}
