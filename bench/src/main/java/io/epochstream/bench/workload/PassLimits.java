package io.epochstream.bench.workload;

/** The {@code [pass]} table. A limit of 0 is not checked. */
public record PassLimits(
    double serverCores,
    double windowP99Ms,
    double majorityWindowP99Ms,
    double appendAckP99Ms,
    double provisionalP99Ms,
    double withdrawP99Ms,
    double unreportedOutcomeMaxMs,
    double catchUpP99Ms,
    double readerFailoverP99Ms,
    double minGoodputShare,
    double maxMemoryGrowth,
    double maxDiskGrowth) {
  private static final double MIN_SERVER_CORES = 6;

  PassLimits applyScale(double scale) {
    return new PassLimits(
        Math.max(Math.min(MIN_SERVER_CORES, serverCores), serverCores * scale),
        windowP99Ms,
        majorityWindowP99Ms,
        appendAckP99Ms,
        provisionalP99Ms,
        withdrawP99Ms,
        unreportedOutcomeMaxMs,
        catchUpP99Ms,
        readerFailoverP99Ms,
        minGoodputShare,
        maxMemoryGrowth,
        maxDiskGrowth);
  }
}
