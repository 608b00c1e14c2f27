package io.epochstream.temporal;

/**
 * Detects that the SDK resumes a workflow before a task's started event, as it does when a child's
 * cancellation is acknowledged under {@code WAIT_CANCELLATION_REQUESTED}. If a sticky task times
 * out after that, the SDK reports replay although the code runs for the first time. Only the call
 * stack shows such a resumption.
 *
 * @param caller the only SDK class that causes one
 */
record EarlyResumption(Class<?> caller) {
  private static final String CALLER_NAME =
      "io.temporal.internal.statemachines.CancelExternalStateMachine";

  /** Throws for an SDK without that class, with which writes would be dropped as replayed ones. */
  static EarlyResumption fromSdk(ClassLoader sdkLoader) {
    try {
      return new EarlyResumption(Class.forName(CALLER_NAME, false, sdkLoader));
    } catch (ClassNotFoundException e) {
      throw new IllegalStateException(
          "EpochStreamPlugin does not support this version of the Temporal SDK, which has no class "
              + CALLER_NAME
              + ". Use io.temporal:temporal-sdk:1.42.0",
          e);
    }
  }

  boolean isInProgress() {
    return StackWalker.getInstance()
        .walk(frames -> frames.anyMatch(frame -> frame.getClassName().equals(caller.getName())));
  }
}
