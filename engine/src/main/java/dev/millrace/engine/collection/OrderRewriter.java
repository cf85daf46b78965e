package dev.millrace.engine.collection;

import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_Enum;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.INIT_NAME;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassElement;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.MethodModel;
import java.lang.classfile.Superclass;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.ClassEntry;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.NewObjectInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.Executable;
import java.util.Set;

/**
 * Removes from a class the JVM's random salt in {@code Set.of} and {@code Map.of}, and the effect
 * of identity hashes and addresses on iteration order ({@code journal/iteration-order.md}).
 *
 * <p>Each replacement leaves the same types, or subtypes, on the stack. The stack maps therefore
 * stay valid, and need not be computed from classes that a jar may lack.
 */
public final class OrderRewriter {
  private static final ClassDesc ENUM_HASHES = ClassDesc.of(EnumHashes.class.getName());
  private static final MethodTypeDesc SORT_TYPE =
      MethodTypeDesc.of(CD_void, ClassDesc.of(Executable.class.getName()).arrayType());
  private static final Set<String> MEMBER_LISTERS =
      Set.of("getMethods", "getDeclaredMethods", "getConstructors", "getDeclaredConstructors");

  private final ClassModel model;
  private final FactoryBridges bridges;

  private OrderRewriter(ClassModel model) {
    this.model = model;
    bridges = new FactoryBridges(model);
  }

  public static boolean needsRewriting(ClassModel model) {
    var rewriter = new OrderRewriter(model);
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member
          && (rewriter.isReplaceable(member)
              || isEnumConstructor(member)
              || listsMembers(member))) {
        return true;
      }
    }
    return false;
  }

  /** Returns the rewritten class file, or {@code classFile} itself if it needs no change. */
  public static byte[] rewriteClass(byte[] classFile) {
    ClassFile context = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = context.parse(classFile);
    if (!needsRewriting(model)) {
      return classFile;
    }
    var rewriter = new OrderRewriter(model);
    ClassTransform members = rewriter::rewriteMember;
    return context.transformClass(
        model, members.andThen(ClassTransform.endHandler(rewriter.bridges::addBridges)));
  }

  private void rewriteMember(ClassBuilder builder, ClassElement element) {
    switch (element) {
      case Superclass superclass -> builder.withSuperclass(linkClass(superclass.superclassEntry()));
      case MethodModel method -> builder.transformMethod(method, this::rewriteMethod);
      default -> builder.with(element);
    }
  }

  private void rewriteMethod(MethodBuilder method, MethodElement element) {
    if (!(element instanceof CodeModel code)) {
      method.with(element);
      return;
    }
    boolean linksTables = HashTables.needsLinking(model, code);
    method.withCode(
        builder -> {
          code.forEach(instruction -> rewriteInstruction(builder, instruction, linksTables));
          code.findAttribute(Attributes.stackMapTable())
              .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
        });
  }

  private void rewriteInstruction(CodeBuilder builder, CodeElement element, boolean linksTables) {
    switch (element) {
      case NewObjectInstruction allocation when linksTables ->
          builder.new_(linkClass(allocation.className()));
      case InvokeInstruction call when isEnumConstructor(call.method()) ->
          builder
              .with(call)
              .aload(0)
              .invokestatic(ENUM_HASHES, "assignHash", MethodTypeDesc.of(CD_void, CD_Enum));
      case InvokeInstruction call when listsMembers(call.method()) ->
          builder.with(call).dup().invokestatic(FactoryBridges.FACTORIES, "sortMembers", SORT_TYPE);
      case InvokeInstruction call
          when linksTables ? isReplaceable(call.method()) : bridges.isFactory(call.method()) -> {
        DirectMethodHandleDesc target = describeReplacement(call.method());
        builder.invoke(
            call.opcode(),
            target.owner(),
            target.methodName(),
            MethodTypeDesc.ofDescriptor(target.lookupDescriptor()),
            target.isOwnerInterface());
      }
      case InvokeDynamicInstruction call
          when call.bootstrapMethod().methodName().equals("metafactory")
              && call.bootstrapArgs().size() == 3
              && call.invokedynamic().bootstrap().arguments().get(1)
                  instanceof MethodHandleEntry target
              && isReplaceable(target.reference()) ->
          builder.invokedynamic(
              DynamicCallSiteDesc.of(
                  call.bootstrapMethod(),
                  call.name().stringValue(),
                  call.typeSymbol(),
                  call.bootstrapArgs().getFirst(),
                  describeReplacement(target.reference()),
                  call.bootstrapArgs().getLast()));
      default -> builder.with(element);
    }
  }

  private boolean isReplaceable(MemberRefEntry member) {
    return bridges.isFactory(member) || HashTables.isCreator(member);
  }

  private DirectMethodHandleDesc describeReplacement(MemberRefEntry member) {
    return bridges.isFactory(member)
        ? bridges.describeBridge(member)
        : HashTables.describeLinkedCreator(member);
  }

  private static ClassDesc linkClass(ClassEntry type) {
    return HashTables.findLinkedClass(type.asInternalName()).orElseGet(type::asSymbol);
  }

  private static boolean listsMembers(MemberRefEntry member) {
    return member.owner().matches(CD_Class) && MEMBER_LISTERS.contains(member.name().stringValue());
  }

  private static boolean isEnumConstructor(MemberRefEntry member) {
    return member.owner().matches(CD_Enum) && member.name().equalsString(INIT_NAME);
  }
}
