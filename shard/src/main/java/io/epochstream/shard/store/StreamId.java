package io.epochstream.shard.store;

import io.epochstream.storage.Table;

/**
 * Identifies one incarnation of a stream in keys. Streams with equal hashes share a shard and its
 * incarnation counter, so the pair is unique without the name.
 */
public record StreamId(long hash, long incarnation) {
  byte[] getProducerKey(RowKind kind, String producer) {
    return kind.createNamedKey(producer, hash, incarnation);
  }

  byte[] getChunkKey(long attemptNumber, long endSequence) {
    return RowKind.CHUNK.createKey(hash, incarnation, attemptNumber, endSequence);
  }

  /** Returns the attempt's chunks whose last record is in {@code [fromSequence, toSequence)}. */
  KeyRange getChunkRange(long attemptNumber, long fromSequence, long toSequence) {
    return new KeyRange(
        Table.CHUNKS,
        getChunkKey(attemptNumber, fromSequence + 1),
        getChunkKey(attemptNumber, toSequence + 1));
  }

  /** Returns the attempt's chunks that hold {@code fromSequence} or a later record. */
  KeyRange getChunkRange(long attemptNumber, long fromSequence) {
    return getChunkRange(attemptNumber, fromSequence, Long.MAX_VALUE - 1);
  }

  byte[] getCommitKey(long endOffset) {
    return RowKind.COMMIT.createKey(hash, incarnation, endOffset);
  }

  /** Returns the commit rows that cover {@code fromOffset} or a later offset. */
  KeyRange getCommitRange(long fromOffset) {
    return RowKind.COMMIT.getStreamRange(this).startAt(getCommitKey(fromOffset + 1));
  }

  /** Returns the commit rows that end at or before {@code endOffset}. */
  KeyRange getCommitsThrough(long endOffset) {
    return new KeyRange(Table.CHUNKS, getCommitKey(0), getCommitKey(endOffset + 1));
  }

  /** Returns the chunks of the attempts up to {@code attemptNumber}. */
  KeyRange getChunksThrough(long attemptNumber) {
    return new KeyRange(Table.CHUNKS, getChunkKey(0, 0), getChunkKey(attemptNumber + 1, 0));
  }

  byte[] getExtentKey(long endOffset) {
    return RowKind.EXTENT.createKey(hash, incarnation, endOffset);
  }

  /** Returns the extents whose last offset is in {@code [fromOffset, toOffset)}. */
  KeyRange getExtentRange(long fromOffset, long toOffset) {
    return new KeyRange(Table.STATE, getExtentKey(fromOffset + 1), getExtentKey(toOffset + 1));
  }
}
