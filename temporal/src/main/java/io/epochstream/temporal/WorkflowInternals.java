package io.epochstream.temporal;

import io.temporal.api.common.v1.Payload;
import io.temporal.internal.replay.ReplayWorkflowContext;
import java.lang.reflect.Method;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads what the SDK's public API hides from workflow code. Call it on a workflow thread. */
final class WorkflowInternals {
  private final Method getCurrentThread =
      findMethod("DeterministicRunnerImpl", "currentThreadInternal");
  private final Method getThreadContext = findMethod("WorkflowThread", "getWorkflowThreadContext");
  private final Method isDestroyRequested =
      findMethod("WorkflowThreadContext", "isDestroyRequested");

  private final Method getReplayContext = findMethod("SyncWorkflowContext", "getReplayContext");
  private final Method getWorkflowContext = findMethod("WorkflowThread", "getWorkflowContext");

  /**
   * Returns the header of the run's first event. An interceptor receives it only after other
   * interceptors, and after a signal handler may have ended the run.
   */
  Map<String, Payload> getStartHeader() {
    Object context = invokeMethod(getWorkflowContext, invokeMethod(getCurrentThread, null));
    return ((ReplayWorkflowContext) invokeMethod(getReplayContext, context)).getHeader();
  }

  /**
   * Returns whether the SDK is unwinding the calling workflow thread, which runs its {@code
   * finally} blocks. An eviction can do that before the current task's completion call, and a later
   * instance runs those blocks again. {@code Workflow.await} would show it too, but calls
   * interceptors.
   */
  boolean isCurrentThreadDestroyed() {
    Object context = invokeMethod(getThreadContext, invokeMethod(getCurrentThread, null));
    return (Boolean) invokeMethod(isDestroyRequested, context);
  }

  private static Object invokeMethod(Method method, @Nullable Object target) {
    try {
      return method.invoke(target);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot call " + method, e);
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
