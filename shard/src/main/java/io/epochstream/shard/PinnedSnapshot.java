package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.store.SnapshotPageReader;
import io.epochstream.storage.DamagedBlockException;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Reads a {@link SnapshotPageReader} on the read executor, and closes it only between reads. */
final class PinnedSnapshot implements ReplicatedStateMachine.SnapshotReader {
  private static final long REPAIR_POLL_NANOS = 100_000_000;

  private final EventLoop loop;
  private final SnapshotPageReader pages;
  private final BlockingExecutor readExecutor;
  private boolean reading;
  private boolean closed;

  PinnedSnapshot(EventLoop loop, SnapshotPageReader pages, BlockingExecutor readExecutor) {
    this.loop = loop;
    this.pages = pages;
    this.readExecutor = readExecutor;
  }

  @Override
  public long getIndex() {
    return pages.getAppliedIndex();
  }

  @Override
  public boolean isResumed() {
    return pages.isResumed();
  }

  @Override
  public long getEstimatedDiskBytes() {
    return pages.getEstimatedDiskBytes();
  }

  @Override
  public void readPage(Consumer<byte[]> callback) {
    checkState(!reading && !closed, "cannot read a page: reading=%s, closed=%s", reading, closed);
    reading = true;
    readExecutor.submit(
        this::tryReadPage,
        page -> {
          reading = false;
          if (closed) {
            releasePages();
          }
          page.ifPresentOrElse(
              callback, () -> loop.schedule(REPAIR_POLL_NANOS, () -> retryRead(callback)));
        });
  }

  /** The result is empty while the next row awaits its repair. Blocks. */
  private Optional<byte[]> tryReadPage() {
    try {
      return Optional.of(pages.readPage());
    } catch (DamagedBlockException e) {
      return Optional.empty();
    }
  }

  private void retryRead(Consumer<byte[]> callback) {
    if (!closed) {
      readPage(callback);
    }
  }

  @Override
  public void close() {
    if (!closed && !reading) {
      releasePages();
    }
    closed = true;
  }

  private void releasePages() {
    readExecutor.submit(Executors.callable(pages::close, true), result -> {});
  }
}
