package io.epochstream.storage;

/** The key spaces of a {@link KeyValueStore}, each tuned for its access pattern. */
public enum Table {
  /** Small rows that are overwritten often and read by key. */
  STATE,
  /** Large, immutable, compressed rows that are read by range. */
  CHUNKS
}
