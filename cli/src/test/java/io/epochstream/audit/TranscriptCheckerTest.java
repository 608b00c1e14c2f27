package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.audit.TranscriptChecker.Promise;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Breaks each promise in a correct transcript, to show that the audit's checks can fail. */
class TranscriptCheckerTest {
  private static final Attempt FAILED = new Attempt("stream", "workflow", 0, 1, 1, "writer");
  private static final Attempt COMPLETED = new Attempt("stream", "workflow", 0, 1, 2, "writer");
  private static final Event RECORDS =
      createEvent("records", Map.of("offset", 0, "records", List.of("a", "b")));
  private static final Event END = createEvent("end", Map.of("offset", 2));

  private final Transcript transcript = new Transcript();
  private long nowNanos;

  @BeforeEach
  void recordCorrectTranscript() {
    addAppend(FAILED, 0, "withdrawn");
    addExchange(COMPLETED, "open", Map.of(), Map.of());
    addAppend(COMPLETED, 0, "a");
    addAppend(COMPLETED, 0, "a", "b");
    transcript.completedAttempts.add(COMPLETED);
    addExchange(COMPLETED, "commit", Map.of(), Map.of("offset", 0, "recordCount", 2));
    transcript.readerEvents.add(List.of(RECORDS, END));
    assertThat(findBrokenPromises("a", "b")).isEmpty();
  }

  @Test
  void detectsWrongContent() {
    assertThat(findBrokenPromises("a")).contains(Promise.EXACTLY_ONCE);
    assertThat(findBrokenPromises("a", "b", "b")).contains(Promise.EXACTLY_ONCE);
    assertThat(findBrokenPromises("b", "a")).contains(Promise.PRODUCER_ORDER);
    assertThat(findBrokenPromises("a", "b", "withdrawn")).contains(Promise.ONLY_COMPLETED);
  }

  @Test
  void detectsACommitAtASecondOffset() {
    addExchange(COMPLETED, "commit", Map.of(), Map.of("offset", 2, "recordCount", 2));
    assertOnlyBroken(Promise.FIXED_OFFSET);
  }

  @Test
  void detectsAnAcknowledgedZombie() {
    addAppend(new Attempt("stream", "workflow", 0, 0, 1, "zombie"), 0, "late");
    assertOnlyBroken(Promise.SUPERSEDED_REFUSED);
  }

  @Test
  void detectsAZombieThatPrepares() {
    addExchange(FAILED, "prepare", Map.of(), Map.of());
    assertOnlyBroken(Promise.SUPERSEDED_REFUSED);
  }

  @Test
  void detectsAnOpenOfACommittedTask() {
    addExchange(COMPLETED.withNumber(3), "open", Map.of(), Map.of());
    assertOnlyBroken(Promise.REPLAY_REFUSED);
  }

  @Test
  void detectsAnAlteredProvisionalRecord() {
    addWithdrawnEvent(createProvisionalEvent(FAILED, "altered"));
    assertOnlyBroken(Promise.STAGED_CONTENT);
  }

  @Test
  void detectsARefusedRecordAtAProvisionalReader() {
    addWithdrawnEvent(
        createProvisionalEvent(FAILED, "withdrawn", AuditCluster.createRefusedPayload()));
    assertOnlyBroken(Promise.STAGED_CONTENT);
  }

  @Test
  void detectsARecordAfterTheEndMarker() {
    transcript.readerEvents.add(List.of(RECORDS, END, createProvisionalEvent(FAILED, "withdrawn")));
    assertOnlyBroken(Promise.END_MARKER);
  }

  @Test
  void detectsAWriteAfterTheClose() {
    transcript.closedNanos = 1;
    assertOnlyBroken(Promise.CLOSED_REFUSES);
  }

  @Test
  void detectsAStaleRead() {
    transcript.reads.add(new Transcript.Read(0, List.of(), nowNanos));
    assertOnlyBroken(Promise.CURRENT_READS);
  }

  @Test
  void detectsAReaderWithAnotherSequence() {
    transcript.readerEvents.add(
        List.of(
            createEvent("records", Map.of("offset", 0, "records", List.of("a", "withdrawn"))),
            END));
    assertOnlyBroken(Promise.IDENTICAL_SEQUENCE);
  }

  @Test
  void detectsAMissingEndMarker() {
    transcript.readerEvents.add(List.of(RECORDS));
    assertOnlyBroken(Promise.END_MARKER);
  }

  @Test
  void detectsALateWithdrawal() {
    transcript.readerEvents.add(
        List.of(
            createProvisionalEvent(FAILED, "withdrawn"),
            createProvisionalEvent(COMPLETED, "a"),
            createEvent("reset", Map.of()),
            RECORDS,
            END));
    assertOnlyBroken(Promise.WITHDRAWAL_FIRST);
  }

  @Test
  void detectsAWithdrawalAfterTheCommittedRetry() {
    addReaderThatHolds(FAILED);
    assertOnlyBroken(Promise.WITHDRAWAL_FIRST);
  }

  @Test
  void acceptsAHeldLowerTaskOnlyIfItIsConcurrent() {
    addReaderThatHolds(new Attempt("stream", "workflow", 0, 0, 1, "lower"));
    assertOnlyBroken(Promise.WITHDRAWAL_FIRST);
    addExchange(COMPLETED, "open", Map.of("concurrentTasks", List.of(0)), Map.of());
    assertThat(findBrokenPromises("a", "b")).doesNotContain(Promise.WITHDRAWAL_FIRST);
  }

  @Test
  void detectsAListingWithoutAPreparedAttempt() {
    transcript.listings.add(new Transcript.Listing(COMPLETED, 0, List.of()));
    assertOnlyBroken(Promise.CURRENT_LISTINGS);
  }

  @Test
  void detectsAListingWithACommittedAttempt() {
    transcript.listings.add(
        new Transcript.Listing(COMPLETED, nowNanos, List.of(COMPLETED.writer())));
    assertOnlyBroken(Promise.CURRENT_LISTINGS);
  }

  @Test
  void acceptsALateLowerTaskOnlyIfItIsConcurrent() {
    addCompletedAttempt(new Attempt("stream", "workflow", 0, 0, 1, "lower"), "c");
    assertThat(findBrokenPromises("a", "b", "c"))
        .contains(Promise.PRODUCER_ORDER, Promise.SUPERSEDED_REFUSED);
    addExchange(COMPLETED, "open", Map.of("concurrentTasks", List.of(0)), Map.of());
    assertThat(findBrokenPromises("a", "b", "c"))
        .doesNotContain(Promise.PRODUCER_ORDER, Promise.SUPERSEDED_REFUSED);
  }

  @Test
  void detectsAnAttemptAheadOfItsPredecessorInAnotherProducer() {
    Attempt child = new Attempt("stream", "child", 0, 1, 1, "child");
    addCompletedAttempt(child, "c");
    transcript.predecessors.put(COMPLETED, List.of(child));
    assertThat(findBrokenPromises("a", "b", "c")).contains(Promise.CAUSAL_ORDER);
    assertThat(findBrokenPromises("c", "a", "b")).doesNotContain(Promise.CAUSAL_ORDER);
  }

  /** Adds a reader that drops {@code attempt} only after the completed attempt's records. */
  private void addReaderThatHolds(Attempt attempt) {
    Event records =
        createEvent(
            "records",
            Map.of(
                "producer",
                COMPLETED.producer(),
                "epoch",
                COMPLETED.getEpoch(),
                "offset",
                0,
                "records",
                List.of("a", "b")));
    transcript.readerEvents.add(
        List.of(
            createProvisionalEvent(attempt, "withdrawn"),
            records,
            createEvent("reset", Map.of()),
            END));
  }

  private void addWithdrawnEvent(Event event) {
    transcript.readerEvents.add(List.of(event, createEvent("reset", Map.of()), RECORDS, END));
  }

  private void addCompletedAttempt(Attempt attempt, String record) {
    addAppend(attempt, 0, record);
    transcript.completedAttempts.add(attempt);
  }

  private void assertOnlyBroken(Promise promise) {
    assertThat(findBrokenPromises("a", "b")).containsExactly(promise);
  }

  private Set<Promise> findBrokenPromises(String... finalRecords) {
    return TranscriptChecker.findViolations(transcript, List.of(finalRecords)).keySet();
  }

  private void addAppend(Attempt attempt, int sequence, String... records) {
    addExchange(attempt, "append", Map.of("sequence", sequence, "records", records), Map.of());
  }

  private void addExchange(Attempt attempt, String operation, Object request, Object response) {
    transcript.exchanges.add(
        new Transcript.Exchange(
            attempt,
            operation,
            Json.toTree(request),
            Reply.OK,
            Json.toTree(response),
            nowNanos,
            nowNanos + 1));
    nowNanos += 2;
  }

  private static Event createProvisionalEvent(Attempt attempt, String... records) {
    return createEvent(
        "provisional",
        Map.of(
            "producer",
            attempt.producer(),
            "epoch",
            attempt.getEpoch(),
            "sequence",
            0,
            "records",
            records));
  }

  private static Event createEvent(String type, Object data) {
    return new Event(type, Json.toTree(data));
  }
}
