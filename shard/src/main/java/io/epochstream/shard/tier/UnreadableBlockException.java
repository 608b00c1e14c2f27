package io.epochstream.shard.tier;

/** The object store has answered, but lacks a record object or has a damaged copy of a block. */
public final class UnreadableBlockException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public UnreadableBlockException(String message) {
    super(message);
  }
}
