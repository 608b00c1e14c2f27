package io.epochstream.client.cluster;

import io.epochstream.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the <em>relay</em>: one node that forwards attempts while a channel's {@link
 * ConnectionPool} has no room for their leaders. See journal/worker-connections.md.
 *
 * <p>The relay is only an optimization. Whatever it does not acknowledge is resent to the leader.
 */
final class RelaySelector {
  /** How long a relay may take, which includes following a change of leader. */
  static final long TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Above this rate, a client uses its connections enough to justify them. */
  private static final int MAX_APPENDS_PER_WINDOW = 500;

  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Choosing again spreads the workers over nodes that have joined or restarted. */
  private static final int MEAN_WINDOWS_PER_RELAY = 30;

  private final EventLoop loop;
  private @Nullable NodeConnection relay;
  private long windowStartNanos;
  private int appendCount;
  private boolean suspended = true;
  private boolean replacementDue;

  RelaySelector(EventLoop loop) {
    this.loop = loop;
    this.windowStartNanos = loop.nanoTime();
  }

  void countAppend(long nowNanos) {
    appendCount++;
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      suspended = appendCount > MAX_APPENDS_PER_WINDOW;
      replacementDue |= loop.getRandom().nextInt(MEAN_WINDOWS_PER_RELAY) == 0;
      if (suspended) {
        relay = null;
      }
      windowStartNanos = nowNanos;
      appendCount = 0;
    }
  }

  /** Returns the relay, or null if appends go to their leaders. */
  @Nullable NodeConnection findRelay() {
    if (relay != null && !relay.isReady()) {
      relay = null;
    }
    return relay;
  }

  /**
   * Offers a leader that has acknowledged an append. A leader that answers promptly is neither
   * paused nor isolated.
   */
  void offerLeader(NodeConnection leader, long appendStartNanos) {
    if ((relay == null || replacementDue)
        && !suspended
        && loop.nanoTime() - appendStartNanos < TIMEOUT_NANOS / 4) {
      relay = leader;
      replacementDue = false;
    }
  }

  /** Suspends relaying for one window. */
  void onRelayFailed() {
    relay = null;
    suspended = true;
    windowStartNanos = loop.nanoTime();
  }
}
