package io.epochstream.replication.recovery;

import io.epochstream.replication.group.ReplicatedStateMachine.SnapshotReader;
import io.epochstream.replication.log.StateMachineDriver;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a replica's whole state, and so waits for the repair of each damaged row. It outlives the
 * requests that wait for it, because it can take longer than their timeout.
 */
final class StateVerifier {
  /** How long a result counts, and how long a read continues after the last request. */
  private static final long RETENTION_NANOS = 2 * StateTransfer.INITIAL_TIMEOUT_NANOS;

  private final EventLoop loop;
  private final StateMachineDriver driver;
  private final List<Runnable> callbacks = new ArrayList<>();
  private @Nullable SnapshotReader reader;
  private boolean verified;
  private long lastUseNanos;

  StateVerifier(EventLoop loop, StateMachineDriver driver) {
    this.loop = loop;
    this.driver = driver;
  }

  void whenVerified(Runnable callback) {
    if (verified) {
      callback.run();
      return;
    }
    callbacks.add(callback);
    if (reader == null) {
      driver.openCopy(new byte[0], this::startReading);
    }
  }

  /** {@code hasRequests} tells whether a peer has an open transfer. */
  void closeIfIdle(boolean hasRequests) {
    if (hasRequests && !verified) {
      lastUseNanos = loop.nanoTime();
    } else if (loop.nanoTime() - lastUseNanos > RETENTION_NANOS) {
      close();
    }
  }

  void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
    verified = false;
    callbacks.clear();
  }

  private void startReading(SnapshotReader opened) {
    if (reader != null || callbacks.isEmpty()) {
      opened.close();
    } else {
      reader = opened;
      readPages(opened);
    }
  }

  private void readPages(SnapshotReader opened) {
    opened.readPage(
        page -> {
          if (!opened.equals(reader)) {
            return;
          } else if (page.length > 0) {
            readPages(opened);
            return;
          }
          List<Runnable> waiting = List.copyOf(callbacks);
          close();
          verified = true;
          lastUseNanos = loop.nanoTime();
          waiting.forEach(Runnable::run);
        });
  }
}
