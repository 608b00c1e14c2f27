package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.Savepoint;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The writes and savepoints of one activity attempt, for every destination. Thread-safe. */
final class ActivityRecords {
  /** Each record and each rollback takes the next sequence, from 0. */
  interface Sink {
    void addRecord(byte[] record);

    void rollBack(SequenceRanges sequences);
  }

  private record RetainedRecord(byte[] json, Scope scope) {}

  private final Sink sink;
  private final Function<Object, byte[]> serializer;
  private final HeartbeatCheckpoints checkpoints;
  private final Scope root = new Scope(null, null);

  // Guarded by this.
  private final Set<Scope> openScopes = new LinkedHashSet<>();
  private long nextSequence;
  private boolean hasReturned;

  /** Null until a checkpoint needs the records. */
  private @Nullable List<RetainedRecord> retainedRecords;

  ActivityRecords(
      Sink sink, Function<Object, byte[]> serializer, HeartbeatCheckpoints checkpoints) {
    this.sink = sink;
    this.checkpoints = checkpoints;
    this.serializer = serializer;
  }

  /** Runs {@code body} with the calling thread's writes directed to the sink. */
  <T> T callActivity(Supplier<T> body) {
    try {
      T result = EpochStream.callWithWriter(root, body);
      finishScopes();
      return result;
    } finally {
      synchronized (this) {
        hasReturned = true;
      }
    }
  }

  /** The loser of a race may leave its savepoint only after the prepare. */
  private synchronized void finishScopes() {
    List.copyOf(openScopes).forEach(scope -> scope.close(/* rollsBack= */ true));
    hasReturned = true;
  }

  private long addRecord(byte[] record) {
    sink.addRecord(record);
    return nextSequence++;
  }

  private Savepoint createSavepoint() {
    return new Savepoint(
        new Savepoint.Target() {
          @Override
          public long appendRecords(RecordBatch records) {
            return addRecord(records.toList().get(0));
          }

          @Override
          public void withdrawRecords(SequenceRanges sequences) {
            sink.rollBack(sequences);
            nextSequence++;
          }
        });
  }

  /** The attempt itself, or one savepoint. It is also the writer that is bound to that. */
  final class Scope implements Consumer<Object> {
    private final @Nullable Scope parent;
    private final @Nullable Savepoint savepoint;
    private boolean isRolledBack;

    private Scope(@Nullable Scope parent, @Nullable Savepoint savepoint) {
      this.parent = parent;
      this.savepoint = savepoint;
    }

    /** Writes to a nested scope if the calling thread is in one. */
    @Override
    public void accept(Object record) {
      Scope scope = EpochStream.findActivityScope();
      (scope != null && scope.isWithin(this::equals) ? scope : this)
          .writeJson(serializer.apply(record));
    }

    void writeJson(byte[] record) {
      synchronized (ActivityRecords.this) {
        checkState(!hasReturned, "write after the activity method returned");
        if (savepoint == null) {
          long unusedSequence = addRecord(record);
        } else {
          savepoint.append(RecordBatch.of(List.of(record)));
        }
        if (retainedRecords != null) {
          retainedRecords.add(new RetainedRecord(record, this));
        }
      }
    }

    <T> T callInSavepoint(Supplier<T> body) {
      Scope scope;
      synchronized (ActivityRecords.this) {
        scope =
            new Scope(this, savepoint == null ? createSavepoint() : savepoint.createSavepoint());
        openScopes.add(scope);
      }
      boolean hasFailed = true;
      try {
        T result = EpochStream.callWithWriter(scope, body);
        hasFailed = false;
        return result;
      } finally {
        scope.close(hasFailed);
      }
    }

    private void close(boolean rollsBack) {
      synchronized (ActivityRecords.this) {
        if (openScopes.remove(this) && rollsBack && !hasReturned && savepoint != null) {
          isRolledBack = true;
          savepoint.rollBack();
        }
      }
    }

    private boolean isWithin(Predicate<Scope> isMatch) {
      return isMatch.test(this) || (parent != null && parent.isWithin(isMatch));
    }

    HeartbeatCheckpoints getCheckpoints() {
      return checkpoints;
    }

    void startRetainingRecords() {
      synchronized (ActivityRecords.this) {
        checkState(
            retainedRecords == null && nextSequence == 0 && parent == null,
            "restoreCheckpoint must be called once, before any write and outside any savepoint");
        retainedRecords = new ArrayList<>();
      }
    }

    /** Returns the attempt's records that are neither withdrawn nor in an open savepoint. */
    List<byte[]> listSettledRecords() {
      synchronized (ActivityRecords.this) {
        checkState(
            retainedRecords != null,
            "saveCheckpoint needs an earlier restoreCheckpoint, or a retry would lose the records");
        checkState(
            !isWithin(openScopes::contains),
            "saveCheckpoint cannot run in a savepoint, which may yet be rolled back");
        retainedRecords.removeIf(record -> record.scope().isWithin(scope -> scope.isRolledBack));
        return retainedRecords.stream()
            .filter(record -> !record.scope().isWithin(openScopes::contains))
            .map(RetainedRecord::json)
            .toList();
      }
    }
  }
}
