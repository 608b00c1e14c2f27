package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Epoch;
import java.time.Instant;
import java.util.function.BooleanSupplier;

/**
 * Commits one record to {@code stream} on a fixed schedule, and times its arrival at a committed
 * reader. A latency starts when the task is due, so it includes the open, the prepare and any
 * backlog, and is an upper bound on the visibility latency.
 */
record VisibilityProbe(String stream, VisibilitySamples samples) {
  private static final long INTERVAL_MS = 250;

  /** Closes the stream at the end, and returns the number of committed records. */
  int writeUntil(EpochStreamClient client, BooleanSupplier isStopped) throws InterruptedException {
    long dueAtMs = System.currentTimeMillis() + Math.floorMod(stream.hashCode() * 61L, INTERVAL_MS);
    int task = 0;
    for (; !isStopped.getAsBoolean(); dueAtMs += INTERVAL_MS) {
      Thread.sleep(Math.max(0, dueAtMs - System.currentTimeMillis()));
      prepareTask(client, ++task, Long.toString(dueAtMs)).commit();
    }
    client.getAdmin().closeStream(stream, 0, "closed").join();
    return task;
  }

  /** Returns the number of records before the end marker. */
  int readUntilEnd(EpochStreamClient client) {
    int recordCount = 0;
    try (StreamReader reader = client.openReader(stream)) {
      while (reader.hasNext()) {
        if (reader.next() instanceof TailEvent.Records event) {
          for (byte[] record : event.records().toList()) {
            samples.addSample(
                Long.parseLong(new String(record, UTF_8)), System.currentTimeMillis());
            recordCount++;
          }
        }
      }
    }
    return recordCount;
  }

  private AttemptWriter prepareTask(EpochStreamClient client, int task, String record) {
    AttemptWriter writer = client.openAttempt(stream, new Epoch(0, task, 1), Instant.now());
    writer.append(record);
    writer.prepare();
    return writer;
  }
}
