import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Locale;
import org.apache.hadoop.conf.Configured;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.io.LongWritable;
import org.apache.hadoop.io.Text;
import org.apache.hadoop.io.Writable;
import org.apache.hadoop.io.WritableUtils;
import org.apache.hadoop.mapreduce.Job;
import org.apache.hadoop.mapreduce.Mapper;
import org.apache.hadoop.mapreduce.Reducer;
import org.apache.hadoop.mapreduce.lib.input.CombineTextInputFormat;
import org.apache.hadoop.mapreduce.lib.input.FileInputFormat;
import org.apache.hadoop.mapreduce.lib.output.FileOutputFormat;
import org.apache.hadoop.util.Tool;
import org.apache.hadoop.util.ToolRunner;

/** Submits the rollup or regroup job to Hadoop MapReduce. */
public final class HadoopJobs extends Configured implements Tool {
  public static final class Totals implements Writable {
    long impressionCount;
    long clickCount;
    long costMicros;

    @Override
    public void write(DataOutput output) throws IOException {
      WritableUtils.writeVLong(output, impressionCount);
      WritableUtils.writeVLong(output, clickCount);
      WritableUtils.writeVLong(output, costMicros);
    }

    @Override
    public void readFields(DataInput input) throws IOException {
      impressionCount = WritableUtils.readVLong(input);
      clickCount = WritableUtils.readVLong(input);
      costMicros = WritableUtils.readVLong(input);
    }

    @Override
    public String toString() {
      return impressionCount + "\t" + clickCount + "\t" + costMicros;
    }
  }

  public static final class RollupMapper extends Mapper<LongWritable, Text, Text, Totals> {
    private final Text key = new Text();
    private final Totals totals = new Totals();

    @Override
    protected void map(LongWritable fileOffset, Text line, Context context)
        throws IOException, InterruptedException {
      byte[] bytes = line.getBytes();
      int timestampOffset = skipFields(bytes, 0, 1);
      int typeOffset = skipFields(bytes, timestampOffset, 1);
      int campaignOffset = skipFields(bytes, typeOffset, 1);
      int creativeOffset = skipFields(bytes, campaignOffset, 1);
      key.set(bytes, campaignOffset, creativeOffset - campaignOffset);
      key.append(bytes, timestampOffset, 13);
      totals.clickCount = bytes[typeOffset] == 'c' ? 1 : 0;
      totals.impressionCount = 1 - totals.clickCount;
      totals.costMicros = 0;
      for (int offset = skipFields(bytes, creativeOffset, 5); bytes[offset] != '\t'; offset++) {
        totals.costMicros = totals.costMicros * 10 + bytes[offset] - '0';
      }
      context.write(key, totals);
    }
  }

  public static final class RollupReducer extends Reducer<Text, Totals, Text, Totals> {
    private final Totals sum = new Totals();

    @Override
    protected void reduce(Text key, Iterable<Totals> values, Context context)
        throws IOException, InterruptedException {
      sum.impressionCount = sum.clickCount = sum.costMicros = 0;
      for (Totals value : values) {
        sum.impressionCount += value.impressionCount;
        sum.clickCount += value.clickCount;
        sum.costMicros += value.costMicros;
      }
      context.write(key, sum);
    }
  }

  public static final class RegroupMapper extends Mapper<LongWritable, Text, Text, Text> {
    private final Text key = new Text();

    @Override
    protected void map(LongWritable fileOffset, Text line, Context context)
        throws IOException, InterruptedException {
      byte[] bytes = line.getBytes();
      int userOffset = skipFields(bytes, 0, 6);
      key.set(bytes, userOffset, skipFields(bytes, userOffset, 1) - userOffset - 1);
      context.write(key, line);
    }
  }

  private static int skipFields(byte[] bytes, int offset, int fieldCount) {
    while (fieldCount > 0) {
      if (bytes[offset++] == '\t') {
        fieldCount--;
      }
    }
    return offset;
  }

  @Override
  public int run(String[] args) throws Exception {
    if (args.length != 4) {
      System.err.println(
          "usage: HadoopJobs [-Dname=value ...] rollup|regroup|pipe-rollup INPUT_DIRECTORY OUTPUT_DIRECTORY"
              + " PARTITION_COUNT");
      return 2;
    }
    Job job = Job.getInstance(getConf(), args[0]);
    job.setJarByClass(HadoopJobs.class);
    job.setOutputKeyClass(Text.class);
    switch (args[0]) {
      case "rollup" -> {
        job.setMapperClass(RollupMapper.class);
        job.setCombinerClass(RollupReducer.class);
        job.setReducerClass(RollupReducer.class);
        job.setOutputValueClass(Totals.class);
      }
      case "regroup" -> {
        job.setMapperClass(RegroupMapper.class);
        job.setOutputValueClass(Text.class);
      }
      case "pipe-rollup" -> {
        job.setMapperClass(PipeTasks.ScriptMapper.class);
        job.setReducerClass(PipeTasks.ScriptReducer.class);
        job.setOutputValueClass(Text.class);
      }
      default -> throw new IllegalArgumentException("unknown job: " + args[0]);
    }
    // Each task starts a JVM, so combining files into one split per core is faster than one split
    // per file.
    job.setInputFormatClass(CombineTextInputFormat.class);
    FileInputFormat.addInputPath(job, new Path(args[1]));
    FileOutputFormat.setOutputPath(job, new Path(args[2]));
    job.setNumReduceTasks(Integer.parseInt(args[3]));
    long startNanos = System.nanoTime();
    boolean succeeded = job.waitForCompletion(false);
    System.out.printf(Locale.ROOT, "done %.2f%n", (System.nanoTime() - startNanos) / 1e9);
    System.err.println(job.getCounters());
    return succeeded ? 0 : 1;
  }

  public static void main(String[] args) throws Exception {
    System.exit(ToolRunner.run(new HadoopJobs(), args));
  }
}
