package io.epochstream.testsupport.simulation;

/** Unwinds the task during which a {@link SimulatedProcess} was killed. */
public final class ProcessKilledException extends RuntimeException {
  private static final long serialVersionUID = 1L;
}
