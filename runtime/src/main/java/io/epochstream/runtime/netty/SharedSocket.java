package io.epochstream.runtime.netty;

import io.netty.channel.Channel;
import io.netty.channel.unix.Socket;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A channel's socket whose loop may leave one send at a time to its {@link SendThread}. Before the
 * loop writes to the channel in any way, {@link #hasUnsentBytes} must be false or {@link
 * #tryReclaim} must succeed. The public methods must be called on the loop.
 */
public final class SharedSocket {
  /** Bounds the memory of the thread's queue, and the time of one send. */
  static final int MAX_QUEUED_BYTES = 4 << 10;

  private final Socket socket;
  private final SendThread sendThread;
  private final Runnable reclaimRequest;

  /** Held during a send. */
  private final ReentrantLock lock = new ReentrantLock();

  /** The bytes that the socket has yet to accept, or null. */
  private volatile byte @Nullable [] unsentBytes;

  private volatile boolean loopWaitsForSend;

  /** Guarded by {@link #lock}. */
  private boolean deregistered;

  SharedSocket(Socket socket, SendThread sendThread, Runnable reclaimRequest) {
    this.socket = socket;
    this.sendThread = sendThread;
    this.reclaimRequest = reclaimRequest;
  }

  /**
   * Returns null if the channel's loop has no send thread, or the channel is not registered. An
   * earlier instance for the channel must have no unsent bytes, and must not be used again.
   *
   * @param socket the result of {@link DirectSocket#findSocket}
   * @param reclaimRequest called on the send thread after a send that was incomplete, or that made
   *     {@link #tryReclaim} fail
   */
  public static @Nullable SharedSocket tryCreate(
      Channel channel, Socket socket, Runnable reclaimRequest) {
    return channel.eventLoop() instanceof PacedIoEventLoop loop
        ? loop.getDirectReadHandler().tryShareSocket(channel, socket, reclaimRequest)
        : null;
  }

  /**
   * Consumes {@code bytes} and queues them, or returns false if the caller must send them. The
   * channel must hold no output, and {@link #hasUnsentBytes} must be false.
   */
  public boolean tryQueueSend(ByteBuffer bytes) {
    if (bytes.remaining() > MAX_QUEUED_BYTES || sendThread.isQueueFull()) {
      return false;
    }
    byte[] copy = new byte[bytes.remaining()];
    bytes.get(copy);
    if (loopWaitsForSend) {
      loopWaitsForSend = false;
    }
    unsentBytes = copy;
    sendThread.queueSocket(this);
    return true;
  }

  /** Returns whether queued bytes may be unsent. If not, the loop may write to the channel. */
  public boolean hasUnsentBytes() {
    return unsentBytes != null;
  }

  /**
   * Moves the unsent bytes to {@code output}, for the loop to send before any others. Returns false
   * during a send, because the thread may be waiting for a CPU. The reclaim request then follows.
   */
  public boolean tryReclaim(ByteBuffer output) {
    loopWaitsForSend = true;
    if (!lock.tryLock()) {
      return false;
    }
    try {
      byte[] bytes = unsentBytes;
      if (bytes != null) {
        output.put(bytes);
        unsentBytes = null;
      }
      return true;
    } finally {
      lock.unlock();
    }
  }

  /** Called on the send thread, with its direct {@code buffer}. */
  void sendQueuedBytes(ByteBuffer buffer) {
    boolean isIncomplete = false;
    lock.lock();
    try {
      byte[] bytes = unsentBytes;
      if (bytes != null && !deregistered) {
        int sentBytes = DirectSocket.trySend(socket, buffer.clear().put(bytes).flip());
        isIncomplete = sentBytes < bytes.length;
        unsentBytes = isIncomplete ? Arrays.copyOfRange(bytes, sentBytes, bytes.length) : null;
      }
    } finally {
      lock.unlock();
    }
    if (isIncomplete || loopWaitsForSend) {
      reclaimRequest.run();
    }
  }

  /**
   * Waits for a running send, and prevents later ones. Called before the descriptor closes, after
   * which its number may name another connection.
   */
  void stopSends() {
    lock.lock();
    try {
      deregistered = true;
    } finally {
      lock.unlock();
    }
  }
}
