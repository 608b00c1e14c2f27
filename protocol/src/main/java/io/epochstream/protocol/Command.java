package io.epochstream.protocol;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** A request that changes one stream. Any command may get a {@link Response.Refused}. */
public sealed interface Command extends Request {
  String stream();

  @Override
  default long getRoutingHash() {
    return StreamHash.hashName(stream());
  }

  /** An idempotent operation of the attempt protocol. */
  sealed interface AttemptCommand extends Command {
    AttemptId attempt();

    @Override
    default String stream() {
      return attempt().stream();
    }
  }

  /**
   * Starts an attempt and fences its predecessors. Answered by {@link Response.Opened}.
   *
   * @param timeoutMs how long the attempt may stay unprepared, or 0 for the server's default
   */
  record Open(
      AttemptId attempt,
      long startedAtMs,
      List<Long> concurrentTasks,
      long timeoutMs,
      String contentType,
      String reference)
      implements AttemptCommand {}

  /** Stages records from {@code sequence} on. Answered by {@link Response.Appended}. */
  record Append(AttemptId attempt, long sequence, RecordBatch records) implements AttemptCommand {}

  /** Seals an attempt. Answered by {@link Response.Done}. */
  record Prepare(AttemptId attempt, long recordCount, boolean close) implements AttemptCommand {}

  /** Publishes a prepared attempt. Answered by {@link Response.Committed}. */
  record Commit(AttemptId attempt) implements AttemptCommand {}

  /**
   * Withdraws an attempt. Answered by {@link Response.Done}.
   *
   * @param startedAtMs the attempt's start time, or 0 if unknown; needed to fence in an absent
   *     stream
   */
  record Abort(AttemptId attempt, long startedAtMs) implements AttemptCommand {}

  /**
   * Closes a stream. Answered by {@link Response.Described}.
   *
   * @param incarnation the expected incarnation, or 0 for any
   */
  record Close(String stream, long incarnation, String reason) implements Command {}

  /** Deletes a stream, of any incarnation if that is 0. Answered by {@link Response.Done}. */
  record Delete(String stream, long incarnation) implements Command {}

  /** Drops the records below {@code offset}. Answered by {@link Response.Described}. */
  record Trim(String stream, long incarnation, long offset) implements Command {}

  /** Restarts a stream's TTL. Answered by {@link Response.Done}. */
  record RenewTtl(String stream) implements Command {}

  /**
   * Creates a stream, unless an identically configured one exists. Answered by {@link
   * Response.Written}.
   */
  record Create(
      String stream, String contentType, Expiry expiry, RecordBatch records, boolean close)
      implements Command {}

  /**
   * Commits records at once, on a stream that no attempt has opened. Idempotent only with a {@code
   * producer}. Answered by {@link Response.Written}.
   *
   * @param streamSequence a value that must rise bytewise from append to append, or null
   */
  record PlainAppend(
      String stream,
      String contentType,
      RecordBatch records,
      boolean close,
      @Nullable String streamSequence,
      @Nullable PlainProducer producer)
      implements Command {}
}
