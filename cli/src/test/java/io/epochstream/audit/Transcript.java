package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Everything that the clients of one stream sent and received. The collections are thread-safe. */
final class Transcript {
  /**
   * One attempt operation, from its first transmission to its definite reply.
   *
   * @param result see {@link Reply#getResult}
   */
  record Exchange(
      Attempt attempt,
      String operation,
      JsonNode request,
      String result,
      JsonNode response,
      long sentNanos,
      long repliedNanos) {
    boolean isAcknowledged(String expectedOperation) {
      return operation.equals(expectedOperation) && result.equals(Reply.OK);
    }
  }

  /** One read from {@code offset} to the tail. */
  record Read(int offset, List<String> records, long sentNanos) {}

  /**
   * The writers of the stream's prepared attempts, listed after the {@code prepare} of {@code
   * undecidedAttempt} was acknowledged and before the engine decided it.
   */
  record Listing(Attempt undecidedAttempt, long sentNanos, List<String> writers) {}

  private static final int MAX_RECORD_LENGTH = 500;

  final Queue<Listing> listings = new ConcurrentLinkedQueue<>();

  /** For a completed attempt, attempts of any producer that completed before it was scheduled. */
  final Map<Attempt, List<Attempt>> predecessors = new ConcurrentHashMap<>();

  final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();

  /** The attempts that the engine recorded as completed, in that order. */
  final Queue<Attempt> completedAttempts = new ConcurrentLinkedQueue<>();

  /** For each live reader, its events from offset 0 to the end of its last response. */
  final Queue<List<Event>> readerEvents = new ConcurrentLinkedQueue<>();

  /** The time at which a close was acknowledged. */
  volatile long closedNanos = Long.MAX_VALUE;

  /** Replaces the end of a long record with its digest, so that transcripts fit in memory. */
  static String abbreviateRecord(String record) {
    return record.length() <= MAX_RECORD_LENGTH
        ? record
        : record.substring(0, MAX_RECORD_LENGTH / 3) + Hashing.sha256().hashString(record, UTF_8);
  }

  static List<String> abbreviateRecords(List<String> records) {
    return records.stream().map(Transcript::abbreviateRecord).toList();
  }
}
