package io.epochstream.bench.reader;

import io.epochstream.bench.schedule.StreamPool;
import io.epochstream.bench.schedule.WeightedSampler;
import io.epochstream.testkit.engine.Workflow;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses the stream of each new session of one reader group. */
interface StreamPicker {
  /** A chosen stream. The session runs {@code release} when it ends. */
  record Choice(Workflow workflow, Runnable release) {}

  /** Returns a stream, or null if there is none yet. */
  @Nullable Choice pickStream(RandomGenerator random);

  default void onRanksShuffled() {}

  static StreamPicker createZipfPicker(StreamPool pool, double exponent) {
    WeightedSampler ranks =
        new WeightedSampler(pool.getSize(), rank -> pool.getZipfWeight(rank, exponent));
    return random -> new Choice(pool.getStream(ranks.drawIndex(random)).getWorkflow(), () -> {});
  }
}
