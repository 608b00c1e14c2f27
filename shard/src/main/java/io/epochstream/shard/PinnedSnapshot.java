package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.replication.ReplicatedStateMachine;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.store.SnapshotPageReader;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Reads a {@link SnapshotPageReader} on the read executor, and closes it only between reads. */
final class PinnedSnapshot implements ReplicatedStateMachine.SnapshotReader {
  private final SnapshotPageReader pages;
  private final BlockingExecutor readExecutor;
  private boolean reading;
  private boolean closed;

  PinnedSnapshot(SnapshotPageReader pages, BlockingExecutor readExecutor) {
    this.pages = pages;
    this.readExecutor = readExecutor;
  }

  @Override
  public long getIndex() {
    return pages.getAppliedIndex();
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
        pages::readPage,
        page -> {
          reading = false;
          if (closed) {
            releasePages();
          }
          callback.accept(page);
        });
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
