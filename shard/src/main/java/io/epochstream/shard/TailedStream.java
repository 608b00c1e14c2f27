package io.epochstream.shard;

/**
 * A stream that has a subscriber on some replica.
 *
 * @param absentSinceMs the shard time at which the subscriber found no such stream, or {@link
 *     #EXISTS}
 */
record TailedStream(String name, long hash, long absentSinceMs) {
  static final long EXISTS = -1;

  boolean isAbsent() {
    return absentSinceMs != EXISTS;
  }
}
