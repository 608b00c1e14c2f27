package io.epochstream.temporal;

import org.jspecify.annotations.Nullable;

/**
 * The latest output of one workflow instance. It need not belong to the task that completes next: a
 * query's history can end in another worker's WorkflowTaskStarted event, and the SDK then executes
 * that task's code without reporting replay. So each part is selected by its event id.
 *
 * @param run is kept reachable for the completion call
 * @param early what code wrote between two tasks. It belongs to the later one
 * @param regular what code wrote from a task's started event on
 * @param undetected the last acknowledgment that {@link EarlyResumption} did not report
 */
record InstanceOutput(
    long instanceNumber,
    WorkflowRun run,
    @Nullable WorkflowTaskOutput early,
    @Nullable WorkflowTaskOutput regular,
    @Nullable CancellationAcknowledgment undetected) {
  /** The SDK resumed the workflow for a child's cancellation, after {@code lastStartedEventId}. */
  record CancellationAcknowledgment(long lastStartedEventId, String childWorkflowId) {}

  /** Ends the polled task with these event ids, and returns its whole output, or null. */
  @Nullable WorkflowTaskOutput sealTask(long previousStartedEventId, long startedEventId) {
    WorkflowTaskOutput first = sealPart(early, previousStartedEventId);
    WorkflowTaskOutput second = sealPart(regular, startedEventId);
    if (first != null && second != null) {
      first.addAll(second);
    }
    return first != null ? first : second;
  }

  private static @Nullable WorkflowTaskOutput sealPart(
      @Nullable WorkflowTaskOutput part, long lastStartedEventId) {
    if (part == null || !part.isOpenAt(lastStartedEventId)) {
      return null;
    }
    part.seal();
    return part;
  }
}
