package io.epochstream.testkit.simulation;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** Reports the requests and subscriptions of one channel to the cluster's {@link WaitChecker}. */
record TimedChannel(SimulatedCluster cluster, SimulatedProcess process, ClusterChannel delegate)
    implements ClusterChannel {
  @Override
  public void send(Request request, Consumer<Response> callback) {
    delegate.send(request, timeRequest(request, callback));
  }

  @Override
  public void send(Request request, Caller caller, Consumer<Response> callback) {
    delegate.send(request, caller, timeRequest(request, callback));
  }

  @Override
  public Caller createCaller() {
    return delegate.createCaller();
  }

  @Override
  public OptionalLong findShardEnd(long hash) {
    return delegate.findShardEnd(hash);
  }

  @Override
  public void flush() {
    delegate.flush();
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    return cluster.tails.timeSubscription(
        process, stream, subscriber, timed -> delegate.subscribe(stream, provisional, timed));
  }

  @Override
  public Cancellable resubscribe(
      String stream, boolean provisional, Subscriber subscriber, long waitNanos) {
    return cluster.tails.timeSubscription(
        process,
        stream,
        subscriber,
        timed -> delegate.resubscribe(stream, provisional, timed, waitNanos));
  }

  @Override
  public void close() {
    delegate.close();
  }

  private Consumer<Response> timeRequest(Request request, Consumer<Response> callback) {
    Cancellable wait = cluster.waits.startWait(process, request.getRoutingHash(), request);
    return response -> {
      wait.cancel();
      if (request instanceof Command.Commit commit
          && response instanceof Response.Committed committed) {
        cluster.tails.recordCommit(commit.stream(), committed.offset() + committed.recordCount());
      }
      callback.accept(response);
    };
  }
}
