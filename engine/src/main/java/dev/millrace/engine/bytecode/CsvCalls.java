package dev.millrace.engine.bytecode;

import dev.millrace.api.Job;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Finds the calls of the API's CSV methods that a loaded job class can reach. */
public final class CsvCalls {
  private static final String API_PREFIX = Job.class.getPackageName().replace('.', '/') + "/";
  private static final Set<String> METHOD_NAMES = Set.of("getCsvField", "splitCsv");

  private static final List<String> SKIPPED_PREFIXES = List.of(API_PREFIX, "java/", "[");

  /** Assumed for a call whose delimiter is not a constant. */
  private static final List<String> COMMON_DELIMITERS = List.of(",", ";", "\t", "|");

  private static final ClassFile PARSER =
      ClassFile.of(
          ClassFile.DebugElementsOption.DROP_DEBUG, ClassFile.LineNumbersOption.DROP_LINE_NUMBERS);

  private final Class<?> jobClass;
  private final Set<String> visitedClasses = new HashSet<>();
  private final List<String> pendingClasses = new ArrayList<>();
  private final Set<String> delimiters = new TreeSet<>();

  private CsvCalls(Class<?> jobClass) {
    this.jobClass = jobClass;
    pendingClasses.add(jobClass.getName().replace('.', '/'));
    while (!pendingClasses.isEmpty()) {
      visitClass(pendingClasses.removeLast());
    }
  }

  /** Returns the delimiters of the calls, concatenated; empty if there is no call. */
  public static String findDelimiters(Class<?> jobClass) {
    return String.join("", new CsvCalls(jobClass).delimiters);
  }

  private void visitClass(String name) {
    if (!visitedClasses.add(name) || SKIPPED_PREFIXES.stream().anyMatch(name::startsWith)) {
      return;
    }
    try (InputStream input = jobClass.getResourceAsStream("/" + name + ".class")) {
      if (input != null) {
        visitConstantPool(name, PARSER.parse(input.readAllBytes()));
      }
    } catch (IOException exception) {
      throw new UncheckedIOException("cannot read the class file of " + name, exception);
    }
  }

  private void visitConstantPool(String name, ClassModel model) {
    List<String> referencedClasses = new ArrayList<>();
    model.interfaces().forEach(supertype -> referencedClasses.add(supertype.asInternalName()));
    boolean hasCall = false;
    for (PoolEntry entry : model.constantPool()) {
      switch (entry) {
        case MemberRefEntry member -> {
          referencedClasses.add(member.owner().asInternalName());
          hasCall |= isCsvMethod(member);
        }
        case MethodHandleEntry handle -> visitCall(handle.reference(), List.of());
        default -> {}
      }
    }
    if (hasCall) {
      model.methods().forEach(this::visitMethod);
    }
    // The search ends at a library that does not use the API.
    if (OwnClasses.forPackagePrefix(jobClass.getName()).contains(name)
        || referencedClasses.stream().anyMatch(referenced -> referenced.startsWith(API_PREFIX))) {
      pendingClasses.addAll(referencedClasses);
    }
  }

  private void visitMethod(MethodModel method) {
    List<CodeElement> code = JarClasses.getInstructions(method);
    for (int index = 0; index < code.size(); index++) {
      if (code.get(index) instanceof InvokeInstruction call) {
        visitCall(call.method(), code.subList(0, index));
      }
    }
  }

  private void visitCall(MemberRefEntry method, List<CodeElement> precedingCode) {
    if (!isCsvMethod(method)) {
      return;
    }
    String descriptor = method.type().stringValue();
    int delimiterIndex = precedingCode.size() - (descriptor.startsWith("(C)") ? 1 : 2);
    if (!descriptor.startsWith("(C")) {
      delimiters.add(",");
    } else if (delimiterIndex >= 0
        && isPush(precedingCode.getLast())
        && precedingCode.get(delimiterIndex) instanceof ConstantInstruction constant
        && constant.constantValue() instanceof Integer delimiter) {
      delimiters.add(Character.toString(delimiter));
    } else {
      delimiters.addAll(COMMON_DELIMITERS);
    }
  }

  private static boolean isPush(CodeElement element) {
    return element instanceof ConstantInstruction || element instanceof LoadInstruction;
  }

  private static boolean isCsvMethod(MemberRefEntry member) {
    return member.owner().asInternalName().startsWith(API_PREFIX)
        && METHOD_NAMES.contains(member.name().stringValue());
  }
}
