package io.epochstream.core.feed;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import com.google.common.collect.ImmutableList;
import io.netty.buffer.ByteBuf;
import java.util.List;

/**
 * Where a shard's feed entries are stored; see {@link io.epochstream.protocol.FeedSegment}.
 *
 * @param hash the hash of the shard's own log
 * @param firstSequence the first sequence of that log, or the first since the latest data loss
 * @param ancestors the logs that have the earlier sequences, oldest first
 */
public record FeedHistory(long hash, long firstSequence, List<Ancestor> ancestors) {
  public static final FeedHistory INITIAL = new FeedHistory(0, 0, List.of());

  /**
   * A log that stayed with the lower half of a split.
   *
   * @param lossId the shard's latest data loss at that split
   */
  public record Ancestor(long hash, long lossId, long firstSequence, long endSequence) {}

  /**
   * Returns the history in which the sequences from {@code nextSequence} on are at {@code newHash}.
   */
  public FeedHistory continueAt(long newHash, long nextSequence, long lossId) {
    if (newHash == hash) {
      return this;
    }
    ImmutableList.Builder<Ancestor> logs = ImmutableList.<Ancestor>builder().addAll(ancestors);
    if (nextSequence > firstSequence) {
      logs.add(new Ancestor(hash, lossId, firstSequence, nextSequence));
    }
    return new FeedHistory(newHash, nextSequence, logs.build());
  }

  /**
   * Returns the history after a data loss, which starts at {@code nextSequence}. Earlier entries
   * may be in a log that has lost them, and may name incarnations that the loss replaces.
   */
  public FeedHistory restartAt(long nextSequence) {
    return new FeedHistory(hash, nextSequence, List.of());
  }

  public void writeTo(ByteBuf output) {
    writeVarLong(output, hash);
    writeVarLong(output, firstSequence);
    writeList(output, ancestors, FeedHistory::writeAncestor);
  }

  public static FeedHistory readFrom(ByteBuf input) {
    return new FeedHistory(
        readVarLong(input), readVarLong(input), readList(input, FeedHistory::readAncestor));
  }

  private static void writeAncestor(ByteBuf output, Ancestor ancestor) {
    writeVarLong(output, ancestor.hash());
    writeVarLong(output, ancestor.lossId());
    writeVarLong(output, ancestor.firstSequence());
    writeVarLong(output, ancestor.endSequence());
  }

  private static Ancestor readAncestor(ByteBuf input) {
    return new Ancestor(
        readVarLong(input), readVarLong(input), readVarLong(input), readVarLong(input));
  }
}
