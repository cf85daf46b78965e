package dev.millrace.engine.collection;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeModel;
import java.lang.classfile.Instruction;
import java.lang.classfile.Opcode;
import java.lang.classfile.Signature;
import java.lang.classfile.attribute.SignatureAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.StoreInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.ConstantDescs;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.MethodHandleDesc;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Decides which {@code HashMap} and {@code HashSet} instances become linked ones. */
final class HashTables {
  private static final Map<String, ClassDesc> LINKED_CLASSES =
      Map.of(
          "java/util/HashMap", ClassDesc.of("java.util.LinkedHashMap"),
          "java/util/HashSet", ClassDesc.of("java.util.LinkedHashSet"));

  /**
   * Final classes that are hashed by value and are {@link Comparable}. Records and lists do not
   * qualify, because a table orders many keys with equal hash codes by their identity hashes.
   */
  private static final Set<String> STABLE_KEY_CLASSES =
      Set.of(
          "dev/millrace/api/Text",
          "java/lang/Character",
          "java/lang/Double",
          "java/lang/Integer",
          "java/lang/Long",
          "java/lang/String",
          "java/time/Instant",
          "java/util/UUID");

  private HashTables() {}

  static Optional<ClassDesc> findLinkedClass(String internalName) {
    return Optional.ofNullable(LINKED_CLASSES.get(internalName));
  }

  /** Returns whether {@code member} is a constructor or static factory of a hash table. */
  static boolean isCreator(MemberRefEntry member) {
    String name = member.name().stringValue();
    return LINKED_CLASSES.containsKey(member.owner().asInternalName())
        && (name.equals(ConstantDescs.INIT_NAME) || name.startsWith("newHash"));
  }

  static DirectMethodHandleDesc describeLinkedCreator(MemberRefEntry creator) {
    ClassDesc owner = findLinkedClass(creator.owner().asInternalName()).orElseThrow();
    var type = FactoryBridges.getType(creator);
    return creator.name().equalsString(ConstantDescs.INIT_NAME)
        ? MethodHandleDesc.ofConstructor(owner, type.parameterArray())
        : MethodHandleDesc.ofMethod(
            DirectMethodHandleDesc.Kind.STATIC,
            owner,
            "new" + owner.displayName(),
            type.changeReturnType(owner));
  }

  /**
   * Returns false if each table that {@code code} creates is at once assigned to a variable that is
   * declared with a stable key type. Insertion into a large linked table takes up to twice as long.
   * One answer for a whole method keeps each {@code new} consistent with its constructor call.
   */
  static boolean needsLinking(ClassModel owner, CodeModel code) {
    boolean followsCreator = false;
    int nextOffset = 0;
    for (var element : code) {
      if (element instanceof Instruction instruction) {
        nextOffset += instruction.sizeInBytes();
        if (followsCreator
            && findTargetType(owner, code, instruction, nextOffset)
                .filter(HashTables::hasStableKeys)
                .isEmpty()) {
          return true;
        }
        followsCreator = instruction instanceof InvokeInstruction call && isCreator(call.method());
      }
    }
    return false;
  }

  /** Returns the generic type of the variable that {@code instruction} assigns, if it is known. */
  private static Optional<Signature> findTargetType(
      ClassModel owner, CodeModel code, Instruction instruction, int nextOffset) {
    return switch (instruction) {
      case FieldInstruction access
          when (access.opcode() == Opcode.PUTFIELD || access.opcode() == Opcode.PUTSTATIC)
              && access.owner().equals(owner.thisClass()) ->
          owner.fields().stream()
              .filter(field -> field.fieldName().equals(access.name()))
              .findFirst()
              .flatMap(field -> field.findAttribute(Attributes.signature()))
              .map(SignatureAttribute::asTypeSignature);
      case StoreInstruction store ->
          code.findAttributes(Attributes.localVariableTypeTable()).stream()
              .flatMap(table -> table.localVariableTypes().stream())
              .filter(local -> local.slot() == store.slot() && local.startPc() <= nextOffset)
              .filter(local -> nextOffset < local.startPc() + local.length())
              .findFirst()
              .map(local -> Signature.parseFrom(local.signature().stringValue()));
      default -> Optional.empty();
    };
  }

  /** Each generic supertype of a hash table has the key as its first type argument. */
  private static boolean hasStableKeys(Signature type) {
    return type instanceof Signature.ClassTypeSig table
        && !table.typeArgs().isEmpty()
        && table.typeArgs().getFirst() instanceof Signature.TypeArg.Bounded argument
        && argument.wildcardIndicator() == Signature.TypeArg.Bounded.WildcardIndicator.NONE
        && argument.boundType() instanceof Signature.ClassTypeSig key
        && STABLE_KEY_CLASSES.contains(key.className());
  }
}
