import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.count;
import static org.apache.spark.sql.functions.sum;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Scanner;
import org.apache.spark.api.java.JavaRDD;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;
import scala.Tuple2;

/**
 * Runs the jobs of {@code bench/run backlog} concurrently, each in its own pool. A request has the
 * tab-separated fields output, input, partition count, style, key fields, filter field and filter
 * prefix, and is answered with "done OUTPUT".
 */
final class SparkQueries {
  private SparkQueries() {}

  static void serveRequests(SparkSession spark) {
    var requests = new Scanner(System.in, StandardCharsets.UTF_8);
    while (requests.hasNextLine()) {
      String[] request = requests.nextLine().split("\t", -1);
      var thread =
          new Thread(
              () -> {
                spark.sparkContext().setLocalProperty("spark.scheduler.pool", request[0]);
                runRequest(spark, request);
                System.out.println("done " + request[0]);
                if (request[3].equals("REGROUP")) {
                  System.gc(); // Makes Spark's ContextCleaner delete the shuffle files.
                }
              });
      thread.setUncaughtExceptionHandler(
          (failedThread, failure) -> {
            failure.printStackTrace();
            System.exit(1);
          });
      thread.start();
    }
  }

  private static void runRequest(SparkSession spark, String[] request) {
    String output = request[0];
    String input = request[1];
    int partitionCount = Integer.parseInt(request[2]);
    if (request[3].equals("REGROUP")) {
      SparkJobs.runSqlRegroup(spark.read().text(input), output, partitionCount);
      return;
    }
    int[] keyFields =
        Arrays.stream(request[4].split(","))
            .filter(field -> !field.isEmpty())
            .mapToInt(Integer::parseInt)
            .toArray();
    int filterField = Integer.parseInt(request[5]);
    String prefix = request[6];
    if (request[3].equals("PARQUET")) {
      runParquetRollup(spark.read().parquet(input), keyFields, filterField, prefix, output);
      return;
    }
    JavaRDD<String> lines = SparkJobs.readLines(spark, input);
    if (!prefix.isEmpty()) {
      lines =
          lines.filter(line -> line.startsWith(prefix, SparkJobs.skipFields(line, 0, filterField)));
    }
    if (keyFields.length == 0) {
      lines.saveAsTextFile(output);
    } else {
      SparkJobs.saveTotals(
          lines.mapToPair(line -> parseRecord(line, keyFields)), output, partitionCount);
    }
  }

  private static Tuple2<String, long[]> parseRecord(String line, int[] keyFields) {
    var key = new StringBuilder();
    for (int field : keyFields) {
      int offset = SparkJobs.skipFields(line, 0, field);
      key.append(key.isEmpty() ? "" : "\t");
      if (field == 1) {
        key.append(line, offset + 11, offset + 13);
      } else {
        key.append(line, offset, line.indexOf('\t', offset));
      }
    }
    int costOffset = SparkJobs.skipFields(line, 0, 9);
    long cost = Long.parseLong(line, costOffset, line.indexOf('\t', costOffset), 10);
    return new Tuple2<>(key.toString(), new long[] {1, cost});
  }

  private static void runParquetRollup(
      Dataset<Row> events, int[] keyFields, int filterField, String prefix, String output) {
    String[] names = events.columns();
    Column[] keys =
        Arrays.stream(keyFields).mapToObj(field -> col(names[field])).toArray(Column[]::new);
    (prefix.isEmpty() ? events : events.where(col(names[filterField]).startsWith(prefix)))
        .groupBy(keys)
        .agg(count("*"), sum("costMicros"))
        .sortWithinPartitions(keys)
        .selectExpr("concat_ws('\\t', *)")
        .write()
        .text(output);
  }
}
