package io.epochstream.gateway.http.output;

import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.ObjectPool;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A queue of bytes. It copies short-lived ranges into pooled buffers, and refers to immutable
 * arrays, which many queues may share.
 */
public final class ByteQueue {
  /** A smaller array is not worth a reference count. */
  private static final int MIN_SHARED_ARRAY_BYTES = 1 << 10;

  private static final int BUFFER_BYTES = 1 << 10;
  private static final int MAX_SPARE_BUFFERS = 2048;

  private enum Ownership {
    /** The array belongs to the pool. */
    POOLED,
    /** The array is immutable. */
    REFERENCED,
    /** The array is immutable, and retained in the {@link OutputBudget}. */
    SHARED
  }

  public static final class Node {
    private final byte[] bytes;
    private final Ownership ownership;
    private int size;
    private @Nullable Node next;

    private Node(byte[] bytes, int size, Ownership ownership) {
      this.bytes = bytes;
      this.size = size;
      this.ownership = ownership;
    }
  }

  private final OutputBudget budget;
  private final ObjectPool<Node> pool;
  private @Nullable Node head;
  private @Nullable Node tail;
  private int headOffset;
  private long sizeBytes;
  private long sharedBytes;

  public ByteQueue(OutputBudget budget, ObjectPool<Node> pool) {
    this.budget = budget;
    this.pool = pool;
  }

  /** Returns a pool for the queues of one loop. */
  public static ObjectPool<Node> createPool() {
    return new ObjectPool<>(
        () -> new Node(new byte[BUFFER_BYTES], 0, Ownership.POOLED), MAX_SPARE_BUFFERS);
  }

  /** Returns the size without the arrays that this queue has retained in the budget. */
  public long getUnsharedBytes() {
    return sizeBytes + headOffset - sharedBytes;
  }

  public long getSizeBytes() {
    return sizeBytes;
  }

  /** Appends {@code bytes}, which must never change. */
  public void addBytes(byte[] bytes) {
    if (bytes.length <= getTailCapacity()) {
      copyBytes(bytes, bytes.length);
      return;
    }
    sizeBytes += bytes.length;
    boolean isShared =
        bytes.length >= MIN_SHARED_ARRAY_BYTES && sizeBytes > OutputBudget.EXEMPT_BYTES;
    if (isShared) {
      budget.retainArray(bytes);
      sharedBytes += bytes.length;
    }
    addNode(new Node(bytes, bytes.length, isShared ? Ownership.SHARED : Ownership.REFERENCED));
  }

  /** Appends a copy of the first {@code byteCount} bytes of {@code source}. */
  public void copyBytes(byte[] source, int byteCount) {
    for (int offset = 0; offset < byteCount; ) {
      if (getTailCapacity() == 0) {
        addNode(pool.acquireObject());
      }
      Node node = requireNonNull(tail);
      int length = Math.min(byteCount - offset, getTailCapacity());
      System.arraycopy(source, offset, node.bytes, node.size, length);
      node.size += length;
      offset += length;
    }
    sizeBytes += byteCount;
  }

  /** Only a pooled buffer has any capacity. */
  private int getTailCapacity() {
    return tail == null ? 0 : tail.bytes.length - tail.size;
  }

  private void addNode(Node node) {
    if (tail == null) {
      head = node;
    } else {
      tail.next = node;
    }
    tail = node;
  }

  private void removeHead(Node node) {
    head = node.next;
    headOffset = 0;
    if (node.ownership == Ownership.POOLED) {
      node.next = null;
      node.size = 0;
      pool.releaseObject(node);
    } else if (node.ownership == Ownership.SHARED) {
      sharedBytes -= node.size;
      budget.releaseArray(node.bytes);
    }
  }

  public void clear() {
    while (head != null) {
      removeHead(head);
    }
    tail = null;
    sizeBytes = 0;
  }

  /** Moves the first {@code byteCount} bytes to {@code output}. */
  public void moveBytes(ByteBuffer output, int byteCount) {
    for (int remainingBytes = byteCount; remainingBytes > 0; ) {
      Node node = requireNonNull(head);
      int length = Math.min(remainingBytes, node.size - headOffset);
      output.put(node.bytes, headOffset, length);
      remainingBytes -= length;
      headOffset += length;
      if (headOffset == node.size) {
        removeHead(node);
      }
    }
    sizeBytes -= byteCount;
    if (head == null) {
      tail = null;
    }
  }
}
