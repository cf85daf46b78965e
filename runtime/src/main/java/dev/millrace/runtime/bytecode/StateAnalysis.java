package dev.millrace.runtime.bytecode;

import java.lang.classfile.ClassModel;
import java.lang.classfile.FieldModel;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.reflect.AccessFlag;
import java.util.Set;

/**
 * Proves the properties of a jar that allow the engine to reuse input buffers, loaded classes and
 * JVMs. The proofs are conservative: a jar that fails one only runs more slowly.
 */
public final class StateAnalysis {
  /** Packages that offer no way to store an object globally, start a thread or use reflection. */
  private static final Set<String> CONFINED_PACKAGES =
      Set.of(
          "dev/millrace/api",
          "java/lang/runtime",
          "java/math",
          "java/nio",
          "java/nio/charset",
          "java/text",
          "java/time",
          "java/time/format",
          "java/time/temporal",
          "java/util",
          "java/util/function",
          "java/util/regex",
          "java/util/stream");

  /** The exceptions within those packages. */
  private static final Set<String> UNCONFINED_CLASSES =
      Set.of(
          "java/util/ResourceBundle",
          "java/util/ServiceLoader",
          "java/util/Timer",
          "java/util/TimeZone");

  private static final Set<String> CONFINED_CLASSES =
      Set.of(
          "java/io/PrintStream",
          "java/lang/Boolean",
          "java/lang/Byte",
          "java/lang/CharSequence",
          "java/lang/Character",
          "java/lang/Comparable",
          "java/lang/Double",
          "java/lang/Enum",
          "java/lang/Float",
          "java/lang/Integer",
          "java/lang/Iterable",
          "java/lang/Long",
          "java/lang/Math",
          "java/lang/Number",
          "java/lang/Object",
          "java/lang/Record",
          "java/lang/Short",
          "java/lang/StrictMath",
          "java/lang/String",
          "java/lang/StringBuilder",
          "java/lang/Throwable",
          "java/lang/invoke/LambdaMetafactory",
          "java/lang/invoke/StringConcatFactory",
          "java/net/URI",
          "java/net/URLDecoder",
          "java/security/MessageDigest");

  private static final Set<String> CONFINED_SYSTEM_MEMBERS = Set.of("arraycopy", "err", "out");

  private final JarClasses classes;
  private final ImmutableTypes immutableTypes;

  /** Whether objects can outlive a call only by being reachable from its receiver or arguments. */
  private final boolean isConfined;

  public StateAnalysis(JarClasses classes) {
    this.classes = classes;
    this.immutableTypes = new ImmutableTypes(classes::findClass);
    boolean allConfined = !classes.hasRelocatedClasses();
    for (ClassModel model : classes.getClasses()) {
      allConfined = allConfined && hasOnlyConstantStatics(model) && usesOnlyConfinedClasses(model);
    }
    this.isConfined = allConfined;
  }

  /** Returns false only if no line or view can be reached after the map call that received it. */
  public boolean mayRetainViews(String jobBinaryName) {
    for (String name : classes.findSupertypes(jobBinaryName.replace('.', '/'))) {
      ClassModel model = classes.findClass(name);
      boolean mayHoldViews =
          model == null
              ? !name.startsWith("dev/millrace/api/") && !ImmutableTypes.isStatelessSuperclass(name)
              : hasFieldForViews(model);
      if (mayHoldViews) {
        return true;
      }
    }
    return !isConfined;
  }

  /** Returns true only if classes that have run one job behave like newly loaded ones. */
  public boolean isFreeOfStaticState() {
    var initializers = new PureInitializers(classes::findClass);
    return isConfined && classes.getClasses().stream().allMatch(initializers::hasPureInitializer);
  }

  /**
   * Returns true only if concurrent tasks can use one copy of the classes without noticing each
   * other, and run all of their code on their own threads.
   */
  public boolean canShareJvm() {
    return classes.getClasses().stream()
            .noneMatch(
                model -> InstructionRewriter.refersTo(model, StateAnalysis::usesOtherThreads))
        && isFreeOfStaticState();
  }

  private static boolean usesOtherThreads(MemberRefEntry member) {
    return member.name().stringValue().startsWith("parallel")
        || member.owner().name().equalsString("java/util/stream/StreamSupport");
  }

  private boolean hasFieldForViews(ClassModel model) {
    for (FieldModel field : model.fields()) {
      String elementType = field.fieldType().stringValue().replace("[", "");
      if (!field.flags().has(AccessFlag.STATIC)
          && !elementType.equals("Ldev/millrace/api/Counter;")
          && !elementType.equals("Ljava/lang/StringBuilder;")
          && !immutableTypes.isImmutableWithoutViews(elementType)) {
        return true;
      }
    }
    return false;
  }

  private boolean hasOnlyConstantStatics(ClassModel model) {
    for (FieldModel field : model.fields()) {
      if (field.flags().has(AccessFlag.STATIC) && !immutableTypes.isConstant(model, field)) {
        return false;
      }
    }
    return true;
  }

  private boolean usesOnlyConfinedClasses(ClassModel model) {
    return classes.findSupertypes(model.thisClass().asInternalName()).stream()
            .allMatch(this::isConfinedClass)
        && !InstructionRewriter.refersTo(model, member -> !isConfinedMember(member));
  }

  boolean isConfinedMember(MemberRefEntry member) {
    String owner = member.owner().asInternalName();
    return owner.equals("java/lang/System")
        ? CONFINED_SYSTEM_MEMBERS.contains(member.name().stringValue())
        : isConfinedClass(owner) && !member.name().equalsString("setDefault");
  }

  boolean isConfinedClass(String name) {
    String packageName = name.substring(0, Math.max(0, name.lastIndexOf('/')));
    return classes.findClass(name) != null
        || name.startsWith("[")
        || CONFINED_CLASSES.contains(name)
        || (packageName.equals("java/lang") && name.endsWith("Exception"))
        || (CONFINED_PACKAGES.contains(packageName) && !UNCONFINED_CLASSES.contains(name));
  }
}
