package dev.millrace.cli.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.millrace.format.record.JobSettings;
import dev.millrace.runtime.loader.ProgramLoader;
import dev.millrace.runtime.program.JobProgram;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LibrariesTest {
  private static final String JOB =
      """
      package com.acme.jobs;
      import dev.millrace.api.*;
      public class Count implements SumJob<String, Long> {
        %s
        public void map(Line line, Emitter<String, Long> output) throws Exception {
          output.getCounter("value").add(%s);
        }
      }
      """;

  @TempDir Path directory;

  private Path writeFile(String path, String content) throws IOException {
    Files.createDirectories(directory.resolve(path).getParent());
    return Files.writeString(directory.resolve(path), content);
  }

  private Path compileLibrary(String source, Path... classPath) throws Exception {
    var library = new JobSource(directory.resolve("library/Library.java"), source);
    return Files.write(
        directory.resolve("library.jar"), SourceCompiler.compileToJar(library, List.of(classPath)));
  }

  /** Returns the counter of each of three tasks that share an executor. */
  private List<Long> runTasks(String jobSource, Path... libraries) throws Exception {
    Path source = writeFile("src/com/acme/jobs/Count.java", jobSource);
    CompiledJob job = JobCompiler.compileJob(source, null, List.of(libraries));
    Files.write(directory.resolve(JobSettings.JAR_ARTIFACT_NAME), job.jar());
    JobSettings settings =
        JobSettings.forJavaJob(job.className())
            .withLibraryNames(
                Stream.of(libraries).map(jar -> jar.getFileName().toString()).toList());
    List<Long> values = new ArrayList<>();
    try (JobProgram program = new ProgramLoader().loadProgram(settings, Map.of(), directory)) {
      for (int taskIndex = 0; taskIndex < 3; taskIndex++) {
        values.add(JarLoadingTest.runTask(program, directory, taskIndex).get("value"));
      }
    }
    return values;
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "static long count; | return ++count; | ;",
        "static { System.setProperty(\"library\", \"1\"); } static long count; | return count += Long.getLong(\"library\"); | ;",
        "; | return Class.forName(\"com.acme.jobs.Count\") == job.getClass() ? 1 : 0; | ;",
        "static boolean isTaken; public static void register() { if (isTaken) throw new IllegalStateException(); isTaken = true; } | return 1; | static { org.other.Library.register(); }"
      })
  void librariesAndOwnClassesStartFreshTogether(
      String libraryMembers, String libraryCode, String jobMembers) throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { %s public static long call(Object job) throws Exception { %s } }"
                .formatted(libraryMembers, libraryCode));
    String job =
        JOB.formatted(
            "static long count; " + jobMembers, "100 * org.other.Library.call(this) + ++count");
    assertThat(runTasks(job, library)).containsExactly(101L, 101L, 101L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "Class.forName(NAME, true, Thread.currentThread().getContextClassLoader())",
        "job.getClass().getClassLoader().loadClass(NAME)",
        "java.util.ServiceLoader.load(Cloneable.class).findFirst().get().getClass()"
      })
  void libraryThatFindsAnOwnClassByNameIsReloaded(String lookup) throws Exception {
    Path library =
        compileLibrary(
            """
            package org.other;
            public class Library {
              static final String NAME = "com.acme.jobs.Count$Plugin";
              static Class<?> type;
              public static Class<?> findClass(Object job) throws Exception { return type == null ? type = %s : type; }
            }
            """
                .formatted(lookup));
    try (FileSystem entries = FileSystems.newFileSystem(library)) {
      Path services = Files.createDirectories(entries.getPath("META-INF/services"));
      Files.writeString(
          services.resolve("java.lang.Cloneable"), "com.acme.jobs.Count$Plugin # a.b\n");
    }
    String job =
        JOB.formatted(
            "static long count; public static class Plugin implements Cloneable {}",
            "Plugin.class == org.other.Library.findClass(this) ? ++count : -1");
    assertThat(runTasks(job, library)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"if (count > 0) throw new IllegalStateException();", ""})
  void libraryOfARepeatedLazyInitializerIsReloaded(String check) throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { static long count; public static long register() { %s return ++count; } }"
                .formatted(check));
    String job =
        JOB.formatted(
            "static class Holder { static long value = org.other.Library.register(); }",
            "++Holder.value");
    assertThat(runTasks(job, library)).containsExactly(2L, 2L, 2L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "static { org.other.Library.addRow(); } void prepare() {}",
        "static Object table; void prepare() { if (table == null) table = org.other.Library.addRow(); }",
        "static final java.util.Set<String> NAMES = new java.util.HashSet<>(); void prepare() { if (NAMES.add(\"fees\")) org.other.Library.addRow(); }",
        "enum Database { INSTANCE; Object table; } void prepare() { if (Database.INSTANCE.table == null) Database.INSTANCE.table = org.other.Library.addRow(); }",
        "static int callCount; void prepare() { if (callCount++ == 0) org.other.Library.addRow(); }",
        "static long loadTime = -1; void prepare() { if (loadTime < 0) loadTime = org.other.Library.addRow(); }",
        "static class Guard { static long count; } void prepare() { if (++Guard.count == 1) org.other.Library.addRow(); }",
        "static boolean isDone; void prepare() { if (!isDone) org.other.Library.addRow(); isDone = true; }",
        "static final java.util.Map<String, Long> TABLES = new java.util.HashMap<>();"
            + " void prepare() { TABLES.computeIfAbsent(\"fees\", name -> org.other.Library.addRow()); }"
      })
  void repeatedInitializationDoesNotAddToALibrary(String members) throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { public static long count; public static Long addRow() { return ++count; } }");
    String job =
        JOB.formatted(
            members
                + " static long taskCount; public void setUp(JobContext context) { taskCount++; prepare(); }",
            "org.other.Library.count");
    assertThat(runTasks(job, library)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void initializationUnderACounterDoesNotAddToALibrary() throws Exception {
    repeatedInitializationDoesNotAddToALibrary(
        "static int callCount; int countCall() { return callCount++; }"
            + " void prepare() { if (countCall() == 0) org.other.Library.addRow(); }");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "count++; if (context == null) return;",
        "if (++count % 1000 == 0) System.err.println(count);",
        "if ((count++ & 1023) == 1023) System.err.println(count);",
        "if (count++ < 10) System.err.println(count);",
        "long id = count++; if (context == null) return;",
        "count += 2; if (limit > 5) return;"
      })
  void librariesAreReloadedWithACounter(String statements) throws Exception {
    Path library =
        compileLibrary("package org.other; public class Library { public static long count; }");
    String members =
        "static long count; static int limit = 3; public void setUp(JobContext context) { %s }"
            .formatted(statements);
    assertThat(runTasks(JOB.formatted(members, "++org.other.Library.count"), library))
        .containsExactly(1L, 1L, 1L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "void prepare() {}",
        "static final long[] TABLE = {org.other.Library.count}; void prepare() {}",
        "@SharedAcrossTasks static Object cache; void prepare() { cache = new Object(); }",
        "@SharedAcrossTasks static final java.util.Random CACHE = new java.util.Random(); void prepare() {}",
        "static class Holder { @SharedAcrossTasks static final Object CACHE = new org.other.Library(); } void prepare() { Holder.CACHE.hashCode(); }",
        "static class Holder { static final System.Logger LOG = System.getLogger(Holder.class.getName()); static final Text KEY = Text.of(\"a\"); } void prepare() { assert Holder.KEY != null; Holder.LOG.getName(); }",
        "enum Unit { DAY } enum Plan { BASIC(Unit.DAY); final Unit unit; Plan(Unit unit) { this.unit = unit; } } void prepare() { switch (Plan.BASIC.unit) { case DAY -> {} } }",
        "void prepare() { switch (java.time.DayOfWeek.MONDAY) { case MONDAY -> {} default -> {} } }"
      })
  void librariesAreKeptWithUnchangedOwnClasses(String members) throws Exception {
    Path library =
        compileLibrary("package org.other; public class Library { public static long count; }");
    String setUp = " public void setUp(JobContext context) { prepare(); }";
    assertThat(runTasks(JOB.formatted(members + setUp, "++org.other.Library.count"), library))
        .containsExactly(1L, 2L, 3L);
  }

  /** The address of a symbol tells apart the copies of a library, and so of its state. */
  private List<Long> lookUpSymbolInTasks(String libraryExpression) throws Exception {
    String members =
        """
        static long count;
        static long findAddress() {
          count++;
          return java.lang.foreign.SymbolLookup.libraryLookup(%s, java.lang.foreign.Arena.global()).findOrThrow("ZIP_Open").address();
        }
        """
            .formatted(libraryExpression);
    return runTasks(JOB.formatted(members, "findAddress() == findAddress() ? findAddress() : 0"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"java.nio.file.Path.of(\"%s\")", "\"%s\""})
  void reloadedClassesLookUpTheirOwnCopyOfANativeLibrary(String expression) throws Exception {
    Path library = Path.of(System.getProperty("java.home"), "lib", "libzip.so");
    assertThat(lookUpSymbolInTasks(expression.formatted(library)))
        .doesNotContain(0L)
        .doesNotHaveDuplicates();
  }

  @Test
  void secondLookupOfANativeLibraryByNameIsRefused() {
    assertThatThrownBy(() -> lookUpSymbolInTasks("\"libzip.so\""))
        .hasMessageContaining("Pass the library's path to libraryLookup");
  }

  @Test
  void conflictWithAnEarlierInstanceNamesTheResourceAndTheEdit() {
    String members =
        """
        static Object lock;
        public void setUp(JobContext context) throws Exception {
          lock = new java.io.FileOutputStream("%s").getChannel().tryLock();
          Runtime.getRuntime().addShutdownHook(new Thread(lock::hashCode)); // Keeps it reachable.
        }
        """
            .formatted(directory.resolve("lock"));
    assertThatThrownBy(() -> runTasks(JOB.formatted(members, "1")))
        .hasMessageContainingAll(
            "OverlappingFileLockException", "still holds a lock on", "release it in tearDown");
  }

  @Test
  void sharedFieldDoesNotExemptItsNeighbors() throws Exception {
    String members =
        """
        static class Holder { @SharedAcrossTasks static Object cache; static final long VALUE = Source.value; }
        static class Source { @SharedAcrossTasks static long value; }
        public void setUp(JobContext context) { Source.value = context.getTaskIndex(); }
        """;
    assertThat(runTasks(JOB.formatted(members, "Holder.VALUE + 1"))).containsExactly(1L, 2L, 3L);
  }

  @Test
  void initializersInACycleRunInTheOrderOfEachTask() throws Exception {
    String members =
        """
        static class First { static final long VALUE = Second.VALUE + 1; }
        static class Second { static final long VALUE = First.VALUE + 1; }
        long value;
        public void setUp(JobContext context) { value = context.getTaskIndex() == 1 ? Second.VALUE : First.VALUE; }
        """;
    assertThat(runTasks(JOB.formatted(members, "value"))).containsExactly(2L, 2L, 2L);
  }

  @Test
  void initializerCycleThroughASupertypeRunsInTheOrderOfEachTask() throws Exception {
    String members =
        """
        interface Rated { Tier DEFAULT = Tier.FREE; default long getRate() { return 1; } }
        enum Tier implements Rated { FREE }
        public void setUp(JobContext context) { if (context.getTaskIndex() != 1) Tier.FREE.getRate(); }
        """;
    assertThat(runTasks(JOB.formatted(members, "Rated.DEFAULT == null ? 5 : 7")))
        .containsExactly(5L, 7L, 5L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Count", "Holder"})
  void mutableSubclassOfAnImmutableJdkClassIsNotAConstant(String ownerName) throws Exception {
    String members =
        """
        static final class Total extends java.math.BigDecimal { long count; Total() { super(0); } }
        static final java.math.BigDecimal TOTAL = %s;
        static class Holder { static final java.math.BigDecimal TOTAL = %s; }
        """
            .formatted(
                ownerName.equals("Count") ? "new Total()" : "null",
                ownerName.equals("Holder") ? "new Total()" : "null");
    assertThat(runTasks(JOB.formatted(members, "++((Total) " + ownerName + ".TOTAL).count")))
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void libraryWithTheLockFileOfHsqldbIsReloaded() throws Exception {
    var source =
        new JobSource(
            directory.resolve("library/LockFile.java"),
            "package org.hsqldb.persist; public class LockFile { public static long count; }");
    Path library =
        Files.write(
            directory.resolve("library.jar"), SourceCompiler.compileToJar(source, List.of()));
    String job = JOB.formatted("static Long count;", "count = ++org.hsqldb.persist.LockFile.count");
    assertThat(runTasks(job, library)).containsExactly(1L, 1L, 1L);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          com.google.common.collect | Table<R, C, V> { boolean contains(Object row, Object column); } | ((Table<Long, String, Text>) (row, column) -> false).contains(1L, KEY)
          com.google.common.collect | Multimap<K, V> { boolean containsKey(Object key); } | ((Multimap<String, Text>) key -> false).containsKey(KEY)
          com.google.common.cache   | Cache<K, V> { V getIfPresent(Object key); } | ((Cache<String, Boolean>) key -> false).getIfPresent(KEY)
          com.google.common.collect | Sets { static boolean intersection(Object first, Object second) { return false; } } | Sets.intersection(java.util.Set.of("c1"), java.util.Set.of(KEY))
          org.apache.commons.lang3  | ArrayUtils { static boolean contains(Object[] array, Object key) { return false; } } | ArrayUtils.contains(new String[0], KEY)
          """)
  void textIsNotLookedUpAmongTheStringsOfACommonLibrary(
      String packageName, String declaration, String lookup) throws Exception {
    String typeName = declaration.replaceFirst("\\W.*", "");
    writeFile(
        "src/%s/%s.java".formatted(packageName.replace('.', '/'), typeName),
        "package %s; public interface %s".formatted(packageName, declaration));
    String job =
        JOB.formatted("", "(" + lookup + ") ? 1 : 0")
            .replace("import ", "import %s.%s; import ".formatted(packageName, typeName));
    assertThat(runTasks(job.replace("KEY", "line.toString()"))).containsOnly(0L);
    assertThatThrownBy(() -> runTasks(job.replace("KEY", "line.getText()")))
        .hasMessageContaining("a Text never equals a String");
  }

  @Test
  void textIsNotLookedUpAmongTheStringsOfAnyLibrary() throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { public static long count(Object key) { return java.util.Set.of(\"c1\").contains(key) ? 1 : 0; } }");
    String job = JOB.formatted("", "org.other.Library.count(Text.of(\"c1\"))");
    assertThatThrownBy(() -> runTasks(job, library))
        .hasMessageContaining("a Text never equals a String");
  }

  @Test
  void initializationDoesNotAddToALibraryThatHasReleasedItsLock() throws Exception {
    Path library =
        compileLibrary(
            """
            package org.other;
            public class Library {
              static long count;
              public static Long copyRow() throws Exception {
                try (var file = new java.io.FileOutputStream("%s")) { file.getChannel().tryLock(); }
                return ++count;
              }
            }
            """
                .formatted(directory.resolve("lock")));
    String job =
        JOB.formatted(
            "static Long table;", "table == null ? table = org.other.Library.copyRow() : table");
    assertThat(runTasks(job, library)).containsExactly(1L, 1L, 1L);
  }

  @Test
  void libraryWithJniIsReloadedAfterALazyInitializer() throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { public static long count; static native void call(); }");
    String members = "static class Holder { static final long FIRST = org.other.Library.count; }";
    assertThat(
            runTasks(JOB.formatted(members, "Holder.FIRST + ++org.other.Library.count"), library))
        .containsExactly(1L, 1L, 1L);
  }

  @Test
  void lazyInitializerSeesWhatItsTaskStoredInALibrary() throws Exception {
    assertLazyInitializerSeesItsTask("");
  }

  @Test
  void lazyInitializerSeesWhatItsTaskStoredInALibraryWithJni() throws Exception {
    assertLazyInitializerSeesItsTask("static native void call();");
  }

  private void assertLazyInitializerSeesItsTask(String libraryMembers) throws Exception {
    Path library =
        compileLibrary(
            "package org.other; public class Library { public static long value; %s }"
                .formatted(libraryMembers));
    String members =
        """
        static long readValue() { return org.other.Library.value; }
        static class Holder { static final long VALUE = readValue(); }
        public void setUp(JobContext context) { org.other.Library.value = context.getTaskIndex() + 1; }
        """;
    assertThat(runTasks(JOB.formatted(members, "Holder.VALUE"), library))
        .containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", () -> {}"})
  void driverOfADiscardedLibraryIsDeregistered(String actionArgument) throws Exception {
    Path library =
        compileLibrary(
            """
            package org.other;
            import java.sql.*;
            public class Library {
              public static Object registerDriver() throws Exception {
                Driver driver = (Driver) java.lang.reflect.Proxy.newProxyInstance(
                    Library.class.getClassLoader(), new Class<?>[] {Driver.class}, (proxy, method, arguments) -> "rates");
                DriverManager.registerDriver(driver%s);
                return driver;
              }
            }
            """
                .formatted(actionArgument));
    String job =
        JOB.formatted(
            "static Object driver;",
            "(driver = org.other.Library.registerDriver()) == null ? 0 : 1");
    var log = new StringWriter();
    DriverManager.setLogWriter(new PrintWriter(log));
    try {
      assertThat(runTasks(job, library)).containsExactly(1L, 1L, 1L);
    } finally {
      DriverManager.setLogWriter(null);
    }
    assertThat(log.toString().lines().filter("DriverManager.deregisterDriver: rates"::equals))
        .hasSize(3);
  }

  @Test
  void libraryMayHaveAnOwnClassInASignature() throws Exception {
    Path stub =
        Files.move(
            compileLibrary("package com.acme.jobs; public class Count {}"),
            directory.resolve("stub.jar"));
    Path library =
        compileLibrary(
            "package org.other; public class Library { public static long call(com.acme.jobs.Count job) { return 1; } }",
            stub);
    String job = JOB.formatted("static long count;", "org.other.Library.call(this) + ++count");
    assertThat(runTasks(job, library)).containsExactly(2L, 2L, 2L);
  }

  @Test
  void classOfAMultiReleaseJarHasThatJarAsItsCodeSource() throws Exception {
    Path library = compileLibrary("package org.other; public class Library {}");
    try (FileSystem entries = FileSystems.newFileSystem(library)) {
      Files.writeString(
          entries.getPath("META-INF/MANIFEST.MF"),
          "Multi-Release: true\nImplementation-Version: 7\n");
      Path versioned = Files.createDirectories(entries.getPath("META-INF/versions/17/org/other"));
      Files.move(entries.getPath("org/other/Library.class"), versioned.resolve("Library.class"));
    }
    String job =
        JOB.formatted(
            "Class<?> type = org.other.Library.class;",
            "new java.io.File(type.getProtectionDomain().getCodeSource().getLocation().toURI()).length()"
                + " * Long.parseLong(type.getPackage().getImplementationVersion())");
    assertThat(runTasks(job, library)).containsOnly(7 * Files.size(library));
  }

  @Test
  void jobMayExtendAClassOfALibrary() throws Exception {
    Path library =
        compileLibrary(
            JOB.formatted("", "7")
                .replace("com.acme.jobs", "org.other")
                .replace("Count ", "Base "));
    assertThat(
            runTasks(
                "package com.acme.jobs; public class Count extends org.other.Base {}", library))
        .containsOnly(7L);
  }

  @Test
  void siblingSourcesAreOwnClassesInAnyPackage() throws Exception {
    writeFile(
        "src/com/acme/jobs/Rates.java",
        "\uFEFFpackage com.acme.jobs; class Rates { static int get() { return 10; } }");
    writeFile(
        "src/util/Calls.java", "package util; public class Calls { public static int count; }");
    writeFile("src/com/acme/jobs/Broken.java", "not Java");
    assertThat(runTasks(JOB.formatted("", "Rates.get() + ++util.Calls.count"))).containsOnly(11L);
  }

  @Test
  void unrelatedSiblingDoesNotShadowTheApi() throws Exception {
    writeFile("src/com/acme/jobs/Line.java", "package com.acme.jobs; class Line {}");
    assertThat(runTasks(JOB.formatted("", "1"))).containsOnly(1L);
  }

  @Test
  void readsDependencyLines() throws Exception {
    var source =
        new JobSource(Path.of("A.java"), "//DEPS a.b:c:1, d:e:2-jre // why\r\n  //DEPS f:g:3\n");
    assertThat(source.listDependencies()).containsExactly("a.b:c:1", "d:e:2-jre", "f:g:3");
    assertThatThrownBy(new JobSource(Path.of("A.java"), "//DEPS gson")::listDependencies)
        .hasMessage("A.java: //DEPS needs group:artifact:version, but has 'gson'");
  }

  @Test
  void resolvesRunTimeDependenciesThroughTheMirrorInTheSettings() throws Exception {
    String dependency =
        "<dependency><groupId>test</groupId><artifactId>%s</artifactId><version>1</version>%s</dependency>";
    publishArtifact(
        "top",
        dependency.formatted("needed", "<scope>runtime</scope>")
            + dependency.formatted("absent", "<scope>test</scope>")
            + dependency.formatted("unused", "<optional>true</optional>"));
    publishArtifact("needed", "");
    writeFile(
        "m2/settings.xml",
        "<settings><mirrors><mirror><id>own</id><mirrorOf>*</mirrorOf><url>%s</url></mirror></mirrors></settings>"
            .formatted(directory.resolve("mirror").toUri()));
    Path userDirectory = directory.resolve("m2");
    assertThat(DependencyResolver.resolveJars(List.of("test:top:1"), userDirectory))
        .containsExactly(
            userDirectory.resolve("repository/test/top/1/top-1.jar"),
            userDirectory.resolve("repository/test/needed/1/needed-1.jar"));
    assertThatThrownBy(() -> DependencyResolver.resolveJars(List.of("test:top:2"), userDirectory))
        .isInstanceOf(JobCompileException.class)
        .hasMessageContainingAll("cannot resolve //DEPS", "test:top:pom:2");
  }

  @Test
  void followsTheUpdatePolicyOfARepository() throws Exception {
    writeFile(
        "m2/settings.xml",
        """
        <settings><profiles><profile><id>own</id><activation><activeByDefault>true</activeByDefault></activation>
        <repositories><repository><id>central</id><url>%s</url><snapshots><updatePolicy>always</updatePolicy></snapshots>
        </repository></repositories></profile></profiles></settings>
        """
            .formatted(directory.resolve("remote").toUri()));
    String prefix = "remote/test/rates/1-SNAPSHOT/";
    String coordinates =
        "<groupId>test</groupId><artifactId>rates</artifactId><version>1-SNAPSHOT</version>";
    for (int buildNumber = 1; buildNumber <= 2; buildNumber++) {
      String name = prefix + "rates-1-20270107.00000%d-%<d".formatted(buildNumber);
      writeFile(name + ".jar", "build " + buildNumber);
      writeFile(
          name + ".pom",
          "<project><modelVersion>4.0.0</modelVersion>" + coordinates + "</project>");
      writeFile(
          prefix + "maven-metadata.xml",
          """
          <metadata>%s<versioning><snapshot><timestamp>20270107.00000%d</timestamp><buildNumber>%<d</buildNumber>
          </snapshot><lastUpdated>2027010700000%<d</lastUpdated></versioning></metadata>
          """
              .formatted(coordinates, buildNumber));
      List<Path> jars =
          DependencyResolver.resolveJars(List.of("test:rates:1-SNAPSHOT"), directory.resolve("m2"));
      assertThat(jars.getFirst()).hasContent("build " + buildNumber);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"central", "company"})
  void followsTheChecksumPolicyOfAMirroredRepository(String repositoryId) throws Exception {
    publishArtifact("rates", "");
    writeFile("mirror/test/rates/1/rates-1.pom.sha1", "0".repeat(40));
    for (String policy : List.of("fail", "warn")) {
      writeFile(
          policy + "/settings.xml",
          """
        <settings><mirrors><mirror><id>own</id><mirrorOf>*</mirrorOf><url>%s</url></mirror></mirrors>
        <profiles><profile><id>own</id><activation><activeByDefault>true</activeByDefault></activation>
        <repositories><repository><id>%s</id><url>%1$s</url><releases><checksumPolicy>%s</checksumPolicy></releases>
        </repository></repositories></profile></profiles></settings>
        """
              .formatted(directory.resolve("mirror").toUri(), repositoryId, policy));
    }
    List<String> coordinates = List.of("test:rates:1");
    assertThatThrownBy(() -> DependencyResolver.resolveJars(coordinates, directory.resolve("fail")))
        .hasMessageContaining("Checksum validation failed");
    assertThat(DependencyResolver.resolveJars(coordinates, directory.resolve("warn"))).hasSize(1);
  }

  private void publishArtifact(String name, String dependencies) throws IOException {
    String prefix = "mirror/test/%s/1/%s-1".formatted(name, name);
    writeFile(prefix + ".jar", "");
    writeFile(
        prefix + ".pom",
        ("<project><modelVersion>4.0.0</modelVersion><groupId>test</groupId><artifactId>%s</artifactId>"
                + "<version>1</version><dependencies>%s</dependencies></project>")
            .formatted(name, dependencies));
  }
}
