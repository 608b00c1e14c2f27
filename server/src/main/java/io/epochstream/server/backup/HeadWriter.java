package io.epochstream.server.backup;

import com.google.common.collect.ImmutableList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Extends the log of one shard in a backup, and keeps its {@link ShardHead}. Every method blocks.
 */
final class HeadWriter {
  private static final Logger LOG = LoggerFactory.getLogger(HeadWriter.class);

  private final BackupStore store;
  private final int shardId;
  private final long startHash;

  HeadWriter(BackupStore store, int shardId, long startHash) {
    this.store = store;
    this.shardId = shardId;
    this.startHash = startHash;
  }

  /**
   * Brings the head up to date with the listings, and creates it before the shard's first object.
   */
  ShardHead synchronizeHead() {
    store.claimStore();
    ShardHead stored = findIntactHead();
    ShardHead head = stored != null ? stored : ShardHead.createEmpty(shardId, startHash);
    for (LogObject object : store.listLog(shardId, head.lastIndex())) {
      if (object.lastIndex() > head.lastIndex()) {
        head = head.withLogObject(object, 0);
      }
    }
    List<BaseId> bases = store.listBases(shardId);
    BaseId known = head.base();
    BaseId latest = bases.isEmpty() ? null : Collections.max(bases);
    if (known != null && (latest == null || latest.compareTo(known) < 0)) {
      LOG.error("The backup has lost the base {}, and gets a new one", known.toPath());
      head = head.withoutBase();
    } else if (latest != null && !latest.equals(known)) {
      head = addBase(head, latest);
    }
    if (!head.equals(stored)) {
      store.writeHead(head);
    }
    return head;
  }

  private ShardHead addBase(ShardHead head, BaseId base) {
    try {
      return head.withBase(base, store.readManifest(base).storedBytes());
    } catch (BackupException e) {
      LOG.error("The backup needs a new base, because {}", e.getMessage());
      return head.base() == null ? head : head.withoutBase();
    }
  }

  private @Nullable ShardHead findIntactHead() {
    try {
      return store.findHead(shardId);
    } catch (BackupException e) {
      LOG.error("The backup gets a new head, because {}", e.getMessage());
      return null;
    }
  }

  /** Returns whether the log continues after {@code index}, but not with the next entry. */
  boolean hasGapAfter(long index) {
    List<LogObject> objects = ImmutableList.copyOf(store.listLog(shardId, index));
    return !objects.isEmpty()
        && objects.stream().allMatch(object -> object.firstIndex() > index + 1);
  }

  /**
   * Stores {@code entries} as {@code object}, and returns the new head. Stores nothing if the head
   * is no longer {@code expected}, because another replica uploads too or the store has changed.
   */
  Optional<ShardHead> appendEntries(ShardHead expected, LogObject object, List<byte[]> entries) {
    if (!expected.equals(findIntactHead())) {
      return Optional.empty();
    }
    ShardHead head = expected.withLogObject(object, store.writeEntries(object, entries));
    store.writeHead(head);
    return Optional.of(head);
  }
}
