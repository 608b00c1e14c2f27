package io.epochstream.gateway.session;

import io.epochstream.client.cluster.TailReader;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.WorkingSet;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ShardService;
import org.jspecify.annotations.Nullable;

/** Carries one stream's changes from the local replica to an I/O loop. */
abstract class ReplicaSubscription implements Cancellable, ShardService.Subscriber {
  /** The estimated size of a subscription here and in the replica, without its stream's name. */
  private static final int OVERHEAD_BYTES = 512;

  private final SessionGroup group;
  private final WorkingSet workingSet;

  /** Owned by the I/O loop. */
  private boolean cancelled;

  /** Owned by the shard loop. */
  private @Nullable Cancellable registration;

  /** {@code workingSet} lists what {@link #deliverChange} reads. */
  ReplicaSubscription(SessionGroup group, WorkingSet workingSet) {
    this.workingSet = workingSet;
    this.group = group;
  }

  static int estimateBytes(String stream) {
    return OVERHEAD_BYTES + Character.BYTES * stream.length();
  }

  /** Called on the I/O loop. */
  abstract void deliverChange(StreamChange change);

  /**
   * Called on the I/O loop, once no local replica serves the stream. No change follows.
   *
   * @param refusal null if another replica may serve it
   */
  abstract void onReplicaLost(Response.@Nullable Refused refusal);

  /** Must be called on the I/O loop. */
  final void start(String stream, boolean provisional, @Nullable TailReader reader) {
    RequestContext context =
        reader == null
            ? RequestContext.NON_OBSERVING
            : RequestContext.issuedAt(reader.startNanos());
    long hash = StreamHash.hashName(stream);
    group.budget.addQueuedSubscriptionBytes(estimateBytes(stream));
    group.toShardLoop.execute(
        () -> {
          group.budget.addQueuedSubscriptionBytes(-estimateBytes(stream));
          ShardService replica = group.directory.findReplica(hash);
          if (replica == null) {
            onNotLeader();
          } else {
            registration = replica.subscribe(stream, provisional, context, this);
          }
        });
  }

  /** Must be called on the I/O loop. */
  final boolean isCancelled() {
    return cancelled;
  }

  /** Must be called on the I/O loop. */
  @Override
  public void cancel() {
    cancelled = true;
    group.toShardLoop.execute(
        () -> {
          if (registration != null) {
            registration.cancel();
          }
        });
  }

  @Override
  public void onChange(StreamChange change) {
    group.toIoLoop.execute(new Delivery(change));
  }

  /** One change on its way to the I/O loop. */
  final class Delivery implements Runnable {
    private final StreamChange change;

    private Delivery(StreamChange change) {
      this.change = change;
    }

    /** Reads the first objects that {@link #run} needs; see {@link PrefetchingRunner}. */
    long loadState() {
      long sum = cancelled ? 1 : 0;
      return change instanceof StreamChange.Staged staged
          ? sum
              + staged.epoch().task()
              + staged.records().getArray()[staged.records().getArrayOffset()]
          : sum;
    }

    WorkingSet getWorkingSet() {
      return workingSet;
    }

    @Override
    public void run() {
      if (!cancelled) {
        deliverChange(change);
      }
    }
  }

  @Override
  public void onNotLeader() {
    reportEnd(null);
  }

  @Override
  public void onRefused(Response.Refused refusal) {
    reportEnd(refusal);
  }

  private void reportEnd(Response.@Nullable Refused refusal) {
    group.toIoLoop.execute(
        () -> {
          if (!cancelled) {
            onReplicaLost(refusal);
          }
        });
  }
}
