package dev.millrace.engine.bytecode;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_Throwable;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Label;
import java.lang.classfile.MethodModel;
import java.lang.classfile.TypeKind;
import java.lang.classfile.attribute.StackMapFrameInfo;
import java.lang.classfile.attribute.StackMapFrameInfo.ObjectVerificationTypeInfo;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/** Opens a {@link LookupScope} for the duration of each call of a class's own lookup methods. */
final class LookupScopeRewriter {
  private static final ClassDesc CHECKS = ClassDesc.of(TextChecks.class.getName());
  private static final MethodTypeDesc SCOPE_TYPE =
      MethodTypeDesc.of(CD_void, CD_Object, CD_boolean);
  private static final Set<String> KEY_CONVERSIONS =
      Set.of(
          "java/lang/Object.toString",
          "java/lang/CharSequence.toString",
          "java/lang/String.valueOf",
          "dev/millrace/api/Text.toString",
          "dev/millrace/api/Text.of");

  private LookupScopeRewriter() {}

  /** Returns the rewritten class file. */
  static byte[] rewriteClass(ClassModel model, Predicate<MethodModel> isLookup) {
    return InstructionRewriter.applyTransform(
        model,
        ClassTransform.transformingMethods(
            isLookup,
            (method, element) -> {
              if (element instanceof CodeModel code) {
                method.withCode(builder -> rewriteCode(code, builder));
              } else {
                method.with(element);
              }
            }));
  }

  private static void rewriteCode(CodeModel code, CodeBuilder builder) {
    MethodModel method = code.parent().orElseThrow();
    if (method.flags().has(AccessFlag.STATIC)) {
      builder.aconst_null();
    } else {
      builder.aload(0);
    }
    builder.loadConstant(convertsKey(method) ? 1 : 0);
    Label start = builder.invokestatic(CHECKS, "enterLookup", SCOPE_TYPE).newBoundLabel();
    for (CodeElement element : code) {
      if (element instanceof ReturnInstruction) {
        insertExit(builder, method);
      }
      builder.with(element);
    }
    Label handler = builder.newBoundLabel();
    builder.invokestatic(CHECKS, "abortLookup", MethodTypeDesc.of(CD_void)).athrow();
    builder.exceptionCatchAll(start, handler, handler);
    List<StackMapFrameInfo> frames = new ArrayList<>();
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(table -> frames.addAll(table.entries()));
    frames.add(
        StackMapFrameInfo.of(
            handler, List.of(), List.of(ObjectVerificationTypeInfo.of(CD_Throwable))));
    builder.with(StackMapTableAttribute.of(frames));
  }

  /** Passes a boxed copy of the result on the stack. */
  private static void insertExit(CodeBuilder builder, MethodModel method) {
    ClassDesc type = method.methodTypeSymbol().returnType();
    switch (TypeKind.from(type).slotSize()) {
      case 0 -> builder.aconst_null();
      case 1 -> builder.dup();
      default -> builder.dup2();
    }
    ClassDesc boxed = type;
    if (type.isPrimitive() && !type.equals(CD_void)) {
      Class<?> primitive = Class.forPrimitiveName(type.displayName());
      boxed = ClassDesc.of(MethodType.methodType(primitive).wrap().returnType().getName());
      builder.invokestatic(boxed, "valueOf", MethodTypeDesc.of(boxed, type));
    }
    boolean isTest =
        (type.isPrimitive() && boxed.equals(CD_Boolean))
            || method.methodName().stringValue().matches("(lastI|i)ndexOf");
    builder.loadConstant(isTest ? 1 : 0).invokestatic(CHECKS, "exitLookup", SCOPE_TYPE);
  }

  /** Looks in {@code method}, and in the methods and lambdas of its class that it calls. */
  private static boolean convertsKey(MethodModel method) {
    ClassModel owner = method.parent().orElseThrow();
    List<CodeElement> elements = JarClasses.getInstructions(method);
    for (int index = 0; index < elements.size(); index++) {
      if (index + 1 < elements.size() && isConcatenation(elements.get(index + 1))) {
        continue; // The compiler converts the operand of a message, as in "unknown: " + key.
      }
      boolean converts =
          switch (elements.get(index)) {
            case InvokeInstruction call ->
                isConversion(call.method()) || hasConversionCall(call.method(), owner);
            case InvokeDynamicInstruction call ->
                call.bootstrapArgs().equals(List.of("\1")) // The recipe of "" + key.
                    || call.invokedynamic().bootstrap().arguments().stream()
                        .anyMatch(
                            argument ->
                                argument instanceof MethodHandleEntry target
                                    && hasConversionCall(target.reference(), owner));
            default -> false;
          };
      if (converts) {
        return true;
      }
    }
    return false;
  }

  private static boolean isConcatenation(CodeElement element) {
    return element instanceof InvokeDynamicInstruction call
        && call.name().stringValue().startsWith("makeConcat");
  }

  private static boolean hasConversionCall(MemberRefEntry callee, ClassModel owner) {
    return callee.owner().equals(owner.thisClass())
        && owner.methods().stream()
            .filter(
                method ->
                    method.methodName().equals(callee.name())
                        && method.methodType().equals(callee.type()))
            .flatMap(method -> JarClasses.getInstructions(method).stream())
            .anyMatch(
                element ->
                    element instanceof InvokeInstruction call && isConversion(call.method()));
  }

  private static boolean isConversion(MemberRefEntry callee) {
    return KEY_CONVERSIONS.contains(callee.owner().asInternalName() + "." + callee.name());
  }
}
