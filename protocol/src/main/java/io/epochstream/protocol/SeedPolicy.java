package io.epochstream.protocol;

/**
 * Whether an open may create its generation, or gets {@link ErrorCode#NOT_SEEDED} until a {@link
 * Command.Seed} or a {@link Command.Redirect} has. The ordinals are part of the wire format.
 */
public enum SeedPolicy {
  /** The open creates the generation. */
  NONE,
  REQUIRED,
  /**
   * Like {@link #REQUIRED} if the plain name has a stream with a reference, or a tombstone, because
   * the workflow may have written there. Otherwise like {@link #NONE}.
   */
  IF_PLAIN
}
