package io.epochstream.server.backup;

import com.google.common.collect.Iterators;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Streams;
import com.google.common.collect.TreeRangeSet;
import com.google.common.math.LongMath;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.StreamHash;
import io.epochstream.server.backup.BackupStore.Kind;
import java.math.RoundingMode;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps exactly the needed record objects under a cluster's prefix. Passes may be interrupted,
 * repeated or concurrent. Every method blocks.
 */
final class RecordCollector {
  private static final Logger LOG = LoggerFactory.getLogger(RecordCollector.class);
  private static final int SHARDS_PER_SLICE = 64;
  private static final int KEYS_PER_DELETION = 100;

  private final BackupStore store;

  /** The hash range of each of the cluster's shards, by id. */
  private final Map<Integer, Range<Long>> shardRanges;

  RecordCollector(BackupStore store, Map<Integer, Range<Long>> shardRanges) {
    this.store = store;
    this.shardRanges = shardRanges;
  }

  /**
   * Deletes the objects that no state from the stored horizon on can name. {@code rotation} selects
   * the first hashes, so that interrupted passes omit different ones.
   */
  void deleteExpiredObjects(Executor executor, int rotation) {
    if (store.objects.listNextKeys(store.getKey(Kind.RECORDS, ""), "").isEmpty()) {
      return;
    }
    long horizonMs = store.readHorizonMs();
    List<BaseId> bases = store.listBases();
    RangeSet<Long> unknownHashes = findHashesWithoutBase(bases);
    RetentionHorizon horizon = new RetentionHorizon(bases, horizonMs);
    int sliceCount = 1 + shardRanges.size() / SHARDS_PER_SLICE;
    long sliceSize = LongMath.divide(StreamHash.END, sliceCount, RoundingMode.CEILING);
    ConcurrentTasks.runAll(
        executor,
        IntStream.range(0, sliceCount)
            .mapToObj(index -> sliceSize * Math.floorMod((long) index + rotation, sliceCount))
            .toList(),
        startHash ->
            deleteSlice(
                startHash,
                LongMath.saturatedAdd(startHash, sliceSize),
                unknownHashes,
                new RecordRetention(store, horizon)));
  }

  /** Examines the objects whose first hash is in {@code [startHash, endHash)}. */
  private void deleteSlice(
      long startHash, long endHash, RangeSet<Long> unknownHashes, RecordRetention retention) {
    String prefix = store.getKey(Kind.RECORDS, "");
    String endKey = prefix + KeyFields.formatName(endHash);
    Iterator<String> expiredKeys =
        Streams.stream(store.iterateKeys(prefix, prefix + KeyFields.formatName(startHash)))
            .takeWhile(key -> key.compareTo(endKey) < 0)
            .filter(
                key -> {
                  ObjectId object = RecordObjects.parseName(store.getPath(Kind.RECORDS, key));
                  return object != null
                      && !unknownHashes.intersects(RecordRetention.getHashRange(object))
                      && retention.isExpired(object);
                })
            .iterator();
    Iterators.partition(expiredKeys, KEYS_PER_DELETION)
        .forEachRemaining(store.objects::deleteObjects);
  }

  /** A rebuilt shard may have started from an older state than the bases of its range. */
  private RangeSet<Long> findHashesWithoutBase(List<BaseId> bases) {
    Map<Integer, Range<Long>> ranges = new HashMap<>(shardRanges);
    bases.forEach(base -> ranges.remove(base.shardId()));
    return TreeRangeSet.create(ranges.values());
  }

  /**
   * Copies the objects that a base or a later entry names and only an earlier prefix has. Returns
   * false if a shard has no base yet.
   */
  boolean copyMissingObjects(RecordObjects objects) {
    List<BaseId> bases = store.listBases();
    Map<BaseId, Long> shardTimesMs = new HashMap<>();
    for (BaseId base : bases) {
      Optional<BaseReferences> references = store.findReferences(base);
      shardTimesMs.put(base, references.map(BaseReferences::shardTimeMs).orElse(0L));
      copyObjects(objects, references.map(BaseReferences::recordObjects).orElse(List.of()));
    }
    if (!findHashesWithoutBase(bases).isEmpty()) {
      return false;
    }
    for (BackupStore previous : objects.openOwnPreviousStores()) {
      copyLaterObjects(objects, previous, shardTimesMs);
    }
    return true;
  }

  /**
   * Copies the objects of {@code previous} whose first reference may follow a base. During a
   * rolling restart, the nodes that still have that prefix continue to offload to it.
   */
  private void copyLaterObjects(
      RecordObjects objects, BackupStore previous, Map<BaseId, Long> shardTimesMs) {
    long origin = RecordObjects.computeOrigin(store.getClusterId());
    BaseIndex bases = new BaseIndex(List.copyOf(shardTimesMs.keySet()));
    String prefix = previous.getKey(Kind.RECORDS, "");
    for (List<String> keys = previous.objects.listNextKeys(prefix, "");
        !keys.isEmpty();
        keys = previous.objects.listNextKeys(prefix, keys.get(keys.size() - 1))) {
      copyObjects(
          objects,
          keys.stream()
              .map(key -> RecordObjects.parseName(previous.getPath(Kind.RECORDS, key)))
              .filter(Objects::nonNull)
              .filter(
                  object -> object.origin() == origin && mayFollowBase(object, bases, shardTimesMs))
              .map(RecordObjects::formatName)
              .toList());
    }
  }

  private static boolean mayFollowBase(
      ObjectId object, BaseIndex bases, Map<BaseId, Long> shardTimesMs) {
    return bases.listBases(RecordRetention.getHashRange(object)).stream()
        .anyMatch(
            base ->
                base.shardId() < object.shardId()
                    || shardTimesMs.getOrDefault(base, 0L) <= object.deadlineMs());
  }

  private void copyObjects(RecordObjects objects, List<String> sortedNames) {
    for (String name : store.listMissingRecords(sortedNames)) {
      if (!objects.copyObject(name)) {
        LOG.error(
            "None of {} has an intact copy of the record object {}",
            objects.getPreviousUrls(),
            name);
      }
    }
  }
}
