package io.epochstream.server.affinity;

/** Decides whether each I/O loop gets a CPU on which no other thread of the node runs. */
final class ReservationPolicy {
  /**
   * Below this share of its CPUs, a node's threads rarely compete, or other nodes share the CPUs
   * and would reserve the same ones.
   */
  private static final double MIN_NODE_SHARE = 0.4;

  /** A reservation for loops that use this share of their CPUs wastes little. */
  private static final double MIN_LOOP_SHARE = 0.65;

  /**
   * Less busy loops get a reservation only if the other threads use at most this share of the other
   * CPUs.
   */
  private static final double MAX_OTHER_SHARE = 0.75;

  /** A reservation continues until a share is this far beyond its limit. */
  private static final double HYSTERESIS = 0.1;

  /** Loops that wait for a reserved CPU for this share of the time compete with another process. */
  private static final double MAX_WAIT_SHARE = 0.15;

  static final int BACKOFF_SAMPLES = 30;

  /** The mean number of threads that ran or waited during one sample. */
  record Load(
      int cpuCount, double nodeCores, int loopCount, double loopCores, double loopWaitCores) {}

  private boolean reserved;
  private int remainingBackoffSamples;

  /** Returns whether the CPUs are reserved during the next sample. */
  boolean updateReservation(Load load) {
    if (reserved && load.loopWaitCores() > MAX_WAIT_SHARE * load.loopCount()) {
      remainingBackoffSamples = BACKOFF_SAMPLES;
    } else if (remainingBackoffSamples > 0) {
      remainingBackoffSamples--;
    }
    double margin = reserved ? HYSTERESIS : 0;
    int otherCpuCount = load.cpuCount() - load.loopCount();
    reserved =
        remainingBackoffSamples == 0
            && load.loopCount() > 0
            && otherCpuCount > 0
            && load.nodeCores() >= (MIN_NODE_SHARE - margin) * load.cpuCount()
            && (load.loopCores() >= (MIN_LOOP_SHARE - margin) * load.loopCount()
                || load.nodeCores() - load.loopCores()
                    <= (MAX_OTHER_SHARE + margin) * otherCpuCount);
    return reserved;
  }
}
