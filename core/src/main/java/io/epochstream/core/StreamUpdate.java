package io.epochstream.core;

import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A change to one stream that the leader has derived from other streams of the same name. It
 * carries all that it needs from them, so a replica applies it with only its own stream in memory.
 * {@link StreamUpdateCodec} has the encoding.
 */
public sealed interface StreamUpdate extends Command.Internal {
  /**
   * Configures the incarnation that the next operation of the same group creates.
   *
   * @param incarnation that of the empty plain stream which the generation replaces, or 0 for a new
   *     one
   */
  record Preset(String stream, long incarnation, Expiry expiry) implements StreamUpdate {}

  /**
   * Removes an empty plain stream whose incarnation a generation has taken. It leaves no tombstone.
   */
  record Vacate(String stream) implements StreamUpdate {}

  /** Sets {@link StreamHeader#conversationDelta}. */
  record Link(String stream, long conversationDelta) implements StreamUpdate {}

  /**
   * Creates, changes or deletes the conversation {@code stream}.
   *
   * @param closedRecordCount the number of records of the previous open segment if that ends, and
   *     otherwise 0
   * @param notice a fork, which follows that segment
   */
  record SetDirectory(
      String stream,
      String contentType,
      NameDirectory directory,
      long closedRecordCount,
      @Nullable ForkNotice notice)
      implements StreamUpdate {}

  /**
   * Postpones the purge of a tombstone, or a stream's delete by the retention or its TTL, until the
   * shard time {@code deadlineMs}.
   */
  record Postpone(String stream, long deadlineMs) implements StreamUpdate {}

  /**
   * Creates a generation that copies {@code parts} before it accepts opens. See {@link
   * Command.Seed}.
   *
   * @param firstOffset the trim point that it starts with
   * @param notice the conversation's entry for the fork, or null if it needs none
   */
  record BeginSeed(
      String stream,
      String contentType,
      Expiry expiry,
      String reference,
      long startedAtMs,
      List<String> producerPrefixes,
      long firstOffset,
      List<SeedPlan.Part> parts,
      @Nullable ForkNotice notice)
      implements StreamUpdate {}

  /**
   * Copies the next records of a seed. It changes nothing unless {@code source} starts at the
   * position of the {@link SeedPlan}.
   *
   * @param records empty if the source no longer has them, which ends the seed with {@code
   *     data-lost}
   */
  record CopyCommit(String stream, int partIndex, CommitInfo source, RecordBatch records)
      implements StreamUpdate {}

  /** Moves records or rows between the local disks and the object store. */
  sealed interface TierUpdate extends StreamUpdate {}

  /**
   * Stores {@code extents}, whose blocks are durable, unless the stream was deleted.
   *
   * @param incarnation the stream's storage incarnation
   * @param replacedEndOffsets those of the earlier extents whose records {@code extents} repeat
   */
  record Offload(
      String stream, long incarnation, List<Long> replacedEndOffsets, List<Extent> extents)
      implements TierUpdate {}

  /**
   * Removes all rows of a stream. One group does so for all streams of a name.
   *
   * @param endOffsets those of the stream's stored extents
   * @param stub the new row of the plain name, and null for any other stream
   */
  record Archive(String stream, List<Long> endOffsets, @Nullable NameStub stub)
      implements TierUpdate {}

  /**
   * Undoes an {@link Archive}, but leaves the records in the object store.
   *
   * @param row the stream's row. It is empty for a plain name that had none
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Recall(String stream, byte[] row, List<Extent> extents) implements TierUpdate {
    public StreamState decodeState() {
      return RowCodec.decodeStream(stream, row.length == 0 ? null : row);
    }
  }
}
