package dev.millrace.engine.collection;

import static java.lang.constant.ConstantDescs.CD_Map;
import static java.lang.constant.ConstantDescs.CD_Object;

import java.lang.classfile.Attributes;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodBuilder;
import java.lang.classfile.MethodElement;
import java.lang.classfile.attribute.StackMapTableAttribute;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.constantpool.MethodHandleEntry;
import java.lang.classfile.constantpool.PoolEntry;
import java.lang.classfile.instruction.InvokeDynamicInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.DirectMethodHandleDesc;
import java.lang.constant.DynamicCallSiteDesc;
import java.lang.constant.MethodHandleDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.reflect.AccessFlag;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Redirects the JDK's factories of immutable sets and maps, whose iteration order has a random salt
 * in each JVM, to {@link OrderedFactories}.
 *
 * <p>Each factory that a class uses gets a private bridge method with the same descriptor. The
 * stack maps therefore stay valid, and need not be computed from classes that a jar may lack.
 */
public final class FactoryRewriter {
  private static final ClassDesc FACTORIES = ClassDesc.of(OrderedFactories.class.getName());
  private static final Map<String, Set<String>> METHOD_NAMES_BY_OWNER =
      Map.of(
          "java/util/Set", Set.of("of", "copyOf"),
          "java/util/Map", Set.of("of", "ofEntries", "copyOf"),
          "java/util/stream/Collectors", Set.of("toUnmodifiableSet", "toUnmodifiableMap"));

  private final ClassModel model;
  private final boolean isInterface;

  private FactoryRewriter(ClassModel model) {
    this.model = model;
    isInterface = model.flags().has(AccessFlag.INTERFACE);
  }

  public static boolean hasRewritableCall(ClassModel model) {
    return model.majorVersion() >= ClassFile.JAVA_8_VERSION && !findFactories(model).isEmpty();
  }

  /** Returns the rewritten class file, or {@code classFile} itself if it uses no factory. */
  public static byte[] rewriteClass(byte[] classFile) {
    ClassFile context = ClassFile.of(ClassFile.StackMapsOption.DROP_STACK_MAPS);
    ClassModel model = context.parse(classFile);
    if (!hasRewritableCall(model)) {
      return classFile;
    }
    var rewriter = new FactoryRewriter(model);
    return context.transformClass(
        model,
        ClassTransform.transformingMethods(rewriter::rewriteMethod)
            .andThen(ClassTransform.endHandler(rewriter::addBridges)));
  }

  private static List<MemberRefEntry> findFactories(ClassModel model) {
    List<MemberRefEntry> factories = new ArrayList<>();
    for (PoolEntry entry : model.constantPool()) {
      if (entry instanceof MemberRefEntry member && isFactory(member)) {
        factories.add(member);
      }
    }
    return factories;
  }

  /** Excludes the overloads for at most one element, which has only one order. */
  private static boolean isFactory(MemberRefEntry member) {
    Set<String> names = METHOD_NAMES_BY_OWNER.get(member.owner().asInternalName());
    if (names == null || !names.contains(member.name().stringValue())) {
      return false;
    }
    MethodTypeDesc type = getType(member);
    return hasElementParameters(type)
        ? type.parameterCount() > getParametersPerElement(type)
        : type.parameterCount() > 0 || !member.name().equalsString("of");
  }

  private void rewriteMethod(MethodBuilder method, MethodElement element) {
    if (!(element instanceof CodeModel code)) {
      method.with(element);
      return;
    }
    method.withCode(
        builder -> {
          code.forEach(instruction -> rewriteInstruction(builder, instruction));
          code.findAttribute(Attributes.stackMapTable())
              .ifPresent(table -> builder.with(StackMapTableAttribute.of(table.entries())));
        });
  }

  private void rewriteInstruction(CodeBuilder builder, CodeElement element) {
    if (element instanceof InvokeInstruction call && isFactory(call.method())) {
      DirectMethodHandleDesc bridge = describeBridge(call.method());
      builder.invokestatic(bridge.owner(), bridge.methodName(), call.typeSymbol(), isInterface);
    } else if (element instanceof InvokeDynamicInstruction call
        && call.bootstrapMethod().methodName().equals("metafactory")
        && call.bootstrapArgs().size() == 3
        && call.invokedynamic().bootstrap().arguments().get(1) instanceof MethodHandleEntry target
        && isFactory(target.reference())) {
      builder.invokedynamic(
          DynamicCallSiteDesc.of(
              call.bootstrapMethod(),
              call.name().stringValue(),
              call.typeSymbol(),
              call.bootstrapArgs().getFirst(),
              describeBridge(target.reference()),
              call.bootstrapArgs().getLast()));
    } else {
      builder.with(element);
    }
  }

  private DirectMethodHandleDesc describeBridge(MemberRefEntry factory) {
    return MethodHandleDesc.ofMethod(
        isInterface
            ? DirectMethodHandleDesc.Kind.INTERFACE_STATIC
            : DirectMethodHandleDesc.Kind.STATIC,
        model.thisClass().asSymbol(),
        "ordered$" + factory.name().stringValue() + "$" + factory.index(),
        getType(factory));
  }

  private void addBridges(ClassBuilder builder) {
    for (MemberRefEntry factory : findFactories(model)) {
      builder.withMethodBody(
          describeBridge(factory).methodName(),
          getType(factory),
          ClassFile.ACC_PRIVATE | ClassFile.ACC_STATIC | ClassFile.ACC_SYNTHETIC,
          code -> writeBridge(code, factory));
    }
  }

  private static void writeBridge(CodeBuilder code, MemberRefEntry factory) {
    MethodTypeDesc type = getType(factory);
    if (!hasElementParameters(type)) {
      for (int slot = 0; slot < type.parameterCount(); slot++) {
        code.aload(slot);
      }
      code.invokestatic(FACTORIES, factory.name().stringValue(), type).areturn();
      return;
    }
    int arrayCount = getParametersPerElement(type);
    for (int arrayIndex = 0; arrayIndex < arrayCount; arrayIndex++) {
      code.loadConstant(type.parameterCount() / arrayCount).anewarray(CD_Object);
      for (int slot = arrayIndex; slot < type.parameterCount(); slot += arrayCount) {
        code.dup().loadConstant(slot / arrayCount).aload(slot).aastore();
      }
    }
    code.invokestatic(
            FACTORIES,
            "create" + type.returnType().displayName(),
            MethodTypeDesc.of(
                type.returnType(), Collections.nCopies(arrayCount, CD_Object.arrayType())))
        .areturn();
  }

  private static boolean hasElementParameters(MethodTypeDesc type) {
    return type.parameterCount() > 0 && type.parameterType(0).equals(CD_Object);
  }

  private static int getParametersPerElement(MethodTypeDesc type) {
    return type.returnType().equals(CD_Map) ? 2 : 1;
  }

  private static MethodTypeDesc getType(MemberRefEntry method) {
    return MethodTypeDesc.ofDescriptor(method.type().stringValue());
  }
}
