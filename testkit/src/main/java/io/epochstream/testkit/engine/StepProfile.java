package io.epochstream.testkit.engine;

/**
 * The shape of a step. Each attempt draws from it again.
 *
 * @param recordGapMs the time before each record
 * @param completeDelayMs the time from the last record to the completion
 * @param continueAsNewRate the probability that a new run follows the step and its running siblings
 * @param closeRate the probability that the stream closes after the step and its running siblings
 */
public record StepProfile(
    Sampler recordCount,
    Sampler recordGapMs,
    Sampler completeDelayMs,
    RecordSource records,
    double continueAsNewRate,
    double closeRate) {
  /**
   * Returns a step that writes {@code recordCount} records at a fixed interval and then completes.
   */
  public static StepProfile ofFixed(int recordCount, double recordGapMs, RecordSource records) {
    return new StepProfile(
        Sampler.ofConstant(recordCount),
        Sampler.ofConstant(recordGapMs),
        Sampler.ofConstant(0),
        records,
        0,
        0);
  }
}
