package io.epochstream.server.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Iterables;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A base and the contiguous log after it, for the hashes {@code [startHash, endHash)}. At a split
 * the chain continues with the shard that has those hashes. Indexes continue across a split.
 *
 * @param objects each has the entry that follows its predecessor, or the base
 * @param shardId the shard in which the chain ends
 * @param nextObject the first object of that shard beyond the chain, if any
 */
public record LogChain(
    long startHash,
    long endHash,
    BaseId base,
    List<LogObject> objects,
    int shardId,
    @Nullable LogObject nextObject) {
  /** Lets a chain avoid damaged objects. It is asked only about those that the chain would use. */
  interface ObjectFilter {
    ObjectFilter ALL = new ObjectFilter() {};

    default boolean isUsable(BackupStore store, BaseId base) {
      return true;
    }

    default boolean isUsable(BackupStore store, LogObject object) {
      return true;
    }
  }

  /**
   * Follows the log from {@code base}, for {@code startHash}, until it has all commits before
   * {@code untilMs}. Blocks.
   */
  public static LogChain followLog(BackupStore store, BaseId base, long startHash, long untilMs) {
    return followLog(store, base, startHash, untilMs, ObjectFilter.ALL);
  }

  private static LogChain followLog(
      BackupStore store, BaseId base, long startHash, long untilMs, ObjectFilter filter) {
    long timeMs = base.timeMs();
    List<LogObject> objects = new ArrayList<>();
    long endHash = base.endHash();
    int shardId = base.shardId();
    long index = base.index();
    LogObject nextObject = null;
    for (Iterator<LogObject> listing = store.listLog(shardId, index).iterator();
        listing.hasNext() && timeMs < untilMs; ) {
      LogObject object = listing.next();
      if (object.firstIndex() > index + 1) {
        // A later object may overlap this one, and start earlier.
        nextObject = requireNonNullElse(nextObject, object);
      } else if (object.lastIndex() > index && filter.isUsable(store, object)) {
        objects.add(object);
        index = object.lastIndex();
        timeMs = object.timeMs();
        nextObject = null;
        if (object.childId() != 0 && object.splitHash() <= startHash) {
          shardId = object.childId();
          listing = store.listLog(shardId, index).iterator();
        } else if (object.childId() != 0) {
          endHash = Math.min(endHash, object.splitHash());
        }
      }
    }
    return new LogChain(startHash, endHash, base, objects, shardId, nextObject);
  }

  /** Returns the chain from the latest of {@code bases} that has {@code hash}, or null. Blocks. */
  static @Nullable LogChain findChain(
      BackupStore store, List<BaseId> bases, long hash, long untilMs, ObjectFilter filter) {
    BaseId base =
        bases.stream()
            .filter(other -> other.containsHash(hash))
            .sorted(Comparator.reverseOrder())
            .filter(other -> filter.isUsable(store, other))
            .findFirst()
            .orElse(null);
    if (base == null) {
      return null;
    }
    LogChain chain = followLog(store, base, hash, untilMs, filter);
    long endHash =
        bases.stream()
            .filter(later -> later.compareTo(base) > 0 && later.startHash() > hash)
            .mapToLong(BaseId::startHash)
            .reduce(chain.endHash, Math::min);
    return chain.withEndHash(endHash);
  }

  LogChain withEndHash(long hash) {
    return new LogChain(startHash, hash, base, objects, shardId, nextObject);
  }

  /** Returns the position of the last entry. Its term is 0 if it is unknown. */
  LogPosition getLastPosition() {
    if (objects.isEmpty()) {
      return new LogPosition(0, base.index());
    }
    LogObject last = objects.get(objects.size() - 1);
    return new LogPosition(last.shardId() == shardId ? last.lastTerm() : 0, last.lastIndex());
  }

  /** Returns the history of the shard in which the chain ends. Blocks. */
  CommitHistory readHistory(BackupStore store) {
    CommitHistory history =
        base.shardId() == shardId ? store.readManifest(base).history() : CommitHistory.EMPTY;
    for (LogObject object : objects) {
      if (object.shardId() == shardId) {
        history =
            history
                .extendTo(new LogPosition(object.lastTerm(), object.firstIndex()))
                .extendTo(new LogPosition(object.lastTerm(), object.lastIndex()));
      }
    }
    return history;
  }

  BackupSource toSource(String url, long untilMs, CommitHistory history) {
    return new BackupSource(
        startHash,
        endHash,
        shardId,
        getLastPosition(),
        history,
        new Rebuild.BackupLocation(url, base.toPath(), untilMs));
  }

  /** Returns the objects up to the one with {@code index}, or throws if the chain ends earlier. */
  public List<LogObject> listObjectsThrough(long index) {
    long lastIndex = getLastPosition().index();
    if (lastIndex < index) {
      throw new BackupException(
          "the log object of shard %d with index %d is missing".formatted(shardId, lastIndex + 1));
    }
    int count =
        index <= base.index()
            ? 0
            : Iterables.indexOf(objects, object -> object.lastIndex() >= index) + 1;
    return objects.subList(0, count);
  }

  /** Returns the wall clock time before which the chain has all commits. */
  long getTimeMs() {
    return objects.stream().mapToLong(LogObject::timeMs).reduce(base.timeMs(), Math::max);
  }

  /** Returns whether the chain ends because no replica could upload the next entry. */
  boolean endsAtGap() {
    return nextObject != null && nextObject.previousIndex() <= getLastPosition().index();
  }
}
