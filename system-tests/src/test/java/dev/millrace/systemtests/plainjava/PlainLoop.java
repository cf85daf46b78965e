package dev.millrace.systemtests.plainjava;

import dev.millrace.api.Emitter;
import dev.millrace.api.Job;
import dev.millrace.api.JobContext;
import dev.millrace.api.Line;
import dev.millrace.api.Output;
import dev.millrace.api.SideFile;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Runs a job in a loop around a TreeMap, and prints its rows. It runs in a JVM without options,
 * whose class path has the API's interfaces but not the engine.
 */
final class PlainLoop {
  private PlainLoop() {}

  /** Takes the job's class, its side file and its input files. */
  @SuppressWarnings("unchecked") // Keys and values are only passed back to the job.
  public static void main(String[] arguments) throws Exception {
    var job =
        (Job<Object, Object>)
            Class.forName(arguments[0]).asSubclass(Job.class).getConstructor().newInstance();
    SideFile sideFile = createProxy(SideFile.class, (_, _, _) -> Path.of(arguments[1]));
    job.setUp(
        createProxy(
            JobContext.class, (_, _, call) -> ((SideFile.Parser<?>) call[1]).parse(sideFile)));
    Map<Object, List<Object>> groups = new TreeMap<>();
    Emitter<Object, Object> emitter =
        createProxy(
            Emitter.class,
            (_, _, call) -> groups.computeIfAbsent(call[0], _ -> new ArrayList<>()).add(call[1]));
    for (String file : List.of(arguments).subList(2, arguments.length)) {
      for (String line : Files.readAllLines(Path.of(file))) {
        job.map(createProxy(Line.class, (_, _, _) -> line), emitter);
      }
    }
    for (Map.Entry<Object, List<Object>> group : groups.entrySet()) {
      InvocationHandler printRow =
          (_, _, call) -> System.out.printf("%s\t%s\n", group.getKey(), call[0]);
      job.reduce(group.getKey(), group.getValue(), createProxy(Output.class, printRow));
    }
  }

  private static <T> T createProxy(Class<T> type, InvocationHandler handler) {
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }
}
