package io.epochstream.protocol;

import org.jspecify.annotations.Nullable;

/**
 * Something that a writer is waiting for, and that only a resolver can do. A shard's leader keeps
 * it in memory, and announces it again for as long as the writer repeats its request.
 *
 * @param reference the reference of {@code attempt}, or of the run that is waiting
 * @param attempt the attempt to decide. It is null unless {@link Reason#isAboutAttempt}
 * @param lastAttemptNumber identifies the shard's latest open or waiting message at the time of the
 *     announcement
 * @param repeatCount the number of earlier announcements that had no effect
 */
public record ResolverRequest(
    Reason reason,
    String stream,
    String reference,
    @Nullable AttemptInfo attempt,
    long lastAttemptNumber,
    int repeatCount) {
  /** The ordinals are part of the wire format. */
  public enum Reason {
    /** The attempt is prepared and superseded, so its successor cannot prepare. */
    SUPERSEDED,
    /** The attempt was prepared before another producer opened an attempt, which is waiting. */
    PRECEDING,
    /** The attempt's writer does not know the outcome. */
    UNDECIDED,
    /** Like {@link #UNDECIDED}, but the engine has answered the writer's last completion call. */
    REPORTED,
    /** A writer or a reader waits for the seed of the generation. */
    NOT_SEEDED,
    /** A run has ended, and its worker cannot tell whether that ends the stream. */
    RUN_ENDED;

    public boolean isAboutAttempt() {
      return this != NOT_SEEDED && this != RUN_ENDED;
    }
  }

  /** Returns the end of the detail of a refusal that lasts until a resolver has acted. */
  public static String describeWait(boolean isResolverConnected) {
    return isResolverConnected
        ? "; a resolver has been asked. If this lasts, check the log of 'epochstream resolver', and that one runs for this workflow's namespace and stream prefix"
        : "; no resolver is connected to the cluster. Run 'epochstream resolver'";
  }
}
