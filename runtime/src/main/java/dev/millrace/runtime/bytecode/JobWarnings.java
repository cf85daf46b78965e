package dev.millrace.runtime.bytecode;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.LocalVariableType;
import java.lang.reflect.AccessFlag;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Names what in a job's own code may be nondeterministic, or may mistake static fields for state
 * that tasks share. Correct jobs contain the same constructs, so none is an error.
 */
public final class JobWarnings {
  private static final Pattern NONDETERMINISTIC_CALL =
      Pattern.compile(
          """
          ( java/lang/System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv)
          | java/lang/(Strict)?Math\\.random
          | java/lang/ProcessHandle\\.current
          | java/net/InetAddress\\.getLocalHost
          | java/security/SecureRandom\\.(<init>|getInstance.*)
          | java/time/\\w+\\.(now|system(UTC|DefaultZone)?)
          | java/util/(Calendar\\.getInstance|IdentityHashMap\\.<init>|UUID\\.randomUUID)
          | java/util/concurrent/ThreadLocalRandom\\.current
          | java/util/random/RandomGenerator\\.(getDefault|of)
          | java/util/.*\\.(parallel|parallelStream)
          )\\(.*
          | java/util/(Date|GregorianCalendar|Random|SplittableRandom)\\.<init>\\(\\)V
          | java/util/Collections\\.shuffle\\(Ljava/util/List;\\)V
          """,
          Pattern.COMMENTS);

  /** Matches the signature of a set or map; the group is its key's class, or null for an array. */
  private static final Pattern TABLE_TYPE =
      Pattern.compile(
          "Ljava/util/(?:Hash|concurrent/ConcurrentHash)?(?:Set|Map)<(?:\\[|L([^;<]+)).*");

  private static final Pattern EMITTED_KEY = Pattern.compile("Ldev/millrace/api/Emitter<L([^;<]+)");

  private static final Set<String> IDENTITY_HASHED_JDK_CLASSES =
      Set.of("java/lang/Class", "java/lang/StringBuilder", "java/util/regex/Pattern");

  private final JarClasses classes;
  private final Set<String> warnings = new LinkedHashSet<>();

  private JobWarnings(JarClasses classes) {
    this.classes = classes;
  }

  /** Returns one message for each construct in the own code that the job can reach. */
  public static List<String> findWarnings(
      JarClasses classes, OwnClasses ownClasses, String jobBinaryName) {
    var analysis = new JobWarnings(classes);
    var code = new ReachableCode(classes, ownClasses, jobBinaryName);
    code.getMethods().forEach(analysis::checkMethod);
    code.getClasses().forEach(analysis::checkFields);
    analysis.checkStaticFields(code, ownClasses, jobBinaryName);
    return List.copyOf(analysis.warnings);
  }

  private void checkMethod(ReachableCode.Method method) {
    String location = formatMember(method.owner(), method.model().methodName().stringValue());
    method
        .model()
        .findAttribute(Attributes.signature())
        .map(type -> EMITTED_KEY.matcher(type.signature().stringValue()))
        .filter(Matcher::find)
        .ifPresent(key -> checkKeyType(key.group(1), new HashSet<>()));
    for (CodeElement element : JarClasses.getInstructions(method.model())) {
      JarClasses.listCallees(element).forEach(callee -> checkCall(location, callee));
      if (element instanceof LocalVariableType variable) {
        checkTableType(
            "variable " + variable.name() + " in " + location, variable.signature().stringValue());
      }
    }
  }

  private void checkKeyType(String className, Set<String> visitedNames) {
    ClassModel model = classes.findClass(className);
    if (model == null
        || model.findAttribute(Attributes.record()).isEmpty()
        || !visitedNames.add(className)) {
      return;
    }
    for (MethodModel method : model.methods()) {
      String name = method.methodName().stringValue();
      if (name.equals("compareTo") || RecordEqualsRewriter.isOwnEquals(method)) {
        warnings.add(
            formatMember(className, name)
                + " is not used for keys, which are grouped and sorted component by component."
                + " Normalize the components, and negate a number for descending order.");
      }
    }
    for (FieldModel field : model.fields()) {
      if (!field.flags().has(AccessFlag.STATIC)) {
        checkKeyType(field.fieldType().stringValue().replaceAll("^L|;$", ""), visitedNames);
      }
    }
  }

  private void checkCall(String location, MemberRefEntry callee) {
    String owner = callee.owner().asInternalName();
    if (NONDETERMINISTIC_CALL.matcher(owner + "." + callee.name() + callee.type()).matches()) {
      warnings.add(
          location
              + " calls "
              + formatMember(owner, callee.name().stringValue())
              + ", which may be nondeterministic. The job's output must not depend on it.");
    }
  }

  private void checkFields(ClassModel model) {
    for (FieldModel field : model.fields()) {
      String name =
          formatMember(model.thisClass().asInternalName(), field.fieldName().stringValue());
      field
          .findAttribute(Attributes.signature())
          .ifPresent(type -> checkTableType("field " + name, type.signature().stringValue()));
    }
  }

  private void checkStaticFields(ReachableCode code, OwnClasses ownClasses, String jobBinaryName) {
    var fields =
        new StaticFields(name -> ownClasses.contains(name) ? classes.findClass(name) : null);
    Set<String> jobTypes = classes.findSupertypes(jobBinaryName.replace('.', '/'));
    for (ClassModel model : code.getClasses()) {
      if (jobTypes.contains(model.thisClass().asInternalName())
          && !model.flags().has(AccessFlag.INTERFACE)) {
        for (String field : fields.listMutableFields(model)) {
          warnings.add(
              field
                  + " may be mutable, and each task starts with its initial value. If a task"
                  + " changes it, or it hides its state, "
                  + StaticFields.RELOAD_ADVICE);
        }
      } else {
        for (String cause : fields.listReloadCauses(model)) {
          warnings.add(cause + " may depend on a task, so " + StaticFields.RELOAD_ADVICE);
        }
      }
    }
  }

  private void checkTableType(String variable, String signature) {
    Matcher table = TABLE_TYPE.matcher(signature);
    if (table.matches() && (table.group(1) == null || hasIdentityHash(table.group(1)))) {
      warnings.add(
          variable
              + " has keys without their own hashCode, so its iteration order may be"
              + " nondeterministic unless it is a LinkedHashMap or LinkedHashSet.");
    }
  }

  private boolean hasIdentityHash(String className) {
    ClassModel model = classes.findClass(className);
    if (model == null) {
      return IDENTITY_HASHED_JDK_CLASSES.contains(className);
    }
    return !model.flags().has(AccessFlag.ABSTRACT)
        && model.superclass().orElseThrow().name().equalsString("java/lang/Object")
        && model.methods().stream()
            .noneMatch(method -> method.methodName().equalsString("hashCode"));
  }

  private static String formatMember(String owner, String name) {
    return owner.replace('/', '.') + "." + name;
  }
}
