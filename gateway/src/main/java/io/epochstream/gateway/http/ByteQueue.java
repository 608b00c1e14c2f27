package io.epochstream.gateway.http;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A queue of bytes that refers to immutable arrays, which many queues may share. */
final class ByteQueue {
  /** A smaller array is not worth a reference count. */
  private static final int MIN_SHARED_ARRAY_BYTES = 1 << 10;

  private static class Node {
    final byte[] bytes;
    @Nullable Node next;

    Node(byte[] bytes) {
      this.bytes = bytes;
    }
  }

  /** A node whose array is retained in the {@link OutputBudget}. */
  private static final class SharedNode extends Node {
    SharedNode(byte[] bytes) {
      super(bytes);
    }
  }

  private final OutputBudget budget;
  private @Nullable Node head;
  private @Nullable Node tail;
  private int headOffset;
  private long sizeBytes;
  private long sharedBytes;

  ByteQueue(OutputBudget budget) {
    this.budget = budget;
  }

  /** Returns the size without the arrays that this queue has retained in the budget. */
  long getUnsharedBytes() {
    return sizeBytes + headOffset - sharedBytes;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  void addBytes(byte[] bytes) {
    Node node =
        bytes.length >= MIN_SHARED_ARRAY_BYTES
                && sizeBytes + bytes.length > OutputBudget.EXEMPT_BYTES
            ? createSharedNode(bytes)
            : new Node(bytes);
    if (tail == null) {
      head = node;
    } else {
      tail.next = node;
    }
    tail = node;
    sizeBytes += bytes.length;
  }

  private Node createSharedNode(byte[] bytes) {
    budget.retainArray(bytes);
    sharedBytes += bytes.length;
    return new SharedNode(bytes);
  }

  private void removeHead(Node node) {
    head = node.next;
    headOffset = 0;
    if (node instanceof SharedNode) {
      sharedBytes -= node.bytes.length;
      budget.releaseArray(node.bytes);
    }
  }

  void clear() {
    while (head != null) {
      removeHead(head);
    }
    tail = null;
    sizeBytes = 0;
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
        removeHead(node);
      }
    }
    sizeBytes -= byteCount;
    if (head == null) {
      tail = null;
    }
  }
}
