package io.epochstream.server.backup;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.rebuild.BackupSource;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogPosition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A base and the contiguous log after it, for the hashes {@code [startHash, endHash)}. At a split
 * the chain continues with the shard that has those hashes. Indexes continue across a split.
 *
 * @param termBoundaries the first and the last object of each term of a shard. All objects of all
 *     shards would not fit in memory, so {@link #listObjects} lists them again
 * @param timeMs the wall clock time before which the chain has all commits
 * @param shardId the shard in which the chain ends
 * @param nextObject the first object of that shard beyond the chain, if any
 */
public record LogChain(
    long startHash,
    long endHash,
    BaseId base,
    List<LogObject> termBoundaries,
    long timeMs,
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
   * Returns the objects that follow {@code base} for {@code startHash}, up to the one with {@code
   * index}. Each has the entry that follows its predecessor. Throws if the log ends earlier.
   * Blocks.
   */
  public static List<LogObject> listObjects(
      BackupStore store, BaseId base, long startHash, long index) {
    List<LogObject> objects = new ArrayList<>();
    if (index <= base.index()) {
      return objects;
    }
    LogChain chain =
        followLog(
            store,
            base,
            startHash,
            ObjectFilter.ALL,
            object -> objects.add(object) && object.lastIndex() < index);
    long lastIndex = chain.getLastPosition().index();
    if (lastIndex < index) {
      throw new BackupException(
          "the log object of shard %d with index %d is missing"
              .formatted(chain.shardId, lastIndex + 1));
    }
    return objects;
  }

  /** {@code visitor} gets each object of the chain, and returns whether the chain continues. */
  private static LogChain followLog(
      BackupStore store,
      BaseId base,
      long startHash,
      ObjectFilter filter,
      Predicate<LogObject> visitor) {
    long timeMs = base.timeMs();
    List<LogObject> boundaries = new ArrayList<>();
    long endHash = base.endHash();
    int shardId = base.shardId();
    long index = base.index();
    LogObject nextObject = null;
    boolean continues = true;
    for (Iterator<LogObject> listing = store.listLog(shardId, index).iterator();
        continues && listing.hasNext(); ) {
      LogObject object = listing.next();
      if (object.firstIndex() > index + 1) {
        // A later object may overlap this one, and start earlier.
        nextObject = requireNonNullElse(nextObject, object);
      } else if (object.lastIndex() > index && filter.isUsable(store, object)) {
        addBoundary(boundaries, object);
        continues = visitor.test(object);
        index = object.lastIndex();
        timeMs = Math.max(timeMs, object.timeMs());
        nextObject = null;
        if (object.childId() != 0 && object.splitHash() <= startHash) {
          shardId = object.childId();
          listing = store.listLog(shardId, index).iterator();
        } else if (object.childId() != 0) {
          endHash = Math.min(endHash, object.splitHash());
        }
      }
    }
    return new LogChain(startHash, endHash, base, boundaries, timeMs, shardId, nextObject);
  }

  private static void addBoundary(List<LogObject> boundaries, LogObject object) {
    LogObject first = boundaries.size() < 2 ? null : boundaries.get(boundaries.size() - 2);
    if (first != null
        && first.shardId() == object.shardId()
        && first.lastTerm() == object.lastTerm()) {
      boundaries.remove(boundaries.size() - 1);
    }
    boundaries.add(object);
  }

  /**
   * Returns the chain from the latest of {@code bases} that has {@code hash}, or null. It ends once
   * it has all commits before {@code untilMs}. Blocks.
   */
  static @Nullable LogChain findChain(
      BackupStore store, BaseIndex bases, long hash, long untilMs, ObjectFilter filter) {
    BaseId base =
        Lists.reverse(bases.listBases(hash)).stream()
            .filter(other -> filter.isUsable(store, other))
            .findFirst()
            .orElse(null);
    if (base == null) {
      return null;
    }
    LogChain chain =
        base.timeMs() >= untilMs
            ? new LogChain(
                hash, base.endHash(), base, List.of(), base.timeMs(), base.shardId(), null)
            : followLog(store, base, hash, filter, object -> object.timeMs() < untilMs);
    return chain.withEndHash(
        bases.findNextStartHash(hash, chain.endHash, later -> later.compareTo(base) > 0));
  }

  LogChain withEndHash(long hash) {
    return new LogChain(startHash, hash, base, termBoundaries, timeMs, shardId, nextObject);
  }

  /** Returns the position of the last entry. Its term is 0 if it is unknown. */
  LogPosition getLastPosition() {
    if (termBoundaries.isEmpty()) {
      return new LogPosition(0, base.index());
    }
    LogObject last = termBoundaries.get(termBoundaries.size() - 1);
    return new LogPosition(last.shardId() == shardId ? last.lastTerm() : 0, last.lastIndex());
  }

  /** Returns the history of the shard in which the chain ends. Blocks. */
  CommitHistory readHistory(BackupStore store) {
    CommitHistory history =
        base.shardId() == shardId ? store.readManifest(base).history() : CommitHistory.EMPTY;
    for (LogObject object : termBoundaries) {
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

  /** Returns whether the chain ends because no replica could upload the next entry. */
  boolean endsAtGap() {
    return nextObject != null && nextObject.previousIndex() <= getLastPosition().index();
  }
}
