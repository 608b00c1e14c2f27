package io.epochstream.controller.metadata;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.SetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.ReplicationService;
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

  private static final long NO_START_HASH = -1;

  private final RecordTable<NodeRecord> nodes = new RecordTable<>();
  private final RecordTable<ShardDescriptor> shards = new RecordTable<>();
  private final RecordTable<ShardPlan> plans = new RecordTable<>();
  private final LongSet establishedStartHashes = new LongOpenHashSet();
  private final long[] digest = new long[DIGEST_BUCKET_COUNT];
  private final Set<Consumer<MetadataRecord>> listeners = new LinkedHashSet<>();
  private byte @Nullable [] encodedRecords;
  private long historyChecksum;

  /**
   * The ids that a plan or a descriptor has had at each start hash. Null until one of them follows
   * a forced recovery, because no two ids share a start hash before that.
   */
  private @Nullable SetMultimap<Long, Integer> idsByStartHash;

  /**
   * Stores {@code record} unless the map has that version or a later one, and returns whether it
   * did. A split that a forced recovery has lost can be repeated with another id. The later shard's
   * plan and descriptor then replace those of the lost one.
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
    if (previous != null && !record.isAfter(previous)) {
      return false;
    }
    indexStartHash(record);
    List<T> duplicates = listRecordsAt(records, getStartHash(record), record.id());
    for (T other : duplicates) {
      if (ReplicationService.isForcedSince(record.version().term(), other.version().term())) {
        return false;
      }
    }
    for (T other : duplicates) {
      if (ReplicationService.isForcedSince(other.version().term(), record.version().term())) {
        records.removeRecord(other.id());
        addToDigest(other, -1);
      }
    }
    if (previous != null) {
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

  private void indexStartHash(MetadataRecord record) {
    if (getStartHash(record) == NO_START_HASH) {
      return;
    }
    if (idsByStartHash == null && ReplicationService.isForcedSince(0, record.version().term())) {
      idsByStartHash = TreeMultimap.create();
      listRecords().forEach(this::indexStartHash);
    }
    if (idsByStartHash != null) {
      idsByStartHash.put(getStartHash(record), record.id());
    }
  }

  private <T extends MetadataRecord> List<T> listRecordsAt(
      RecordTable<T> records, long startHash, int excludedId) {
    return idsByStartHash == null
        ? List.of()
        : idsByStartHash.get(startHash).stream()
            .filter(id -> id != excludedId)
            .map(records::findRecord)
            .filter(Objects::nonNull)
            .filter(record -> getStartHash(record) == startHash)
            .toList();
  }

  private static long getStartHash(MetadataRecord record) {
    if (record instanceof NodeRecord || record.id() == CONTROLLER_GROUP_ID) {
      return NO_START_HASH;
    }
    return record instanceof ShardPlan plan
        ? plan.startHash()
        : ((ShardDescriptor) record).startHash();
  }

  /** Returns the shards of other histories that have the start hash of {@code route}. */
  public List<ShardDescriptor> listDuplicateShards(ShardRoute route) {
    return listRecordsAt(shards, route.startHash(), route.id());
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
    long recoveryIdSum = record instanceof ShardDescriptor group ? group.sumRecoveryIds() : 0;
    digest[getBucket(record)] += sign * (hash + recoveryIdSum);
    historyChecksum += sign * recoveryIdSum;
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

  /**
   * Returns the node at {@code address} that is not removed, or null. An address has several ids if
   * it joined again after a forced recovery had lost its join, and the highest one is returned.
   */
  public @Nullable NodeRecord findNodeAt(HostAndPort address) {
    return streamMembers()
        .filter(node -> node.info().address().equals(address))
        .reduce((earlier, later) -> later)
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

  /**
   * Returns whether {@code plan} predates a forced recovery of the controller, which issues each
   * plan that it keeps again. The recovery may have lost {@code plan}, and reused its id.
   */
  public boolean isPlanObsolete(ShardPlan plan) {
    return ReplicationService.isForcedSince(
        plan.version().term(), requireNonNull(findPlan(CONTROLLER_GROUP_ID)).version().term());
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

  /** Returns a hash of the forced recoveries of all groups, which is 0 if there are none. */
  public long getHistoryChecksum() {
    return historyChecksum;
  }

  /** Returns whether {@code record} is from another history, whose map must not be merged. */
  public boolean hasDivergedFrom(MetadataRecord record) {
    if (!(record instanceof ShardDescriptor shard)) {
      return false;
    }
    ShardDescriptor known = findShard(shard.id());
    return known != null && known.hasDivergedFrom(shard);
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
