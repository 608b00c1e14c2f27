package io.epochstream.testkit.engine;

import io.epochstream.protocol.Epoch;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A run chain that writes to one stream as one producer. Use it only on its engine's loop. */
public final class Workflow {
  final StreamSteps steps;
  RunHistory run = new RunHistory(null);

  /** The current run according to the schedule. {@link #run} follows when execution catches up. */
  int scheduledRunNumber = 1;

  int scheduledStepCount;

  /** The steps that wait for the next run, or null if no continue-as-new is pending. */
  @Nullable List<ScheduledStep> nextRunSteps;

  private final String producer;
  private @Nullable Map<Epoch, AttemptSchedule> recentAttempts;
  private @Nullable Object attachment;

  Workflow(StreamSteps steps, String producer) {
    this.steps = steps;
    this.producer = producer;
  }

  public String getStream() {
    return steps.stream;
  }

  public String getProducer() {
    return producer;
  }

  /** Returns false once the stream's close or termination is scheduled. */
  public boolean isAcceptingSteps() {
    return steps.isAcceptingSteps();
  }

  /** Returns whether a step has started and not finished, according to the schedule. */
  public boolean hasScheduledStep() {
    return scheduledStepCount > 0;
  }

  /** Returns the caller's own state for this workflow. */
  public @Nullable Object getAttachment() {
    return attachment;
  }

  public void setAttachment(@Nullable Object attachment) {
    this.attachment = attachment;
  }

  /**
   * Returns the schedule of an attempt on this workflow's stream. It is available for at least 60 s
   * after the attempt ends, unless it commits without {@link EngineListener#hasReaders readers}. A
   * preload has none.
   */
  public @Nullable AttemptSchedule findAttempt(String producer, Epoch epoch) {
    Workflow author = steps.findWorkflow(producer);
    return author == null || author.recentAttempts == null
        ? null
        : author.recentAttempts.get(epoch);
  }

  void addAttempt(Epoch epoch, AttemptSchedule schedule) {
    if (recentAttempts == null) {
      recentAttempts = new HashMap<>(2);
    }
    recentAttempts.put(epoch, schedule);
  }

  void removeAttempt(Epoch epoch) {
    if (recentAttempts != null
        && recentAttempts.remove(epoch) != null
        && recentAttempts.isEmpty()) {
      recentAttempts = null;
    }
  }
}
