package io.epochstream.controller.metadata;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Collections2;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.hash.Hashing;
import com.google.common.net.HostAndPort;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.runtime.Cancellable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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
  /**
   * The id of the controller's group until its first rebuild. That group has a plan and a
   * descriptor like a shard, with an empty range.
   */
  public static final int FOUNDING_CONTROLLER_ID = 0;

  public static final int DIGEST_BUCKET_COUNT = 1024;

  /** The order is part of the digest. */
  private static final List<Class<?>> DIGEST_TYPES =
      List.of(
          NodeRecord.class,
          ShardPlan.class,
          ShardDescriptor.class,
          Rebuild.class,
          FeatureLevelRecord.class,
          NameLimitRecord.class);

  /** The maps of one process share equal records. A simulation has thousands of maps. */
  private static final Interner<MetadataRecord> INTERNER = Interners.newWeakInterner();

  private final RecordTable<NodeRecord> nodes = new RecordTable<>();
  private final RecordTable<ShardDescriptor> shards = new RecordTable<>();
  private final RecordTable<ShardPlan> plans = new RecordTable<>();

  private final RecordTable<Rebuild> rebuilds = new RecordTable<>();
  private final RecordTable<FeatureLevelRecord> featureLevels = new RecordTable<>();
  private final RecordTable<NameLimitRecord> nameLimits = new RecordTable<>();
  private final Map<Integer, Rebuild.Group> rebuiltGroups = new HashMap<>();

  /** The id of the latest rebuilt shard at each hash. */
  private final RangeMap<Long, Integer> rangeEpochs = TreeRangeMap.create();

  private final LongSet establishedStartHashes = new LongOpenHashSet();
  private final long[] digest = new long[DIGEST_BUCKET_COUNT];
  private final Set<Consumer<MetadataRecord>> listeners = new LinkedHashSet<>();
  private byte @Nullable [] encodedRecords;

  private int controllerId = FOUNDING_CONTROLLER_ID;
  private int highestGroupId;

  /**
   * Stores {@code record} unless the map has that version or a later one, or a rebuild has replaced
   * its group. Returns whether it did.
   */
  public boolean mergeRecord(MetadataRecord record) {
    List<MetadataRecord> stored = new ArrayList<>();
    if (storeRecord(INTERNER.intern(record))) {
      stored.add(record);
      if (record instanceof Rebuild rebuild) {
        replaceGroups(rebuild).stream().filter(this::storeRecord).forEach(stored::add);
      }
    }
    stored.forEach(change -> listeners.forEach(listener -> listener.accept(change)));
    return !stored.isEmpty();
  }

  private boolean storeRecord(MetadataRecord record) {
    if (record instanceof NodeRecord node) {
      return storeInto(nodes, node);
    } else if (record instanceof FeatureLevelRecord level) {
      return storeInto(featureLevels, level);
    } else if (record instanceof NameLimitRecord limit) {
      return storeInto(nameLimits, limit);
    } else if (isReplaced(record)) {
      return false;
    }
    highestGroupId = Math.max(highestGroupId, record.id());
    if (record instanceof Rebuild rebuild) {
      return storeInto(rebuilds, rebuild);
    }
    return record instanceof ShardPlan plan
        ? storeInto(plans, plan)
        : storeInto(shards, (ShardDescriptor) record);
  }

  private <T extends MetadataRecord> boolean storeInto(RecordTable<T> records, T record) {
    T previous = records.findRecord(record.id());
    if (previous != null && !record.isAfter(previous)) {
      return false;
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
    return true;
  }

  /** Drops the records that {@code rebuild} replaces, and returns the first ones of its groups. */
  private List<MetadataRecord> replaceGroups(Rebuild rebuild) {
    List<MetadataRecord> records = new ArrayList<>();
    for (Rebuild.Group group : rebuild.groups()) {
      rebuiltGroups.put(group.id(), group);
      if (group.toDescriptor().isController()) {
        controllerId = Math.max(controllerId, group.id());
      } else {
        rangeEpochs.merge(
            Range.closedOpen(group.startHash(), group.endHash()), group.id(), Math::max);
      }
      records.add(group.toPlan());
      records.add(group.toDescriptor());
    }
    dropReplacedRecords(plans);
    dropReplacedRecords(shards);
    return records;
  }

  private <T extends MetadataRecord> void dropReplacedRecords(RecordTable<T> records) {
    for (T record : records.stream().filter(this::isReplaced).toList()) {
      records.removeRecord(record);
      addToDigest(record, -1);
    }
  }

  private boolean isReplaced(MetadataRecord record) {
    return record instanceof ShardPlan plan
        ? isReplaced(plan.id(), plan.startHash(), plan.endHash())
        : record instanceof ShardDescriptor shard
            && isReplaced(shard.id(), shard.startHash(), shard.endHash());
  }

  /**
   * Returns whether a rebuild has replaced the group with this id and range. Only the start counts,
   * because an old range of a running parent also overlaps its rebuilt child.
   */
  public boolean isReplaced(int groupId, long startHash, long endHash) {
    return groupId
        < (endHash == 0 ? controllerId : requireNonNullElse(rangeEpochs.get(startHash), 0));
  }

  public FeatureLevelRecord getFeatureLevel() {
    return requireNonNullElse(featureLevels.findRecord(0), FeatureLevelRecord.UNRECORDED);
  }

  /** Returns the value of the {@link NameLimitRecord}, or 0 if there is none. */
  public int getHighestNameLimit() {
    NameLimitRecord limit = nameLimits.findRecord(0);
    return limit == null ? 0 : limit.maxNameBytes();
  }

  public int getControllerId() {
    return controllerId;
  }

  /** Returns whether {@code groupId} is the controller's id, or one that it has had. */
  public boolean isControllerId(int groupId) {
    Rebuild.Group group = rebuiltGroups.get(groupId);
    return group == null ? groupId == FOUNDING_CONTROLLER_ID : group.endHash() == 0;
  }

  /** Returns the highest id that any plan or descriptor has had. */
  public int getHighestGroupId() {
    return highestGroupId;
  }

  /** Returns the rebuilds, oldest first. */
  public Collection<Rebuild> getRebuilds() {
    return rebuilds;
  }

  /** Returns null unless a rebuild created {@code groupId}. */
  public Rebuild.@Nullable Group findRebuiltGroup(int groupId) {
    return rebuiltGroups.get(groupId);
  }

  /**
   * Returns the latest rebuilt group with {@code hash} whose id is above {@code earlierId} and at
   * most {@code laterId}. Without one, only splits lie between two shards that have had the hash.
   */
  public Rebuild.@Nullable Group findRebuiltGroupBetween(long hash, int earlierId, int laterId) {
    return rebuiltGroups.values().stream()
        .filter(group -> earlierId < group.id() && group.id() <= laterId)
        .filter(group -> group.startHash() <= hash && hash < group.endHash())
        .max(Comparator.comparingInt(Rebuild.Group::id))
        .orElse(null);
  }

  private void addToDigest(MetadataRecord record, int sign) {
    long rank = record.version().toRank();
    long type = DIGEST_TYPES.indexOf(record.getClass()) + 1L;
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

  /**
   * Returns the node at {@code address} that is not removed, or null. An address has several ids if
   * it joined again after a rebuild of the controller had lost its join, until the controller has
   * removed the unused ones. The highest one is returned.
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
    ShardPlan plan = plans.findRecord(shardId);
    return plan == null || plan.cancelsSplit() ? null : plan;
  }

  /** Returns the version of the plan for {@code shardId}, also of a canceled one. */
  public Version getPlanVersion(int shardId) {
    ShardPlan plan = plans.findRecord(shardId);
    return plan == null ? Version.INITIAL : plan.version();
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
    return Collections2.filter(plans, plan -> !plan.cancelsSplit());
  }

  public int getReplicationFactor() {
    return requireNonNull(plans.findRecord(controllerId)).voters().size();
  }

  public int getRecordCount() {
    return nodes.size() + shards.size() + plans.size() + rebuilds.size();
  }

  public List<MetadataRecord> listRecords() {
    List<MetadataRecord> records = new ArrayList<>(nodes);
    records.addAll(rebuilds);
    records.addAll(shards);
    records.addAll(plans);
    records.addAll(featureLevels);
    records.addAll(nameLimits);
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
                !shard.isController()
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
