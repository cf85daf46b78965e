import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.sql.Statement;

/** The input and the equivalent of examples/BillingPipeline.java. */
final class DuckDbBilling {
  private static final int CAMPAIGN_COUNT = 20_000;
  private static final int IMPRESSIONS_PER_CLICK = 20;

  private DuckDbBilling() {}

  /**
   * Writes a day of impressions in time order. Campaigns follow Zipf's law, and one event in 50 is
   * replaced by a copy of a random other.
   */
  static void generateInput(
      Statement statement, long impressionCount, long seed, int fileCount, Path directory)
      throws IOException, SQLException {
    statement.execute("SET preserve_insertion_order = true");
    // hash(a, b) mixes its arguments too weakly to serve as a generator.
    statement.execute(
        "CREATE MACRO draw(i, stream) AS hash(xor(hash(i), hash(stream + " + seed + ")))");
    statement.execute(
        "CREATE MACRO repeat_some(i, n) AS if(draw(i, 0) % 50 = 0, (draw(i, 1) % n)::BIGINT, i)");
    statement.execute("CREATE MACRO impression_id(i) AS printf('%016x', draw(i, 2))");
    long clickCount = impressionCount / IMPRESSIONS_PER_CLICK;
    for (int index = 0; index < fileCount; index++) {
      writeParquet(
          statement,
          """
          SELECT impression_id(j) AS event_id,
                 TIMESTAMPTZ '2027-01-07 00:00:00Z' + to_milliseconds(j * 86400000 // %1$d) AS "timestamp",
                 printf('c%%07d', pow(%2$d, draw(j, 3) %% 1000000 / 1e6)::INT) AS campaign_id,
                 (draw(j, 4) %% 5000)::BIGINT AS cost_micros
          FROM (SELECT repeat_some(i, %1$d) AS j FROM range(%3$d, %4$d) t(i))"""
              .formatted(
                  impressionCount,
                  CAMPAIGN_COUNT,
                  impressionCount * index / fileCount,
                  impressionCount * (index + 1) / fileCount),
          directory.resolve("events/" + index + ".parquet"));
      writeParquet(
          statement,
          """
          SELECT printf('%%016x', draw(j, 5)) AS event_id,
                 impression_id((draw(j, 6) %% %1$d)::BIGINT) AS impression_id,
                 (draw(j, 7) %% 500000)::BIGINT AS cost_micros
          FROM (SELECT repeat_some(i, %2$d) AS j FROM range(%3$d, %4$d) t(i))"""
              .formatted(
                  impressionCount,
                  clickCount,
                  clickCount * index / fileCount,
                  clickCount * (index + 1) / fileCount),
          directory.resolve("clicks/" + index + ".parquet"));
    }
    writeParquet(
        statement,
        "SELECT printf('c%07d', i) AS campaign_id, printf('advertiser%04d', draw(i, 8) % 2000) AS advertiser"
            + (" FROM range(" + (CAMPAIGN_COUNT + 1) + ") t(i)"),
        directory.resolve("campaigns/0.parquet"));
  }

  static void runPipeline(Statement statement, String input, Path output)
      throws IOException, SQLException {
    statement.execute(
        """
        CREATE TABLE results AS
        WITH impressions AS (SELECT DISTINCT ON (event_id) * FROM read_parquet(%s)),
        clicks AS (SELECT impression_id, count(*) AS click_count, sum(cost_micros)::BIGINT AS click_cost
                   FROM (SELECT DISTINCT ON (event_id) * FROM read_parquet(%s)) GROUP BY 1)
        SELECT advertiser, strftime(make_timestamp(hour_index * 3600000000), '%%Y-%%m-%%dT%%H:00:00Z') AS hour,
               impression_count, click_count, cost_micros
        FROM (SELECT advertiser, epoch_us("timestamp") // 3600000000 AS hour_index, count(*) AS impression_count,
                     sum(coalesce(click_count, 0))::BIGINT AS click_count,
                     sum(cost_micros + coalesce(click_cost, 0))::BIGINT AS cost_micros
              FROM impressions LEFT JOIN clicks ON event_id = impression_id
              JOIN read_parquet(%s) USING (campaign_id) GROUP BY 1, 2)"""
            .formatted(
                DuckDbJobs.quoteLiteral(input + "/events/*"),
                DuckDbJobs.quoteLiteral(input + "/clicks/*"),
                DuckDbJobs.quoteLiteral(input + "/campaigns/*")));
    copyRows(
        statement,
        "FROM results ORDER BY 1, 2",
        output.resolve("hourly/part-00000"),
        DuckDbJobs.CSV_OPTIONS);
    copyRows(
        statement,
        "SELECT advertiser, hour, cost_micros FROM results ORDER BY 3 DESC, 1, 2 LIMIT 100",
        output.resolve("top/part-00000"),
        DuckDbJobs.CSV_OPTIONS);
  }

  private static void writeParquet(Statement statement, String query, Path file)
      throws IOException, SQLException {
    copyRows(statement, query, file, "COMPRESSION zstd");
  }

  static void copyRows(Statement statement, String query, Path file, String options)
      throws IOException, SQLException {
    Files.createDirectories(file.getParent());
    statement.execute(
        "COPY ("
            + query
            + ") TO "
            + DuckDbJobs.quoteLiteral(file.toString())
            + " ("
            + options
            + ")");
  }
}
