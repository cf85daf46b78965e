package dev.millrace.runtime.bytecode;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SplitRewriterTest {
  /** The methods whose names start with "read" are rewritable. */
  @SuppressWarnings("StringSplitter") // The surprising cases are what is tested.
  static final class Samples {
    private Samples() {}

    static String readFirstField(String text) {
      String[] fields = text.split(",");
      return fields[0];
    }

    static String readTwoFields(String text) {
      String[] fields = text.split(",");
      return fields[3].concat("/").concat(fields[1]);
    }

    static String readLength(String text) {
      String[] fields = text.split("\\|");
      return Integer.toString(fields.length);
    }

    static String readWithNegativeLimit(String text) {
      String[] fields = text.split(",", -1);
      return fields.length > 4 ? Integer.toString(fields.length) : fields[2];
    }

    static String readReassignedVariable(String text) {
      String[] fields = text.split(",");
      try {
        fields = fields[1].split("\\|");
        return fields[1];
      } catch (ArrayIndexOutOfBoundsException _) {
        return fields[0];
      }
    }

    static String passArray(String text) {
      String[] fields = text.split(",");
      return fields[0].concat(Arrays.toString(fields));
    }

    static String useVariableIndex(String text) {
      String[] fields = text.split(",");
      return fields[text.length() % 2 == 0 ? 1 : 2].concat(fields[fields.length - 1]);
    }

    static String selectArray(String text) {
      String[] first = text.split(",");
      String[] second = text.split("a");
      return (text.length() % 2 == 0 ? first : second)[1].concat(first[0]);
    }

    static String selectDelimiter(String text) {
      String[] fields = text.split(text.length() % 2 == 0 ? "a" : ",");
      return fields[1];
    }

    static String useRegex(String text) {
      String[] fields = text.split("|");
      String[] words = text.split("\\w");
      return fields[1].concat(words[1]);
    }

    static String usePositiveLimit(String text) {
      String[] fields = text.split(",", 2);
      return fields[1];
    }
  }

  @Test
  void rewritesOnlyCallsWhoseAccessesAreAllKnown() throws IOException {
    for (MethodModel method : ClassFile.of().parse(rewriteSamples()).methods()) {
      String name = method.methodName().stringValue();
      boolean isRewritten =
          method
              .code()
              .orElseThrow()
              .elementStream()
              .anyMatch(
                  element ->
                      element instanceof InvokeInstruction call
                          && call.name().equalsString("splitText"));
      assertThat(isRewritten).as(name).isEqualTo(name.startsWith("read"));
    }
  }

  @Test
  void rewrittenMethodsReturnAndThrowWhatTheOriginalsDo() throws Exception {
    Class<?> rewritten =
        MethodHandles.lookup().defineHiddenClass(rewriteSamples(), true).lookupClass();
    var random = new Random(1);
    for (Method original : Samples.class.getDeclaredMethods()) {
      Method copy = rewritten.getDeclaredMethod(original.getName(), String.class);
      // Few enough calls that the JIT does not start to omit the messages of exceptions.
      for (int trial = 0; trial < 1500; trial++) {
        var text = new StringBuilder();
        random.ints(random.nextInt(10), 0, 6).forEach(index -> text.append(",,,|aЖ".charAt(index)));
        assertThat(describeOutcome(copy, text.toString()))
            .as("%s(\"%s\")", original.getName(), text)
            .isEqualTo(describeOutcome(original, text.toString()));
      }
    }
  }

  private static byte[] rewriteSamples() throws IOException {
    try (InputStream input = Samples.class.getResourceAsStream("SplitRewriterTest$Samples.class")) {
      return new SplitRewriter()
          .rewriteClass(
              ClassFile.of().parse(input.readAllBytes()), ClassHierarchyResolver.defaultResolver());
    }
  }

  private static String describeOutcome(Method method, String text) throws IllegalAccessException {
    try {
      return "value " + method.invoke(null, text);
    } catch (InvocationTargetException exception) {
      return "error " + exception.getCause();
    }
  }
}
