package dev.millrace.table.iceberg;

import dev.millrace.storage.FileSystem;
import dev.millrace.storage.StorageUnavailableException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.sql.Connection;
import java.sql.Driver;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Runs one actor at a time, and switches at seeded points: before each storage call and each
 * statement of the catalog. A change can lose its request or its reply, arrive late, or arrive
 * twice.
 */
final class FaultScheduler implements AutoCloseable {
  static final String CATALOG_URI = "jdbc:faults:";

  static final List<String> FAULTS =
      List.of("lost request", "lost reply", "late request", "repeated request");
  private static final ThreadLocal<@Nullable Actor> CURRENT_ACTOR = new ThreadLocal<>();

  /** Ends an actor. */
  private static final class Crash extends Error {}

  private static final class Actor {
    final Semaphore turn = new Semaphore(0);
    boolean mayCrash;
    boolean hasCrashed;
  }

  final Map<String, Integer> faultCounts;
  private final Random random;
  private final List<Actor> actors = new ArrayList<>();
  private final Semaphore schedulerTurn = new Semaphore(0);
  private final List<Throwable> failures = new ArrayList<>();
  private final Driver driver;
  private int remainingFaultCount = 4;
  private int nextCatalogFault;

  /** {@code firstCatalogFault} is an index of {@link #FAULTS}, or greater for no fault. */
  FaultScheduler(
      Random random, String databaseUri, Map<String, Integer> faultCounts, int firstCatalogFault)
      throws SQLException {
    nextCatalogFault = firstCatalogFault;
    this.random = random;
    this.faultCounts = faultCounts;
    driver =
        createProxy(
            Driver.class,
            (method, arguments) ->
                switch (method.getName()) {
                  case "connect" -> arguments[0].equals(CATALOG_URI) ? connect(databaseUri) : null;
                  case "acceptsURL" -> arguments[0].equals(CATALOG_URI);
                  default -> null;
                });
    DriverManager.registerDriver(driver);
  }

  /** Only an actor with {@code mayCrash} can end at any of its steps. */
  void startActor(boolean mayCrash, Callable<?> body) {
    var actor = new Actor();
    actor.mayCrash = mayCrash;
    actors.add(actor);
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              actor.turn.acquireUninterruptibly();
              CURRENT_ACTOR.set(actor);
              try {
                body.call();
              } catch (Throwable e) {
                if (!actor.hasCrashed) {
                  failures.add(e);
                }
              }
              actors.remove(actor);
              schedulerTurn.release();
            });
  }

  /** Runs until all actors have ended. Some pauses last for another actor's whole work. */
  void runActors() {
    for (Actor actor = null; !actors.isEmpty(); ) {
      if (!actors.contains(actor) || random.nextInt(8) == 0) {
        actor = actors.get(random.nextInt(actors.size()));
      }
      actor.turn.release();
      schedulerTurn.acquireUninterruptibly();
    }
    if (!failures.isEmpty()) {
      throw new AssertionError(failures.getFirst());
    }
  }

  void yieldTurn() {
    Actor actor = CURRENT_ACTOR.get();
    if (actor == null) {
      return; // A thread of the library, which reads or writes a manifest for the running actor.
    }
    schedulerTurn.release();
    actor.turn.acquireUninterruptibly();
    if (actor.hasCrashed || (actor.mayCrash && random.nextInt(150) == 0)) {
      faultCounts.merge("crash", actor.hasCrashed ? 0 : 1, Integer::sum);
      actor.hasCrashed = true;
      throw new Crash();
    }
  }

  /** Lets other actors run for a random number of steps. */
  void pauseActor(int maxStepCount) {
    for (int step = random.nextInt(maxStepCount); step > 0; step--) {
      yieldTurn();
    }
  }

  FileSystem wrapStorage(FileSystem storage) {
    return createProxy(
        FileSystem.class,
        (method, arguments) -> {
          Callable<Object> call = () -> method.invoke(storage, arguments);
          if (method.getName().matches("publishFile|deleteRecursively")) {
            return runChange("storage", call, new StorageUnavailableException("timeout", null));
          }
          yieldTurn();
          return call.call();
        });
  }

  @Override
  public void close() throws SQLException {
    DriverManager.deregisterDriver(driver);
  }

  private Object runChange(String kind, Callable<Object> change, Exception timeout)
      throws Exception {
    yieldTurn();
    int fault = remainingFaultCount > 0 ? random.nextInt(24) : FAULTS.size();
    if (kind.equals("catalog")) {
      fault = nextCatalogFault;
      nextCatalogFault = remainingFaultCount > 1 ? random.nextInt(6) : FAULTS.size();
    }
    if (fault < FAULTS.size()) {
      remainingFaultCount--;
      faultCounts.merge(kind + " " + FAULTS.get(fault), 1, Integer::sum);
    }
    if (fault == 2) {
      startActor(
          false,
          () -> {
            pauseActor(40);
            try {
              return change.call();
            } catch (InvocationTargetException | SQLException e) {
              return null; // Nobody receives the refusal.
            }
          });
    }
    if (fault == 3) {
      try {
        change
            .call(); // The client library hides the lost reply, and reports that of its repetition.
      } catch (InvocationTargetException | SQLException _) {
        // The repetition is refused too.
      }
      if (kind.equals("catalog")) {
        // A conflict. Unlike SQLite's duplicate key, it makes the library clean up a creation.
        return 0;
      }
    }
    Object result = fault == 0 || fault == 2 ? null : change.call();
    if (fault < 3) {
      throw timeout;
    }
    yieldTurn();
    return result;
  }

  private Connection connect(String databaseUri) throws SQLException {
    Connection connection = DriverManager.getConnection(databaseUri);
    return createProxy(
        Connection.class,
        (method, arguments) -> {
          if (!method.getName().equals("prepareStatement")) {
            return method.invoke(connection, arguments);
          }
          var sql = (String) arguments[0];
          if (sql.startsWith("SELECT")) {
            yieldTurn();
            return connection.prepareStatement(sql);
          }
          Map<Integer, String> parameters = new TreeMap<>();
          return createProxy(
              PreparedStatement.class,
              (call, values) ->
                  switch (call.getName()) {
                    case "setString" -> parameters.put((Integer) values[0], (String) values[1]);
                    case "executeUpdate" ->
                        runChange(
                            "catalog",
                            () -> executeUpdate(databaseUri, sql, parameters),
                            new SQLTimeoutException());
                    default -> null;
                  });
        });
  }

  private static int executeUpdate(String databaseUri, String sql, Map<Integer, String> parameters)
      throws SQLException {
    try (var connection = DriverManager.getConnection(databaseUri);
        var statement = connection.prepareStatement(sql)) {
      for (Map.Entry<Integer, String> parameter : parameters.entrySet()) {
        statement.setString(parameter.getKey(), parameter.getValue());
      }
      return statement.executeUpdate();
    }
  }

  private interface Handler {
    @Nullable Object handleCall(Method method, Object[] arguments) throws Exception;
  }

  @SuppressWarnings("ReferenceEquality") // A proxy equals only itself.
  private static <T> T createProxy(Class<T> type, Handler handler) {
    return type.cast(
        Proxy.newProxyInstance(
            FaultScheduler.class.getClassLoader(),
            new Class<?>[] {type},
            (proxy, method, arguments) -> {
              try {
                return switch (method.getName()) {
                  case "equals" -> proxy == arguments[0];
                  case "hashCode" -> System.identityHashCode(proxy);
                  default -> handler.handleCall(method, arguments);
                };
              } catch (InvocationTargetException e) {
                throw e.getCause();
              }
            }));
  }
}
