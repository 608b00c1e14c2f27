package io.epochstream.storage.fakes;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A {@link KeyValueStore} on the heap that models crashes, for tests and the simulation. */
public final class MemoryKeyValueStore implements KeyValueStore {
  /** For each unflushed write, oldest first, the rows that it replaced. */
  private final List<List<PreviousRow>> undoLog = new ArrayList<>();

  private Version current = new Version();

  private record PreviousRow(Table table, byte[] key, byte @Nullable [] value) {}

  @Override
  public synchronized byte @Nullable [] get(Table table, byte[] key) {
    return current.get(table, key);
  }

  @Override
  public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
    try (Snapshot snapshot = openSnapshot()) {
      snapshot.scan(table, fromKey, toKey, visitor);
    }
  }

  @Override
  public synchronized void write(List<Mutation> mutations) {
    detachSnapshots();
    List<PreviousRow> previousRows = new ArrayList<>();
    for (Mutation mutation : mutations) {
      if (mutation.materialize() instanceof Mutation.Put put) {
        previousRows.add(replaceRow(put.table(), put.key().clone(), put.value().clone()));
      } else if (mutation instanceof Mutation.Delete delete) {
        previousRows.add(replaceRow(delete.table(), delete.key().clone(), null));
      } else if (mutation instanceof Mutation.DeleteRange range) {
        for (byte[] key :
            List.copyOf(current.getRange(range.table(), range.fromKey(), range.toKey()).keySet())) {
          previousRows.add(replaceRow(range.table(), key, null));
        }
      }
    }
    undoLog.add(previousRows);
  }

  @Override
  public synchronized void flush() {
    undoLog.clear();
  }

  @Override
  public synchronized Snapshot openSnapshot() {
    current.snapshotCount++;
    return current;
  }

  /** Has no effect, so that a restarted node can use the same instance. */
  @Override
  public void close() {}

  /** Simulates a crash, which retains a random prefix of the unflushed writes. */
  public synchronized void crash(RandomGenerator random) {
    detachSnapshots();
    int retainedCount = random.nextBoolean() ? 0 : random.nextInt(undoLog.size() + 1);
    while (undoLog.size() > retainedCount) {
      for (PreviousRow row : Lists.reverse(undoLog.remove(undoLog.size() - 1))) {
        replaceRow(row.table, row.key, row.value);
      }
    }
    undoLog.clear();
  }

  /** Returns an independent store with the same contents and the same unflushed writes. */
  public synchronized MemoryKeyValueStore copy() {
    MemoryKeyValueStore copy = new MemoryKeyValueStore();
    copy.current.addRows(current);
    copy.undoLog.addAll(undoLog);
    return copy;
  }

  private void detachSnapshots() {
    if (current.snapshotCount > 0) {
      Version pinned = current;
      current = new Version();
      current.addRows(pinned);
    }
  }

  private PreviousRow replaceRow(Table table, byte[] key, byte @Nullable [] value) {
    Map<byte[], byte[]> rows = current.getRows(table);
    return new PreviousRow(table, key, value == null ? rows.remove(key) : rows.put(key, value));
  }

  /** The rows of all tables. A write copies the current version if a snapshot pins it. */
  private final class Version implements Snapshot {
    private final Map<Table, TreeMap<byte[], byte[]>> tables = new EnumMap<>(Table.class);
    private int snapshotCount;

    Version() {
      for (Table table : Table.values()) {
        tables.put(table, new TreeMap<>(Arrays::compareUnsigned));
      }
    }

    SortedMap<byte[], byte[]> getRows(Table table) {
      return requireNonNull(tables.get(table));
    }

    void addRows(Version source) {
      tables.forEach((table, rows) -> rows.putAll(source.getRows(table)));
    }

    Map<byte[], byte[]> getRange(Table table, byte[] fromKey, byte[] toKey) {
      return Arrays.compareUnsigned(fromKey, toKey) < 0
          ? getRows(table).subMap(fromKey, toKey)
          : Map.of();
    }

    @Override
    public byte @Nullable [] get(Table table, byte[] key) {
      byte[] value = getRows(table).get(key);
      return value == null ? null : value.clone();
    }

    @Override
    public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {
      for (Map.Entry<byte[], byte[]> row : getRange(table, fromKey, toKey).entrySet()) {
        if (!visitor.visitRow(row.getKey().clone(), row.getValue().clone())) {
          return;
        }
      }
    }

    @Override
    public void close() {
      synchronized (MemoryKeyValueStore.this) {
        checkState(snapshotCount > 0, "snapshot closed twice");
        snapshotCount--;
      }
    }
  }
}
