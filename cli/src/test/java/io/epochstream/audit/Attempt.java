package io.epochstream.audit;

import java.util.Comparator;
import java.util.List;

/** The identity of one execution of a task attempt. */
record Attempt(String stream, String producer, int run, int task, int number, String writer) {
  static final Comparator<Attempt> EPOCH_ORDER =
      Comparator.comparingInt(Attempt::run)
          .thenComparingInt(Attempt::task)
          .thenComparingInt(Attempt::number);

  List<Integer> getEpoch() {
    return List.of(run, task, number);
  }

  Attempt withWriter(String otherWriter) {
    return new Attempt(stream, producer, run, task, number, otherWriter);
  }
}
