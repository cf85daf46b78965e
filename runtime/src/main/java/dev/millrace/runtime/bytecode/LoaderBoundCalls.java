package dev.millrace.runtime.bytecode;

import static java.lang.constant.ConstantDescs.CD_MethodHandles;
import static java.lang.constant.ConstantDescs.CD_MethodHandles_Lookup;
import static java.lang.constant.ConstantDescs.CD_Object;
import static java.lang.constant.ConstantDescs.CD_String;
import static java.lang.constant.ConstantDescs.CD_void;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.constantpool.MemberRefEntry;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.util.Set;

/** Routes the JDK calls that serve only one class loader through {@link LoaderBoundServices}. */
public final class LoaderBoundCalls {
  private static final ClassDesc SERVICES = ClassDesc.of(LoaderBoundServices.class.getName());
  private static final Set<String> NATIVE_LOADER_CLASSES =
      Set.of("java/lang/System", "java/lang/Runtime");
  private static final Set<String> DRIVER_LOOKUPS =
      Set.of("getConnection", "getDriver", "getDrivers", "drivers");

  private LoaderBoundCalls() {}

  /** Returns the rewritten class file, or {@code classFile} itself if it needs no change. */
  public static byte[] rewriteClass(byte[] classFile) {
    ClassModel model = ClassFile.of().parse(classFile);
    return InstructionRewriter.refersTo(
            model,
            member ->
                loadsNativeLibrary(member)
                    || looksUpDriver(member)
                    || looksUpNativeLibrary(member)
                    || registersDriver(member))
        ? InstructionRewriter.applyTransform(
            model,
            InstructionRewriter.createTransform(_ -> true, LoaderBoundCalls::rewriteInstruction))
        : classFile;
  }

  private static void rewriteInstruction(CodeBuilder code, CodeElement element) {
    switch (element) {
      case InvokeInstruction call when loadsNativeLibrary(call.method()) -> {
        code.loadConstant(call.name().stringValue());
        callService(code, "loadNativeLibrary", CD_void, CD_String, CD_String);
        if (call.opcode() == Opcode.INVOKEVIRTUAL) {
          code.pop(); // The Runtime instance.
        }
      }
      case InvokeInstruction call when looksUpDriver(call.method()) ->
          code.invokestatic(SERVICES, "loadJdbcDrivers", MethodTypeDesc.of(CD_void)).with(call);
      case InvokeInstruction call when looksUpNativeLibrary(call.method()) -> {
        ClassDesc libraryType = call.typeSymbol().parameterType(0); // An Arena follows it.
        callService(code.swap(), "resolveLibrary", libraryType, libraryType).swap().with(call);
      }
      case InvokeInstruction call when registersDriver(call.method()) -> {
        if (call.typeSymbol().parameterCount() == 1) {
          code.dup();
        } else {
          code.dup2().pop(); // A DriverAction follows the driver.
        }
        callService(code, "recordDriver", CD_void, CD_Object).with(call);
      }
      default -> code.with(element);
    }
  }

  private static boolean loadsNativeLibrary(MemberRefEntry member) {
    return (member.name().equalsString("load") || member.name().equalsString("loadLibrary"))
        && NATIVE_LOADER_CLASSES.contains(member.owner().asInternalName());
  }

  private static boolean looksUpNativeLibrary(MemberRefEntry member) {
    return member.name().equalsString("libraryLookup")
        && member.owner().name().equalsString("java/lang/foreign/SymbolLookup");
  }

  private static boolean registersDriver(MemberRefEntry member) {
    return member.name().equalsString("registerDriver")
        && member.owner().name().equalsString("java/sql/DriverManager");
  }

  private static boolean looksUpDriver(MemberRefEntry member) {
    return member.owner().name().equalsString("java/sql/DriverManager")
        && DRIVER_LOOKUPS.contains(member.name().stringValue());
  }

  /** Calls a service that takes the operands on the stack, and then the caller's lookup. */
  private static CodeBuilder callService(
      CodeBuilder code, String name, ClassDesc result, ClassDesc... operands) {
    MethodTypeDesc type = MethodTypeDesc.of(result, operands);
    return code.invokestatic(CD_MethodHandles, "lookup", MethodTypeDesc.of(CD_MethodHandles_Lookup))
        .invokestatic(
            SERVICES, name, type.insertParameterTypes(operands.length, CD_MethodHandles_Lookup));
  }
}
