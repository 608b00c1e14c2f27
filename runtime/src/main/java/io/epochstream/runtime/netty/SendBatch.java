package io.epochstream.runtime.netty;

import io.netty.channel.epoll.Epoll;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Collects small sends to many sockets, and then makes their system calls in one loop. Each call
 * evicts much of the CPU's caches, so Java code that alternates with them runs several times more
 * slowly. Owned by one loop. See journal/batched-system-calls.md.
 */
final class SendBatch {
  static final int MAX_SEND_BYTES = 4 << 10;
  static final int MAX_SEND_COUNT = 128;
  private static final int BUFFER_BYTES = 64 << 10;

  /** A Netty loop with a batch. Naming its class would need Netty 4.2. */
  interface Owner {
    SendBatch getSendBatch();
  }

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
  private final long bufferAddress = Epoll.isAvailable() ? Buffer.memoryAddress(buffer) : 0;
  private final DirectSocket[] senders = new DirectSocket[MAX_SEND_COUNT];
  private final Socket[] sockets = new Socket[MAX_SEND_COUNT];

  /** Send {@code i} has the bytes from {@code offsets[i]} to {@code offsets[i + 1]}. */
  private final int[] offsets = new int[MAX_SEND_COUNT + 1];

  private int sendCount;
  private int nextIndex;
  private long completedSendCount;
  private boolean isCollecting;

  /** Runs {@code task}, and then makes the sends that it has added. */
  void collectSends(Runnable task) {
    isCollecting = true;
    try {
      task.run();
    } finally {
      isCollecting = false;
      sendAll();
    }
  }

  /** Returns whether {@link #addSend} takes {@code byteCount} bytes. */
  boolean acceptsSend(int byteCount) {
    return isCollecting && byteCount <= MAX_SEND_BYTES;
  }

  /** Copies the remaining {@code bytes}, and returns the number for {@link #finishSend}. */
  long addSend(DirectSocket sender, Socket socket, ByteBuffer bytes) {
    int byteCount = bytes.remaining();
    if (sendCount == MAX_SEND_COUNT || byteCount > BUFFER_BYTES - offsets[sendCount]) {
      sendAll();
    }
    buffer.put(offsets[sendCount], bytes, bytes.position(), byteCount);
    senders[sendCount] = sender;
    sockets[sendCount] = socket;
    offsets[sendCount + 1] = offsets[sendCount] + byteCount;
    sendCount++;
    return completedSendCount + sendCount - nextIndex;
  }

  /** Makes the sends now, if the one with {@code sendNumber} is still waiting. */
  void finishSend(long sendNumber) {
    if (sendNumber > completedSendCount) {
      sendAll();
    }
  }

  /** Reentrant, because the write of a remainder may close connections. */
  private void sendAll() {
    boolean wasCollecting = isCollecting;
    isCollecting = false;
    while (nextIndex < sendCount) {
      int index = nextIndex++;
      completedSendCount++;
      int endOffset = offsets[index + 1];
      int offset = offsets[index] + trySend(sockets[index], offsets[index], endOffset);
      if (offset < endOffset) {
        senders[index].writeRemainder(buffer.slice(offset, endOffset - offset));
      }
    }
    Arrays.fill(senders, 0, sendCount, null);
    Arrays.fill(sockets, 0, sendCount, null);
    sendCount = 0;
    nextIndex = 0;
    isCollecting = wasCollecting;
  }

  private int trySend(Socket socket, int startOffset, int endOffset) {
    try {
      // A closed descriptor's number may already name another connection.
      return socket.isOpen() ? socket.sendAddress(bufferAddress, startOffset, endOffset) : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
