package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/** Gives the leader's view of the other streams that a command depends on. */
@FunctionalInterface
public interface StreamLookup {
  /** Returns the speculative state of {@code name}, or null while it loads. */
  @Nullable StreamState findStream(String name);

  /** Returns a stream that {@link #findStream} has returned for the running command. */
  default StreamState getStream(String name) {
    return requireNonNull(findStream(name), name);
  }
}
