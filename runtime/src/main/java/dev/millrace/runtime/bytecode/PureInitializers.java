package dev.millrace.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Proves that a static initializer computes the same values whenever it runs, and changes only the
 * fields of its class. It assumes that the default locale is constant.
 */
final class PureInitializers {
  /** The methods of immutable classes that read a clock, a system property or a default. */
  private static final Pattern IMPURE_VALUE_METHOD =
      Pattern.compile("now|get(Boolean|Integer|Long)|(get|set|system)Default");

  /** What compilers call for assertions and {@code values()}, and a logger's name. */
  private static final Pattern PURE_METHOD =
      Pattern.compile("java/lang/Class\\.(desiredAssertionStatus|getName)|\\[.*\\.clone");

  private final Function<String, @Nullable ClassModel> classes;
  private final ImmutableTypes immutableTypes;
  private final Map<String, Boolean> purityByClass = new HashMap<>();

  PureInitializers(Function<String, @Nullable ClassModel> classes) {
    this.classes = classes;
    immutableTypes = new ImmutableTypes(classes);
  }

  /** In a cycle of initializers the values depend on which class is used first, so none is pure. */
  boolean hasPureInitializer(ClassModel model) {
    String name = model.thisClass().asInternalName();
    Boolean knownPurity = purityByClass.putIfAbsent(name, false);
    if (knownPurity != null) {
      return knownPurity;
    }
    boolean isPure =
        model.methods().stream()
            .filter(method -> method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
            .allMatch(method -> isPure(model, method, new HashSet<>()));
    purityByClass.put(name, isPure);
    return isPure;
  }

  /** Using a class initializes its supertypes too. A subclass of BigDecimal can be mutable. */
  private boolean hasPureHierarchy(ClassModel model) {
    return hasPureInitializer(model)
        && Stream.concat(model.superclass().stream(), model.interfaces().stream())
            .map(ClassEntry::asInternalName)
            .allMatch(this::isPureSupertype);
  }

  private boolean isPureSupertype(String internalName) {
    ClassModel supertype = classes.apply(internalName);
    return supertype == null
        ? !ImmutableTypes.isImmutableJdkClass(internalName)
        : hasPureHierarchy(supertype);
  }

  private boolean isPure(ClassModel initialized, MethodModel method, Set<String> visitedMethods) {
    for (CodeElement element : JarClasses.getInstructions(method)) {
      boolean isPure =
          switch (element) {
            case InvokeDynamicInstruction _ -> false;
            case InvokeInstruction call -> isPureCall(initialized, call, visitedMethods);
            case FieldInstruction access -> isPureAccess(initialized, access);
            default -> true;
          };
      if (!isPure) {
        return false;
      }
    }
    return true;
  }

  private boolean isPureAccess(ClassModel initialized, FieldInstruction access) {
    String owner = access.owner().asInternalName();
    if (access.opcode() == Opcode.GETFIELD || access.opcode() == Opcode.PUTFIELD) {
      return true; // The object is new, or was reached through a constant.
    }
    ClassModel model = classes.apply(owner);
    if (model == null) {
      return owner.startsWith("java/") && immutableTypes.isImmutable(access.type().stringValue());
    }
    return model.fields().stream()
        .filter(field -> field.fieldName().equalsString(access.name().stringValue()))
        .anyMatch(
            field ->
                isSameClass(model, initialized)
                    || (immutableTypes.isConstant(model, field) && hasPureHierarchy(model)));
  }

  private boolean isPureCall(
      ClassModel initialized, InvokeInstruction call, Set<String> visitedMethods) {
    String owner = call.owner().asInternalName();
    String name = call.name().stringValue();
    String descriptor = call.type().stringValue();
    ClassModel model = classes.apply(owner);
    if (model == null) {
      boolean isValueMethod =
          immutableTypes.isImmutable("L" + owner + ";")
              && !IMPURE_VALUE_METHOD.matcher(name).matches()
              && !descriptor.contains("Ljava/lang/Object;");
      return isValueMethod
          || PURE_METHOD.matcher(owner + "." + name).matches()
          || StaticFields.isLogger(call.typeSymbol().returnType().descriptorString())
          || ImmutableTypes.isCollectionFactory(call)
          || (ImmutableTypes.isStatelessSuperclass(owner) && name.equals(ConstantDescs.INIT_NAME));
    }
    for (MethodModel method : model.methods()) {
      if (method.methodName().equalsString(name) && method.methodType().equalsString(descriptor)) {
        boolean isExactTarget =
            method.flags().has(AccessFlag.STATIC) || name.equals(ConstantDescs.INIT_NAME);
        return isExactTarget
            && (isSameClass(model, initialized) || hasPureHierarchy(model))
            && (!visitedMethods.add(owner + "." + name + descriptor)
                || isPure(initialized, method, visitedMethods));
      }
    }
    return false;
  }

  private static boolean isSameClass(ClassModel first, ClassModel second) {
    return first.thisClass().asInternalName().equals(second.thisClass().asInternalName());
  }
}
