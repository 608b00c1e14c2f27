package io.epochstream.audit;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.Map;

/** Sends the operations of one attempt, and records each exchange in {@code transcript}. */
record AttemptClient(HttpApi api, Transcript transcript, Attempt attempt, long startedAtMs) {
  AttemptClient(HttpApi api, Transcript transcript, Attempt attempt) {
    this(api, transcript, attempt, System.currentTimeMillis());
  }

  Reply open() {
    return send("open", Map.of("startedAtMs", startedAtMs));
  }

  Reply append(int sequence, List<String> records) {
    return send("append", Map.of("sequence", sequence, "records", records));
  }

  Reply prepare(int recordCount) {
    return send("prepare", Map.of("recordCount", recordCount));
  }

  Reply commit() {
    return send("commit", Map.of());
  }

  Reply abort() {
    return send("abort", Map.of("startedAtMs", startedAtMs));
  }

  /** Opens the attempt and appends {@code records}. Both operations must succeed. */
  AttemptClient stageRecords(String... records) {
    open().requireSuccess();
    append(0, List.of(records)).requireSuccess();
    return this;
  }

  /** Stages {@code records} and prepares the attempt. All operations must succeed. */
  AttemptClient prepareRecords(String... records) {
    stageRecords(records).prepare(records.length).requireSuccess();
    return this;
  }

  Reply send(String operation, Map<String, Object> fields) {
    JsonNode request = Json.toTree(attempt.createBody(fields));
    long sentNanos = System.nanoTime();
    Reply reply = api.send("POST", "/v1/attempts/" + operation, request.toString());
    transcript.exchanges.add(
        new Transcript.Exchange(
            attempt,
            operation,
            request,
            reply.getResult(),
            Json.parse(reply.body()),
            sentNanos,
            System.nanoTime()));
    return reply;
  }
}
