package io.epochstream.audit;

import io.epochstream.client.Outcome;
import io.epochstream.client.UnavailableException;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/**
 * A producer whose attempts stream many small records, and end with a burst of large ones and an
 * immediate commit. Provisional readers therefore often hold only a prefix when the commit arrives.
 */
record LongAttempts(JavaWorkers workers, Transcript transcript, String stream) {
  private static final int SMALL_RECORD_COUNT = 80;
  private static final int MAX_LARGE_RECORD_COUNT = 40;
  private static final String LARGE_PADDING = "x".repeat(20_000);

  /** Returns the number of completed tasks. */
  int runUntil(BooleanSupplier isStopped) throws InterruptedException {
    Random random = new Random(stream.hashCode());
    int task = 1;
    for (int number = 1; !isStopped.getAsBoolean(); number++) {
      Attempt attempt = new Attempt(stream, "long", 0, task, number, UUID.randomUUID().toString());
      JavaAttempt writer =
          new JavaAttempt(workers.chooseClient(random), transcript, attempt, List.of());
      if (tryPrepare(writer, random) && random.nextInt(4) != 0) {
        workers.recordOutcome(attempt, Outcome.COMPLETED);
        transcript.completedAttempts.add(attempt);
        JavaWorkflow.sendOutcome(writer::commit);
        task++;
      } else {
        workers.recordOutcome(attempt, Outcome.FAILED);
      }
    }
    return task - 1;
  }

  private static boolean tryPrepare(JavaAttempt writer, Random random) throws InterruptedException {
    int recordCount = SMALL_RECORD_COUNT + 1 + random.nextInt(MAX_LARGE_RECORD_COUNT);
    try {
      for (int sequence = 0; sequence < recordCount; sequence++) {
        if (sequence == SMALL_RECORD_COUNT) {
          writer.flush();
          Thread.sleep(150);
        }
        String padding = sequence < SMALL_RECORD_COUNT ? "" : LARGE_PADDING;
        writer.appendRecord("%s #%d %s".formatted(writer.getAttempt().writer(), sequence, padding));
      }
      writer.prepare();
      return true;
    } catch (UnavailableException e) {
      return false;
    }
  }
}
