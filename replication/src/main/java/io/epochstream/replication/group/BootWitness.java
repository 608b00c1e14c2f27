package io.epochstream.replication.group;

import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the votes and acknowledgements of this node's replicas, in memory that outlasts the
 * process but not the machine's boot. No restore of a disk changes that memory, so a restarted
 * replica knows what it must recover, and need not ask every voter.
 *
 * <p>A bound is stored before the message or commit that relies on it. The process can end between
 * any two stores, so they are ordered such that no bound falls. Owned by the shard loop.
 *
 * <pre>
 * bootId:8 startCount:8 (groupId+1:4 hasFailedVoter:4 term:8 positionTerm:8 positionIndex:8)*
 * </pre>
 */
public final class BootWitness {
  /** Has slots for 510 groups. Further groups have no bound. */
  public static final int MEMORY_BYTES = 16 * 1024 - 32;

  /** Leaves 2^44 values of each frame counter to one process. */
  private static final int COUNT_SHIFT = 44;

  private static final long MAX_START_COUNT = (Long.MAX_VALUE >> COUNT_SHIFT) - 1;
  private static final int BOOT_ID_OFFSET = 0;
  private static final int START_COUNT_OFFSET = 8;
  private static final int HEADER_BYTES = 16;
  private static final int FAILED_VOTER_OFFSET = 4;
  private static final int TERM_OFFSET = 8;
  private static final int POSITION_TERM_OFFSET = 16;
  private static final int POSITION_INDEX_OFFSET = 24;
  private static final int SLOT_BYTES = 32;

  /**
   * A replica has cast no vote after {@code term}, and has acknowledged no entry after {@code
   * position}.
   */
  public record Bound(long term, LogPosition position) {}

  private final ByteBuffer memory;
  private final Map<Integer, Integer> offsetsByGroup = new HashMap<>();
  private final Queue<Integer> freeOffsets = new ArrayDeque<>();
  private boolean isEnabled;

  /** {@code memory} has only zeros, or the witness of this node's previous process. */
  public BootWitness(ByteBuffer memory) {
    this.memory = memory;
    for (int offset = HEADER_BYTES; offset + SLOT_BYTES <= memory.limit(); offset += SLOT_BYTES) {
      int key = memory.getInt(offset);
      if (key == 0) {
        freeOffsets.add(offset);
      } else {
        offsetsByGroup.put(key - 1, offset);
      }
    }
  }

  /** Returns the witness of a machine without such memory, which stores no bound. */
  public static BootWitness createEmpty() {
    return new BootWitness(ByteBuffer.allocate(HEADER_BYTES));
  }

  /**
   * Counts a start. A process that inherits bounds continues its predecessor's boot id, so a peer
   * that has heard this node on another machine since then reports a rollback.
   */
  public void recordStart(LongSupplier bootIdSource) {
    long startCount = memory.getLong(START_COUNT_OFFSET) + 1;
    if (offsetsByGroup.isEmpty() || startCount > MAX_START_COUNT) {
      startBoot(bootIdSource.getAsLong());
      startCount = 0;
    }
    storeLong(START_COUNT_OFFSET, startCount);
  }

  /** Discards all bounds, and continues under {@code bootId}. */
  public void startBoot(long bootId) {
    clearBounds();
    storeLong(BOOT_ID_OFFSET, bootId);
  }

  public long getBootId() {
    return memory.getLong(BOOT_ID_OFFSET);
  }

  /** Returns a number above the frame and handshake counts of this boot's earlier processes. */
  public long getInitialCount() {
    return memory.getLong(START_COUNT_OFFSET) << COUNT_SHIFT;
  }

  /** Allows {@link #resetBound}, if there are slots. No release without a witness may follow. */
  public void enable() {
    isEnabled = memory.limit() > HEADER_BYTES;
  }

  public boolean isEnabled() {
    return isEnabled;
  }

  public @Nullable Bound findBound(int groupId) {
    Integer offset = offsetsByGroup.get(groupId);
    return offset == null
        ? null
        : new Bound(
            memory.getLong(offset + TERM_OFFSET),
            new LogPosition(
                memory.getLong(offset + POSITION_TERM_OFFSET),
                memory.getLong(offset + POSITION_INDEX_OFFSET)));
  }

  /** Sets the bound of a replica that has recovered. */
  public void resetBound(int groupId, Bound bound) {
    boolean hasFailedVoter = hasFailedVoter(groupId);
    removeBound(groupId);
    if (isEnabled && !freeOffsets.isEmpty()) {
      int offset = freeOffsets.remove();
      storeLong(offset + TERM_OFFSET, bound.term());
      storeLong(offset + POSITION_TERM_OFFSET, bound.position().term());
      storeLong(offset + POSITION_INDEX_OFFSET, bound.position().index());
      memory.putInt(offset, groupId + 1);
      offsetsByGroup.put(groupId, offset);
      setFailedVoter(groupId, hasFailedVoter);
    }
  }

  /** Returns whether the group last ran without a voter whose suspension was due. */
  public boolean hasFailedVoter(int groupId) {
    Integer offset = offsetsByGroup.get(groupId);
    return offset != null && memory.getInt(offset + FAILED_VOTER_OFFSET) != 0;
  }

  public void setFailedVoter(int groupId, boolean hasFailedVoter) {
    Integer offset = offsetsByGroup.get(groupId);
    if (offset != null) {
      memory.putInt(offset + FAILED_VOTER_OFFSET, hasFailedVoter ? 1 : 0);
    }
  }

  public void advanceTerm(int groupId, long term) {
    Integer offset = offsetsByGroup.get(groupId);
    if (offset != null && term > memory.getLong(offset + TERM_OFFSET)) {
      storeLong(offset + TERM_OFFSET, term);
    }
  }

  public void advancePosition(int groupId, long term, long index) {
    Integer offset = offsetsByGroup.get(groupId);
    if (offset == null) {
      return;
    }
    long storedTerm = memory.getLong(offset + POSITION_TERM_OFFSET);
    if (term > storedTerm
        || (term == storedTerm && index > memory.getLong(offset + POSITION_INDEX_OFFSET))) {
      storeLong(offset + POSITION_TERM_OFFSET, term);
      storeLong(offset + POSITION_INDEX_OFFSET, index);
    }
  }

  public void removeBound(int groupId) {
    Integer offset = offsetsByGroup.remove(groupId);
    if (offset != null) {
      storeLong(offset, 0);
      freeOffsets.add(offset);
    }
  }

  public void clearBounds() {
    offsetsByGroup.values().forEach(offset -> storeLong(offset, 0));
    freeOffsets.addAll(offsetsByGroup.values());
    offsetsByGroup.clear();
  }

  private void storeLong(int offset, long value) {
    memory.putLong(offset, value);
    VarHandle.storeStoreFence();
  }
}
