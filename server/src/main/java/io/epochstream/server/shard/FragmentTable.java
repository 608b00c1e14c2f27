package io.epochstream.server.shard;

import io.epochstream.protocol.RecordBatch;
import io.epochstream.server.shard.store.RecordRun;
import java.util.Arrays;

/**
 * Locates the records that one write batch has staged. They stay in the arrays of their log
 * entries. A <em>fragment</em> is the range of one append, and links to the previous fragment of
 * its attempt. An append thus writes four consecutive ints, and leaves no object for the collector.
 *
 * <p>Only the shard loop adds fragments. They never change, so any thread may gather them.
 */
final class FragmentTable {
  static final int NO_FRAGMENT = -1;

  private static final int ARRAY_INDEX = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int PREVIOUS = 3;
  private static final int FRAGMENT_INTS = 4;
  private static final int PAGE_INTS = 1024;

  private byte[][] arrays = new byte[4][];
  private int arrayCount;
  private int[][] pages = new int[4][];

  /** A fragment is identified by the index of its first int, counted across all pages. */
  private int nextFragment;

  private final MemoryAccount memory;

  /** Charges {@code memory} for the table and for each array that it keeps reachable. */
  FragmentTable(MemoryAccount memory) {
    this.memory = memory;
  }

  /** Returns the new fragment, which follows {@code previous} or {@link #NO_FRAGMENT}. */
  int addFragment(RecordBatch records, int previous) {
    if (arrayCount == 0 || arrays[arrayCount - 1] != records.getArray()) {
      addArray(records.getArray());
    }
    int fragment = nextFragment;
    int index = fragment % PAGE_INTS;
    if (index == 0) {
      addPage(fragment / PAGE_INTS);
    }
    int[] page = pages[fragment / PAGE_INTS];
    page[index + ARRAY_INDEX] = arrayCount - 1;
    page[index + OFFSET] = records.getArrayOffset();
    page[index + LENGTH] = records.getSizeBytes();
    page[index + PREVIOUS] = previous;
    nextFragment = Math.addExact(fragment, FRAGMENT_INTS);
    return fragment;
  }

  /** Returns the records of the chain that ends with {@code lastFragment}. */
  RecordRun createRun(int lastFragment, int sizeBytes, int recordCount) {
    return new Chain(this, lastFragment, sizeBytes, recordCount);
  }

  private void addArray(byte[] array) {
    if (arrayCount == arrays.length) {
      arrays = Arrays.copyOf(arrays, 2 * arrayCount);
    }
    arrays[arrayCount++] = array;
    memory.addBytes(array.length);
  }

  private void addPage(int pageIndex) {
    if (pageIndex == pages.length) {
      pages = Arrays.copyOf(pages, 2 * pageIndex);
    }
    pages[pageIndex] = new int[PAGE_INTS];
    memory.addBytes((long) PAGE_INTS * Integer.BYTES);
  }

  /** Holds the table's arrays as of its creation, because the shard loop replaces them to grow. */
  private static final class Chain extends RecordRun {
    private final byte[][] arrays;
    private final int[][] pages;
    private final int lastFragment;

    Chain(FragmentTable table, int lastFragment, int sizeBytes, int recordCount) {
      super(sizeBytes, recordCount);
      arrays = table.arrays;
      pages = table.pages;
      this.lastFragment = lastFragment;
    }

    @Override
    public void copyTo(byte[] target, int targetOffset) {
      int position = targetOffset + getSizeBytes();
      for (int fragment = lastFragment; fragment != NO_FRAGMENT; ) {
        int[] page = pages[fragment / PAGE_INTS];
        int index = fragment % PAGE_INTS;
        int length = page[index + LENGTH];
        position -= length;
        System.arraycopy(
            arrays[page[index + ARRAY_INDEX]], page[index + OFFSET], target, position, length);
        fragment = page[index + PREVIOUS];
      }
    }
  }
}
