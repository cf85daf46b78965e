package dev.millrace.engine.bytecode;

import static java.lang.constant.ConstantDescs.CD_int;

import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;

/** Keeps {@link Runtime#halt}, which runs no shutdown hook, from reporting a job's success. */
public final class HaltCalls {
  private HaltCalls() {}

  /** Returns the rewritten class file, or {@code classFile} itself if it needs no change. */
  public static byte[] rewriteClass(byte[] classFile) {
    return InstructionRewriter.rewriteCalls(
        classFile,
        method ->
            method.name().equalsString("halt")
                && method.owner().name().equalsString("java/lang/Runtime"),
        (code, call) ->
            code.invokestatic(
                    ClassDesc.of(HaltCalls.class.getName()),
                    "replaceSuccessStatus",
                    MethodTypeDesc.of(CD_int, CD_int))
                .with(call));
  }

  /** Called by rewritten classes. A process's exit code is the low byte of {@code status}. */
  public static int replaceSuccessStatus(int status) {
    if ((byte) status != 0) {
      return status;
    }
    System.err.println("millrace: the job called Runtime.halt");
    return 1;
  }
}
