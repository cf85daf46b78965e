package dev.millrace.runtime.bytecode;

import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_boolean;
import static java.lang.constant.ConstantDescs.CD_char;
import static java.lang.constant.ConstantDescs.CD_long;

import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Label;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.ArrayLoadInstruction;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LoadInstruction;
import java.lang.classfile.instruction.OperatorInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps {@link String#split} from creating fields that are never read.
 *
 * <p>A call is rewritten if its delimiter is one constant character, and its result goes straight
 * to a local variable that the method reads only for its length or at constant indexes. Each
 * pattern consists of adjacent code elements, so no jump can enter it.
 */
public final class SplitRewriter extends PatternRewriter {
  private static final String REGEX_METACHARACTERS = ".$|()[]{}^?*+\\";

  private record Call(char delimiter, boolean hasNegativeLimit, long mask) {}

  @Override
  boolean hasPattern(List<CodeElement> elements) {
    return !findCalls(elements).isEmpty();
  }

  @Override
  void rewriteCode(List<CodeElement> elements, CodeBuilder builder) {
    Map<Integer, Call> calls = findCalls(elements);
    for (int index = 0; index < elements.size(); index++) {
      Call call = calls.get(index);
      if (call == null) {
        builder.with(elements.get(index));
        continue;
      }
      (call.hasNegativeLimit() ? builder.pop2() : builder.pop()).dup();
      // The original call throws for null, because the exception's message names the method.
      Label nonNull = builder.newLabel();
      builder.ifnonnull(nonNull);
      elements.subList(index - (call.hasNegativeLimit() ? 2 : 1), index + 1).forEach(builder::with);
      builder
          .aconst_null()
          .athrow()
          .labelBinding(nonNull)
          .loadConstant((int) call.delimiter())
          .loadConstant(call.hasNegativeLimit() ? 1 : 0)
          .loadConstant(call.mask())
          .invokestatic(
              ClassDesc.of(PartialSplit.class.getName()),
              "splitText",
              MethodTypeDesc.of(CD_String.arrayType(), CD_String, CD_char, CD_boolean, CD_long));
    }
  }

  /** Returns the rewritable calls by their index in {@code elements}. */
  private static Map<Integer, Call> findCalls(List<CodeElement> elements) {
    Map<Integer, Call> calls = new HashMap<>();
    for (int index = 2; index < elements.size() - 1; index++) {
      if (elements.get(index) instanceof InvokeInstruction call
          && call.name().equalsString("split")
          && call.owner().name().equalsString("java/lang/String")
          && elements.get(index + 1) instanceof StoreInstruction store) {
        int argumentCount = call.typeSymbol().parameterCount();
        boolean hasNegativeLimit =
            getConstant(elements.get(index - 1)) instanceof Integer limit && limit < 0;
        if ((argumentCount == 1 || hasNegativeLimit)
            && getConstant(elements.get(index - argumentCount)) instanceof String regex
            && isLiteralCharacter(regex)) {
          long mask = findAccesses(elements, store.slot());
          if (mask != 0) {
            calls.put(index, new Call(regex.charAt(regex.length() - 1), hasNegativeLimit, mask));
          }
        }
      }
    }
    return calls;
  }

  /**
   * Returns the {@link PartialSplit} mask of all loads of a variable, or 0 if one has another use.
   */
  private static long findAccesses(List<CodeElement> elements, int slot) {
    long mask = 0;
    for (int index = 0; index < elements.size(); index++) {
      if (!(elements.get(index) instanceof LoadInstruction load && load.slot() == slot)) {
        continue;
      }
      CodeElement next = elements.get(index + 1);
      if (next instanceof OperatorInstruction operator && operator.opcode() == Opcode.ARRAYLENGTH) {
        mask |= PartialSplit.LENGTH_FLAG;
      } else if (getConstant(next) instanceof Integer fieldIndex
          && fieldIndex >= 0
          && fieldIndex < Long.SIZE - 1
          && elements.get(index + 2) instanceof ArrayLoadInstruction) {
        mask |= 1L << fieldIndex;
      } else {
        return 0;
      }
    }
    return mask;
  }

  private static boolean isLiteralCharacter(String regex) {
    if (regex.length() == 1) {
      return regex.charAt(0) < 0x80 && !REGEX_METACHARACTERS.contains(regex);
    }
    return regex.length() == 2
        && regex.charAt(0) == '\\'
        && REGEX_METACHARACTERS.indexOf(regex.charAt(1)) >= 0;
  }

  private static @Nullable Object getConstant(CodeElement element) {
    return element instanceof ConstantInstruction constant ? constant.constantValue() : null;
  }
}
