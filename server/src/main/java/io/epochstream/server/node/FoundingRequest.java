package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.metadata.NameLimitRecord;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.controller.rebuild.RestoredPlacement;
import io.epochstream.storage.Disk;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * An operator's permission for one node to found a cluster. It is deleted once used, so a node that
 * later loses its disk cannot found another.
 *
 * @param nodeCount the number of nodes, including the founder, to wait for
 * @param sources the first state of all hashes, or none for an empty cluster
 * @param highestNameLimit see {@link RestoredState}
 */
public record FoundingRequest(
    int nodeCount,
    int replicationFactor,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<BackupSource> sources,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int highestNameLimit) {
  private static final String FILE_NAME = "cluster.init";

  public FoundingRequest {
    checkArgument(
        List.of(1, 3, 5).contains(replicationFactor),
        "--replication-factor is %s, but must be 1, 3 or 5",
        replicationFactor);
    checkArgument(
        nodeCount >= replicationFactor,
        "--nodes is %s, but must be at least --replication-factor, %s",
        nodeCount,
        replicationFactor);
  }

  public FoundingRequest(int nodeCount, int replicationFactor) {
    this(nodeCount, replicationFactor, List.of(), 0);
  }

  public FoundingRequest withState(RestoredState state) {
    return new FoundingRequest(
        nodeCount, replicationFactor, state.sources(), state.highestNameLimit());
  }

  /**
   * Returns the first map of a cluster that starts from {@code state}.
   *
   * @param shardCount applies if there is no source
   * @param placer returns the map of an empty cluster with a number of shards
   */
  public static ClusterMap createClusterMap(
      RestoredState state, int shardCount, IntFunction<ClusterMap> placer) {
    List<BackupSource> sources = state.sources();
    ClusterMap map =
        sources.isEmpty()
            ? placer.apply(shardCount)
            : RestoredPlacement.restoreShards(
                placer.apply(sources.size()),
                sources,
                new SecureRandom().nextLong(),
                System.currentTimeMillis());
    if (state.highestNameLimit() > 0) {
      map.mergeRecord(new NameLimitRecord(state.highestNameLimit()));
    }
    return map;
  }

  static @Nullable FoundingRequest readFrom(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    return contents == null ? null : MetadataCodec.decodeValue(contents, FoundingRequest.class);
  }

  static void deleteFrom(Disk disk) {
    disk.deleteFileIfExists(FILE_NAME);
  }

  public void writeTo(Disk disk) {
    disk.replaceFile(FILE_NAME, MetadataCodec.encodeValue(this));
  }
}
