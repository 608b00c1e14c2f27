package io.epochstream.shard.state;

import io.epochstream.shard.store.BufferedRecords;
import io.epochstream.shard.store.CommitRow;
import io.epochstream.shard.store.RecordReader;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.store.StreamId;
import io.epochstream.shard.store.WriteBatch;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive commits of one stream that will share a commit row. The row's value is a chain in a
 * {@link FragmentTable}: each commit adds its header, and then the fragments of its attempt's open
 * run. A commit thus copies no record, and leaves no object for the collector to trace.
 */
public final class UnwrittenCommits {
  private final FragmentTable fragments;
  public final long offset;
  public long endOffset;
  private int lastFragment = FragmentTable.NO_FRAGMENT;
  private int rowBytes;

  /** The closed runs of the first commit, which become chunks. No later commit has any. */
  private final @Nullable AttemptBuffer firstBuffer;

  UnwrittenCommits(FragmentTable fragments, CommitRow first, AttemptBuffer buffer) {
    this.fragments = fragments;
    offset = first.offset();
    firstBuffer = buffer.hasClosedRuns() ? buffer : null;
    addCommit(first, buffer);
  }

  /** Returns false if {@code commit} needs a new row. */
  boolean tryAddCommit(CommitRow commit, AttemptBuffer buffer) {
    if (buffer.hasClosedRuns() || rowBytes + buffer.getSizeBytes() > RecordRows.ROW_BYTES) {
      return false;
    }
    addCommit(commit, buffer);
    return true;
  }

  private void addCommit(CommitRow commit, AttemptBuffer buffer) {
    AttemptBuffer.OpenRun run = buffer.removeOpenRun();
    int header =
        fragments.addEncoding(
            output ->
                RecordRows.writeCommitHeader(commit, run.recordCount(), run.sizeBytes(), output),
            lastFragment);
    lastFragment = fragments.appendChain(run.lastFragment(), header);
    rowBytes += fragments.getLength(header) + run.sizeBytes();
    endOffset = commit.getEndOffset();
  }

  /** For a {@link CachePrefetcher}: reads the part of the table that the next commit extends. */
  int readLastFragment() {
    return fragments.getLength(lastFragment);
  }

  public long getSizeBytes() {
    return rowBytes + (firstBuffer == null ? 0 : firstBuffer.getSizeBytes());
  }

  public RecordReader.BufferedRow copyRow() {
    return new RecordReader.BufferedRow(
        offset,
        fragments.createChain(lastFragment, rowBytes),
        firstBuffer == null ? BufferedRecords.NONE : firstBuffer.copyRecords());
  }

  void captureRows(StreamId stream, WriteBatch rows) {
    if (firstBuffer != null) {
      rows.putRecords(stream, firstBuffer.getAttemptNumber(), firstBuffer.captureRecords());
    }
    rows.putCommits(stream, endOffset, fragments.createChain(lastFragment, rowBytes));
  }
}
