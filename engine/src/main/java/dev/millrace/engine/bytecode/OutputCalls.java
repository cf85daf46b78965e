package dev.millrace.engine.bytecode;

import static java.util.Objects.requireNonNullElse;

import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.MethodTypeDesc;
import java.util.ArrayList;
import java.util.List;

/** Finds the static types that a job passes to {@code Output.write}. */
public final class OutputCalls {
  private static final List<ClassDesc> UNKNOWN_TYPES = List.of(ConstantDescs.CD_Object);

  private OutputCalls() {}

  /** Returns the argument types of each call in the job's own code. An unknown type is Object. */
  public static List<List<ClassDesc>> listCalls(
      JarClasses classes, OwnClasses ownClasses, String jobName) {
    return CallSites.listCalls(classes, ownClasses, jobName).stream()
        .filter(call -> call.getQualifiedName().equals("dev/millrace/api/Output.write"))
        .map(OutputCalls::listArgumentTypes)
        .toList();
  }

  private static List<ClassDesc> listArgumentTypes(CallSites.Call call) {
    MethodTypeDesc method = MethodTypeDesc.ofDescriptor(call.method().type().stringValue());
    List<ClassDesc> types = new ArrayList<>();
    for (int index = 0; index < method.parameterCount(); index++) {
      ClassDesc parameter = method.parameterType(index);
      CallSites.Operand argument = call.operands().get(index + 1);
      if (parameter.isArray()) {
        types.addAll(requireNonNullElse(argument.elements(), UNKNOWN_TYPES));
      } else if (!parameter.equals(ConstantDescs.CD_Void)) {
        types.add(parameter.isPrimitive() ? parameter : argument.type());
      }
    }
    return types;
  }
}
