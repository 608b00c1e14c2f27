package io.epochstream.bench.workload;

import org.jspecify.annotations.Nullable;

/**
 * Command-line values that replace those of a workload file.
 *
 * @param rateFactor multiplies {@code appends_per_s} of the groups that are not fixed, beside scale
 */
public record WorkloadOverrides(
    @Nullable Double scale,
    @Nullable Double warmupSeconds,
    @Nullable Double durationSeconds,
    double rateFactor) {
  public static final WorkloadOverrides NONE = new WorkloadOverrides(null, null, null, 1);
}
