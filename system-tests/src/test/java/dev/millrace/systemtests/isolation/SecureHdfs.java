package dev.millrace.systemtests.isolation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Map.entry;

import dev.millrace.protocol.transport.LoopbackPorts;
import dev.millrace.systemtests.client.Cli;
import dev.millrace.systemtests.cluster.NodeProcess;
import dev.millrace.systemtests.support.Polling;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.permission.FsPermission;
import org.apache.hadoop.minikdc.MiniKdc;
import org.apache.hadoop.security.UserGroupInformation;

/** A KDC, a NameNode and a DataNode on loopback. Delegation tokens expire within seconds. */
final class SecureHdfs implements AutoCloseable {
  static final String COORDINATOR_PRINCIPAL = "millrace-coordinator/localhost@EXAMPLE.COM";
  static final int MAX_TOKEN_LIFETIME_MILLIS = 16_000;
  private static final String HDFS_PRINCIPAL = "hdfs/localhost@EXAMPLE.COM";

  final Path configurationDirectory;
  final Path coordinatorKeytab;
  final String kerberosOption;
  private final MiniKdc kdc;
  private final Path directory;
  private final Path hdfsKeytab;
  private final List<NodeProcess> daemons = new ArrayList<>();
  private final String nameNodeAddress = "127.0.0.1:" + LoopbackPorts.allocatePort();

  SecureHdfs(Path directory) throws Exception {
    this.directory = directory;
    configurationDirectory = Files.createDirectories(directory.resolve("hadoop"));
    hdfsKeytab = directory.resolve("hdfs.keytab");
    coordinatorKeytab = directory.resolve("coordinator.keytab");
    kdc = new MiniKdc(MiniKdc.createConf(), directory.toFile());
    kdc.start();
    kerberosOption =
        "-Djava.security.krb5.conf="
            + Files.write(
                configurationDirectory.resolve("krb5.conf"),
                Files.readAllBytes(kdc.getKrb5conf().toPath()));
  }

  void startDaemons() throws Exception {
    kdc.createPrincipal(hdfsKeytab.toFile(), "hdfs/localhost");
    kdc.createPrincipal(coordinatorKeytab.toFile(), "millrace-coordinator/localhost");
    TestAccounts.runTool("chmod", "600", hdfsKeytab, coordinatorKeytab);
    Map<String, Object> settings =
        Map.ofEntries(
            entry("fs.defaultFS", "hdfs://" + nameNodeAddress),
            entry("hadoop.security.authentication", "kerberos"),
            entry("hadoop.proxyuser.millrace-coordinator.hosts", "127.0.0.1"),
            entry("hadoop.proxyuser.millrace-coordinator.users", "*"),
            entry("dfs.namenode.kerberos.principal", HDFS_PRINCIPAL),
            entry("dfs.namenode.keytab.file", hdfsKeytab),
            entry("dfs.datanode.kerberos.principal", HDFS_PRINCIPAL),
            entry("dfs.datanode.keytab.file", hdfsKeytab),
            entry("dfs.web.authentication.kerberos.principal", HDFS_PRINCIPAL),
            entry("dfs.namenode.delegation.token.renew-interval", MAX_TOKEN_LIFETIME_MILLIS / 2),
            entry("dfs.namenode.delegation.token.max-lifetime", MAX_TOKEN_LIFETIME_MILLIS),
            entry("dfs.block.access.token.enable", true),
            entry("dfs.data.transfer.protection", "authentication"),
            entry("ignore.secure.ports.for.testing", true),
            entry("dfs.replication", 1));
    StringBuilder xml = new StringBuilder("<configuration>");
    List<String> options = new ArrayList<>();
    settings.forEach(
        (key, value) -> {
          xml.append("<property><name>%s</name><value>%s</value></property>".formatted(key, value));
          options.add("--set=" + key + "=" + value);
        });
    Files.writeString(configurationDirectory.resolve("core-site.xml"), xml + "</configuration>");
    for (String role : List.of("namenode", "datanode")) {
      ProcessBuilder builder =
          buildJavaProcess(
              Cli.DISTRIBUTION.resolve("../../../local-hdfs/target/lib") + "/*",
              List.of("dev.millrace.localhdfs.HdfsDaemon", role, "--dir", directory.resolve(role)),
              List.of("--namenode", nameNodeAddress, options));
      daemons.add(new NodeProcess(role, builder, directory));
      daemons.getLast().start();
    }
    for (NodeProcess daemon : daemons) {
      Polling.waitUntil(
          daemon.getId() + " is ready; see " + daemon.getLogFile(),
          () -> Files.exists(directory.resolve(daemon.getId()).resolve("ready")));
    }
  }

  /** Creates /user/NAME for each name, with mode 0700 and a file "input" that holds the name. */
  void createHomeDirectories(String... names) {
    runAsSuperuser("create", List.of(names));
  }

  /** Returns a line with the owner and content of each file in {@code path}. */
  List<String> describeFiles(String path) {
    return runAsSuperuser("describe", path).lines().toList();
  }

  private String runAsSuperuser(Object... arguments) {
    return Cli.runProcess(
            buildJavaProcess(
                System.getProperty("java.class.path"),
                Superuser.class.getName(),
                configurationDirectory,
                hdfsKeytab,
                List.of(arguments)))
        .requireSuccess()
        .stdout();
  }

  private ProcessBuilder buildJavaProcess(String classPath, Object... arguments) {
    return new ProcessBuilder(
        Cli.flattenArguments(
            Path.of(System.getProperty("java.home"), "bin", "java"),
            List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", kerberosOption),
            List.of("-cp", classPath, List.of(arguments))));
  }

  @Override
  public void close() {
    daemons.forEach(NodeProcess::close);
    kdc.stop();
  }

  /** Uses Hadoop's own client, in a process of its own because a login is global to a JVM. */
  static final class Superuser {
    private Superuser() {}

    public static void main(String[] arguments) throws IOException {
      Configuration configuration = new Configuration();
      configuration.addResource(Files.newInputStream(Path.of(arguments[0], "core-site.xml")));
      UserGroupInformation.setConfiguration(configuration);
      UserGroupInformation.loginUserFromKeytab(HDFS_PRINCIPAL, arguments[1]);
      try (FileSystem hdfs = FileSystem.get(configuration)) {
        for (String operand : List.of(arguments).subList(3, arguments.length)) {
          if (arguments[2].equals("create")) {
            createHomeDirectory(hdfs, operand);
          } else {
            printFiles(hdfs, operand);
          }
        }
      }
    }

    private static void createHomeDirectory(FileSystem hdfs, String name) throws IOException {
      var home = new org.apache.hadoop.fs.Path("/user", name);
      try (OutputStream input = hdfs.create(home.suffix("/input"))) {
        input.write((name + "\n").getBytes(UTF_8));
      }
      hdfs.setOwner(home, name, null);
      hdfs.setPermission(home, new FsPermission("700"));
    }

    private static void printFiles(FileSystem hdfs, String path) throws IOException {
      for (var file : hdfs.listStatus(new org.apache.hadoop.fs.Path(path))) {
        try (InputStream input = hdfs.open(file.getPath())) {
          System.out.println(
              file.getOwner() + " " + new String(input.readAllBytes(), UTF_8).strip());
        }
      }
    }
  }
}
