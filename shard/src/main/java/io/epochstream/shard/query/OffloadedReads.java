package io.epochstream.shard.query;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.schedule.ReadScheduler;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.ExtentRows;
import io.epochstream.shard.store.ListingScan;
import io.epochstream.shard.store.StreamId;
import io.epochstream.shard.tier.Block;
import io.epochstream.shard.tier.BlockFetcher;
import io.epochstream.shard.tier.RecordBlock;
import io.epochstream.shard.tier.StateBlock;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Completes the reads of a {@link QueryHandler} from the object store. A read holds no slot of its
 * scheduler while it waits for a block.
 */
final class OffloadedReads {
  private final ShardContext context;
  private final BlockingExecutor readExecutor;
  private int waitingReadCount;
  private boolean closed;

  /** Extracts the items of one read from the block of {@code extent}. */
  interface BlockRead<T> {
    List<T> readItems(RecordBlock block, long incarnation, Extent extent);
  }

  OffloadedReads(ShardContext context, BlockingExecutor readExecutor) {
    this.context = context;
    this.readExecutor = readExecutor;
  }

  int getWaitingReadCount() {
    return waitingReadCount;
  }

  /** Drops the callbacks of all running reads. */
  void close() {
    closed = true;
  }

  /** {@code localRead} returns nothing if the store lacks the record at {@code offset}. */
  <T> Read<T> createRead(CachedStream stream, long offset, Callable<List<T>> localRead) {
    return new Read<>(stream, offset, localRead);
  }

  /**
   * A read from one offset on. An extent reaches the store no later than the deletion of its local
   * rows, so a lookup after a local miss finds it.
   */
  final class Read<T> {
    private final StreamId id;
    private final long offset;
    private final Callable<List<T>> localRead;
    private final @Nullable Extent unwrittenExtent;
    private @Nullable Extent extent;

    private Read(CachedStream stream, long offset, Callable<List<T>> localRead) {
      this.offset = offset;
      this.localRead = localRead;
      id = stream.getId();
      unwrittenExtent =
          stream.listUnwrittenChanges().stream()
              .flatMap(changes -> changes.recalledExtents.stream())
              .filter(recalled -> recalled.containsOffset(offset))
              .findFirst()
              .orElse(null);
    }

    /** Blocks. */
    List<T> readLocally() throws Exception {
      List<T> items = localRead.call();
      if (items.isEmpty()) {
        extent =
            unwrittenExtent != null
                ? unwrittenExtent
                : ExtentRows.findExtent(context.store, id, offset);
      }
      return items;
    }

    /** Returns whether {@link #readLocally} has found an extent instead of the record. */
    boolean isOffloaded() {
      return extent != null;
    }

    void readBlock(
        ReadScheduler scheduler,
        int costBytes,
        BlockRead<T> blockRead,
        Consumer<List<T>> callback,
        Consumer<Response> refusalHandler) {
      Extent found = requireNonNull(extent);
      waitingReadCount++;
      fetchBlock(
          found.block(),
          costBytes,
          block -> {
            waitingReadCount--;
            scheduler.queueRead(
                () -> {
                  scheduler.acquireSlot();
                  readExecutor.submit(
                      () -> blockRead.readItems((RecordBlock) block, id.incarnation(), found),
                      items -> scheduler.releaseSlot(() -> callback.accept(items)));
                });
          },
          refusal -> {
            waitingReadCount--;
            refusalHandler.accept(refusal);
          });
    }
  }

  /** Adds the streams behind {@code stubs} to {@code scan}, and runs one of the two callbacks. */
  void addArchivedStreams(
      ListingScan<?> scan,
      List<NameStub> stubs,
      Runnable callback,
      Consumer<Response> refusalHandler) {
    if (stubs.isEmpty()) {
      callback.run();
      return;
    }
    List<NameStub> batch =
        stubs.subList(0, Math.min(stubs.size(), BlockFetcher.MAX_RUNNING_FETCHES));
    Set<NameStub> pending = new HashSet<>(batch);
    for (NameStub stub : batch) {
      fetchBlock(
          stub.block(),
          /* costBytes= */ 0,
          block -> {
            ((StateBlock) block)
                .streams()
                .forEach(row -> scan.addArchivedStream(row.decodeState()));
            if (pending.remove(stub) && pending.isEmpty()) {
              addArchivedStreams(
                  scan, stubs.subList(batch.size(), stubs.size()), callback, refusalHandler);
            }
          },
          refusal -> {
            if (!pending.isEmpty()) {
              pending.clear();
              refusalHandler.accept(refusal);
            }
          });
    }
  }

  private void fetchBlock(
      BlockLocation location,
      int costBytes,
      Consumer<Block> callback,
      Consumer<Response> refusalHandler) {
    BlockFetcher fetcher = context.getBlockFetcher();
    BlockFetcher.Reservation reservation = fetcher.new Reservation();
    Response overload =
        reservation.reserveBytes(
            fetcher.isCached(location) ? 0 : costBytes, /* isCommand= */ false);
    if (overload != null) {
      refusalHandler.accept(overload);
      return;
    }
    context.fetchBlock(
        location,
        block -> {
          reservation.releaseBytes();
          if (!closed) {
            callback.accept(block);
          }
        },
        refusal -> {
          reservation.releaseBytes();
          if (!closed) {
            refusalHandler.accept(refusal);
          }
        });
  }
}
