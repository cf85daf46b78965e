package dev.millrace.runtime.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeModel;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.util.function.Predicate;

/**
 * Rewrites instructions without computing stack maps, which would need classes that a jar may lack.
 * A replacement therefore has no branch, and leaves the same types on the stack as the original. A
 * jump is not widened either, because that adds a branch.
 */
public final class InstructionRewriter {
  private static final ClassFile CONTEXT =
      ClassFile.of(
          ClassFile.StackMapsOption.DROP_STACK_MAPS,
          ClassFile.ShortJumpsOption.FAIL_ON_SHORT_JUMPS);

  private InstructionRewriter() {}

  /** Returns whether the constant pool of {@code model} has a reference that matches. */
  public static boolean refersTo(ClassModel model, Predicate<MemberRefEntry> filter) {
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && filter.test(member)) {
        return true;
      }
    }
    return false;
  }

  /** Returns a transform that passes the code of the selected methods through {@code rewriter}. */
  public static ClassTransform createTransform(
      Predicate<MethodModel> filter, CodeTransform rewriter) {
    return ClassTransform.transformingMethods(
        filter,
        (method, element) -> {
          if (element instanceof CodeModel code) {
            method.withCode(builder -> rewriteCode(code, builder, rewriter));
          } else {
            method.with(element);
          }
        });
  }

  /**
   * Applies a transform of {@link #createTransform}.
   *
   * @throws IllegalArgumentException if the class is malformed, or a method becomes too large
   */
  public static byte[] applyTransform(ClassModel model, ClassTransform transform) {
    return CONTEXT.transformClass(model, transform);
  }

  private static void rewriteCode(CodeModel code, CodeBuilder builder, CodeTransform rewriter) {
    rewriter.atStart(builder);
    code.forEach(element -> rewriter.accept(builder, element));
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
  }
}
