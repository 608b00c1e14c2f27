package io.epochstream.runtime;

/** A timer, subscription or listener registration that its owner can end. */
@FunctionalInterface
public interface Cancellable {
  /** Stops further callbacks. Repeated calls have no effect. */
  void cancel();
}
