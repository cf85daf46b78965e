package dev.millrace.cli.compile;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Has the sources that the check must leave alone. {@code TextComparisonTest} has the others. */
class TextComparisonCheckTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UnaryOperator<int[]> copier = int[]::clone; IntFunction<Text[]> factory = Text[]::new;",
        "<T> Function<T, String> createFormatter() { return T::toString; }",
        "<T extends Text> BiPredicate<T, Text> createMatcher() { return T::equals; }",
        "ToIntFunction<List<String>> sizer = List<String>::size;",
        "Comparator<? super Text> order = Text::compareTo; Supplier<String> name = super::toString;",
        "interface Source { boolean equals(Object other); String get(); } Source source = \"a\"::trim;",
        "interface Source { String get(); boolean equals(Object other); } Source source = \"a\"::trim;",
        "Object task = (Supplier<String> & java.io.Serializable) \"a\"::trim;",
        "class Inner {} Supplier<Inner> factory = Inner::new;",
        "int count(Object... values) { return count() + count(Text.of(\"a\"), \"a\"); }",
        "Predicate<Text> filter = text -> new Object() { boolean test() { return equals(text); } }.test();",
        "<T extends List<T>> boolean compare(T first, List<?> second, List raw) { return first.equals(first) && second.contains(null) && raw.remove(first); }",
        "record Key(Text text) { Key { Objects.requireNonNull(text, \"text\"); } } enum Kind { A { } }",
        "static class Names extends HashSet<String> { public boolean contains(Object key) { return super.contains(key.toString()); } } boolean has(Text key) { return new Names().contains(key); }"
      })
  void acceptsValidMembers(String members) throws Exception {
    assertThat(compileJob(members).className()).isEqualTo("WordCount");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "boolean has(Set<Absent> keys, Text key) { return keys.contains(key); }",
        "boolean has(Text key) { return absent.equals(key) || Set.of(absent).contains(absent()); }",
        "Predicate<Text> filter = absent::contains; Runnable task = () -> { new Absent() { }.equals(absent); };",
        "Object size = absent; BiFunction<String, String, Integer> sizer = String::length; int code = hashCode(1, 2);"
      })
  void reportsOtherCompileErrors(String members) {
    assertThatThrownBy(() -> compileJob(members))
        .isInstanceOf(JobCompileException.class)
        .hasMessageContaining("cannot find symbol");
  }

  @Test
  void acceptsASiblingPackageWithADescription() throws Exception {
    Path library = Files.createDirectory(directory.resolve("library"));
    Files.writeString(library.resolve("package-info.java"), "@Deprecated package library;");
    Files.writeString(library.resolve("Rates.java"), "package library; public class Rates {}");
    assertThat(compileJob("library.Rates rates;").className()).isEqualTo("WordCount");
  }

  private CompiledJob compileJob(String members) throws Exception {
    String source =
        "import java.util.*; import java.util.function.*; "
            + JobCompilerTest.createSource(members, "");
    return JobCompiler.compileJob(
        Files.writeString(directory.resolve("WordCount.java"), source), null);
  }
}
