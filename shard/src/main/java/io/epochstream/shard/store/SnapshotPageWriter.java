package io.epochstream.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.ReplicatedStateMachine.PartialCopy;
import io.epochstream.storage.BulkScan;
import io.epochstream.storage.KeyBounds;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/**
 * Stores the pages of a {@link SnapshotPageReader} in a discarded shard. The shard row is held back
 * until the end, so the applied index stays 0 while rows are missing. Every method blocks.
 */
public final class SnapshotPageWriter {
  private final KeyValueStore store;
  private final ShardRoute route;
  private final ShardRow emptyRow;
  private ShardRow shardRow;

  public SnapshotPageWriter(KeyValueStore store, ShardRow emptyRow) {
    this.store = store;
    route = emptyRow.route();
    this.emptyRow = emptyRow;
    shardRow = emptyRow;
  }

  /** Stores a plain page, and returns the number of its rows. */
  public int writePage(byte[] page) {
    List<Mutation.Put> rows = decodeRows(ValueFormat.openValue(page));
    store.write(List.copyOf(rows));
    return rows.size();
  }

  /**
   * Decodes and compresses a {@link CopyPage} from the node {@code sourceId}, and changes no row.
   *
   * @return the write of the page and its position. That returns the progress, or nothing if the
   *     stored records are not those that the page continues. The store then has no progress either
   */
  public Callable<Optional<PartialCopy>> prepareCopyPage(int sourceId, byte[] encoded) {
    CopyPage page = CopyPage.decode(encoded);
    Consumer<Mutation> write = store.prepareWrite(decodeRows(ValueFormat.openValue(page.rows())));
    return () -> {
      if (!page.passedRows().stream().allMatch(this::retainRows)) {
        emptyRow.writeTo(store);
        return Optional.empty();
      }
      PartialCopy progress = new PartialCopy(sourceId, page.position());
      write.accept(emptyRow.toMutation(progress));
      return Optional.of(progress);
    };
  }

  /**
   * Deletes the other rows within the bounds of {@code passed}. Returns false if one is missing.
   */
  private boolean retainRows(BulkScan.PassedRows passed) {
    KeyBounds bounds = passed.bounds();
    if (RowKind.listShardRanges(Table.CHUNKS, route).stream()
        .noneMatch(range -> range.toBounds().encloses(bounds))) {
      throw new MalformedDataException("the passed rows of a snapshot are outside " + route);
    }
    ArrayDeque<BulkScan.RowSize> expectedRows = new ArrayDeque<>(passed.rows());
    List<Mutation> deletions = new ArrayList<>();
    store.scanSizes(
        bounds,
        stored -> {
          BulkScan.RowSize expected = expectedRows.peek();
          if (expected != null
              && Arrays.equals(expected.key(), stored.key())
              && expected.valueBytes() == stored.valueBytes()) {
            expectedRows.remove();
          } else {
            deletions.add(new Mutation.Delete(Table.CHUNKS, stored.key()));
          }
          return expectedRows.isEmpty()
              || Arrays.compareUnsigned(expectedRows.element().key(), stored.key()) > 0;
        });
    if (expectedRows.isEmpty()) {
      store.write(deletions);
    }
    return expectedRows.isEmpty();
  }

  private List<Mutation.Put> decodeRows(ByteBuf input) {
    List<Mutation.Put> mutations = new ArrayList<>();
    while (input.isReadable()) {
      byte[] key = Fields.readBytes(input);
      byte[] value = Fields.readBytes(input);
      RowKind kind = RowKind.ofKey(key);
      if (!kind.getShardRange(route).containsKey(key)) {
        throw new MalformedDataException(
            "snapshot row with hash " + RowKind.getHash(key) + " is outside " + route);
      }
      if (kind == RowKind.SHARD) {
        shardRow = ShardRow.decode(value);
        if (shardRow.route().endHash() > route.endHash()) {
          throw new MalformedDataException("snapshot of " + shardRow.route() + " exceeds " + route);
        }
      } else {
        mutations.add(new Mutation.Put(kind.table, key, value));
      }
    }
    return mutations;
  }

  /** Makes the installed state durable at {@code appliedIndex}, and returns its shard row. */
  public ShardRow finish(long appliedIndex) {
    ShardRow row =
        new ShardRow(shardRow.route(), shardRow.rangeIndex(), appliedIndex, shardRow.state());
    store.write(List.of(row.toMutation()));
    store.flush();
    return row;
  }
}
