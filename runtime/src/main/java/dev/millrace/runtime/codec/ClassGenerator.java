package dev.millrace.runtime.codec;

import static java.lang.constant.ConstantDescs.BSM_CLASS_DATA_AT;
import static java.lang.constant.ConstantDescs.DEFAULT_NAME;
import static java.lang.constant.ConstantDescs.INIT_NAME;
import static java.lang.constant.ConstantDescs.MTD_void;

import dev.millrace.api.Text;
import dev.millrace.api.TextAccess;
import dev.millrace.format.encoding.DataType;
import java.lang.classfile.ClassBuilder;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.Opcode;
import java.lang.constant.ClassDesc;
import java.lang.constant.DynamicConstantDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;

/** Generates one hidden class of this package, whose code can load any object as a constant. */
abstract class ClassGenerator {
  private final List<Object> constants = new ArrayList<>();

  /** Adds every method except the constructor. */
  abstract void addMethods(ClassBuilder builder);

  /** Defines the class, and returns an instance. */
  final <T> T createInstance(String simpleName, Class<T> superclass) {
    byte[] classFile =
        ClassFile.of()
            .build(
                ClassDesc.of(ClassGenerator.class.getPackageName(), simpleName),
                builder -> {
                  builder.withSuperclass(describeClass(superclass)).withFlags(ClassFile.ACC_FINAL);
                  builder.withMethodBody(
                      INIT_NAME,
                      MTD_void,
                      ClassFile.ACC_PUBLIC,
                      code ->
                          code.aload(0)
                              .invokespecial(describeClass(superclass), INIT_NAME, MTD_void)
                              .return_());
                  addMethods(builder);
                });
    try {
      return MethodHandles.lookup()
          .defineHiddenClassWithClassData(classFile, List.copyOf(constants), true)
          .lookupClass()
          .asSubclass(superclass)
          .getConstructor()
          .newInstance();
    } catch (ReflectiveOperationException exception) {
      throw new LinkageError("cannot define a subclass of " + superclass, exception);
    }
  }

  final void loadConstant(CodeBuilder code, Object constant, Class<?> constantClass) {
    code.ldc(addConstant(constant, constantClass));
  }

  final DynamicConstantDesc<?> addConstant(Object constant, Class<?> constantClass) {
    constants.add(constant);
    return DynamicConstantDesc.ofNamed(
        BSM_CLASS_DATA_AT, DEFAULT_NAME, describeClass(constantClass), constants.size() - 1);
  }

  static void invokeHandle(CodeBuilder code, MethodHandle handle) {
    code.invokevirtual(
        describeClass(MethodHandle.class),
        "invokeExact",
        handle.type().describeConstable().orElseThrow());
  }

  static void invokeStatic(
      CodeBuilder code, Class<?> owner, String name, Class<?> result, Class<?>... parameters) {
    code.invokestatic(describeClass(owner), name, describeMethod(result, parameters));
  }

  static void invokeVirtual(
      CodeBuilder code, Class<?> owner, String name, Class<?> result, Class<?>... parameters) {
    code.invoke(
        owner.isInterface() ? Opcode.INVOKEINTERFACE : Opcode.INVOKEVIRTUAL,
        describeClass(owner),
        name,
        describeMethod(result, parameters),
        owner.isInterface());
  }

  /** Casts the object on the stack to the class of {@code column}, and unboxes it. */
  static void unboxColumn(CodeBuilder code, DataType column) {
    Class<?> javaClass = column.kind() == DataType.Kind.ENUM ? Enum.class : column.javaClass();
    if (!javaClass.isPrimitive()) {
      code.checkcast(describeClass(javaClass));
    }
    Class<?> unboxed = getUnboxedClass(javaClass);
    if (unboxed != javaClass) {
      code.invokevirtual(
          describeClass(javaClass), unboxed.getName() + "Value", describeMethod(unboxed));
    }
  }

  /** Replaces a column that is encoded as a long or a double by that primitive. */
  static void widenColumn(CodeBuilder code, DataType.Kind kind) {
    switch (kind) {
      case INT, BOOLEAN -> code.i2l();
      case ENUM ->
          code.invokevirtual(describeClass(Enum.class), "ordinal", describeMethod(int.class)).i2l();
      case DATE ->
          code.invokevirtual(
              describeClass(LocalDate.class), "toEpochDay", describeMethod(long.class));
      case FLOAT -> code.f2d();
      default -> {}
    }
  }

  /** Replaces a {@link Text} on the stack by its array, its start and its end. */
  static void splitText(CodeBuilder code) {
    invokeStatic(code.dup(), TextAccess.class, "getBytes", byte[].class, Text.class);
    invokeStatic(code.swap().dup(), TextAccess.class, "getStart", int.class, Text.class);
    invokeStatic(code.swap(), TextAccess.class, "getEnd", int.class, Text.class);
  }

  static Class<?> getUnboxedClass(Class<?> javaClass) {
    return MethodType.methodType(javaClass).unwrap().returnType();
  }

  static ClassDesc describeClass(Class<?> javaClass) {
    return javaClass.describeConstable().orElseThrow();
  }

  static MethodTypeDesc describeMethod(Class<?> result, Class<?>... parameters) {
    return MethodType.methodType(result, parameters).describeConstable().orElseThrow();
  }
}
