package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.query.QueryHandler;
import io.epochstream.shard.schedule.ScopedExecutor;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardService;
import io.epochstream.shard.state.Subscriptions;
import io.epochstream.shard.state.TailReports;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Serves subscriptions and stream queries while the replica does not lead.
 *
 * <p>A request waits for the leader's {@link ReplicaGroup#awaitReadIndex read index}, so its answer
 * is as linearizable as the leader's. Whatever this replica cannot answer promptly gets {@link
 * Response.NotLeader}, and the caller turns to the leader.
 */
final class FollowerReads {
  /** A request that has not started after this many ticks goes to the leader. */
  private static final int REQUEST_TIMEOUT_TICKS = 3;

  private static final long MAX_STALE_TICKS =
      ShardService.STALE_FOLLOWER_TIMEOUT.toMillis() / ShardContext.TICK_MS;

  private static final int MAX_REQUEST_COUNT = 1 << 16;
  private static final Response NOT_LEADER = new Response.NotLeader(false);

  private final AppliedState state;
  private final ReplicaGroup group;
  private final LogGate logGate;
  private final ScopedExecutor bulkReadExecutor;
  private final QueryHandler queryHandler;

  /** The requests that wait for the read index or for their stream, oldest first. */
  private final Set<PendingRead> waitingReads = new LinkedHashSet<>();

  private final Set<PendingRead> runningReads = new LinkedHashSet<>();

  /** The waiting requests that only lack their stream's rows. */
  private final ListMultimap<CachedStream, PendingRead> readsByLoadingStream =
      ArrayListMultimap.create();

  private long tickCount;
  private int staleTickCount;

  /** A request that has no answer yet. */
  private abstract class PendingRead {
    final long startTick = tickCount;

    PendingRead() {
      waitingReads.add(this);
    }

    /** Starts this waiting request, whose entries are applied, unless it lacks rows. */
    abstract void start();

    abstract void sendNotLeader();

    final void markRunning() {
      waitingReads.remove(this);
      runningReads.add(this);
    }

    void finish() {
      checkState(waitingReads.remove(this) || runningReads.remove(this), "a read finished twice");
    }

    final void refuse() {
      finish();
      sendNotLeader();
    }
  }

  /** A request that keeps its stream in memory until it is finished. */
  private abstract class CachedRead extends PendingRead {
    final CachedStream stream;

    CachedRead(String streamName) {
      stream = state.cache.getStream(streamName, null);
      stream.pinCount++;
    }

    /** Answers from the applied state, and calls {@link #finish} now or later. */
    abstract void run();

    @Override
    final void start() {
      StreamState loaded = stream.state;
      if (loaded == null) {
        readsByLoadingStream.put(stream, this);
      } else if (loaded.getNextDeadlineMs() <= state.clock.getTimeMs()
          || state.shard.mayLackCommits(loaded)) {
        // Only the leader can run the maintenance that is due.
        refuse();
      } else if (loaded.isUnused() && state.shard.hasArchivedNames()) {
        runUnlessArchived();
      } else {
        markRunning();
        run();
      }
    }

    /** Only the leader can recall an archived name. */
    private void runUnlessArchived() {
      state.loader.runWhenLoaded(
          streams -> {
            if (streams.findStream(stream.name) == null) {
              return false;
            }
            if (!stream.getState().isUnused()) {
              startRead(this);
            } else if (waitingReads.contains(this)) {
              markRunning();
              run();
            }
            return true;
          },
          () -> {
            if (waitingReads.contains(this)) {
              refuse();
            }
          });
    }

    @Override
    final void finish() {
      super.finish();
      stream.pinCount--;
    }
  }

  /** A read of one attempt that bypasses the stream cache. */
  private final class ColdRead extends PendingRead {
    private final Query.ReadStaged query;
    private final Consumer<Response> callback;

    ColdRead(Query.ReadStaged query, Consumer<Response> callback) {
      this.query = query;
      this.callback = callback;
    }

    @Override
    void start() {
      markRunning();
      queryHandler.readColdAttempt(
          query,
          response -> {
            finish();
            callback.accept(response);
          },
          () -> {
            finish();
            if (acceptsRequests()) {
              queryCachedStream(query, callback);
            } else {
              sendNotLeader();
            }
          });
    }

    @Override
    void sendNotLeader() {
      callback.accept(NOT_LEADER);
    }
  }

  FollowerReads(AppliedState state, ReplicaGroup group, LogGate logGate) {
    this.state = state;
    this.group = group;
    this.logGate = logGate;
    bulkReadExecutor = new ScopedExecutor(state.context.bulkReadExecutor);
    queryHandler = new QueryHandler(state, bulkReadExecutor);
  }

  boolean acceptsRequests() {
    return waitingReads.size() + runningReads.size() < MAX_REQUEST_COUNT
        && group.isCurrentFollower()
        && !state.context.precedesRestore(state.shard);
  }

  void submitQuery(Query.StreamQuery query, Consumer<Response> callback) {
    if (query instanceof Query.ReadStaged read && queryHandler.isColdRead(read)) {
      ColdRead coldRead = new ColdRead(read, callback);
      if (QueryHandler.startsAttempt(read)) {
        awaitReadIndex(coldRead);
      } else {
        startRead(coldRead);
      }
    } else {
      queryCachedStream(query, callback);
    }
  }

  private void queryCachedStream(Query.StreamQuery query, Consumer<Response> callback) {
    CachedRead read =
        new CachedRead(query.stream()) {
          @Override
          void run() {
            if (queryHandler.requiresTtlRenewal(query, stream.getState())
                || stream.getState().getSeedPlan() != null) {
              // Only the leader can log the renewal, or the rest of the seed.
              refuse();
              return;
            }
            queryHandler.answerQuery(
                query,
                WireProtocol.getCostBytes(query),
                stream,
                response -> {
                  finish();
                  callback.accept(response);
                });
          }

          @Override
          void sendNotLeader() {
            callback.accept(NOT_LEADER);
          }
        };
    if (QueryHandler.readsAppliedRecords(query, read.stream)) {
      startRead(read);
    } else {
      awaitReadIndex(read);
    }
  }

  Cancellable subscribe(String name, boolean provisional, ShardService.Subscriber subscriber) {
    Subscriptions.Subscription subscription =
        state.subscriptions.new Subscription(name, provisional, subscriber);
    awaitReadIndex(
        new CachedRead(name) {
          @Override
          void run() {
            finish();
            subscription.start(stream.getState(), state.clock.getTimeMs());
          }

          @Override
          void sendNotLeader() {
            subscription.endWithNotLeader();
          }
        });
    return subscription;
  }

  void resumeRequests(CachedStream stream) {
    if (!readsByLoadingStream.isEmpty()) {
      readsByLoadingStream.removeAll(stream).forEach(this::startRead);
    }
  }

  void runTick() {
    tickCount++;
    while (!waitingReads.isEmpty()
        && tickCount - waitingReads.iterator().next().startTick > REQUEST_TIMEOUT_TICKS) {
      waitingReads.iterator().next().refuse();
    }
    if (tickCount % TailReports.REPORT_INTERVAL_TICKS == 0 && !state.subscriptions.isEmpty()) {
      state.context.backgroundTasks.execute(
          () ->
              group.sendReportToLeader(
                  TailReports.encodeReport(state.subscriptions.listStreams())));
    }
    staleTickCount = group.isCurrentFollower() ? 0 : staleTickCount + 1;
    if (staleTickCount >= MAX_STALE_TICKS) {
      state.subscriptions.endAllWithNotLeader();
    }
  }

  /** Refuses the unfinished requests. Subscriptions that have started continue. */
  void close() {
    bulkReadExecutor.close();
    queryHandler.close();
    List.copyOf(waitingReads).forEach(PendingRead::refuse);
    List.copyOf(runningReads).forEach(PendingRead::refuse);
  }

  private void awaitReadIndex(PendingRead read) {
    group.awaitReadIndex(
        () -> logGate.addTask(() -> state.applier.whenApplied(() -> startRead(read))));
  }

  private void startRead(PendingRead read) {
    if (waitingReads.contains(read)) {
      read.start();
    }
  }
}
