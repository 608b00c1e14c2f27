package io.epochstream.server.shard;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.ReplicaGroup;
import io.epochstream.replication.ReplicatedStateMachine;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.shard.store.ShardRow;
import io.epochstream.server.shard.store.SnapshotPageReader;
import io.epochstream.server.shard.store.SnapshotPageWriter;
import java.util.ArrayDeque;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * This node's replica of one shard: it applies the shard's log, keeps the result in the store, and
 * serves requests while it leads. After {@link #open}, all calls are on the shard loop. Requests
 * must have passed the request validator.
 */
public final class ShardReplica implements ShardService, ReplicatedStateMachine {
  private final ShardContext context;
  private final ShardRoute route;
  private final ShardClock clock;

  /** Callbacks of {@link #writeCheckpoint} in call order. They outlive a discarded state. */
  private final ArrayDeque<LongConsumer> checkpointCallbacks = new ArrayDeque<>();

  private AppliedState state;
  private long lastIndex;
  private @Nullable ReplicaGroup group;
  private @Nullable Leader leader;

  /** Runs the writes of the snapshot installation in progress, if there is one. */
  private @Nullable ScopedExecutor installExecutor;

  private ShardReplica(ShardContext context, ShardRoute route, ShardRow row) {
    this.context = context;
    this.route = route;
    clock = new ShardClock(context.loop);
    state = new AppliedState(context, route, clock, row, this::resumeAfterLoad);
    lastIndex = row.appliedIndex();
  }

  /** Reads the shard's applied index from the store. Blocks, and may be called on any thread. */
  public static ShardReplica open(ShardContext context, ShardRoute route) {
    return new ShardReplica(context, route, ShardRow.recover(context.store, route));
  }

  /** Starts the replica. Entries passed to {@link #apply} earlier are applied now. */
  public void attach(ReplicaGroup replicaGroup) {
    checkState(group == null, "shard %s is attached already", route.id());
    group = replicaGroup;
    context.addReplica(this);
    if (installExecutor == null) {
      state.start();
    }
  }

  /** Stops the replica, and answers its pending requests. Unwritten changes remain in the log. */
  public void close() {
    context.removeReplica(this);
    replaceState(ShardRow.createInitial());
  }

  public ShardRoute getRoute() {
    return route;
  }

  public boolean isLeader() {
    return leader != null;
  }

  public int getCachedStreamCount() {
    return state.cache.getStreamCount();
  }

  @Override
  public void submit(Request request, Consumer<Response> callback) {
    if (leader == null) {
      callback.accept(new Response.NotLeader(false));
    } else {
      leader.submit(request, callback);
    }
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    if (leader == null) {
      subscriber.onNotLeader();
      return () -> {};
    }
    return leader.subscribe(stream, provisional, subscriber);
  }

  /** Includes entries that wait for cold rows: nothing observes the state without them. */
  @Override
  public long getAppliedIndex() {
    return lastIndex;
  }

  @Override
  public long getApplyBacklogBytes() {
    return state.applier.getBacklogBytes();
  }

  @Override
  public void apply(long index, byte[] entry) {
    if (installExecutor != null) {
      restartFromEmptyState();
    }
    checkArgument(
        index > lastIndex, "shard %s got index %s after index %s", route.id(), index, lastIndex);
    lastIndex = index;
    if (leader != null && entry.length > 0) {
      leader.commitEntry(index, entry);
    } else {
      state.applier.addEntry(index, entry, null);
    }
    state.applier.applyEntries();
  }

  @Override
  public void onLeadershipGained() {
    checkState(leader == null, "shard %s leads already", route.id());
    leader = new Leader(state, requireNonNull(group, "the replica is not attached"));
    state.applier.whenApplied(leader::start);
  }

  @Override
  public void onLeadershipLost() {
    Leader formerLeader = leader;
    leader = null;
    if (formerLeader != null) {
      formerLeader.close();
    }
  }

  /** Passes 0 to {@code callback} if the state is discarded first. */
  @Override
  public void writeCheckpoint(LongConsumer callback) {
    AppliedState checkpointState = state;
    long index = lastIndex;
    checkpointCallbacks.add(callback);
    checkpointState.applier.whenApplied(
        () ->
            checkpointState.writer.writeAppliedState(
                () -> checkpointCallbacks.remove().accept(index)));
  }

  @Override
  public void openSnapshot(Consumer<SnapshotReader> callback) {
    writeCheckpoint(
        index ->
            context.writeExecutor.submit(
                () -> new SnapshotPageReader(context.store, route),
                pages -> callback.accept(new PinnedSnapshot(pages, context.readExecutor))));
  }

  @Override
  public SnapshotInstaller installSnapshot() {
    discardStoredState(() -> {});
    ScopedExecutor executor = new ScopedExecutor(context.writeExecutor);
    installExecutor = executor;
    SnapshotPageWriter pages = new SnapshotPageWriter(context.store, route);
    return new SnapshotInstaller() {
      @Override
      public void writePage(byte[] page, Runnable callback) {
        executor.submit(() -> pages.writePage(page), rowCount -> callback.run());
      }

      @Override
      public void finish(long index, Runnable callback) {
        executor.submit(
            () -> pages.finish(index),
            row -> {
              replaceState(row);
              state.start();
              callback.run();
            });
      }
    };
  }

  void runTick() {
    state.writer.runTick();
    state.cache.runTick();
    if (leader != null) {
      leader.runTick();
    }
  }

  private void resumeAfterLoad(CachedStream stream) {
    if (stream.applierPinCount > 0) {
      state.applier.applyEntries();
    }
    if (leader != null) {
      leader.resumeRequests(stream);
    }
  }

  /** Abandons the installation, because the group replays its log from the start instead. */
  private void restartFromEmptyState() {
    discardStoredState(() -> state.start());
  }

  /** Runs {@code callback} once the store is empty, unless the state is replaced again first. */
  private void discardStoredState(Runnable callback) {
    replaceState(ShardRow.createInitial());
    AppliedState emptyState = state;
    context.writeExecutor.submit(
        Executors.callable(() -> ShardRow.discardShard(context.store, route), true),
        result -> {
          if (state == emptyState) {
            callback.run();
          }
        });
  }

  /** Switches to a state that is not started yet. */
  private void replaceState(ShardRow row) {
    onLeadershipLost();
    if (installExecutor != null) {
      installExecutor.close();
      installExecutor = null;
    }
    state.close();
    state = new AppliedState(context, route, clock, row, this::resumeAfterLoad);
    lastIndex = row.appliedIndex();
    for (LongConsumer callback : checkpointCallbacks) {
      context.loop.execute(() -> callback.accept(0));
    }
    checkpointCallbacks.clear();
  }
}
