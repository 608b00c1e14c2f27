package io.epochstream.server.node;

import io.epochstream.controller.rebuild.BackupSource;
import java.util.List;

/**
 * What a new cluster takes from a backup.
 *
 * @param sources the first state of all hashes, or none for an empty cluster
 * @param highestNameLimit bounds the names in {@code sources}; 0 if the limit was never lowered
 */
public record RestoredState(List<BackupSource> sources, int highestNameLimit) {
  public static final RestoredState EMPTY = new RestoredState(List.of(), 0);
}
