package dev.millrace.table.routing;

import dev.millrace.protocol.log.JobEnded;
import dev.millrace.protocol.log.JobPlan;
import dev.millrace.protocol.message.JobRequest;
import dev.millrace.storage.StoragePath;
import dev.millrace.table.OutputCommitter;
import dev.millrace.table.catalog.TableUri;
import dev.millrace.table.iceberg.IcebergCommitter;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.util.function.Supplier;

/** Chooses a committer for each call, whose first argument describes the job. */
final class RoutingCommitter {
  private RoutingCommitter() {}

  static OutputCommitter create(OutputCommitter directories, Supplier<OutputCommitter> tables) {
    return (OutputCommitter)
        Proxy.newProxyInstance(
            OutputCommitter.class.getClassLoader(),
            new Class<?>[] {OutputCommitter.class},
            (_, method, arguments) -> {
              try {
                return method.invoke(
                    arguments != null && isTableJob(arguments[0]) ? tables.get() : directories,
                    arguments);
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            });
  }

  private static boolean isTableJob(Object job) {
    return switch (job) {
      case JobRequest request -> TableUri.isTable(request.getOutputUri());
      case JobEnded ended -> isTableJob(ended.getSubmission().getRequest());
      case JobPlan sweep when sweep.getOutputUri().isEmpty() ->
          StoragePath.parse(sweep.getStagingUri())
              .getName()
              .startsWith(IcebergCommitter.ROOT_PREFIX);
      case JobPlan plan -> plan.hasTableOutput();
      default -> false;
    };
  }
}
