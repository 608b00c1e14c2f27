package io.epochstream.server.backup;

import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** What a backup can restore, as its heads and listings showed it. Every method blocks. */
final class BackupCatalog {
  final BackupStore store;
  final String url;
  final long untilMs;
  final Executor executor;
  final BaseIndex bases;
  private final NavigableMap<Integer, ShardHead> heads = new TreeMap<>();

  /**
   * Reads the heads before any listing, so that the listings have all objects that those name.
   *
   * @param url where the nodes find {@code store}
   * @param untilMs the time of the requested state, or {@link Long#MAX_VALUE} for the latest
   * @param executor reads the objects of different shards concurrently
   */
  BackupCatalog(BackupStore store, String url, long untilMs, Executor executor) {
    this.executor = executor;
    this.url = url;
    this.store = store;
    this.untilMs = untilMs;
    ConcurrentTasks.runInOrder(
        executor,
        store.listShardIds(),
        shardId -> Optional.ofNullable(store.findIntactHead(shardId)),
        found -> found.ifPresent(head -> heads.put(head.shardId(), head)));
    bases =
        new BaseIndex(store.listBases().stream().filter(base -> base.timeMs() <= untilMs).toList());
  }

  @Nullable ShardHead findHead(int shardId) {
    return heads.get(shardId);
  }

  Collection<ShardHead> getHeads() {
    return heads.values();
  }

  /** Returns the chain from the latest usable base that has {@code hash}, or null. */
  @Nullable LogChain findChain(long hash, LogChain.ObjectFilter filter) {
    return LogChain.findChain(store, bases, hash, untilMs, filter);
  }

  /** Throws a {@link BackupException} if objects that continue {@code chain} are missing. */
  void checkComplete(LogChain chain) {
    if (endsAtLostObject(chain)) {
      throw new BackupException(
              "the log object of shard %d with index %d is missing"
                  .formatted(chain.shardId(), chain.getLastPosition().index() + 1))
          .withLastIntactTime(chain.timeMs());
    }
    Optional<String> lostSuccessor = describeLostSuccessor(chain);
    if (lostSuccessor.isPresent()) {
      throw new BackupException(lostSuccessor.get()).withLastIntactTime(chain.timeMs());
    }
  }

  /** Returns the index through which no restore applies the log of the shard {@code shardId}. */
  long getUnusedIndex(int shardId) {
    ShardHead head = heads.get(shardId);
    return head == null
        ? 0
        : bases.listBases(head.startHash()).stream()
            .filter(base -> base.shardId() <= shardId)
            .mapToLong(BaseId::index)
            .reduce(Long.MAX_VALUE, Math::min);
  }

  /** Returns whether {@code chain} lacks entries that were uploaded. */
  boolean endsAtLostObject(LogChain chain) {
    long lastIndex = chain.getLastPosition().index();
    ShardHead head = heads.get(chain.shardId());
    boolean hasLaterEntries =
        head != null
            ? head.lastIndex() > lastIndex
            : chain.nextObject() != null || endsAtLostChild(chain);
    return hasLaterEntries && !chain.endsAtGap() && chain.timeMs() < untilMs;
  }

  /** Lists the heads again, because a running cluster may have split since they were read. */
  private boolean endsAtLostChild(LogChain chain) {
    List<LogObject> objects = chain.termBoundaries();
    return !objects.isEmpty()
        && objects.get(objects.size() - 1).childId() == chain.shardId()
        && !store.listShardIds().contains(chain.shardId());
  }

  /** Describes a rebuilt shard that has replaced the end of {@code chain}, and has no head. */
  Optional<String> describeLostSuccessor(LogChain chain) {
    ShardHead head = heads.get(chain.shardId());
    if (head == null || chain.timeMs() >= untilMs) {
      return Optional.empty();
    }
    // The listing is repeated, because a rebuild may have followed the first one.
    return head.successors().stream()
        .filter(
            successor ->
                successor.overlaps(chain.startHash(), chain.endHash())
                    && !heads.containsKey(successor.shardId())
                    && !store.listShardIds().contains(successor.shardId()))
        .findFirst()
        .map(
            successor ->
                "shard %d, which a rebuild has made the successor of shard %d, is missing"
                    .formatted(successor.shardId(), chain.shardId()));
  }

  /** Describes {@code chain} if no head confirms its end. */
  Optional<String> describeUnconfirmedChain(LogChain chain) {
    return heads.containsKey(chain.shardId()) || chain.timeMs() >= untilMs
        ? Optional.empty()
        : Optional.of(
            "the head of shard %d is missing or damaged, so its commits after %s may be missing too"
                .formatted(chain.shardId(), Instant.ofEpochMilli(chain.timeMs())));
  }

  /** Returns whether the hashes of {@code chain} have later commits, which await a base. */
  boolean isStale(LogChain chain) {
    long lastIndex = chain.getLastPosition().index();
    return chain.timeMs() < untilMs
        && heads.tailMap(chain.shardId(), true).values().stream()
            .anyMatch(
                head ->
                    head.shardId() == chain.shardId()
                        ? head.getStoredIndex() > lastIndex
                        : head.startHash() >= chain.startHash()
                            && head.startHash() < chain.endHash());
  }
}
