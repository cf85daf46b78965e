import java.util.Scanner;
import org.apache.spark.sql.SparkSession;

/**
 * Reads lines of an output directory, a tab and a statement. Writes each result as TSV, or prints
 * it if the directory is empty, and then prints "done".
 */
public class SqlServer {
  public static void main(String[] arguments) {
    SparkSession spark = SparkSession.builder().appName("peer").getOrCreate();
    System.out.println("ready");
    for (var requests = new Scanner(System.in); requests.hasNextLine(); ) {
      String[] request = requests.nextLine().split("\t", 2);
      var rows = spark.sql(request[1]);
      if (request[0].isEmpty()) {
        rows.collectAsList().forEach(System.out::println);
      } else {
        rows.write().option("sep", "\t").csv(request[0]);
      }
      System.out.println("done");
    }
    spark.stop();
  }
}
