package dev.millrace.systemtests.isolation;

import dev.millrace.systemtests.client.Cli;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** OS accounts that exist for one test run. They cannot log in. Needs root. */
final class TestAccounts implements AutoCloseable {
  private final String prefix = "millrace-test-" + UUID.randomUUID().toString().substring(0, 6);
  private final List<String> names = new ArrayList<>();

  /** Returns the new account's name. */
  String createAccount(String suffix) {
    String name = prefix + "-" + suffix;
    // A random ID, because useradd would reuse that of an account whose files may still exist.
    int userId = 1_000_000 + Math.floorMod(name.hashCode(), 100_000_000);
    runTool(
        List.of("useradd", "--no-create-home", "--no-log-init", "--shell", "/usr/sbin/nologin"),
        List.of("--user-group", "--uid", userId, name));
    names.addFirst(name);
    return name;
  }

  static String runTool(Object... arguments) {
    return Cli.runProcess(new ProcessBuilder(Cli.flattenArguments(arguments)))
        .requireSuccess()
        .stdout();
  }

  @Override
  public void close() {
    names.forEach(name -> runTool("userdel", "--force", name));
  }
}
