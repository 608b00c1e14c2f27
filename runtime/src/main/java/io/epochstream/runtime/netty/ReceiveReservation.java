package io.epochstream.runtime.netty;

import static com.google.common.base.Preconditions.checkState;

import io.netty.channel.Channel;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One message's share of a {@link ReceiveBudget}. Its owner stops reading until it is granted. All
 * public methods must be called on the channel's loop.
 *
 * <p>A sender that stalls while other connections wait for the budget is disconnected.
 */
public final class ReceiveReservation {
  static final long PROGRESS_INTERVAL_MS = 2000;
  private static final int MIN_BYTES_PER_INTERVAL = 256 << 10;

  private final ReceiveBudget.Pool pool;
  private final ReceiveBudget.Claim claim;
  private final Channel channel;
  private @Nullable Future<?> progressTimer;
  private long intervalBytes;
  private boolean granted;
  private boolean released;

  /** Runs {@code onDelayedGrant} in a later task, unless the reservation is granted at once. */
  public ReceiveReservation(
      ReceiveBudget budget, int byteCount, Channel channel, Runnable onDelayedGrant) {
    this.pool = budget.getPool(byteCount);
    this.channel = channel;
    long credentialHash = ConnectionBudget.getAccount(channel).getCredentialHash();
    this.claim =
        new ReceiveBudget.Claim() {
          @Override
          public int getByteCount() {
            return byteCount;
          }

          @Override
          public long getCredentialHash() {
            return credentialHash;
          }

          @Override
          public void onGranted() {
            try {
              channel.eventLoop().execute(() -> completeDelayedGrant(onDelayedGrant));
            } catch (RejectedExecutionException e) {
              // The loop has terminated, and has closed the channel.
            }
          }
        };
    if (pool.addClaim(claim)) {
      startReceiving();
    }
  }

  public boolean isGranted() {
    return granted;
  }

  public void recordProgress(int byteCount) {
    intervalBytes += byteCount;
  }

  /** Ends the progress checks, and keeps the bytes reserved. */
  public void markReceived() {
    if (progressTimer != null) {
      progressTimer.cancel(false);
    }
  }

  /** Returns the bytes, or leaves the queue. Must be called exactly once. */
  public void release() {
    checkState(!released, "the reservation is already released");
    released = true;
    markReceived();
    pool.removeClaim(claim);
  }

  private void completeDelayedGrant(Runnable callback) {
    if (!released) {
      startReceiving();
      callback.run();
    }
  }

  private void startReceiving() {
    granted = true;
    progressTimer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                this::checkProgress,
                PROGRESS_INTERVAL_MS,
                PROGRESS_INTERVAL_MS,
                TimeUnit.MILLISECONDS);
  }

  private void checkProgress() {
    if (intervalBytes < MIN_BYTES_PER_INTERVAL && pool.hasQueuedClaims()) {
      ConnectionLog.logFailure(
          channel.remoteAddress(),
          "it sent %d bytes of a %d-byte message in %d ms while other connections waited for memory"
              .formatted(intervalBytes, claim.getByteCount(), PROGRESS_INTERVAL_MS));
      ChannelCloser.abortChannel(channel);
    }
    intervalBytes = 0;
  }
}
