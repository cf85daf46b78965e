package dev.millrace.engine.javajob;

import dev.millrace.api.internal.Utf8;
import dev.millrace.engine.program.BadRecords;
import dev.millrace.engine.program.TaskFailure;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.regex.Pattern;

/**
 * Describes what user code threw: the cause and the job's own stack frames, without the engine's.
 */
final class UserErrors {
  private static final int MAX_FRAME_COUNT = 8;
  private static final int MAX_CAUSE_COUNT = 4;
  private static final int MAX_REASON_LENGTH = 1000;
  private static final Pattern ENGINE_CLASS = Pattern.compile("dev\\.millrace\\.(api|engine)\\.");

  private static final Pattern LINE_CLASS = Pattern.compile(ENGINE_CLASS.pattern() + ".*Line");

  private UserErrors() {}

  static TaskFailure createFailure(String summary, Throwable thrown) {
    return createFailure(summary, thrown, "");
  }

  private static TaskFailure createFailure(String summary, Throwable thrown, String details) {
    var message = new StringBuilder(summary).append(": ").append(describeReason(thrown));
    appendFrames(message.append(details), thrown);
    Throwable cause = thrown.getCause();
    for (int count = 0; cause != null && count < MAX_CAUSE_COUNT; count++) {
      appendFrames(message.append("\n  caused by ").append(describeReason(cause)), cause);
      cause = cause.getCause();
    }
    TaskFailure.Kind kind =
        ResourceErrors.isResourceError(thrown)
            ? TaskFailure.Kind.RESOURCE_ERROR
            : TaskFailure.Kind.USER_CODE;
    return new TaskFailure(kind, message.toString(), thrown);
  }

  /** Adds a record for which {@code map} threw to {@code badRecords}, or fails the task. */
  static void skipRecordOrFail(
      BadRecords badRecords, String uri, long offset, byte[] line, Throwable thrown) {
    if (ResourceErrors.isResourceError(thrown)) {
      throw createFailure("map failed in " + uri + " at offset " + offset, thrown);
    }
    // An Error, such as a stack overflow, need not recur for the same record in another attempt.
    if (!(thrown instanceof Exception)
        || !badRecords.trySkipRecord(
            uri, offset, line, describeReason(thrown), isThrownByEngine(thrown))) {
      throw createBadRecordFailure(uri, offset, line, thrown, badRecords.getCount());
    }
  }

  /**
   * Of user code's calls, only those of {@code Line} count, since a fault of the machine may have
   * caused the others' arguments.
   */
  static boolean isThrownByEngine(Throwable thrown) {
    StackTraceElement[] frames = thrown.getStackTrace();
    int jobIndex = (int) Arrays.stream(frames).takeWhile(frame -> !isJobFrame(frame)).count();
    return jobIndex > 0
        && (jobIndex == frames.length
            || LINE_CLASS.matcher(frames[jobIndex - 1].getClassName()).matches())
        && Arrays.stream(thrown.getStackTrace())
            .filter(frame -> frame.getModuleName() == null)
            .findFirst()
            .filter(
                frame ->
                    !isJobFrame(frame) && ENGINE_CLASS.matcher(frame.getClassName()).lookingAt())
            .isPresent();
  }

  /** The command line recognizes the start of this message and adds a replay command. */
  static TaskFailure createBadRecordFailure(
      String uri, long offset, byte[] line, Throwable thrown, long skippedCount) {
    String details = "\n  record: " + Utf8.quoteExcerpt(line, 0, line.length);
    if (skippedCount > 0) {
      details += "\n  bad records already skipped in this split: " + skippedCount;
    }
    return createFailure("Bad record in " + uri + " at offset " + offset, thrown, details);
  }

  static TaskFailure createRowFailure(String quotedKey, Throwable thrown) {
    return createFailure("Cannot write a row for key " + quotedKey, thrown);
  }

  /** Returns the exception's class and message as one line. */
  static String describeReason(Throwable thrown) {
    String reason = thrown.getClass().getSimpleName();
    if (thrown.getMessage() != null) {
      reason += ": " + thrown.getMessage();
    }
    if (reason.length() > MAX_REASON_LENGTH) {
      reason = reason.substring(0, MAX_REASON_LENGTH) + "...";
    }
    return reason.replaceAll("\\p{Cc}", " ");
  }

  static String quoteText(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    return Utf8.quoteExcerpt(bytes, 0, bytes.length);
  }

  private static void appendFrames(StringBuilder message, Throwable thrown) {
    int frameCount = 0;
    StackTraceElement[] frames = thrown.getStackTrace();
    for (int index = 0; index < frames.length; index++) {
      StackTraceElement frame = frames[index];
      if (isJobFrame(frame) && !isBridge(frames, index) && frameCount++ < MAX_FRAME_COUNT) {
        message
            .append("\n  at ")
            .append(
                new StackTraceElement(
                    frame.getClassName(),
                    frame.getMethodName(),
                    frame.getFileName(),
                    frame.getLineNumber()));
      }
    }
  }

  private static boolean isJobFrame(StackTraceElement frame) {
    return JobClassLoader.NAME.equals(frame.getClassLoaderName());
  }

  /** The engine calls a generic method through a bridge with the same name. */
  private static boolean isBridge(StackTraceElement[] frames, int index) {
    return index > 0
        && frames[index].getClassName().equals(frames[index - 1].getClassName())
        && frames[index].getMethodName().equals(frames[index - 1].getMethodName())
        && (index + 1 == frames.length || !isJobFrame(frames[index + 1]));
  }
}
