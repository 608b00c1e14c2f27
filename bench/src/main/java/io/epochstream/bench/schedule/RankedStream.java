package io.epochstream.bench.schedule;

import io.epochstream.testkit.engine.Workflow;

/** One member of a constant population: an open stream and, after each close, its replacement. */
public final class RankedStream {
  final StreamPool pool;
  final int number;
  int rank;
  int generation;
  int busySlotCount;
  Workflow workflow;

  RankedStream(StreamPool pool, int number, int rank, Workflow workflow) {
    this.pool = pool;
    this.number = number;
    this.rank = rank;
    this.workflow = workflow;
  }

  /** Returns the rank among the streams of its group in this partition. */
  public int getRank() {
    return rank;
  }

  /** Returns the workflow whose stream currently has this rank. */
  public Workflow getWorkflow() {
    return workflow;
  }
}
