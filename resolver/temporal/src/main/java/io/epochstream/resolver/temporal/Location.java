package io.epochstream.resolver.temporal;

import static io.epochstream.protocol.AttemptId.DEFAULT_PRODUCER;

import io.epochstream.protocol.Redirection;

/** The stream that has the attempts of a generation, and how their ids map into it. */
record Location(String stream, Redirection redirection) {
  /** Starts a producer whose name or epochs count runs from the number that follows. */
  static final String RUN_OFFSET_PREFIX = "run/";

  /** Exceeds every task id, and no run that is numbered by its start time is below it. */
  private static final long MIN_TIME_BASED_RUN_NUMBER = 1_000_000_000_000_000L;

  /** Returns the location of a workflow that owns {@code stream}. */
  static Location createForOwner(String stream, long runOffset) {
    return new Location(
        stream,
        new Redirection(
            DEFAULT_PRODUCER,
            runOffset == 0 ? "" : RUN_OFFSET_PREFIX + runOffset + "/",
            runOffset));
  }

  /** Returns the location of a child that writes to {@code stream} as {@code producer}. */
  static Location createForChild(String stream, String producer, long runOffset) {
    return new Location(stream, new Redirection(producer, producer + "/", runOffset));
  }

  boolean isOwner() {
    return redirection.ownerProducer().equals(DEFAULT_PRODUCER);
  }

  /** Releases up to 0.3.0 numbered each run by a task id, also a reset run and a retry. */
  boolean hasReleasedRunNumbers() {
    return getRunOffset() > 0 && getRunOffset() < MIN_TIME_BASED_RUN_NUMBER;
  }

  long getRunOffset() {
    return redirection.runOffset();
  }
}
