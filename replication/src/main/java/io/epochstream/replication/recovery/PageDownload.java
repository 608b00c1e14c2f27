package io.epochstream.replication.recovery;

import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotInstaller;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Fetches the pages of a snapshot in order. The source reads one while the previous is written. */
final class PageDownload {
  private final SnapshotInstaller installer;
  private final long stateIndex;
  private final LongConsumer pageRequester;
  private final Runnable callback;
  private final Runnable failureHandler;
  private long nextPageIndex;
  private byte @Nullable [] unwrittenPage;
  private boolean writing;
  private boolean cancelled;

  /** {@code callback} runs once the state is durable at {@code stateIndex}. */
  PageDownload(
      SnapshotInstaller installer,
      long stateIndex,
      LongConsumer pageRequester,
      Runnable callback,
      Runnable failureHandler) {
    this.failureHandler = failureHandler;
    this.installer = installer;
    this.stateIndex = stateIndex;
    this.pageRequester = pageRequester;
    this.callback = callback;
  }

  void start() {
    pageRequester.accept(nextPageIndex++);
  }

  void cancel() {
    cancelled = true;
  }

  /** Accepts the answer to the latest request. */
  void addPage(byte[] page) {
    unwrittenPage = page;
    writeNextPage();
  }

  private void writeNextPage() {
    byte[] page = unwrittenPage;
    if (cancelled || writing || page == null) {
      return;
    }
    unwrittenPage = null;
    writing = true;
    if (page.length == 0) {
      installer.finish(stateIndex, callback);
      return;
    }
    pageRequester.accept(nextPageIndex++);
    installer.writePage(
        page,
        () -> {
          writing = false;
          if (installer.hasFailed()) {
            failureHandler.run();
          } else {
            writeNextPage();
          }
        });
  }
}
