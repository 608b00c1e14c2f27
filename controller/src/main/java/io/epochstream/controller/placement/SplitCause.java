package io.epochstream.controller.placement;

/** Why a shard's leader asks for a split. */
public enum SplitCause {
  REQUEST_RATE,
  STORED_BYTES
}
