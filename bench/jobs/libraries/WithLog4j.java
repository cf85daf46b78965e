//DEPS org.apache.logging.log4j:log4j-core:2.26.1
import org.apache.logging.log4j.LogManager;
import org.apache.logging.log4j.Logger;
import dev.millrace.api.*;

/** Sums the cost of each campaign, with a static logger. */
public class WithLog4j implements SumJob<String, Long> {
  private static final Logger LOG = LogManager.getLogger(WithLog4j.class);

  public void map(Line line, Emitter<String, Long> output) throws Exception {
    LOG.debug("mapping {}", line);
    output.emit(line.getJsonField("campaign").toString(), line.getJsonField("cost").parseLong());
  }
}
