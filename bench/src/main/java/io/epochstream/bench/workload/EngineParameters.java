package io.epochstream.bench.workload;

/** The {@code [engine]} table. */
public record EngineParameters(
    int workers,
    double taskTimeoutMs,
    double retryBackoffMs,
    double attemptFailureRate,
    double lostOutcomeRate,
    double zombieRate,
    Distribution zombiePauseMs,
    double terminateRate,
    double duplicateAppendRate,
    double replayRate) {
  EngineParameters applyScale(double scale) {
    return new EngineParameters(
        Workload.scaleCount(workers, scale),
        taskTimeoutMs,
        retryBackoffMs,
        attemptFailureRate,
        lostOutcomeRate,
        zombieRate,
        zombiePauseMs,
        terminateRate,
        duplicateAppendRate,
        replayRate);
  }
}
