package io.epochstream.testkit.engine;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.HistoryEvent;
import io.epochstream.testkit.history.Payloads;
import io.epochstream.testkit.history.WriterHistory;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Adds a client's attempt commands and their responses to the history, including the outcomes that
 * the client and the resolver deliver for other writers.
 *
 * <p>Appends and rollbacks pass through unrecorded, because the channel merges appends only if they
 * share a callback. Their writers record them.
 */
record RecordingChannel(
    ClusterChannel delegate, History history, ObjLongConsumer<AttemptId> commitListener)
    implements ClusterChannel {
  @Override
  public void send(Request request, Consumer<Response> callback) {
    if (request instanceof Command.Append
        || request instanceof Command.Rollback
        || !(request instanceof Command.AttemptCommand command)) {
      delegate.send(request, callback);
      return;
    }
    long writer = Payloads.parseWriter(command.attempt().writer());
    WriterHistory attempt = history.getWriter(command.attempt().stream(), writer);
    if (command instanceof Command.Open) {
      attempt.add(new HistoryEvent.OpenSent(writer));
    } else if (command instanceof Command.Prepare) {
      attempt.add(new HistoryEvent.PrepareSent(writer));
    }
    delegate.send(
        request,
        response -> {
          attempt.add(createEvent(writer, command, response));
          if (response instanceof Response.Committed committed) {
            commitListener.accept(command.attempt(), committed.offset());
          }
          callback.accept(response);
        });
  }

  private static HistoryEvent.WriterEvent createEvent(
      long writer, Command command, Response response) {
    if (response instanceof Response.Refused refusal) {
      return new HistoryEvent.RequestRefused(
          writer, command.getClass().getSimpleName(), refusal.code());
    }
    if (response instanceof Response.Committed committed) {
      return new HistoryEvent.CommitAcknowledged(
          writer, committed.offset(), committed.recordCount());
    }
    if (command instanceof Command.Open) {
      return new HistoryEvent.OpenAcknowledged(writer);
    }
    return command instanceof Command.Prepare
        ? new HistoryEvent.PrepareAcknowledged(writer)
        : new HistoryEvent.AbortAcknowledged(writer);
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    return delegate.subscribe(stream, provisional, subscriber);
  }

  @Override
  public void close() {
    delegate.close();
  }
}
