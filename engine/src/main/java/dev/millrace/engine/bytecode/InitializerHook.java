package dev.millrace.engine.bytecode;

import static java.lang.constant.ConstantDescs.CD_Boolean;
import static java.lang.constant.ConstantDescs.CD_Class;
import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_void;
import static java.lang.constant.ConstantDescs.CLASS_INIT_NAME;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ReturnInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Optional;
import java.util.function.BiConsumer;

/**
 * Makes a class's initializer start and end by calling its loader, a {@link BiConsumer}, with the
 * class and whether the initializer has ended.
 */
public final class InitializerHook {
  private static final ClassDesc CLASS_LOADER = ClassDesc.of(ClassLoader.class.getName());
  private static final ClassDesc CONSUMER = ClassDesc.of(BiConsumer.class.getName());

  private InitializerHook() {}

  /**
   * Returns the changed class file, or nothing if the class has no initializer.
   *
   * @throws IllegalArgumentException if the class is malformed or its initializer too large
   */
  public static Optional<byte[]> instrumentClass(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    if (model.methods().stream().noneMatch(InitializerHook::isInitializer)) {
      return Optional.empty();
    }
    return Optional.of(
        InstructionRewriter.applyTransform(
            model,
            InstructionRewriter.createTransform(
                InitializerHook::isInitializer, new CallbackInserter())));
  }

  private static boolean isInitializer(MethodModel method) {
    return method.methodName().equalsString(CLASS_INIT_NAME);
  }

  private static final class CallbackInserter implements CodeTransform {
    @Override
    public void atStart(CodeBuilder code) {
      insertCallback(code, "FALSE");
    }

    @Override
    public void accept(CodeBuilder code, CodeElement element) {
      if (element instanceof ReturnInstruction) {
        insertCallback(code, "TRUE");
      }
      code.with(element);
    }
  }

  private static void insertCallback(CodeBuilder code, String hasEnded) {
    // Class files older than Java 5 cannot load a class constant.
    code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
        .invokevirtual(CD_MethodHandles_Lookup, "lookupClass", MethodTypeDesc.of(CD_Class))
        .dup()
        .invokevirtual(CD_Class, "getClassLoader", MethodTypeDesc.of(CLASS_LOADER))
        .checkcast(CONSUMER)
        .swap()
        .getstatic(CD_Boolean, hasEnded, CD_Boolean)
        .invokeinterface(CONSUMER, "accept", MethodTypeDesc.of(CD_void, CD_Object, CD_Object));
  }
}
