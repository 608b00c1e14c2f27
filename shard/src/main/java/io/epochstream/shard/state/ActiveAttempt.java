package io.epochstream.shard.state;

import io.epochstream.core.Attempt;
import io.epochstream.core.StreamState;

/**
 * An undecided attempt of a loaded stream, with direct references to all that an append changes.
 */
public final class ActiveAttempt extends AttemptBuffer {
  public final CachedStream stream;
  final StreamState streamState;
  private final Attempt attempt;

  /** The size of the stored records that stay in memory for a subscriber. */
  long retainedBytes;

  /**
   * False once an append has found no provisional subscription, until one starts. Later appends
   * then need not read {@link #stream}.
   */
  boolean mayHaveSubscriber = true;

  ActiveAttempt(CachedStream stream, Attempt attempt) {
    super(attempt.getNumber(), attempt.getNextSequence());
    this.stream = stream;
    this.streamState = stream.getState();
    this.attempt = attempt;
  }

  public Attempt getAttempt() {
    return attempt;
  }
}
