package dev.millrace.testsupport;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureExtension implements InvocationInterceptor {
  @Override
  public void interceptTestMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
    assertFails(invocation::proceed, expected.bug(), expected.message());
  }

  @Override
  public void interceptTestTemplateMethod(
      Invocation<@Nullable Void> invocation,
      ReflectiveInvocationContext<Method> method,
      ExtensionContext context) {
    interceptTestMethod(invocation, method, context);
  }

  static void assertFails(Executable test, String bug, String expectedMessage) {
    if (expectedMessage.isBlank()) {
      throw new IllegalArgumentException("The @ExpectedFailure of " + bug + " has no message");
    }
    try {
      test.execute();
    } catch (TestAbortedException e) {
      throw e;
    } catch (Throwable failure) {
      for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
        if (String.valueOf(cause.getMessage()).contains(expectedMessage)) {
          return;
        }
      }
      throw new AssertionError(
          "The test of %s failed without the message \"%s\"".formatted(bug, expectedMessage),
          failure);
    }
    throw new AssertionError(
        "The test of %s passed. Remove @ExpectedFailure and the known issue.".formatted(bug));
  }
}
