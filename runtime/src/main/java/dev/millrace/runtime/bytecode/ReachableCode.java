package dev.millrace.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ConstantDescs;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The methods and classes, among a job's own, that the job can reach. */
final class ReachableCode {
  /** A method, and the name of its class. */
  record Method(String owner, MethodModel model) {}

  private final JarClasses classes;
  private final OwnClasses ownClasses;
  private final String jobName;
  private final List<Method> methods = new ArrayList<>();
  private final Set<String> visitedMethods = new HashSet<>();
  private final SortedMap<String, ClassModel> reachedClasses = new TreeMap<>();

  ReachableCode(JarClasses classes, OwnClasses ownClasses, String jobBinaryName) {
    this.classes = classes;
    this.ownClasses = ownClasses;
    this.jobName = jobBinaryName.replace('.', '/');
    addInstanceMethods(jobName);
    for (int index = 0; index < methods.size(); index++) {
      visitMethod(methods.get(index));
    }
  }

  List<Method> getMethods() {
    return methods;
  }

  Collection<ClassModel> getClasses() {
    return reachedClasses.values();
  }

  private void visitMethod(Method method) {
    for (CodeElement element : JarClasses.getInstructions(method.model())) {
      if (element instanceof FieldInstruction access) {
        addMethods(access.owner().asInternalName(), _ -> false);

      } else if (element instanceof NewObjectInstruction allocation) {
        // The JDK may call any of the object's methods, as it calls a comparator's.
        addInstanceMethods(allocation.className().asInternalName());
      }
      JarClasses.listCallees(element).forEach(this::addCallTargets);
    }
  }

  /** Adds the referenced method, wherever it is inherited from, and its overrides. */
  private void addCallTargets(MemberRefEntry reference) {
    String owner = reference.owner().asInternalName();
    if (!ownClasses.contains(owner)) {
      return;
    }
    for (ClassModel model : classes.getClasses()) {
      String name = model.thisClass().asInternalName();
      if (ownClasses.contains(name)
          && !isOtherJob(name)
          && classes.findSupertypes(name).contains(owner)) {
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
      if (model == null || !ownClasses.contains(name)) {
        continue;
      }
      reachedClasses.put(name, model);
      for (MethodModel method : model.methods()) {
        if ((filter.test(method) || method.methodName().equalsString(ConstantDescs.CLASS_INIT_NAME))
            && visitedMethods.add(name + "." + method.methodName() + method.methodType())) {
          methods.add(new Method(name, method));
        }
      }
    }
  }

  private boolean isOtherJob(String name) {
    return !name.equals(jobName) && classes.implementsJob(name);
  }
}
