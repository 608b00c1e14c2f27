package io.epochstream.testkit.simulation.runtime;

/** Unwinds the task during which a {@link SimulatedProcess} was killed. */
public final class ProcessKilledException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
