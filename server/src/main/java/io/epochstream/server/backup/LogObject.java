package io.epochstream.server.backup;

import org.jspecify.annotations.Nullable;

/**
 * Identifies an object with the committed entries {@code [firstIndex, lastIndex]} of one shard.
 * Objects of different uploaders may overlap, and then agree. A split is always the last entry of
 * its object, so a listing shows how ranges have passed between shards. All entries of an object
 * have the term {@code lastTerm}, so a listing also shows the history.
 *
 * @param previousIndex the last index that was uploaded before, or 0. If it is below {@code
 *     firstIndex - 1}, the uploader no longer had the entries between, which is a <em>gap</em>
 * @param timeMs a wall clock time before which no later entry is dated, or 0
 * @param childId the shard that the last entry splits off at {@code splitHash}, or 0
 */
public record LogObject(
    int shardId,
    long lastIndex,
    long firstIndex,
    long previousIndex,
    long lastTerm,
    long timeMs,
    int childId,
    long splitHash) {
  /** Returns null unless {@link #toPath} wrote {@code path}. */
  static @Nullable LogObject parsePath(String path) {
    long[] fields = KeyFields.parseNumbers(path, 8);
    return fields == null
        ? null
        : new LogObject(
            (int) fields[0],
            fields[1],
            fields[2],
            fields[3],
            fields[4],
            fields[5],
            (int) fields[6],
            fields[7]);
  }

  String toPath() {
    return shardId
        + "/"
        + KeyFields.formatName(
            lastIndex, firstIndex, previousIndex, lastTerm, timeMs, childId, splitHash);
  }
}
