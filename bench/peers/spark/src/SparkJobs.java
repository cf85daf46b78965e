import static org.apache.spark.sql.functions.col;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Scanner;
import org.apache.hadoop.fs.FileSystem;
import org.apache.spark.HashPartitioner;
import org.apache.spark.api.java.JavaPairRDD;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/** Runs one job in one Spark session, once for each output directory on stdin. */
public final class SparkJobs {
  private static final String SCHEMA =
      "event_id string, timestamp string, event_type string, campaign_id string, creative_id string,"
          + " publisher string, user_id string, country string, device string, cost_micros long,"
          + " page_url string, user_agent string";

  private SparkJobs() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    String jobName = args[0];
    String input = args[1];
    int partitionCount = Integer.parseInt(args[2]);
    SparkSession spark =
        SparkSession.builder()
            .appName(jobName)
            .config("spark.sql.shuffle.partitions", partitionCount)
            .config("spark.sql.session.timeZone", "UTC")
            .getOrCreate();
    // In local mode the tasks share this cached instance, so the output has no .crc files.
    FileSystem.getLocal(spark.sparkContext().hadoopConfiguration()).setWriteChecksum(false);
    var requests = new Scanner(System.in, StandardCharsets.UTF_8);
    System.out.println("ready");
    if (jobName.equals("queries")) {
      SparkQueries.serveRequests(spark);
    }
    while (requests.hasNextLine()) {
      String output = requests.nextLine();
      long startNanos = System.nanoTime();
      switch (jobName) {
        case "rdd-rollup" -> runRddRollup(readLines(spark, input), output, partitionCount);
        case "pipe-rollup" -> runPipeRollup(readLines(spark, input), output, partitionCount);
        case "tsv-rollup" ->
            runSqlRollup(
                spark.read().schema(SCHEMA).option("sep", "\t").option("quote", "").csv(input),
                output);
        case "csv-rollup" ->
            runSqlRollup(
                spark
                    .read()
                    .schema(SCHEMA)
                    .option("header", true)
                    .option("escape", "\"")
                    .csv(input),
                output);
        case "json-rollup" -> runSqlRollup(spark.read().schema(SCHEMA).json(input), output);
        case "parquet-rollup" -> runParquetRollup(spark.read().parquet(input), output);
        case "pipeline" -> runPipeline(spark, input, output);
        case "sql-regroup" -> runSqlRegroup(spark.read().text(input), output, partitionCount);
        case "rdd-regroup" -> runRddRegroup(readLines(spark, input), output, partitionCount);
        default -> throw new IllegalArgumentException("unknown job: " + jobName);
      }
      System.out.println("done " + (System.nanoTime() - startNanos) / 1e9);
      // The delay keeps the clean-up out of the job's CPU time. A GC makes Spark's ContextCleaner
      // delete the job's shuffle files.
      Thread.sleep(200);
      System.gc();
      Thread.sleep(500);
      System.out.println("ready");
    }
    spark.stop();
  }

  private static String buildFieldExpression(int fieldIndex) {
    return "substring_index(substring_index(value, '\\t', " + (fieldIndex + 1) + "), '\\t', -1)";
  }

  private static void runSqlRollup(Dataset<Row> events, String outputDirectory) {
    events.createOrReplaceTempView("events");
    events
        .sparkSession()
        .sql(
            """
        SELECT campaign_id, substring(timestamp, 1, 13) AS hour,
               count_if(event_type = 'impression') AS impressions,
               count_if(event_type = 'click') AS clicks, sum(cost_micros) AS cost_micros
        FROM events GROUP BY 1, 2""")
        .sortWithinPartitions("campaign_id", "hour")
        .selectExpr("concat_ws('\\t', campaign_id, hour, impressions, clicks, cost_micros)")
        .write()
        .text(outputDirectory);
  }

  /** Groups by an integer, which is faster than date_trunc, and formats only the results. */
  private static void runParquetRollup(Dataset<Row> events, String outputDirectory) {
    events.createOrReplaceTempView("events");
    events
        .sparkSession()
        .sql(
            """
        SELECT campaignId, unix_seconds(timestamp) DIV 3600 AS hour,
               count_if(eventType = 'impression') AS impressions,
               count_if(eventType = 'click') AS clicks, sum(costMicros) AS costMicros
        FROM events GROUP BY 1, 2""")
        .sortWithinPartitions("campaignId", "hour")
        .selectExpr(
            "concat_ws('\\t', campaignId, date_format(timestamp_seconds(hour * 3600),"
                + " \"yyyy-MM-dd'T'HH:mm:ss'Z'\"), impressions, clicks, costMicros)")
        .write()
        .text(outputDirectory);
  }

  /**
   * The join reuses the partitioning that removed the duplicates, so impressions are shuffled once,
   * as in examples/BillingPipeline.java.
   */
  private static void runPipeline(SparkSession spark, String input, String outputDirectory) {
    spark
        .read()
        .parquet(input + "/events")
        .selectExpr(
            "event_id", "unix_seconds(timestamp) DIV 3600 AS hour", "campaign_id", "cost_micros")
        .repartition(col("event_id"))
        .dropDuplicates("event_id")
        .createOrReplaceTempView("impressions");
    spark
        .read()
        .parquet(input + "/clicks")
        .dropDuplicates("event_id")
        .createOrReplaceTempView("clicks");
    spark.read().parquet(input + "/campaigns").createOrReplaceTempView("campaigns");
    Dataset<Row> hourly =
        spark
            .sql(
                """
        SELECT /*+ BROADCAST(campaigns), SHUFFLE_HASH(totals) */ advertiser, hour, count(*) AS impressions,
               sum(coalesce(click_count, 0)) AS clicks, sum(cost_micros + coalesce(click_cost, 0)) AS cost
        FROM impressions
        LEFT JOIN (SELECT impression_id, count(*) AS click_count, sum(cost_micros) AS click_cost
                   FROM clicks GROUP BY 1) totals ON event_id = impression_id
        JOIN campaigns USING (campaign_id) GROUP BY 1, 2""")
            .cache();
    String key =
        "advertiser, date_format(timestamp_seconds(hour * 3600), \"yyyy-MM-dd'T'HH:mm:ss'Z'\")";
    hourly
        .sortWithinPartitions("advertiser", "hour")
        .selectExpr("concat_ws('\\t', " + key + ", impressions, clicks, cost)")
        .write()
        .text(outputDirectory + "/hourly");
    hourly
        .orderBy(col("cost").desc(), col("advertiser"), col("hour"))
        .limit(100)
        .selectExpr("concat_ws('\\t', " + key + ", cost)")
        .write()
        .text(outputDirectory + "/top");
    hourly.unpersist(true);
  }

  static void runSqlRegroup(Dataset<Row> lines, String outputDirectory, int partitionCount) {
    lines
        .selectExpr(buildFieldExpression(6) + " AS user_id", "value")
        .repartition(partitionCount, col("user_id"))
        .sortWithinPartitions("user_id")
        .selectExpr("concat_ws('\\t', user_id, value)")
        .write()
        .text(outputDirectory);
  }

  static JavaRDD<String> readLines(SparkSession spark, String inputDirectory) {
    JavaRDD<String> lines =
        spark
            .sparkContext()
            .textFile(inputDirectory, Integer.getInteger("peers.splitCount", 1))
            .toJavaRDD();
    Integer mapCount = Integer.getInteger("peers.coalescedMapCount");
    return mapCount == null ? lines : lines.coalesce(mapCount);
  }

  private static void runRddRollup(
      JavaRDD<String> lines, String outputDirectory, int partitionCount) {
    saveTotals(lines.mapToPair(SparkJobs::parseRollupRecord), outputDirectory, partitionCount);
  }

  static void saveTotals(
      JavaPairRDD<String, long[]> increments, String outputDirectory, int partitionCount) {
    increments
        .reduceByKey(SparkJobs::addTotals, partitionCount)
        // Sorting the formatted lines sorts by key without a second shuffle.
        .mapPartitions(
            records -> {
              var outputLines = new ArrayList<String>();
              records.forEachRemaining(
                  record -> {
                    var line = new StringBuilder(record._1);
                    for (long total : record._2) {
                      line.append('\t').append(total);
                    }
                    outputLines.add(line.toString());
                  });
              outputLines.sort(null);
              return outputLines.iterator();
            })
        .saveAsTextFile(outputDirectory);
  }

  private static Tuple2<String, long[]> parseRollupRecord(String line) {
    int timestampOffset = skipFields(line, 0, 1);
    int typeOffset = skipFields(line, timestampOffset, 1);
    int campaignOffset = skipFields(line, typeOffset, 1);
    int creativeOffset = skipFields(line, campaignOffset, 1);
    int costOffset = skipFields(line, creativeOffset, 5);
    String key =
        line.substring(campaignOffset, creativeOffset)
            + line.substring(timestampOffset, timestampOffset + 13);
    long clickCount = line.startsWith("click", typeOffset) ? 1 : 0;
    long costMicros = Long.parseLong(line, costOffset, line.indexOf('\t', costOffset), 10);
    return new Tuple2<>(key, new long[] {1 - clickCount, clickCount, costMicros});
  }

  private static long[] addTotals(long[] totals, long[] increment) {
    for (int index = 0; index < totals.length; index++) {
      totals[index] += increment[index];
    }
    return totals;
  }

  /** Runs the streaming scripts, whose keys have two fields. */
  private static void runPipeRollup(
      JavaRDD<String> lines, String outputDirectory, int partitionCount) {
    String scripts = System.getProperty("peers.scripts");
    lines
        .pipe("python3 " + scripts + "/rollup_mapper.py")
        .mapToPair(
            row -> {
              int valueOffset = skipFields(row, 0, 2);
              return new Tuple2<>(row.substring(0, valueOffset), row.substring(valueOffset));
            })
        .repartitionAndSortWithinPartitions(new HashPartitioner(partitionCount))
        .map(record -> record._1 + record._2)
        .pipe("python3 " + scripts + "/rollup_reducer.py")
        .saveAsTextFile(outputDirectory);
  }

  private static void runRddRegroup(
      JavaRDD<String> lines, String outputDirectory, int partitionCount) {
    lines
        .mapToPair(
            line -> {
              int userOffset = skipFields(line, 0, 6);
              return new Tuple2<>(line.substring(userOffset, line.indexOf('\t', userOffset)), line);
            })
        .repartitionAndSortWithinPartitions(new HashPartitioner(partitionCount))
        .map(record -> record._1 + '\t' + record._2)
        .saveAsTextFile(outputDirectory);
  }

  static int skipFields(String line, int offset, int fieldCount) {
    for (int index = 0; index < fieldCount; index++) {
      offset = line.indexOf('\t', offset) + 1;
    }
    return offset;
  }
}
