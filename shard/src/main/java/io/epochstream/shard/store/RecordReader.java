package io.epochstream.shard.store;

import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.storage.DamagedBlockException;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One blocking read of about {@code maxBytes} of records, from the store and from copies of what
 * was unwritten when the read began. The result is always a gapless prefix of the requested range.
 * It is empty if the first record has been reclaimed in the meantime, or is lost or damaged.
 */
public final class RecordReader {
  /** What a range costs besides its records, which bounds the scans of one read. */
  public static final int RANGE_OVERHEAD_BYTES = 128;

  /** Each row may need a disk access, so a read of many small rows ends before its byte limit. */
  private static final int MAX_ROWS = 64;

  private static final KeyValueReader EMPTY_STORE =
      new KeyValueReader() {
        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
          return null;
        }

        @Override
        public void scan(Table table, byte[] fromKey, byte[] toKey, RowVisitor visitor) {}
      };

  private final KeyValueReader reader;
  private final StreamId stream;
  private long remainingBytes;
  private int rowCount;
  private boolean reachedLostRow;
  private boolean reachedDamagedRow;

  private final List<CommittedRecords> ranges = new ArrayList<>();
  private long nextOffset;

  /** Takes the commits instead of {@link #ranges} during {@link #listCommits}. */
  private @Nullable List<CommitInfo> listedCommits;

  private final List<RecordRun> attemptParts = new ArrayList<>();
  private long nextSequence;
  private long endSequence;

  /**
   * A commit row that is not in the store yet.
   *
   * @param firstRecords the unwritten chunks of the row's first commit
   */
  public record BufferedRow(long offset, ScatteredBytes commits, BufferedRecords firstRecords) {
    public long getSizeBytes() {
      return commits.getSizeBytes() + firstRecords.getUnpackedBytes();
    }
  }

  public RecordReader(KeyValueReader reader, StreamId stream, int maxBytes) {
    this.reader = reader;
    this.stream = stream;
    this.remainingBytes = Math.max(1, maxBytes);
  }

  /** Returns a reader that never blocks. Its result ends before the first record in the store. */
  public static RecordReader createWithoutStore(StreamId stream, int maxBytes) {
    return new RecordReader(EMPTY_STORE, stream, maxBytes);
  }

  /**
   * Reads committed records from {@code offset} on.
   *
   * @param storedEndOffset the offset below which all commit rows are in the store
   * @param bufferedRows consecutive rows, from the later of the two offsets on
   */
  public List<CommittedRecords> readCommitted(
      long offset, long storedEndOffset, List<BufferedRow> bufferedRows) {
    nextOffset = offset;
    if (offset < storedEndOffset) {
      scanRows(stream.getCommitRange(offset), (key, value) -> addStoredRow(value, storedEndOffset));
    }
    for (BufferedRow row : bufferedRows) {
      ByteBuf input = row.commits().writeTo(Unpooled.buffer(row.commits().getSizeBytes()));
      if (!addCommitRow(
          input, ValueFormat.COMMIT_ROW_VERSION, row.firstRecords(), Long.MAX_VALUE)) {
        break;
      }
    }
    return ranges;
  }

  /** Like {@link #readCommitted}, but returns the whole commits without reading their chunks. */
  public List<CommitInfo> listCommits(
      long offset, long storedEndOffset, List<BufferedRow> bufferedRows) {
    List<CommitInfo> commits = new ArrayList<>();
    listedCommits = commits;
    List<CommittedRecords> unused = readCommitted(offset, storedEndOffset, bufferedRows);
    return commits;
  }

  /** Returns whether the read ended at a damaged row, or one of {@link RecordRows#markLostRows}. */
  public boolean hasReachedUnreadableRow() {
    return reachedLostRow || reachedDamagedRow;
  }

  /** Returns whether the read ended at a row that awaits its {@link RowRepair}. */
  public boolean hasReachedDamagedRow() {
    return reachedDamagedRow;
  }

  private void scanRows(KeyRange range, KeyValueReader.RowVisitor visitor) {
    try {
      range.scan(
          reader, (key, value) -> checkIntact(value) && countRow(visitor.visitRow(key, value)));
    } catch (DamagedBlockException e) {
      reachedLostRow |= e.isLost();
      reachedDamagedRow |= !e.isLost();
    }
  }

  private boolean checkIntact(byte[] value) {
    reachedLostRow |= ValueFormat.isLostRow(value);
    return !reachedLostRow;
  }

  /** Returns {@code continues}, unless the row was the last one that this read may visit. */
  private boolean countRow(boolean continues) {
    if (++rowCount >= MAX_ROWS) {
      remainingBytes = 0;
    }
    return continues && remainingBytes > 0;
  }

  private boolean addStoredRow(byte[] value, long endOffset) {
    ByteBuf input = Unpooled.wrappedBuffer(value);
    return addCommitRow(
        input, ValueFormat.readCommitRowVersion(input), BufferedRecords.NONE, endOffset);
  }

  /** Returns whether the read continues with the next row. */
  private boolean addCommitRow(
      ByteBuf input, int version, BufferedRecords firstRecords, long endOffset) {
    for (BufferedRecords earlier = firstRecords;
        input.isReadable();
        earlier = BufferedRecords.NONE) {
      CommitRow commit = CommitRow.readFrom(input, version);
      RecordRun records = RecordRows.readRecords(input);
      if (commit.getEndOffset() > nextOffset
          && !(addCommit(commit, earlier.appendRecords(records, commit.getEndSequence()))
              && nextOffset < endOffset)) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the read continues after {@code commit}. */
  private boolean addCommit(CommitRow commit, BufferedRecords buffered) {
    if (commit.offset() > nextOffset || remainingBytes <= 0) {
      return false;
    }
    if (listedCommits != null) {
      listedCommits.add(commit.toInfo());
      nextOffset = commit.getEndOffset();
      remainingBytes -= RANGE_OVERHEAD_BYTES + commit.producer().length();
      return remainingBytes > 0;
    }
    RecordBatch records =
        readAttempt(
            commit.attemptNumber(),
            nextOffset - commit.offset(),
            commit.recordCount(),
            commit.withdrawn(),
            buffered);
    if (records.getRecordCount() > 0) {
      ranges.add(
          new CommittedRecords(
              nextOffset,
              commit.producer(),
              commit.epoch(),
              records,
              !commit.withdrawn().isEmpty(),
              commit.committedAtMs()));
      nextOffset += records.getRecordCount();
      remainingBytes -= RANGE_OVERHEAD_BYTES + commit.producer().length();
    }
    return nextOffset == commit.getEndOffset() && remainingBytes > 0;
  }

  /**
   * Reads {@code [fromIndex, toIndex)} of those records of one attempt that are not {@code
   * withdrawn}. Withdrawn records within that range count toward the size of the read.
   */
  public RecordBatch readAttempt(
      long attemptNumber,
      long fromIndex,
      long toIndex,
      SequenceRanges withdrawn,
      BufferedRecords buffered) {
    if (withdrawn.isEmpty() || fromIndex >= toIndex) {
      return readSequences(attemptNumber, fromIndex, toIndex, buffered);
    }
    long fromSequence = withdrawn.findRemainingSequence(fromIndex);
    long toSequence = withdrawn.findRemainingSequence(toIndex - 1) + 1;
    return new RollbackFilter(withdrawn)
        .filterRecords(
            fromSequence, readSequences(attemptNumber, fromSequence, toSequence, buffered));
  }

  private RecordBatch readSequences(
      long attemptNumber, long fromSequence, long toSequence, BufferedRecords buffered) {
    attemptParts.clear();
    nextSequence = fromSequence;
    endSequence = Math.min(toSequence, buffered.firstSequence());
    if (nextSequence < endSequence) {
      scanRows(stream.getChunkRange(attemptNumber, fromSequence), this::addChunk);
    }
    endSequence = toSequence;
    long sequence = buffered.firstSequence();
    for (RecordRun run : buffered.runs()) {
      if (!addRecords(sequence, run)) {
        break;
      }
      sequence += run.recordCount();
    }
    return RecordRun.gatherRuns(attemptParts);
  }

  private boolean addChunk(byte[] key, byte[] value) {
    RecordRun records = RecordRows.readRecords(ValueFormat.openValue(value));
    return addRecords(RowKind.getNumber(key, 2) - records.recordCount(), records);
  }

  /** Returns whether the read continues after {@code records}. */
  private boolean addRecords(long firstSequence, RecordRun records) {
    if (firstSequence > nextSequence || remainingBytes <= 0) {
      return false;
    }
    long fromIndex = nextSequence - firstSequence;
    long toIndex = Math.min(records.recordCount(), endSequence - firstSequence);
    if (fromIndex < toIndex) {
      RecordRun requested =
          toIndex - fromIndex == records.recordCount()
              ? records
              : RecordRun.of(records.toBatch().slice((int) fromIndex, (int) toIndex));
      RecordRun part =
          requested.unpackedBytes() <= remainingBytes
              ? requested
              : RecordRun.of(truncateRecords(requested.toBatch(), remainingBytes));
      remainingBytes -= requested.unpackedBytes();
      attemptParts.add(part);
      nextSequence += part.recordCount();
    }
    return nextSequence < endSequence && remainingBytes > 0;
  }

  /** Returns a prefix of {@code records} that has at most {@code remainingBytes}, or one record. */
  public static RecordBatch truncateRecords(RecordBatch records, long remainingBytes) {
    RecordBatch prefix = records;
    while (prefix.getSizeBytes() > remainingBytes && prefix.getRecordCount() > 1) {
      long estimatedCount = prefix.getRecordCount() * remainingBytes / prefix.getSizeBytes();
      // Each round removes at least an eighth, in case the record sizes are skewed.
      long maxCount = prefix.getRecordCount() * 7L / 8;
      prefix = prefix.slice(0, (int) Math.max(1, Math.min(estimatedCount, maxCount)));
    }
    return prefix;
  }
}
