package io.epochstream.bench.backend.kafka;

import static java.util.Objects.requireNonNull;

import io.epochstream.bench.backend.PeerChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.history.History;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** Maps the attempt protocol to Kafka, for the streams of one event loop. */
final class KafkaChannel extends PeerChannel {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final EventLoop loop;
  private final KafkaClients clients;
  private final BiFunction<KafkaStream, Epoch, KafkaAttempt> attemptFactory;
  private final Map<String, KafkaStream> streams = new HashMap<>();
  private final Map<String, KafkaAttempt> attemptsByWriter = new HashMap<>();

  KafkaChannel(EventLoop loop, KafkaClients clients) {
    super(loop);
    this.loop = loop;
    this.clients = clients;
    attemptFactory = clients.createAttemptFactory(loop);
  }

  KafkaStream getStream(String name) {
    return streams.computeIfAbsent(name, unused -> clients.registerStream(loop, name));
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    if (request instanceof Command.Append append) {
      getAttempt(append).appendRecords(append.records(), callback);
    } else if (request instanceof Command.Open open) {
      attemptsByWriter.put(
          open.attempt().writer(),
          attemptFactory.apply(getStream(open.stream()), open.attempt().epoch()));
      loop.execute(() -> callback.accept(OPENED));
    } else if (request instanceof Command.Prepare prepare) {
      getAttempt(prepare).prepareAttempt(() -> callback.accept(DONE));
    } else if (request instanceof Command.Commit commit) {
      getAttempt(commit).commitAttempt(callback);
      attemptsByWriter.remove(commit.attempt().writer());
    } else if (request instanceof Command.Abort abort) {
      getAttempt(abort).cancelAttempt();
      attemptsByWriter.remove(abort.attempt().writer());
      loop.execute(() -> callback.accept(DONE));
    } else {
      super.send(request, callback);
    }
  }

  private KafkaAttempt getAttempt(Command.AttemptCommand command) {
    return requireNonNull(attemptsByWriter.get(command.attempt().writer()));
  }

  /** Checks every stream once the consumers have reached its tail, or at {@code deadlineNanos}. */
  void readBack(History history, long deadlineNanos, Runnable onDone) {
    if (loop.nanoTime() - deadlineNanos < 0
        && !streams.values().stream().allMatch(KafkaStream::isConsumed)) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> readBack(history, deadlineNanos, onDone));
      return;
    }
    streams.values().forEach(stream -> stream.checkConsumedCommits(history));
    onDone.run();
  }
}
