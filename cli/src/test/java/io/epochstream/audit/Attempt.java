package io.epochstream.audit;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The identity of one execution of a task attempt. */
record Attempt(String stream, String producer, int run, int task, int number, String writer) {
  static final Comparator<Attempt> EPOCH_ORDER =
      Comparator.comparingInt(Attempt::run)
          .thenComparingInt(Attempt::task)
          .thenComparingInt(Attempt::number);

  List<Integer> getEpoch() {
    return List.of(run, task, number);
  }

  /** Returns a key that all attempts of this task share. */
  List<?> getTaskKey() {
    return List.of(producer, run, task);
  }

  Attempt withNumber(int otherNumber) {
    return new Attempt(stream, producer, run, task, otherNumber, writer);
  }

  Attempt withWriter(String otherWriter) {
    return new Attempt(stream, producer, run, task, number, otherWriter);
  }

  /** Returns the body of a request for this attempt, with {@code fields}. */
  Map<String, Object> createBody(Map<String, Object> fields) {
    Map<String, Object> body = new LinkedHashMap<>();
    body.put("stream", stream);
    body.put("producer", producer);
    body.put("epoch", getEpoch());
    body.put("writer", writer);
    body.putAll(fields);
    return body;
  }
}
