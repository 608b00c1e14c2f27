package io.epochstream.gateway.http;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A queue of bytes that refers to immutable arrays, which many queues may share. */
final class ByteQueue {
  private static final class Node {
    final byte[] bytes;
    @Nullable Node next;

    Node(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  private @Nullable Node head;
  private @Nullable Node tail;
  private int headOffset;
  private long sizeBytes;

  long getSizeBytes() {
    return sizeBytes;
  }

  void addBytes(byte[] bytes) {
    Node node = new Node(bytes);
    if (tail == null) {
      head = node;
    } else {
      tail.next = node;
    }
    tail = node;
    sizeBytes += bytes.length;
  }

  /** Moves the first {@code byteCount} bytes to {@code output}. */
  void moveBytes(ByteBuffer output, int byteCount) {
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      Node node = requireNonNull(head);
      int length = Math.min(remainingBytes, node.bytes.length - headOffset);
      output.put(node.bytes, headOffset, length);
      remainingBytes -= length;
      headOffset += length;
      if (headOffset == node.bytes.length) {
        head = node.next;
        headOffset = 0;
      }
    }
    sizeBytes -= byteCount;
    if (head == null) {
      tail = null;
    }
  }
}
