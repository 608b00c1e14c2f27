package io.epochstream.shard.state;

/**
 * A stream that has a subscriber on some replica.
 *
 * @param absentSinceMs the shard time at which the subscriber found no such stream, or {@link
 *     #EXISTS}
 */
public record TailedStream(String name, long hash, long absentSinceMs) {
  public static final long EXISTS = -1;

  boolean isAbsent() {
    return absentSinceMs != EXISTS;
  }
}
