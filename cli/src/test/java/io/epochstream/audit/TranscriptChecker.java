package io.epochstream.audit;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Checks the transcript of one ended stream against each promise. It requires that payloads and
 * writer ids are unique.
 */
final class TranscriptChecker {
  enum Promise {
    EXACTLY_ONCE,
    FIXED_OFFSET,
    ONLY_COMPLETED,
    SUPERSEDED_REFUSED,
    REPLAY_REFUSED,
    STAGED_CONTENT,
    PRODUCER_ORDER,
    CAUSAL_ORDER,
    IDENTICAL_SEQUENCE,
    CURRENT_READS,
    CURRENT_LISTINGS,
    WITHDRAWAL_FIRST,
    CLOSED_REFUSES,
    END_MARKER
  }

  private final Transcript transcript;
  private final List<String> finalRecords;
  private final Map<Attempt, List<String>> acknowledgedRecords = new HashMap<>();
  private final Map<String, List<String>> acknowledgedRecordsByEpoch = new HashMap<>();
  private final List<Transcript.Exchange> opens;
  private final Map<Attempt, JsonNode> concurrentTasks = new HashMap<>();
  private final Map<Promise, String> violations = new EnumMap<>(Promise.class);

  private TranscriptChecker(Transcript transcript, List<String> finalRecords) {
    this.transcript = transcript;
    this.finalRecords = finalRecords;
    opens = getAcknowledged("open");
  }

  /** Returns the first violation of each promise, given the stream's content after all faults. */
  static Map<Promise, String> findViolations(Transcript transcript, List<String> finalRecords) {
    TranscriptChecker checker = new TranscriptChecker(transcript, finalRecords);
    checker.checkAppends();
    checker.checkPrepares();
    checker.checkReplays();
    checker.checkContent();
    checker.checkOrder();
    checker.checkCommits();
    transcript.listings.forEach(checker::checkListing);
    transcript.reads.forEach(checker::checkRead);
    transcript.readerEvents.forEach(checker::checkReader);
    return checker.violations;
  }

  private void checkAppends() {
    opens.forEach(
        open -> concurrentTasks.put(open.attempt(), open.request().path("concurrentTasks")));
    for (Transcript.Exchange append : getAcknowledged("append")) {
      Attempt attempt = append.attempt();
      List<String> records = acknowledgedRecords.computeIfAbsent(attempt, key -> new ArrayList<>());
      List<String> newRecords =
          Json.toStrings(append.request().path("records")).stream()
              .skip(Math.max(0, records.size() - append.request().path("sequence").asInt()))
              .toList();
      if (records.addAll(newRecords)) {
        acknowledgedRecordsByEpoch.putIfAbsent(
            attempt.producer() + Json.toTree(attempt.getEpoch()), records);
        checkPromise(Promise.SUPERSEDED_REFUSED, !isSuperseded(append), append);
        checkPromise(Promise.CLOSED_REFUSES, append.sentNanos() < transcript.closedNanos, append);
      }
    }
  }

  /** Only a prepared attempt may repeat its {@code prepare} after it is superseded. */
  private void checkPrepares() {
    Set<Attempt> preparedAttempts = new HashSet<>();
    for (Transcript.Exchange prepare : getAcknowledged("prepare")) {
      if (preparedAttempts.add(prepare.attempt())) {
        checkPromise(Promise.SUPERSEDED_REFUSED, !isSuperseded(prepare), prepare);
      }
    }
  }

  private void checkReplays() {
    Map<List<?>, Long> committedNanosByTask = new HashMap<>();
    for (Transcript.Exchange commit : getAcknowledged("commit")) {
      committedNanosByTask.merge(commit.attempt().getTaskKey(), commit.repliedNanos(), Math::min);
    }
    for (Transcript.Exchange write : Iterables.concat(opens, getAcknowledged("append"))) {
      long committedNanos =
          committedNanosByTask.getOrDefault(write.attempt().getTaskKey(), Long.MAX_VALUE);
      checkPromise(Promise.REPLAY_REFUSED, write.sentNanos() < committedNanos, write);
    }
  }

  private boolean isSuperseded(Transcript.Exchange write) {
    Attempt attempt = write.attempt();
    return opens.stream()
        .anyMatch(
            open ->
                open.repliedNanos() < write.sentNanos()
                    && open.attempt().producer().equals(attempt.producer())
                    && Attempt.EPOCH_ORDER.compare(open.attempt(), attempt) > 0
                    && !namesAsConcurrent(open.attempt(), attempt));
  }

  private boolean namesAsConcurrent(Attempt attempt, Attempt other) {
    JsonNode tasks = concurrentTasks.get(attempt);
    return attempt.run() == other.run()
        && tasks != null
        && tasks.valueStream().anyMatch(task -> task.asInt() == other.task());
  }

  private void checkContent() {
    Multiset<String> unmatchedRecords = HashMultiset.create(finalRecords);
    for (Attempt attempt : transcript.completedAttempts) {
      for (String record : getRecords(attempt)) {
        int copyCount = unmatchedRecords.setCount(record, 0);
        checkPromise(Promise.EXACTLY_ONCE, copyCount == 1, copyCount + " copies of " + record);
      }
    }
    checkPromise(
        Promise.ONLY_COMPLETED, unmatchedRecords.isEmpty(), Iterables.limit(unmatchedRecords, 3));
  }

  private void checkOrder() {
    Map<String, Integer> offsets = new HashMap<>();
    for (int offset = 0; offset < finalRecords.size(); offset++) {
      offsets.put(finalRecords.get(offset), offset);
    }
    Map<Attempt, Integer> lastOffsets = new HashMap<>();
    Map<Integer, Attempt> attemptsByOffset = new TreeMap<>();
    for (Attempt attempt : transcript.completedAttempts) {
      for (String record : getRecords(attempt)) {
        Integer offset = offsets.get(record);
        if (offset != null) {
          Integer lastOffset = lastOffsets.put(attempt, offset);
          checkPromise(
              Promise.PRODUCER_ORDER, lastOffset == null || lastOffset + 1 == offset, record);
          attemptsByOffset.put(offset, attempt);
        }
      }
    }
    Map<String, Attempt> highestByProducer = new HashMap<>();
    attemptsByOffset.forEach(
        (offset, attempt) -> {
          Attempt highest =
              highestByProducer.merge(
                  attempt.producer(), attempt, BinaryOperator.maxBy(Attempt.EPOCH_ORDER));
          checkPromise(
              Promise.PRODUCER_ORDER,
              highest.equals(attempt) || namesAsConcurrent(highest, attempt),
              attempt);
          for (Attempt predecessor : transcript.predecessors.getOrDefault(attempt, List.of())) {
            checkPromise(
                Promise.CAUSAL_ORDER,
                lastOffsets.getOrDefault(predecessor, -1) < offset,
                List.of(predecessor, attempt));
          }
        });
  }

  private void checkCommits() {
    for (Transcript.Exchange commit : getAcknowledged("commit")) {
      List<String> records = getRecords(commit.attempt());
      int offset = commit.response().path("offset").asInt();
      int recordCount = commit.response().path("recordCount").asInt();
      checkPromise(
          Promise.FIXED_OFFSET,
          recordCount == records.size() && isStoredAt(offset, records),
          commit);
      for (Transcript.Read read : transcript.reads) {
        checkPromise(
            Promise.CURRENT_READS,
            read.sentNanos() < commit.repliedNanos()
                || read.offset() + read.records().size() >= offset + recordCount,
            read);
      }
      for (Transcript.Listing listing : transcript.listings) {
        checkPromise(
            Promise.CURRENT_LISTINGS,
            listing.sentNanos() < commit.repliedNanos()
                || !listing.writers().contains(commit.attempt().writer()),
            listing);
      }
    }
  }

  private void checkListing(Transcript.Listing listing) {
    checkPromise(
        Promise.CURRENT_LISTINGS,
        Collections.frequency(listing.writers(), listing.undecidedAttempt().writer()) == 1,
        listing);
  }

  private void checkRead(Transcript.Read read) {
    checkPromise(Promise.IDENTICAL_SEQUENCE, isStoredAt(read.offset(), read.records()), read);
  }

  /** Applies {@code events} as the API tells a page to, in either view. */
  private void checkReader(List<Event> events) {
    Map<String, ListMultimap<JsonNode, String>> provisionalByProducer = new HashMap<>();
    int nextOffset = 0;
    int endCount = 0;
    for (Event event : events) {
      ListMultimap<JsonNode, String> provisionalByEpoch =
          provisionalByProducer.computeIfAbsent(
              event.data().path("producer").asText(), key -> ArrayListMultimap.create());
      JsonNode epoch = event.data().path("epoch");
      checkPromise(Promise.END_MARKER, endCount == 0 || epoch.isMissingNode(), event);
      switch (event.type()) {
        case "provisional" -> {
          checkPromise(
              Promise.PRODUCER_ORDER,
              event.data().path("sequence").asInt() == provisionalByEpoch.get(epoch).size(),
              event);
          checkStagedRecords(event);
          provisionalByEpoch.putAll(epoch, event.getRecords());
          long visibleAttemptCount =
              provisionalByEpoch.keySet().stream()
                  .filter(
                      other ->
                          other.path(0).equals(epoch.path(0))
                              && other.path(1).equals(epoch.path(1)))
                  .count();
          checkPromise(Promise.WITHDRAWAL_FIRST, visibleAttemptCount == 1, event);
        }
        case "records", "commit" -> {
          List<String> provisionalRecords = provisionalByEpoch.removeAll(epoch);
          checkPromise(
              Promise.WITHDRAWAL_FIRST,
              provisionalByEpoch.keySet().stream().noneMatch(held -> isReplacedBy(held, event)),
              event);
          List<String> records =
              event.type().equals("commit") ? provisionalRecords : event.getRecords();
          checkPromise(
              Promise.IDENTICAL_SEQUENCE,
              event.getOffset() == nextOffset && isStoredAt(nextOffset, records),
              event);
          nextOffset += records.size();
        }
        case "withdraw" -> provisionalByEpoch.removeAll(epoch);
        case "reset" -> provisionalByProducer.clear();
        case "end" -> {
          endCount++;
          checkPromise(
              Promise.END_MARKER,
              event.getOffset() == nextOffset && nextOffset == finalRecords.size(),
              event);
          checkPromise(
              Promise.WITHDRAWAL_FIRST,
              provisionalByProducer.values().stream().allMatch(ListMultimap::isEmpty),
              provisionalByProducer);
        }
        default ->
            checkPromise(
                Promise.IDENTICAL_SEQUENCE,
                event.data().path("code").asText().equals("UNAVAILABLE"),
                event);
      }
    }
    checkPromise(Promise.END_MARKER, endCount == 1, endCount + " end markers");
  }

  /**
   * Returns whether the attempt of {@code committed} rules out the same producer's {@code epoch}.
   */
  private boolean isReplacedBy(JsonNode epoch, Event committed) {
    Attempt held = parseAttempt(committed, epoch);
    Attempt winner = parseAttempt(committed, committed.data().path("epoch"));
    return held.getTaskKey().equals(winner.getTaskKey())
        || concurrentTasks.keySet().stream()
            .anyMatch(
                opened ->
                    opened.getTaskKey().equals(winner.getTaskKey())
                        && opened.number() == winner.number()
                        && Attempt.EPOCH_ORDER.compare(opened, held) > 0
                        && !namesAsConcurrent(opened, held));
  }

  private static Attempt parseAttempt(Event event, JsonNode epoch) {
    return new Attempt(
        event.data().path("stream").asText(),
        event.data().path("producer").asText(),
        epoch.path(0).asInt(),
        epoch.path(1).asInt(),
        epoch.path(2).asInt(),
        /* writer= */ "");
  }

  /** A staged record may lack an acknowledgement, unless its write had to be refused. */
  private void checkStagedRecords(Event event) {
    List<String> expectedRecords =
        acknowledgedRecordsByEpoch.getOrDefault(
            event.data().path("producer").asText() + event.data().path("epoch"), List.of());
    int sequence = event.data().path("sequence").asInt();
    for (String record : event.getRecords()) {
      checkPromise(
          Promise.STAGED_CONTENT,
          sequence < expectedRecords.size()
              ? record.equals(expectedRecords.get(sequence))
              : !AuditCluster.REFUSED_PAYLOAD.matcher(record).find(),
          event);
      sequence++;
    }
  }

  private boolean isStoredAt(int offset, List<String> records) {
    int endOffset = offset + records.size();
    return endOffset <= finalRecords.size()
        && finalRecords.subList(offset, endOffset).equals(records);
  }

  private List<String> getRecords(Attempt attempt) {
    return acknowledgedRecords.getOrDefault(attempt, List.of());
  }

  private List<Transcript.Exchange> getAcknowledged(String operation) {
    return transcript.exchanges.stream()
        .filter(exchange -> exchange.isAcknowledged(operation))
        .toList();
  }

  private void checkPromise(Promise promise, boolean isKept, Object evidence) {
    if (!isKept) {
      violations.computeIfAbsent(promise, key -> evidence.toString());
    }
  }
}
