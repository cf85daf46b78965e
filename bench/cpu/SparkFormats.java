import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;

/**
 * Times jobs/Rollup.java as Spark SQL on Avro or ORC, four times in one session. It first converts
 * the events if DIRECTORY/FORMAT is absent.
 *
 * <p>Usage: java -cp 'SPARK_JARS/*' SparkFormats.java PARQUET_EVENTS DIRECTORY avro|orc
 */
public class SparkFormats {
  public static void main(String[] arguments) {
    SparkSession spark =
        SparkSession.builder()
            .master("local[*]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.sql.ansi.enabled", false)
            .config("spark.sql.shuffle.partitions", 2 * Runtime.getRuntime().availableProcessors())
            .getOrCreate();
    String format = arguments[2].equals("avro") ? "org.apache.spark.sql.avro.AvroFileFormat" : "orc";
    String events = arguments[1] + "/" + arguments[2];
    if (!Files.exists(Path.of(events))) {
      spark.read().parquet(arguments[0]).write().format(format).save(events);
    }
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    for (int run = 0; run < 4; run++) {
      long startNanos = System.nanoTime();
      long startCpuNanos = system.getProcessCpuTime();
      spark.read().format(format).load(events).createOrReplaceTempView("events");
      spark
          .sql(
              "SELECT campaign_id, timestamp_seconds(hour * 3600), n, cost, highest FROM ("
                  + "SELECT campaign_id, unix_seconds(event_time) div 3600 hour, count(*) n, sum(price) cost,"
                  + " max(price) highest FROM events GROUP BY 1, 2)")
          .write()
          .mode("overwrite")
          .csv(events + "-rollup");
      System.out.printf(
          "spark %s: wall %.2f s, CPU %.2f s%n",
          arguments[2], (System.nanoTime() - startNanos) / 1e9, (system.getProcessCpuTime() - startCpuNanos) / 1e9);
    }
  }
}
