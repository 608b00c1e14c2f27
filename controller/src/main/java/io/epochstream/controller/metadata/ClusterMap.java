package io.epochstream.controller.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node's copy of the cluster's metadata. Copies that have merged the same records are equal, in
 * any order of merging. A copy may be arbitrarily old, so no decision that affects safety rests on
 * it. Owned by the shard loop.
 */
public final class ClusterMap {
  /** The controller's Raft group has a plan and a descriptor like a shard, with an empty range. */
  public static final int CONTROLLER_GROUP_ID = 0;

  public static final int DIGEST_BUCKET_COUNT = 1024;

  private final RecordTable<NodeRecord> nodes = new RecordTable<>();
  private final RecordTable<ShardDescriptor> shards = new RecordTable<>();
  private final RecordTable<ShardPlan> plans = new RecordTable<>();
  private final LongSet establishedStartHashes = new LongOpenHashSet();
  private final long[] digest = new long[DIGEST_BUCKET_COUNT];
  private final Set<Consumer<MetadataRecord>> listeners = new LinkedHashSet<>();
  private byte @Nullable [] encodedRecords;

  /**
   * Stores {@code record} unless the map has that version or a later one, and returns whether it
   * did.
   */
  public boolean mergeRecord(MetadataRecord record) {
    if (record instanceof NodeRecord node) {
      return mergeInto(nodes, node);
    }
    return record instanceof ShardPlan plan
        ? mergeInto(plans, plan)
        : mergeInto(shards, (ShardDescriptor) record);
  }

  private <T extends MetadataRecord> boolean mergeInto(RecordTable<T> records, T record) {
    T previous = records.findRecord(record.id());
    if (previous != null) {
      if (!record.isAfter(previous)) {
        return false;
      }
      addToDigest(previous, -1);
    }
    records.putRecord(record);
    if (record instanceof ShardDescriptor shard && !shard.hasProvisionalVersion()) {
      establishedStartHashes.add(shard.startHash());
    }
    encodedRecords = null;
    addToDigest(record, 1);
    listeners.forEach(listener -> listener.accept(record));
    return true;
  }

  private void addToDigest(MetadataRecord record, int sign) {
    long rank = record.version().toRank();
    long type = record instanceof NodeRecord ? 1 : record instanceof ShardPlan ? 2 : 3;
    long hash =
        Hashing.murmur3_128()
            .newHasher()
            .putLong(type << Integer.SIZE | record.id())
            .putLong(rank)
            .putLong(record instanceof ShardDescriptor shard ? shard.generation() : 0)
            .hash()
            .asLong();
    digest[getBucket(record)] += sign * hash;
  }

  private static int getBucket(MetadataRecord record) {
    return Math.floorMod(record.id(), DIGEST_BUCKET_COUNT);
  }

  /** Adds a receiver of each stored record. It must not change the map or its listeners inline. */
  public Cancellable addListener(Consumer<MetadataRecord> listener) {
    listeners.add(listener);
    return () -> listeners.remove(listener);
  }

  public @Nullable NodeRecord findNode(int nodeId) {
    return nodes.findRecord(nodeId);
  }

  /** Returns the node at {@code address} that is not removed, or null. */
  public @Nullable NodeRecord findNodeAt(HostAndPort address) {
    return streamMembers()
        .filter(node -> node.info().address().equals(address))
        .findFirst()
        .orElse(null);
  }

  public @Nullable HostAndPort findAddress(int nodeId) {
    NodeRecord node = nodes.findRecord(nodeId);
    return node == null ? null : node.info().address();
  }

  /**
   * Returns the next node after {@code nodeId}, in cyclic id order, that is neither down nor
   * removed.
   */
  public @Nullable NodeRecord findLiveSuccessor(int nodeId) {
    NodeRecord first = null;
    for (NodeRecord node : nodes) {
      if (node.id() != nodeId && !node.down() && node.state() != NodeRecord.State.REMOVED) {
        if (node.id() > nodeId) {
          return node;
        }
        first = first == null ? node : first;
      }
    }
    return first;
  }

  public @Nullable ShardDescriptor findShard(int shardId) {
    return shards.findRecord(shardId);
  }

  /** Returns whether a shard whose descriptor is not provisional starts at {@code startHash}. */
  public boolean hasEstablishedShardAt(long startHash) {
    return establishedStartHashes.contains(startHash);
  }

  public @Nullable ShardPlan findPlan(int shardId) {
    return plans.findRecord(shardId);
  }

  /** Returns all nodes, including removed ones, by ascending id. */
  public Collection<NodeRecord> getNodes() {
    return nodes;
  }

  /** Returns the nodes that are not removed, by ascending id. */
  public Stream<NodeRecord> streamMembers() {
    return nodes.stream().filter(node -> node.state() != NodeRecord.State.REMOVED);
  }

  public Collection<ShardDescriptor> getShards() {
    return shards;
  }

  public Collection<ShardPlan> getPlans() {
    return plans;
  }

  public int getReplicationFactor() {
    return requireNonNull(plans.findRecord(CONTROLLER_GROUP_ID)).voters().size();
  }

  public int getRecordCount() {
    return nodes.size() + shards.size() + plans.size();
  }

  public List<MetadataRecord> listRecords() {
    List<MetadataRecord> records = new ArrayList<>(nodes);
    records.addAll(shards);
    records.addAll(plans);
    return records;
  }

  /**
   * Returns all records in the format of {@link MetadataCodec}. Callers share the array until the
   * map changes.
   */
  public byte[] encodeRecords() {
    if (encodedRecords == null) {
      encodedRecords = MetadataCodec.encodeRecords(listRecords());
    }
    return encodedRecords;
  }

  /** Returns a hash of the keys and versions in each bucket. */
  public long[] getDigest() {
    return digest.clone();
  }

  /** Returns a hash of all keys and versions. */
  public long computeChecksum() {
    return Arrays.stream(digest).sum();
  }

  /** Returns the records of the buckets in which {@code otherDigest} differs. */
  public List<MetadataRecord> listDifferences(long[] otherDigest) {
    if (Arrays.equals(digest, otherDigest)) {
      return List.of();
    }
    return listRecords().stream()
        .filter(record -> digest[getBucket(record)] != otherDigest[getBucket(record)])
        .toList();
  }

  /** Returns the shards that overlap {@code region} of the hash space. */
  public List<ShardDescriptor> listShardsInRegion(int region) {
    return getShards().stream()
        .filter(
            shard ->
                shard.id() != CONTROLLER_GROUP_ID
                    && RoutingTable.getRegion(shard.startHash()) <= region
                    && region <= RoutingTable.getRegion(shard.endHash() - 1))
        .toList();
  }

  /** Builds the table that lets a client reach {@code listedShards}. */
  public RoutingTable createRoutingTable(String clusterId, List<ShardDescriptor> listedShards) {
    return new RoutingTable(
        clusterId,
        listedShards.stream()
            .flatMap(shard -> shard.membership().getMembers().stream())
            .distinct()
            .map(this::findNode)
            .filter(Objects::nonNull)
            .map(NodeRecord::info)
            .toList(),
        listedShards.stream()
            .map(shard -> new RoutingTable.Entry(shard.toRoute(), shard.version().toRank()))
            .toList());
  }
}
