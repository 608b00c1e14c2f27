package io.epochstream.testkit.engine;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Response;

/**
 * Observes an engine, on its loop. Times are values of the loop's monotonic clock.
 *
 * <p>The first six methods follow the schedule, which assumes a store without latency. They are
 * called on time even if the store is down. The others report what happened.
 */
public interface EngineListener {
  EngineListener NONE = new EngineListener() {};

  /** A step that {@code runStep} or {@code runScript} accepted has completed or was cancelled. */
  default void onStepFinished(Workflow workflow, StepProfile profile, long scheduledNanos) {}

  /**
   * The stream of {@code workflow} accepts no more steps. Unless it was terminated, it closes once
   * its running steps have finished. This precedes {@link #onStepFinished} for the causing step.
   */
  default void onWorkflowEnding(Workflow workflow, long scheduledNanos, boolean terminated) {}

  default void onAttemptStarted(AttemptSchedule attempt) {}

  /** The attempt completes or is interrupted, so no more of its records become due. */
  default void onAttemptEnded(AttemptSchedule attempt) {}

  default void onCompletionDue(AttemptSchedule attempt) {}

  /** The attempt's failure is reported, or its successor starts. */
  default void onWithdrawalDue(AttemptSchedule attempt) {}

  /** The attempt's {@code open}, which was sent at {@code sentNanos}, is durable. */
  default void onOpenAcknowledged(long sentNanos) {}

  /** The attempt's {@code prepare} is durable, and its worker sends {@code commit} now. */
  default void onCommitSent(AttemptSchedule attempt) {}

  /** The records in {@code [fromSequence, toSequence)} are durable. */
  default void onAppendsAcknowledged(AttemptSchedule attempt, int fromSequence, int toSequence) {}

  /** The records in {@code [fromSequence, toSequence)} of an interrupted attempt are fenced. */
  default void onAppendsFenced(AttemptSchedule attempt, int fromSequence, int toSequence) {}

  /** Returns whether {@link Workflow#findAttempt} must keep the attempt that has just committed. */
  default boolean hasReaders(Workflow workflow) {
    return true;
  }

  /**
   * The attempt's {@code commit} was first acknowledged, to the worker, a successor or the
   * resolver.
   */
  default void onCommitAcknowledged(AttemptSchedule attempt, long offset) {}

  default void onWriteRefused(AttemptId attempt, Response.Refused refusal) {}

  /** A scheduled action ran {@code lagNanos} after {@code scheduledNanos}. */
  default void onTimerLag(long scheduledNanos, long lagNanos) {}
}
