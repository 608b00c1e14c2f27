package io.epochstream.server.shard.store;

import io.epochstream.protocol.Fields;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the commit rows and chunks of one write batch, on the write executor.
 *
 * <pre>
 * chunk:      version records
 * commit row: version (commit records)...
 * records:    recordCount sizeBytes bytes
 * </pre>
 *
 * <p>A commit row holds consecutive commits of one stream, each with the last records of its
 * attempt. Only the records before those are in chunks: the ones that an earlier batch stored, and
 * most of a large attempt. A short attempt therefore needs no row of its own.
 */
final class RecordRows {
  /** A row ends once it reaches this size. */
  private static final int ROW_BYTES = 64 << 10;

  /** The typical size of a commit without its producer name and records. */
  private static final int COMMIT_BYTES = 32;

  private final List<Mutation> mutations;
  private final List<InlineCommit> commits = new ArrayList<>();
  private @Nullable StreamId commitStream;
  private long commitRowBytes;

  private record InlineCommit(CommitRow commit, List<RecordRun> runs) {}

  /** A commit from a commit row, with the records that are stored beside it. */
  static RecordReader.BufferedCommit readCommit(ByteBuf input) {
    CommitRow commit = CommitRow.readFrom(input);
    RecordBatch records = readRecords(input);
    return new RecordReader.BufferedCommit(
        commit,
        new BufferedRecords(
            commit.recordCount() - records.getRecordCount(), List.of(RecordRun.of(records))));
  }

  /** Returns a view of the array that {@code input} wraps. */
  static RecordBatch readRecords(ByteBuf input) {
    int recordCount = Fields.readVarInt(input);
    int sizeBytes = Fields.readLength(input);
    input.skipBytes(sizeBytes);
    return RecordBatch.wrap(input.array(), input.readerIndex() - sizeBytes, sizeBytes, recordCount);
  }

  RecordRows(List<Mutation> mutations) {
    this.mutations = mutations;
  }

  /** A stream's commits must be added consecutively, in offset order. */
  void addCommit(StreamId stream, CommitRow commit, BufferedRecords unwritten) {
    List<RecordRun> runs = unwritten.runs();
    int chunkedCount = runs.size();
    long inlineBytes = 0;
    while (chunkedCount > 0
        && inlineBytes + runs.get(chunkedCount - 1).getSizeBytes() <= ROW_BYTES) {
      inlineBytes += runs.get(--chunkedCount).getSizeBytes();
    }
    if (chunkedCount > 0) {
      addChunks(
          stream,
          commit.attemptNumber(),
          new BufferedRecords(unwritten.firstSequence(), runs.subList(0, chunkedCount)));
    }
    if (!stream.equals(commitStream)
        || chunkedCount > 0
        || commitRowBytes + inlineBytes > ROW_BYTES) {
      finishCommitRow();
      commitStream = stream;
    }
    commits.add(new InlineCommit(commit, runs.subList(chunkedCount, runs.size())));
    commitRowBytes += COMMIT_BYTES + commit.producer().length() + inlineBytes;
  }

  /** Must follow the last commit. */
  void finishCommitRow() {
    if (commitStream == null) {
      return;
    }
    List<InlineCommit> row = List.copyOf(commits);
    addRow(
        commitStream.getCommitKey(row.get(row.size() - 1).commit().getEndOffset()),
        output -> {
          for (InlineCommit inline : row) {
            inline.commit().writeTo(output);
            writeRecords(inline.runs(), output);
          }
        });
    commits.clear();
    commitStream = null;
    commitRowBytes = 0;
  }

  void addChunks(StreamId stream, long attemptNumber, BufferedRecords records) {
    List<RecordRun> runs = new ArrayList<>(records.runs().size());
    for (RecordRun run : records.runs()) {
      if (run.getSizeBytes() <= 2 * ROW_BYTES) {
        runs.add(run);
      } else {
        RecordBatch batch = run.toBatch();
        batch.forEachRecord(new RunSplitter(batch, runs));
      }
    }
    long endSequence = records.firstSequence();
    int firstIndex = 0;
    long sizeBytes = 0;
    for (int i = 0; i < runs.size(); i++) {
      sizeBytes += runs.get(i).getSizeBytes();
      endSequence += runs.get(i).getRecordCount();
      if (sizeBytes >= ROW_BYTES || i == runs.size() - 1) {
        List<RecordRun> chunk = runs.subList(firstIndex, i + 1);
        addRow(
            stream.getChunkKey(attemptNumber, endSequence), output -> writeRecords(chunk, output));
        firstIndex = i + 1;
        sizeBytes = 0;
      }
    }
  }

  private void addRow(byte[] key, Consumer<ByteBuf> encoder) {
    mutations.add(
        new Mutation.LazyPut(
            Table.CHUNKS, key, output -> encoder.accept(ValueFormat.startValue(output))));
  }

  private static void writeRecords(List<RecordRun> runs, ByteBuf output) {
    int recordCount = 0;
    int sizeBytes = 0;
    for (RecordRun run : runs) {
      recordCount += run.getRecordCount();
      sizeBytes += run.getSizeBytes();
    }
    Fields.writeVarLong(output, recordCount);
    Fields.writeVarLong(output, sizeBytes);
    output.ensureWritable(sizeBytes);
    for (RecordRun run : runs) {
      run.copyTo(output.array(), output.writerIndex());
      output.writerIndex(output.writerIndex() + run.getSizeBytes());
    }
  }

  /** Cuts a large batch into runs of about {@link #ROW_BYTES}. */
  private static final class RunSplitter implements RecordBatch.RecordVisitor {
    private final List<RecordRun> runs;
    private final int batchEndOffset;
    private int startOffset;
    private int recordCount;

    RunSplitter(RecordBatch batch, List<RecordRun> runs) {
      this.runs = runs;
      startOffset = batch.getArrayOffset();
      batchEndOffset = startOffset + batch.getSizeBytes();
    }

    @Override
    public void visitRecord(byte[] array, int offset, int length) {
      int endOffset = offset + length;
      recordCount++;
      if (endOffset - startOffset >= ROW_BYTES || endOffset == batchEndOffset) {
        runs.add(
            RecordRun.of(
                RecordBatch.wrap(array, startOffset, endOffset - startOffset, recordCount)));
        startOffset = endOffset;
        recordCount = 0;
      }
    }
  }
}
