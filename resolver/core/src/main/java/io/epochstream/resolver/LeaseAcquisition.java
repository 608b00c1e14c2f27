package io.epochstream.resolver;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Waits until it has acquired one of several leases. A lease is an empty stream with a TTL, and its
 * holder is the client that created it.
 *
 * <p>A waiting client sends no request. It holds a subscription to each lease, which reports its
 * expiry but not its renewals. Each client then waits for a random delay, whose density rises
 * exponentially so that one of thousands is well ahead of the next. The others see its lease, and
 * send nothing.
 */
final class LeaseAcquisition {
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);
  private static final double MAX_CONTENDER_COUNT = 10_000;

  private enum LeaseState {
    UNKNOWN,
    VACANT,
    HELD
  }

  private final AsyncClient client;
  private final EventLoop loop;
  private final BooleanSupplier stopCondition;
  private final List<LeaseWatcher> watchers = new ArrayList<>();
  private final CompletableFuture<StreamInfo> result = new CompletableFuture<>();
  private @Nullable Cancellable delay;
  private boolean createPending;

  private final class LeaseWatcher implements ClusterChannel.Subscriber {
    private final String name;
    private final Cancellable subscription;
    private LeaseState state = LeaseState.UNKNOWN;

    LeaseWatcher(String name) {
      this.name = name;
      subscription = client.getChannel().subscribe(name, /* provisional= */ false, this);
    }

    @Override
    public void onChange(StreamChange change) {
      if (change instanceof StreamChange.Snapshot snapshot) {
        state = snapshot.stream() == null ? LeaseState.VACANT : LeaseState.HELD;
        updateDelay();
      }
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      result.completeExceptionally(EpochStreamException.fromRefusal(refusal));
    }
  }

  private LeaseAcquisition(AsyncClient client, BooleanSupplier stopCondition) {
    this.client = client;
    this.stopCondition = stopCondition;
    this.loop = client.getLoop();
  }

  /**
   * Returns the acquired lease. Once {@code stopCondition} holds, the next vacancy cancels the
   * future.
   */
  static CompletableFuture<StreamInfo> acquireLease(
      AsyncClient client, List<String> names, BooleanSupplier stopCondition) {
    LeaseAcquisition acquisition = new LeaseAcquisition(client, stopCondition);
    names.forEach(name -> acquisition.watchers.add(acquisition.new LeaseWatcher(name)));
    var unused = acquisition.result.whenComplete((lease, error) -> acquisition.cancelWatchers());
    return acquisition.result;
  }

  private List<LeaseWatcher> listWatchers(LeaseState state) {
    return watchers.stream().filter(watcher -> watcher.state == state).toList();
  }

  private void updateDelay() {
    if (listWatchers(LeaseState.VACANT).isEmpty()) {
      cancelDelay();
    } else if (delay == null && !createPending) {
      double fraction =
          Math.log1p(loop.getRandom().nextDouble() * MAX_CONTENDER_COUNT)
              / Math.log1p(MAX_CONTENDER_COUNT);
      delay = loop.schedule(Math.round(fraction * MAX_DELAY_NANOS), this::createLease);
    }
  }

  private void createLease() {
    delay = null;
    if (stopCondition.getAsBoolean()) {
      result.cancel(false);
      return;
    }
    createPending = true;
    List<LeaseWatcher> vacant = listWatchers(LeaseState.VACANT);
    String name = vacant.get(loop.getRandom().nextInt(vacant.size())).name;
    Expiry expiry = new Expiry(ResolverMembership.LEASE_TTL_MS, Expiry.UNSET);
    client.send(
        new Command.Create(name, "text/plain", expiry, RecordBatch.EMPTY, /* close= */ false),
        this::handleCreateResponse);
  }

  private void handleCreateResponse(Response response) {
    createPending = false;
    if (response instanceof Response.Refused refusal) {
      result.completeExceptionally(EpochStreamException.fromRefusal(refusal));
    } else if (response instanceof Response.Written written && !written.duplicate()) {
      result.complete(written.stream());
    } else {
      updateDelay();
    }
  }

  private void cancelDelay() {
    if (delay != null) {
      delay.cancel();
      delay = null;
    }
  }

  private void cancelWatchers() {
    cancelDelay();
    watchers.forEach(watcher -> watcher.subscription.cancel());
    watchers.clear();
  }
}
