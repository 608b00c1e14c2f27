package io.epochstream.testkit.simulation;

import com.google.common.collect.ImmutableMultiset;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure what went wrong, with the state of all replicas, or null if the seed passed
 * @param traceHash equal in all runs of one seed on one build
 * @param eventCounts how often each fault and each notable event occurred
 */
public record SimulationResult(
    long seed,
    @Nullable String failure,
    long traceHash,
    Duration virtualTime,
    ImmutableMultiset<String> eventCounts) {
  /** Returns the result of this successful run followed by {@code next}. */
  SimulationResult combineWith(SimulationResult next) {
    return new SimulationResult(
        seed,
        next.failure,
        traceHash ^ next.traceHash,
        virtualTime.plus(next.virtualTime),
        ImmutableMultiset.<String>builder().addAll(eventCounts).addAll(next.eventCounts).build());
  }
}
