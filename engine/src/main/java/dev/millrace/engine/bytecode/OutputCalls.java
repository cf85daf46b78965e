package dev.millrace.engine.bytecode;

import static java.util.Objects.requireNonNullElse;

import java.lang.classfile.Attributes;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.ArrayStoreInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LocalVariable;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.classfile.instruction.NewReferenceArrayInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.TypeCheckInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the static types that a job passes to {@code Output.write}, by following the operand stack
 * through straight-line code.
 */
public final class OutputCalls {
  private static final String OUTPUT = "dev/millrace/api/Output";
  private static final Set<Opcode> UNARY_OPERATORS =
      Set.of(Opcode.INEG, Opcode.LNEG, Opcode.FNEG, Opcode.DNEG, Opcode.ARRAYLENGTH);

  /** A value on the stack, with the types stored in it if it is a new array. */
  private record Operand(ClassDesc type, @Nullable List<ClassDesc> elements) {}

  private final List<List<ClassDesc>> calls = new ArrayList<>();
  private final Deque<Operand> stack = new ArrayDeque<>();
  private final Map<Integer, ClassDesc> typesBySlot = new HashMap<>();

  private OutputCalls() {}

  /** Returns the argument types of each call in the job's own code. An unknown type is Object. */
  public static List<List<ClassDesc>> listCalls(
      JarClasses classes, OwnClasses ownClasses, String jobName) {
    var finder = new OutputCalls();
    for (ReachableCode.Method method :
        new ReachableCode(classes, ownClasses, jobName).getMethods()) {
      method.model().code().ifPresent(finder::visitCode);
    }
    return finder.calls;
  }

  private void visitCode(CodeModel code) {
    stack.clear();
    typesBySlot.clear();
    Set<Label> branchTargets = new HashSet<>();
    code.findAttribute(Attributes.stackMapTable())
        .ifPresent(table -> table.entries().forEach(frame -> branchTargets.add(frame.target())));
    List<LocalVariable> variables =
        code.elementStream()
            .filter(LocalVariable.class::isInstance)
            .map(LocalVariable.class::cast)
            .toList();
    for (CodeElement element : code) {
      if (element instanceof Instruction instruction) {
        visitInstruction(instruction);
      } else if (element instanceof LabelTarget target) {
        if (branchTargets.contains(target.label())) {
          stack.clear();
        }
        variables.stream()
            .filter(variable -> variable.endScope().equals(target.label()))
            .forEach(variable -> typesBySlot.remove(variable.slot()));
        variables.stream()
            .filter(variable -> variable.startScope().equals(target.label()))
            .forEach(variable -> typesBySlot.put(variable.slot(), variable.typeSymbol()));
      }
    }
  }

  private void visitInstruction(Instruction instruction) {
    switch (instruction) {
      case LoadInstruction load ->
          replaceOperands(0, typesBySlot.getOrDefault(load.slot(), ConstantDescs.CD_Object));
      case ConstantInstruction constant ->
          replaceOperands(
              0,
              constant.constantValue() instanceof String
                  ? ConstantDescs.CD_String
                  : ConstantDescs.CD_Object);
      case FieldInstruction field when field.opcode() == Opcode.GETSTATIC ->
          replaceOperands(0, field.typeSymbol());
      case FieldInstruction field when field.opcode() == Opcode.GETFIELD ->
          replaceOperands(1, field.typeSymbol());
      case TypeCheckInstruction cast when cast.opcode() == Opcode.CHECKCAST ->
          replaceOperands(1, cast.type().asSymbol());
      case ConvertInstruction _ -> replaceOperands(1, ConstantDescs.CD_Object);
      case OperatorInstruction operator ->
          replaceOperands(
              UNARY_OPERATORS.contains(operator.opcode()) ? 1 : 2, ConstantDescs.CD_Object);
      case NewObjectInstruction allocation -> replaceOperands(0, allocation.className().asSymbol());
      case NewReferenceArrayInstruction _ -> {
        popOperand();
        stack.push(new Operand(ConstantDescs.CD_Object, new ArrayList<>()));
      }
      case ArrayStoreInstruction _ -> {
        ClassDesc element = popOperand().type();
        popOperand();
        Optional.ofNullable(popOperand().elements()).ifPresent(elements -> elements.add(element));
      }
      case InvokeInstruction call when isWrite(call.method()) -> addCall(call.typeSymbol());
      case InvokeInstruction call ->
          replaceOperands(
              call.typeSymbol().parameterCount() + (call.opcode() == Opcode.INVOKESTATIC ? 0 : 1),
              call.typeSymbol().returnType());
      case InvokeDynamicInstruction call -> {
        if (call.invokedynamic().bootstrap().arguments().stream()
            .anyMatch(
                argument ->
                    argument instanceof MethodHandleEntry handle && isWrite(handle.reference()))) {
          calls.add(List.of(ConstantDescs.CD_Object));
        }
        replaceOperands(call.typeSymbol().parameterCount(), call.typeSymbol().returnType());
      }
      case Instruction _ when instruction.opcode() == Opcode.DUP && !stack.isEmpty() ->
          stack.push(stack.getFirst());
      default -> stack.clear();
    }
  }

  private void addCall(MethodTypeDesc method) {
    List<ClassDesc> types = new ArrayList<>();
    for (ClassDesc parameter : method.parameterList().reversed()) {
      Operand argument = popOperand();
      if (parameter.isArray()) {
        types.addAll(0, requireNonNullElse(argument.elements(), List.of(ConstantDescs.CD_Object)));
      } else {
        types.addFirst(parameter.isPrimitive() ? parameter : argument.type());
      }
    }
    popOperand();
    calls.add(types);
  }

  private void replaceOperands(int operandCount, ClassDesc result) {
    for (int index = 0; index < operandCount; index++) {
      popOperand();
    }
    if (!result.equals(ConstantDescs.CD_void)) {
      stack.push(new Operand(result, null));
    }
  }

  private Operand popOperand() {
    return requireNonNullElse(stack.poll(), new Operand(ConstantDescs.CD_Object, null));
  }

  private static boolean isWrite(MemberRefEntry method) {
    return method.owner().asInternalName().equals(OUTPUT) && method.name().equalsString("write");
  }
}
