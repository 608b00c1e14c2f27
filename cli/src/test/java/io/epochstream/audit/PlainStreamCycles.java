package io.epochstream.audit;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Throwables;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.client.UnavailableException;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Creates, fills, closes, trims and deletes one name repeatedly, with commands that name no
 * incarnation. Each command uses a random Java client, whose cached incarnation is usually stale.
 * Every incarnation has the same producer and sequences, so only the incarnation fence can refuse a
 * delayed copy.
 */
final class PlainStreamCycles {
  private static final String CONTENT_TYPE = "application/json";

  private final JavaWorkers workers;
  private final HttpApi api;
  private final String stream;
  private final Random random;

  PlainStreamCycles(JavaWorkers workers, HttpApi api, String stream) {
    this.workers = workers;
    this.api = api;
    this.stream = stream;
    this.random = new Random(stream.hashCode());
  }

  /** Returns the number of checked incarnations. */
  int runUntil(BooleanSupplier isStopped) throws InterruptedException {
    int cycleCount = 0;
    while (!isStopped.getAsBoolean()) {
      runCycle(cycleCount++);
      Thread.sleep(random.nextInt(100));
      assertThat(api.describeStream(stream).getResult())
          .as("the deleted stream %s", stream)
          .isEqualTo("404 STREAM_NOT_FOUND");
    }
    return cycleCount;
  }

  private void runCycle(int cycle) {
    PlainIncarnation incarnation = new PlainIncarnation();
    String firstRecord = cycle + " created";
    sendUntilDefinite(
        new Command.Create(stream, CONTENT_TYPE, Expiry.NEVER, toBatch(firstRecord), false));
    incarnation.addAcknowledged(firstRecord);
    for (int sequence = 0, count = 1 + random.nextInt(6); sequence < count; sequence++) {
      String record = cycle + " with producer " + sequence;
      sendUntilDefinite(createAppend(record, new PlainProducer("producer", 0, sequence)));
      incarnation.addAcknowledged(record);
      appendOnce(cycle + " without producer " + sequence, incarnation);
    }
    sendUntilDefinite(new Command.Close(stream, 0, "cycle " + cycle));
    incarnation.checkContent(api.readRecords(stream));
    assertThat(api.describeStream(stream).getField("endReason").asText())
        .isEqualTo("cycle " + cycle);
    sendUntilDefinite(new Command.Trim(stream, 0, 1));
    assertThat(api.describeStream(stream).getField("firstOffset").asInt()).isEqualTo(1);
    deleteStream();
  }

  private void appendOnce(String record, PlainIncarnation incarnation) {
    if (trySend(createAppend(record, null))) {
      incarnation.addAcknowledged(record);
    } else {
      incarnation.addUncertain(record);
    }
  }

  /** Only a resend after {@code UNAVAILABLE} may find the stream already deleted. */
  private void deleteStream() {
    Command delete = new Command.Delete(stream, 0);
    if (!trySend(delete)) {
      try {
        sendUntilDefinite(delete);
      } catch (StreamNotFoundException expected) {
        // An earlier request has taken effect.
      }
    }
  }

  private Command createAppend(String record, @Nullable PlainProducer producer) {
    return new Command.PlainAppend(stream, CONTENT_TYPE, toBatch(record), false, null, producer);
  }

  private static RecordBatch toBatch(String record) {
    return RecordBatch.ofStrings('"' + record + '"');
  }

  private void sendUntilDefinite(Command command) {
    await(command.toString())
        .atMost(HttpApi.TIMEOUT)
        .pollDelay(Duration.ZERO)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .until(() -> trySend(command));
  }

  /** Returns false if the outcome is unknown. A definite refusal is thrown. */
  private boolean trySend(Command command) {
    try {
      workers.chooseClient(random).getAdmin().sendRequest(command, Response.class).join();
      return true;
    } catch (CompletionException e) {
      if (e.getCause() instanceof UnavailableException) {
        return false;
      }
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }
}
