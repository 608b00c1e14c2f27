package io.epochstream.replication.peer;

import com.google.common.collect.EvictingQueue;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Detects that one peer has resumed from an old image of its memory, and so has forgotten votes and
 * acknowledgements without a restart.
 *
 * <p>Each frame and handshake states how many frames its sender has exchanged with the recipient.
 * The counts of one boot never fall, and a boot never returns after a later one.
 */
public final class RollbackDetector {
  private static final int MAX_ENDED_BOOT_COUNT = 64;

  /** The frames that a node has exchanged with one peer, in all sessions of its boot. */
  public record FrameCounts(long sentCount, long receivedCount) {
    static final FrameCounts ZERO = new FrameCounts(0, 0);

    void write(ByteBuf output) {
      Fields.writeVarLong(output, sentCount);
      Fields.writeVarLong(output, receivedCount);
    }

    static FrameCounts read(ByteBuf input) {
      return new FrameCounts(Fields.readVarLong(input), Fields.readVarLong(input));
    }
  }

  private final Queue<Long> endedBootIds = EvictingQueue.create(MAX_ENDED_BOOT_COUNT);
  private long sentCount;
  private long receivedCount;

  // The latest frame of the peer.
  private long peerBootId;
  private @Nullable FrameCounts peerCounts;

  public RollbackDetector(long initialCount) {
    sentCount = initialCount;
    receivedCount = initialCount;
  }

  public FrameCounts getLocalCounts() {
    return new FrameCounts(sentCount, receivedCount);
  }

  /** Returns the counts for the header of the next frame. */
  FrameCounts countSentFrame() {
    sentCount++;
    return getLocalCounts();
  }

  void recordReceivedFrame(long bootId, FrameCounts counts) {
    receivedCount++;
    if (peerCounts != null && bootId != peerBootId) {
      recordEndedBoot(peerBootId);
    }
    peerBootId = bootId;
    peerCounts = counts;
  }

  /** Makes every later handshake of {@code bootId} count as a rollback. */
  void recordEndedBoot(long bootId) {
    if (!endedBootIds.contains(bootId)) {
      endedBootIds.add(bootId);
    }
  }

  /** Also returns true for a delayed handshake, whose connection the peer has already closed. */
  boolean isRolledBack(long bootId, FrameCounts counts) {
    return endedBootIds.contains(bootId)
        || (peerCounts != null
            && bootId == peerBootId
            && (counts.sentCount() < peerCounts.sentCount()
                || counts.receivedCount() < peerCounts.receivedCount()));
  }
}
