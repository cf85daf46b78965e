package dev.millrace.engine.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.BranchInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.ConvertInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.LookupSwitchInstruction;
import java.lang.classfile.instruction.TableSwitchInstruction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Tells a static number that guards code, as in {@code if (count++ == 0)}, from a counter. */
public final class StaticGuards {
  /** Excludes a remainder or mask, with which a job logs its progress. */
  private static final Set<Opcode> ARITHMETIC =
      Set.of(Opcode.IADD, Opcode.LADD, Opcode.ISUB, Opcode.LSUB, Opcode.LCMP);

  private StaticGuards() {}

  /** Returns the names, without their classes, of the static fields that a condition compares. */
  public static Set<String> findComparedFields(ClassModel model) {
    Set<String> names = new HashSet<>();
    model.methods().forEach(method -> addComparedFields(JarClasses.getInstructions(method), names));
    return names;
  }

  private static void addComparedFields(List<CodeElement> elements, Set<String> names) {
    Set<String> operandNames = new HashSet<>();
    boolean hasDuplicate = false;
    for (CodeElement element : elements) {
      switch (element) {
        case FieldInstruction access when access.opcode() == Opcode.GETSTATIC ->
            operandNames.add(access.name().stringValue());
        case Instruction copy when copy.opcode() == Opcode.DUP || copy.opcode() == Opcode.DUP2 ->
            hasDuplicate = true;
        case Instruction store when store.opcode() == Opcode.PUTSTATIC -> {
          if (!hasDuplicate) {
            operandNames.clear();
          }
          hasDuplicate = false;
        }
        case ConstantInstruction constant when !isLimit(constant) -> {}
        case ConvertInstruction _, LoadInstruction _ -> {}
        case Instruction instruction when !ARITHMETIC.contains(instruction.opcode()) -> {
          if (isCondition(instruction)) {
            names.addAll(operandNames);
          }
          operandNames.clear();
          hasDuplicate = false;
        }
        default -> {}
      }
    }
  }

  /** As in {@code if (warningCount++ < 10)}. */
  private static boolean isLimit(ConstantInstruction constant) {
    return constant.constantValue() instanceof Number number && number.longValue() > 1;
  }

  private static boolean isCondition(Instruction instruction) {
    return (instruction instanceof BranchInstruction && instruction.opcode() != Opcode.GOTO)
        || instruction instanceof LookupSwitchInstruction
        || instruction instanceof TableSwitchInstruction;
  }
}
