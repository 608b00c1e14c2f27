package io.epochstream.testkit.engine;

import java.util.random.RandomGenerator;

/**
 * The probabilities of the faults that the engine injects, per attempt unless noted.
 *
 * @param attemptFailureRate half of these failures are reported, and half time out
 * @param zombiePauseMs a zombie's pause, which always lasts at least until its retry starts
 * @param duplicateAppendRate per record: it is sent again 0 to 5 s later
 * @param replayRate per step: a worker first replays the run and reissues up to 3 completed steps
 * @param secondWriterRate a second worker executes the same epoch
 * @param rescheduleRate per retry: it gets a new task number, and its attempt number restarts
 * @param lateWriteRate per close: an orphaned child workflow then writes to the stream
 * @param rollbackRate per record: a savepoint that is rolled back has written the record before it
 */
public record FaultRates(
    double attemptFailureRate,
    double lostOutcomeRate,
    double zombieRate,
    Sampler zombiePauseMs,
    double terminateRate,
    double duplicateAppendRate,
    double replayRate,
    double secondWriterRate,
    double rescheduleRate,
    double lateWriteRate,
    double rollbackRate) {
  public static final FaultRates NONE = new FaultRates(0, 0, 0, Sampler.ofConstant(0), 0, 0, 0);

  /** Creates the rates that a workload file can set. */
  public FaultRates(
      double attemptFailureRate,
      double lostOutcomeRate,
      double zombieRate,
      Sampler zombiePauseMs,
      double terminateRate,
      double duplicateAppendRate,
      double replayRate) {
    this(
        attemptFailureRate,
        lostOutcomeRate,
        zombieRate,
        zombiePauseMs,
        terminateRate,
        duplicateAppendRate,
        replayRate,
        0,
        0,
        0,
        0);
  }

  public FaultRates withRollbackRate(double value) {
    return new FaultRates(
        attemptFailureRate,
        lostOutcomeRate,
        zombieRate,
        zombiePauseMs,
        terminateRate,
        duplicateAppendRate,
        replayRate,
        secondWriterRate,
        rescheduleRate,
        lateWriteRate,
        value);
  }

  /** Draws an attempt's fault, with {@code failureRate} instead of {@link #attemptFailureRate}. */
  AttemptFault drawFault(RandomGenerator random, double failureRate) {
    double value = random.nextDouble();
    if (value < failureRate) {
      return value < failureRate / 2 ? AttemptFault.REPORTED_FAILURE : AttemptFault.TIMEOUT;
    }
    if (value < failureRate + zombieRate) {
      return AttemptFault.ZOMBIE;
    }
    if (value < failureRate + zombieRate + terminateRate) {
      return AttemptFault.TERMINATION;
    }
    return value < failureRate + zombieRate + terminateRate + lostOutcomeRate
        ? AttemptFault.LOST_OUTCOME
        : AttemptFault.NONE;
  }
}
