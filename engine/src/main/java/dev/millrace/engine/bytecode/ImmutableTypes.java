package dev.millrace.engine.bytecode;

import dev.millrace.api.Text;
import java.lang.annotation.Annotation;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeElement;
import java.lang.classfile.FieldModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.LabelTarget;
import java.lang.invoke.VarHandle;
import java.lang.reflect.AccessFlag;
import java.lang.reflect.Member;
import java.net.InetAddress;
import java.net.URI;
import java.nio.charset.Charset;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Comparator;
import java.util.Currency;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.logging.Level;
import java.util.logging.Logger;

/** Decides, conservatively, whether a field can only refer to deeply immutable objects. */
public final class ImmutableTypes {
  static final String TEXT = "dev/millrace/api/Text";

  private static final Set<String> COLLECTIONS =
      Set.of("java/util/List", "java/util/Set", "java/util/Map");

  private static final Set<String> STATELESS_SUPERCLASSES =
      Set.of("java/lang/Object", "java/lang/Record", "java/lang/Enum");

  private static final Set<String> JDK_CLASSES =
      Set.of(
          "java/lang/String",
          "java/lang/Boolean",
          "java/lang/Character",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/Double",
          "java/math/BigDecimal",
          "java/math/BigInteger",
          "java/math/MathContext",
          "java/math/RoundingMode",
          "java/nio/charset/Charset",
          "java/nio/file/Path",
          "java/time/Duration",
          "java/time/Instant",
          "java/time/LocalDate",
          "java/time/LocalDateTime",
          "java/time/LocalTime",
          "java/time/ZoneId",
          "java/time/ZoneOffset",
          "java/time/format/DateTimeFormatter",
          "java/util/HexFormat",
          "java/util/Locale",
          "java/util/regex/Pattern");

  /** JDK types whose instances are immutable or, like a logger, belong to the whole JVM. */
  private static final List<Class<?>> SHAREABLE_TYPES =
      List.of(
          Annotation.class,
          Base64.Decoder.class,
          Base64.Encoder.class,
          Charset.class,
          Class.class,
          Currency.class,
          Enum.class,
          InetAddress.class,
          Level.class,
          Logger.class,
          Member.class,
          Path.class,
          System.Logger.class,
          URI.class,
          UUID.class,
          VarHandle.class);

  private static final ClassValue<Boolean> HAS_NO_TASK_STATE =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return type == Text.class || (type.getModule().isNamed() && isShareableJdkClass(type));
        }
      };

  private final JarClasses classes;

  public ImmutableTypes(JarClasses classes) {
    this.classes = classes;
  }

  /** Returns whether a static field never changes after its class has been initialized. */
  public boolean isConstant(ClassModel owner, FieldModel field) {
    // javac's synthetic arrays, for enum values and switches, are never modified or exposed.
    return field.flags().has(AccessFlag.FINAL)
        && (field.flags().has(AccessFlag.SYNTHETIC)
            || isImmutable(field.fieldType().stringValue())
            || (hasImmutableElements(field) && isAssignedByFactory(owner, field)));
  }

  /** Returns whether nothing in an instance of the loaded class {@code type} can record a task. */
  public static boolean hasNoTaskState(Class<?> type) {
    return HAS_NO_TASK_STATE.get(type);
  }

  private static boolean isShareableJdkClass(Class<?> type) {
    // Comparator.comparing hides its functions, but a comparator's contract fixes their results.
    return JDK_CLASSES.contains(type.getName().replace('.', '/'))
        || type.getPackageName().startsWith("java.time")
        || (type.getPackageName().equals("java.util") && Comparator.class.isAssignableFrom(type))
        || SHAREABLE_TYPES.stream().anyMatch(shareable -> shareable.isAssignableFrom(type));
  }

  boolean isImmutable(String descriptor) {
    return checkType(descriptor, new HashSet<>());
  }

  /** Returns whether the type is immutable and also cannot refer to a view of the input. */
  boolean isImmutableWithoutViews(String descriptor) {
    Set<String> reachableClasses = new HashSet<>();
    return checkType(descriptor, reachableClasses) && !reachableClasses.contains(TEXT);
  }

  static boolean isCollectionFactory(InvokeInstruction call) {
    return call.name().equalsString("of") && COLLECTIONS.contains(call.owner().asInternalName());
  }

  static boolean isStatelessSuperclass(String name) {
    return STATELESS_SUPERCLASSES.contains(name);
  }

  private boolean checkType(String descriptor, Set<String> reachableClasses) {
    if (!descriptor.startsWith("L")) {
      return !descriptor.startsWith("[");
    }
    String name = descriptor.substring(1, descriptor.length() - 1);
    if (!reachableClasses.add(name) || name.equals(TEXT) || JDK_CLASSES.contains(name)) {
      return true;
    }
    ClassModel model = classes.findClass(name);
    if (model == null
        || !model.flags().has(AccessFlag.FINAL)
        || !isStatelessSuperclass(model.superclass().orElseThrow().asInternalName())) {
      return false;
    }
    for (FieldModel field : model.fields()) {
      if (!field.flags().has(AccessFlag.STATIC)
          && !(field.flags().has(AccessFlag.FINAL)
              && checkType(field.fieldType().stringValue(), reachableClasses))) {
        return false;
      }
    }
    return true;
  }

  private boolean hasImmutableElements(FieldModel field) {
    var attribute = field.findAttribute(Attributes.signature());
    if (attribute.isEmpty()
        || !(attribute.get().asTypeSignature() instanceof Signature.ClassTypeSig type)) {
      return false;
    }
    for (Signature.TypeArg argument : type.typeArgs()) {
      if (!(argument instanceof Signature.TypeArg.Bounded bounded)
          || bounded.wildcardIndicator() == Signature.TypeArg.Bounded.WildcardIndicator.SUPER
          || !isImmutable(bounded.boundType().signatureString())) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the field is only assigned the result of List.of, Set.of or Map.of. */
  private static boolean isAssignedByFactory(ClassModel owner, FieldModel field) {
    for (MethodModel method : owner.methods()) {
      boolean followsFactory = false;
      for (CodeElement element : JarClasses.getInstructions(method)) {
        if (element instanceof FieldInstruction store
            && store.opcode() == Opcode.PUTSTATIC
            && store.name().equalsString(field.fieldName().stringValue())
            && !followsFactory) {
          return false;
        }
        if (element instanceof Instruction || element instanceof LabelTarget) {
          followsFactory = element instanceof InvokeInstruction call && isCollectionFactory(call);
        }
      }
    }
    return true;
  }
}
