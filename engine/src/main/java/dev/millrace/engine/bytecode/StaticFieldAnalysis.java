package dev.millrace.engine.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.LoadableConstantEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.reflect.AccessFlag;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Predicate;

/**
 * Finds the static state that submission refuses or warns about. Only the job's own classes are
 * checked, meaning those that share the first two segments of its package: an analyst cannot change
 * a library.
 */
public final class StaticFieldAnalysis {
  public static final String ADVICE =
      "Tasks do not share static state: each starts with the initial values. Use an instance field, a counter or a side file.";

  /** A field, and the binary name of its class. */
  public record StaticField(String className, String name) {
    public String describeField() {
      return "static field " + className + "." + name;
    }
  }

  private record Method(String owner, MethodModel model) {}

  private final JarClasses classes;
  private final String jobName;
  private final Queue<Method> pendingMethods = new ArrayDeque<>();
  private final Set<String> visitedMethods = new HashSet<>();
  private final SortedSet<String> reachedClasses = new TreeSet<>();
  private final SortedSet<String> modifications = new TreeSet<>();

  public StaticFieldAnalysis(JarClasses classes, String jobBinaryName) {
    this.classes = classes;
    this.jobName = jobBinaryName.replace('.', '/');
    addInstanceMethods(jobName);
    while (!pendingMethods.isEmpty()) {
      visitMethod(pendingMethods.remove());
    }
  }

  /** Describes each assignment to a static field in a method that the job can call. */
  public List<String> describeModifications() {
    return List.copyOf(modifications);
  }

  /** Returns the static fields, of the classes that the job uses, that may hold mutable objects. */
  public List<StaticField> findMutableFields() {
    var immutableTypes = new ImmutableTypes(classes);
    List<StaticField> fields = new ArrayList<>();
    for (ClassModel model : classes.getClasses()) {
      String owner = model.thisClass().asInternalName();
      for (FieldModel field :
          reachedClasses.contains(owner) ? model.fields() : List.<FieldModel>of()) {
        if (field.flags().has(AccessFlag.STATIC)
            && !field.flags().has(AccessFlag.ENUM)
            && !immutableTypes.isConstant(model, field)) {
          fields.add(new StaticField(owner.replace('/', '.'), field.fieldName().stringValue()));
        }
      }
    }
    return fields;
  }

  private void visitMethod(Method method) {
    for (CodeElement element : JarClasses.getInstructions(method.model())) {
      if (element instanceof FieldInstruction access) {
        visitFieldAccess(method, access);
      } else if (element instanceof InvokeInstruction call) {
        addCallTargets(call.method());
      } else if (element instanceof NewObjectInstruction allocation) {
        // The JDK may call any of the object's methods, as it calls a comparator's.
        addInstanceMethods(allocation.className().asInternalName());
      } else if (element instanceof InvokeDynamicInstruction call) {
        for (LoadableConstantEntry argument : call.invokedynamic().bootstrap().arguments()) {
          if (argument instanceof MethodHandleEntry handle) {
            addCallTargets(handle.reference());
          }
        }
      }
    }
  }

  private void visitFieldAccess(Method method, FieldInstruction access) {
    String owner = access.owner().asInternalName();
    addMethods(owner, _ -> false);
    if (access.opcode() == Opcode.PUTSTATIC) {
      modifications.add(
          "static field "
              + formatMember(owner, access.name().stringValue())
              + " is assigned in "
              + formatMember(method.owner(), method.model().methodName().stringValue()));
    }
  }

  /** Adds the referenced method, wherever it is inherited from, and its overrides. */
  private void addCallTargets(MemberRefEntry reference) {
    String owner = reference.owner().asInternalName();
    if (!isOwnClass(owner)) {
      return;
    }
    for (ClassModel model : classes.getClasses()) {
      String name = model.thisClass().asInternalName();
      if (isOwnClass(name) && !isOtherJob(name) && classes.findSupertypes(name).contains(owner)) {
        addMethods(name, method -> matchesReference(method, reference));
      }
    }
    addMethods(owner, method -> matchesReference(method, reference));
  }

  private static boolean matchesReference(MethodModel method, MemberRefEntry reference) {
    return method.methodName().equalsString(reference.name().stringValue())
        && method.methodType().equalsString(reference.type().stringValue());
  }

  private void addInstanceMethods(String className) {
    addMethods(className, method -> !method.flags().has(AccessFlag.STATIC));
  }

  /** Marks a class and its supertypes as reached, and queues their methods that match. */
  private void addMethods(String className, Predicate<MethodModel> filter) {
    for (String name : classes.findSupertypes(className)) {
      ClassModel model = classes.findClass(name);
      if (model == null || !isOwnClass(name)) {
        continue;
      }
      reachedClasses.add(name);
      for (MethodModel method : model.methods()) {
        if (filter.test(method)
            && visitedMethods.add(name + "." + method.methodName() + method.methodType())) {
          pendingMethods.add(new Method(name, method));
        }
      }
    }
  }

  private boolean isOtherJob(String name) {
    return !name.equals(jobName) && classes.implementsJob(name);
  }

  private boolean isOwnClass(String name) {
    return isOwnClass(name, jobName);
  }

  /** Returns whether a class is the job's own. Both names may be binary or internal. */
  public static boolean isOwnClass(String name, String jobName) {
    return getRootPackage(name.replace('.', '/')).equals(getRootPackage(jobName.replace('.', '/')));
  }

  private static String getRootPackage(String className) {
    int secondSlash = className.indexOf('/', className.indexOf('/') + 1);
    return className.substring(
        0, Math.max(0, secondSlash >= 0 ? secondSlash : className.indexOf('/')));
  }

  private static String formatMember(String owner, String name) {
    return owner.replace('/', '.') + "." + name;
  }
}
