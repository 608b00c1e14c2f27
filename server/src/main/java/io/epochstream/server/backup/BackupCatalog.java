package io.epochstream.server.backup;

import io.epochstream.protocol.StreamHash;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What a backup can restore, as its heads and listings showed it. Every method blocks. */
final class BackupCatalog {
  private final BackupStore store;
  private final long untilMs;
  private final NavigableMap<Integer, ShardHead> heads = new TreeMap<>();
  private final List<BaseId> bases;

  /**
   * Reads the heads before any listing, so that the listings have all objects that those name.
   *
   * @param untilMs the time of the requested state, or {@link Long#MAX_VALUE} for the latest
   */
  BackupCatalog(BackupStore store, long untilMs) {
    this.store = store;
    this.untilMs = untilMs;
    for (int shardId : store.listShardIds()) {
      Optional.ofNullable(store.findIntactHead(shardId))
          .ifPresent(head -> heads.put(shardId, head));
    }
    bases = store.listBases().stream().filter(base -> base.timeMs() <= untilMs).toList();
  }

  Collection<ShardHead> getHeads() {
    return heads.values();
  }

  /** Returns the chains within {@code [startHash, endHash)} in hash order. They may omit hashes. */
  List<LogChain> listChains(long startHash, long endHash, LogChain.ObjectFilter filter) {
    List<LogChain> chains = new ArrayList<>();
    for (long nextHash = startHash; nextHash < endHash; ) {
      long hash = nextHash;
      LogChain chain = LogChain.findChain(store, bases, hash, untilMs, filter);
      if (chain != null) {
        chains.add(chain);
      }
      nextHash =
          chain != null
              ? chain.endHash()
              : bases.stream()
                  .mapToLong(BaseId::startHash)
                  .filter(start -> start > hash)
                  .reduce(endHash, Math::min);
    }
    return chains;
  }

  /**
   * Returns the chains of all hashes, or throws a {@link BackupException} if objects are missing.
   */
  List<LogChain> listCompleteChains() {
    long horizonMs = store.readHorizonMs();
    if (untilMs < horizonMs) {
      throw new BackupException(
          "the backup retains only the states since " + Instant.ofEpochMilli(horizonMs));
    }
    List<LogChain> chains = listChains(0, StreamHash.END, LogChain.ObjectFilter.ALL);
    long nextHash = 0;
    for (LogChain chain : chains) {
      if (chain.startHash() == nextHash) {
        nextHash = chain.endHash();
        if (endsAtLostObject(chain)) {
          throw new BackupException(
                  "the log object of shard %d with index %d is missing"
                      .formatted(chain.shardId(), chain.getLastPosition().index() + 1))
              .withLastIntactTime(chain.getTimeMs());
        }
        Optional<String> lostSuccessor = describeLostSuccessor(chain);
        if (lostSuccessor.isPresent()) {
          throw new BackupException(lostSuccessor.get()).withLastIntactTime(chain.getTimeMs());
        }
      }
    }
    if (nextHash < StreamHash.END) {
      throw new BackupException(
          "the backup has no base for the hashes from %d on%s"
              .formatted(
                  nextHash,
                  untilMs == Long.MAX_VALUE
                      ? ""
                      : " from before " + Instant.ofEpochMilli(untilMs)));
    }
    return chains;
  }

  /** Returns whether {@code chain} lacks entries that were uploaded. */
  boolean endsAtLostObject(LogChain chain) {
    long lastIndex = chain.getLastPosition().index();
    ShardHead head = heads.get(chain.shardId());
    boolean hasLaterEntries =
        head != null
            ? head.lastIndex() > lastIndex
            : chain.nextObject() != null || endsAtLostChild(chain);
    return hasLaterEntries && !chain.endsAtGap() && chain.getTimeMs() < untilMs;
  }

  /** Lists the heads again, because a running cluster may have split since they were read. */
  private boolean endsAtLostChild(LogChain chain) {
    List<LogObject> objects = chain.objects();
    return !objects.isEmpty()
        && objects.get(objects.size() - 1).childId() == chain.shardId()
        && !store.listShardIds().contains(chain.shardId());
  }

  /** Describes a rebuilt shard that has replaced the end of {@code chain}, and has no head. */
  Optional<String> describeLostSuccessor(LogChain chain) {
    ShardHead head = heads.get(chain.shardId());
    if (head == null || chain.getTimeMs() >= untilMs) {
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

  /** Describes those of {@code chains} whose end no head confirms. */
  List<String> describeUnconfirmedChains(List<LogChain> chains) {
    return chains.stream()
        .filter(chain -> !heads.containsKey(chain.shardId()) && chain.getTimeMs() < untilMs)
        .map(
            chain ->
                "the head of shard %d is missing or damaged, so its commits after %s may be missing too"
                    .formatted(chain.shardId(), Instant.ofEpochMilli(chain.getTimeMs())))
        .toList();
  }

  /** Describes those of {@code chains} whose hashes have later commits, which await a base. */
  List<String> describeStaleChains(List<LogChain> chains) {
    List<String> descriptions = new ArrayList<>();
    for (LogChain chain : chains) {
      long lastIndex = chain.getLastPosition().index();
      boolean isStale =
          heads.tailMap(chain.shardId(), true).values().stream()
              .anyMatch(
                  head ->
                      head.shardId() == chain.shardId()
                          ? head.getStoredIndex() > lastIndex
                          : head.startHash() >= chain.startHash()
                              && head.startHash() < chain.endHash());
      if (isStale && chain.getTimeMs() < untilMs) {
        descriptions.add(
            "the hashes %d to %d are restorable only until %s, because their later log has no base"
                .formatted(
                    chain.startHash(),
                    chain.endHash() - 1,
                    Instant.ofEpochMilli(chain.getTimeMs())));
      }
    }
    return descriptions;
  }
}
