package dev.millrace.engine.javajob;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_void;

import dev.millrace.engine.bytecode.InstructionRewriter;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Observes the classes that a library finds by name. Their loader cannot, because the JVM does not
 * ask it for a class that it has already defined.
 */
public final class ClassLookups {
  private static final Set<String> LOOKUP_METHODS = Set.of("forName", "loadClass", "findClass");

  private ClassLookups() {}

  /** Called by a rewritten library class with the result of a lookup. */
  public static void recordLookup(@Nullable Class<?> type) {
    if (type != null && type.getClassLoader() instanceof TaskClassLoader loader) {
      loader.bindLibraries();
    }
  }

  static byte[] rewriteClass(byte[] classFile) {
    return InstructionRewriter.rewriteCalls(
        classFile, ClassLookups::isLookup, ClassLookups::rewriteCall);
  }

  private static boolean isLookup(MemberRefEntry method) {
    return LOOKUP_METHODS.contains(method.name().stringValue())
        && method.type().stringValue().endsWith(")Ljava/lang/Class;");
  }

  private static void rewriteCall(CodeBuilder code, InvokeInstruction call) {
    code.with(call)
        .dup()
        .invokestatic(
            ClassDesc.of(ClassLookups.class.getName()),
            "recordLookup",
            MethodTypeDesc.of(CD_void, CD_Class));
  }
}
