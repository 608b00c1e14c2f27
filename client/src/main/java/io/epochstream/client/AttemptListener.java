package io.epochstream.client;

/** Follows an {@link AsyncAttemptWriter}. Methods run on its event loop and must not block. */
public interface AttemptListener {
  AttemptListener NONE = new AttemptListener() {};

  /** The {@code open} is durable, so the attempt's predecessors are fenced. */
  default void onOpened() {}

  /** All records below {@code nextSequence} are durable. The value rises from call to call. */
  default void onAcknowledged(long nextSequence) {}

  /** The buffer has space again, after {@link AsyncAttemptWriter#tryAppend} returned false. */
  default void onWritable() {}

  /** A write was refused, so the attempt must not complete. Called at most once. */
  default void onFailure(EpochStreamException failure) {}
}
