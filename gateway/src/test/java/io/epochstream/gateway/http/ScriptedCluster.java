package io.epochstream.gateway.http;

import io.epochstream.client.cluster.BindingGuard;
import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testsupport.ManualLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** A cluster channel that a test answers, and a loop whose tasks and clock that test advances. */
public final class ScriptedCluster extends ManualLoop implements ClusterChannel {
  final ArrayDeque<Consumer<Response>> callbacks = new ArrayDeque<>();
  final List<Request> requests = new ArrayList<>();
  final List<Caller> callers = new ArrayList<>();
  final List<Subscriber> subscribers = new ArrayList<>();
  Consumer<Request> requestListener = request -> {};

  void sendResponse(Response response) {
    callbacks.remove().accept(response);
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    requests.add(request);
    callbacks.add(callback);
    requestListener.accept(request);
  }

  @Override
  public void send(Request request, Caller caller, Consumer<Response> callback) {
    // The order key of an HTTP request is its exchange, which this list must not retain.
    callers.add(caller.withOrderKey(this).withGuard(BindingGuard.NONE));
    send(request, callback);
  }

  @Override
  public Caller createCaller() {
    return Caller.issuedAt(nanoTime());
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    subscribers.add(subscriber);
    return () -> subscribers.remove(subscriber);
  }

  /** Every shard has ten hashes. */
  @Override
  public OptionalLong findShardEnd(long hash) {
    return OptionalLong.of(hash - hash % 10 + 10);
  }

  @Override
  public void close() {
    subscribers.clear();
  }
}
