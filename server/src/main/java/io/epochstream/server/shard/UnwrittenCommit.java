package io.epochstream.server.shard;

import io.epochstream.protocol.Epoch;
import io.epochstream.server.shard.store.CommitRow;

/**
 * A commit that awaits a write batch, with those of its records that were in memory. It lives for
 * seconds, so it holds the row's fields itself, and the collector traces no further objects.
 */
final class UnwrittenCommit {
  final AttemptBuffer buffer;
  final long offset;
  final long endOffset;
  private final String producer;
  private final long run;
  private final long task;
  private final long attempt;

  UnwrittenCommit(CommitRow row, AttemptBuffer buffer) {
    this.buffer = buffer;
    offset = row.offset();
    endOffset = row.getEndOffset();
    producer = row.producer();
    run = row.epoch().run();
    task = row.epoch().task();
    attempt = row.epoch().attempt();
  }

  CommitRow toRow() {
    return new CommitRow(
        offset,
        endOffset - offset,
        buffer.getAttemptNumber(),
        producer,
        new Epoch(run, task, attempt));
  }
}
