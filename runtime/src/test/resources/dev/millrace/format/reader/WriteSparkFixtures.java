import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.apache.spark.sql.SparkSession;

/** Writes spark.avro and spark.orc with Spark 4.3: java -cp 'SPARK_JARS/*' FILE DIRECTORY. */
public class WriteSparkFixtures {
  public static void main(String[] arguments) throws Exception {
    SparkSession spark =
        SparkSession.builder()
            .master("local[1]")
            .config("spark.ui.enabled", false)
            .config("spark.driver.host", "127.0.0.1")
            .config("spark.sql.session.timeZone", "UTC")
            .config("spark.hadoop.avro.mapred.sync.interval", 20_000)
            .getOrCreate();
    var rows =
        spark.sql(
            """
            SELECT id, if(id % 3 = 0, null, concat('é', id % 5)) name, id % 2 = 0 is_even,
              cast(id / 4 AS float) ratio, cast(id * 0.25 - 9 AS decimal(9, 2)) price,
              cast(1e21BD + id * 0.5 AS decimal(30, 3)) total, date_add(date '1969-12-30', cast(id AS int)) day,
              timestamp_micros(id * 1500001 - 1000000) time, cast(timestamp_seconds(id) AS timestamp_ntz) local_time,
              if(id % 4 = 3, null, slice(array(id, null, 7L), 1, cast(id % 4 AS int))) tags,
              if(id % 5 = 0, null, named_struct('city', cast(id AS string), 'unread', 1.5D)) geo,
              map('k', id) counts, make_dt_interval(1) span
            FROM range(0, 2500, 1, 1)""");
    for (var format :
        Map.of("avro", "org.apache.spark.sql.avro.AvroFileFormat", "orc", "orc").entrySet()) {
      Path directory = Files.createTempDirectory("fixture").resolve("rows");
      rows.drop(format.getKey().equals("avro") ? "span" : "")
          .write()
          .format(format.getValue())
          .option("orc.stripe.row.count", 1100)
          .save(directory.toString());
      try (var files = Files.newDirectoryStream(directory, "part-*")) {
        Files.move(files.iterator().next(), Path.of(arguments[0], "spark." + format.getKey()));
      }
    }
  }
}
