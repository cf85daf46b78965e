import dev.millrace.api.*;

/** Sums the cost of each campaign, without a library. */
public class NoLibrary implements SumJob<String, Long> {
  public void map(Line line, Emitter<String, Long> output) throws Exception {
    output.emit(line.getJsonField("campaign").toString(), line.getJsonField("cost").parseLong());
  }
}
