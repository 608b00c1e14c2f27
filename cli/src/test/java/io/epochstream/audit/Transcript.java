package io.epochstream.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Queue;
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

  final Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
  final Queue<Read> reads = new ConcurrentLinkedQueue<>();

  /** The attempts that the engine recorded as completed, in that order. */
  final Queue<Attempt> completedAttempts = new ConcurrentLinkedQueue<>();

  /** For each live reader, its events from offset 0 to the end of its last response. */
  final Queue<List<Event>> readerEvents = new ConcurrentLinkedQueue<>();

  /** The time at which a close was acknowledged. */
  volatile long closedNanos = Long.MAX_VALUE;
}
