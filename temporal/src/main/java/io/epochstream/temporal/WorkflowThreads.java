package io.epochstream.temporal;

import java.lang.reflect.Method;

/**
 * Reads the state of the SDK's workflow threads. The public API shows it only by yielding, which
 * calls the application's interceptors.
 */
final class WorkflowThreads {
  private final Method getCurrentThread =
      findMethod("DeterministicRunnerImpl", "currentThreadInternal");
  private final Method getContext = findMethod("WorkflowThread", "getWorkflowThreadContext");
  private final Method isDestroyRequested =
      findMethod("WorkflowThreadContext", "isDestroyRequested");

  /**
   * Returns whether the SDK is unwinding the calling workflow thread, which runs its {@code
   * finally} blocks. An eviction can do that before the current task's completion call, and a later
   * instance runs those blocks again.
   */
  boolean isCurrentThreadDestroyed() {
    try {
      return (Boolean) isDestroyRequested.invoke(getContext.invoke(getCurrentThread.invoke(null)));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read the state of the workflow thread", e);
    }
  }

  private static Method findMethod(String className, String methodName) {
    try {
      Method method =
          Class.forName("io.temporal.internal.sync." + className).getDeclaredMethod(methodName);
      method.setAccessible(true);
      return method;
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "EpochStreamPlugin does not support this version of the Temporal SDK, which has no method %s.%s. Use io.temporal:temporal-sdk:1.42.0"
              .formatted(className, methodName),
          e);
    }
  }
}
