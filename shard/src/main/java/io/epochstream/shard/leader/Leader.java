package io.epochstream.shard.leader;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Attempt;
import io.epochstream.core.ContinuationFences;
import io.epochstream.core.Continuations;
import io.epochstream.core.ConversationOrder;
import io.epochstream.core.GenerationCoordinator;
import io.epochstream.core.RecordValidator;
import io.epochstream.core.RequestValidator;
import io.epochstream.core.SeedSources;
import io.epochstream.core.ShardSettings;
import io.epochstream.core.ShardState;
import io.epochstream.core.StreamEffects;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.core.StreamUpdate;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.generation.NameRouter;
import io.epochstream.shard.generation.SeedCopier;
import io.epochstream.shard.generation.SeedWaiters;
import io.epochstream.shard.overload.AdmissionQueue;
import io.epochstream.shard.query.QueryHandler;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.schedule.ScopedExecutor;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.AttemptMemoryLimit;
import io.epochstream.shard.state.AttemptOperation;
import io.epochstream.shard.state.BlockedRequest;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.Operation;
import io.epochstream.shard.state.PendingRequests;
import io.epochstream.shard.state.PendingRequests.Reply;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.state.ShardEntry;
import io.epochstream.shard.state.ShardService;
import io.epochstream.shard.state.SplitEntry;
import io.epochstream.shard.state.StreamOperation;
import io.epochstream.shard.state.Subscriptions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves requests for one term of leadership.
 *
 * <p>A command first runs on the speculative state, which includes every operation in flight, and
 * reaches the log only if it changed that state. Its response is sent once it is applied. Every
 * other response (a refusal, a duplicate's acknowledgement, a query's result) waits for a {@link
 * Proposer#awaitBarrier barrier}, because it may rest on operations that never commit or on a
 * leadership that has already ended.
 */
public final class Leader {
  private final AppliedState state;
  private final ShardContext context;
  private final ReplicaGroup group;
  private final Proposer proposer;
  private final Admission admission;
  private final AdmissionQueue admissionQueue;
  private final PendingRequests pendingRequests;
  private final AttemptListBudget attemptLists = new AttemptListBudget();
  private final ScopedExecutor readExecutor;
  private final ScopedExecutor bulkReadExecutor;
  private final QueryHandler queryHandler;
  private final FeedQueryHandler feedQueryHandler;
  private final ExpiryScheduler expiryScheduler;
  private final LeaderDelayMonitor delayMonitor;
  private final ResolverQueue resolverQueue;
  private final HeldPrepares heldPrepares;
  private final NameRecaller recaller;
  private final SeedWaiters seedWaiters;
  private final RetentionEnforcer retentionEnforcer;

  /** A subset of the attempts that were prepared with {@code close} before a data loss. */
  private final Set<AttemptId> attemptsWithClosedContinuation = new HashSet<>();

  private final IdentityHashMap<Command, ResolverGate.MessageWait> messageWaits =
      new IdentityHashMap<>();

  /** Requests that arrived while {@link #machine} was null. */
  private final List<Runnable> earlyRequests = new ArrayList<>();

  /**
   * Runs commands on the speculative state. It is null until the earlier terms are applied, and
   * once a split is proposed.
   */
  private @Nullable StreamStateMachine machine;

  private @Nullable WallClockRecorder wallClockRecorder;
  private @Nullable FeatureGate featureGate;
  private @Nullable ResolverGate resolverGate;
  private @Nullable GenerationCoordinator coordinator;
  private final StreamLookup streamLookup = this::findSpeculativeState;
  private @Nullable DataLossRecorder dataLossRecorder;
  private @Nullable Offloader offloader;
  private boolean closed;

  public Leader(AppliedState state, ReplicaGroup group) {
    this.state = state;
    this.group = group;
    context = state.context;
    pendingRequests = new PendingRequests(context);
    admission = new Admission(state, group);
    admissionQueue =
        new AdmissionQueue(
            context.loop,
            request -> checkAdmission(request, /* ageNanos= */ 0),
            this::countBackpressure);
    proposer = new Proposer(state, group, this::sendResponses);
    readExecutor = new ScopedExecutor(context.readExecutor);
    bulkReadExecutor = new ScopedExecutor(context.bulkReadExecutor);
    queryHandler = new QueryHandler(state, bulkReadExecutor);
    feedQueryHandler = new FeedQueryHandler(state, bulkReadExecutor);
    resolverQueue = new ResolverQueue(context.loop, state.route.endHash());
    seedWaiters = new SeedWaiters(state);
    heldPrepares = new HeldPrepares(context.loop);
    expiryScheduler = new ExpiryScheduler(state, readExecutor, this::maintainStream);
    recaller = new NameRecaller(state, this);
    retentionEnforcer = new RetentionEnforcer(state, bulkReadExecutor, this::createSender);
    delayMonitor = new LeaderDelayMonitor(state.route.id(), proposer, pendingRequests);
  }

  /** Starts to serve, once all committed entries are applied. */
  public void start() {
    if (closed) {
      return;
    }
    state.clock.setLeading(true);
    expiryScheduler.start();
    ShardState speculativeShard = state.shard.copy();
    ShardSettings settings = context.settings.shardSettings();
    if (!settings.equals(speculativeShard.getSettings())) {
      speculativeShard.setSettings(settings);
      proposer.changeSettings(settings);
    }
    featureGate = new FeatureGate(context, proposer, speculativeShard);
    featureGate.followClusterLevel();
    dataLossRecorder =
        new DataLossRecorder(
            state, proposer, speculativeShard, bulkReadExecutor, this::maintainStream);
    dataLossRecorder.recordRestore(group.getMajorityWallClockMs());
    wallClockRecorder = new WallClockRecorder(state, group, proposer, speculativeShard);
    wallClockRecorder.recordIfDue();
    resolverGate = new ResolverGate(resolverQueue, speculativeShard::getLastAttemptNumber);
    offloader = new Offloader(state, this, proposer, recaller, bulkReadExecutor);
    machine = new StreamStateMachine(speculativeShard, StreamEffects.NONE);
    coordinator = new GenerationCoordinator(speculativeShard, machine);
    earlyRequests.forEach(Runnable::run);
    earlyRequests.clear();
  }

  public void close() {
    closed = true;
    state.clock.setLeading(false);
    readExecutor.close();
    bulkReadExecutor.close();
    queryHandler.close();
    recaller.close();
    retentionEnforcer.close();
    state.cache.discardLeaderState();
    proposer.close();
    pendingRequests.close();
    admissionQueue.close();
    resolverQueue.close();
    heldPrepares.close();
    if (offloader != null) {
      offloader.close();
    }
  }

  public void runTick() {
    resolverQueue.removeOldEntries();
    delayMonitor.runTick(context.loop.nanoTime(), /* serving= */ machine != null);
    if (machine != null) {
      requireNonNull(featureGate).runTick();
      requireNonNull(wallClockRecorder).recordIfDue();
      requireNonNull(dataLossRecorder).runTick();
      expiryScheduler.runTick();
      retentionEnforcer.runTick();
      requireNonNull(offloader).runTick();
    }
  }

  /** Proposes {@code split} as this leader's last entry. Returns false if it does not serve. */
  public boolean proposeSplit(SplitEntry split) {
    if (machine == null) {
      return false;
    }
    machine = null;
    proposer.addFinalEntry(split.encode());
    return true;
  }

  /** Returns false if this leader does not serve. */
  public boolean proposeEmptyEntry() {
    if (machine != null) {
      proposer.addWallClockEntry(ShardEntry.NO_WALL_CLOCK);
    }
    return machine != null;
  }

  public boolean hasUnappliedEntries() {
    return proposer.hasUnappliedEntries();
  }

  public void discardProposals(int count) {
    proposer.discardProposals(count);
  }

  public void commitEntry(long index, byte[] encoded) {
    proposer.commitEntry(index, encoded);
  }

  public void submit(
      Request request,
      @Nullable AttemptHandle handle,
      boolean isValidatedJson,
      RequestContext requestContext,
      Consumer<Response> originalCallback) {
    Consumer<Response> callback =
        isFence(request) ? delayUntilPredecessorLeaseEnds(originalCallback) : originalCallback;
    long ageNanos = requestContext.getAgeNanos(context.loop.nanoTime());
    Response.Refused refusal =
        admissionQueue.hasRequestBefore(request, ageNanos)
            ? AdmissionQueue.REFUSAL
            : checkAdmission(request, ageNanos);
    if (refusal == null) {
      startRequest(request, handle, isValidatedJson, requestContext, callback);
    } else if (refusal.code() != ErrorCode.OVERLOADED
        || !admissionQueue.tryHoldRequest(
            request,
            PendingRequests.estimateBytes(request),
            requestContext,
            () -> startRequest(request, handle, isValidatedJson, requestContext, callback),
            callback)) {
      countBackpressure();
      callback.accept(refusal);
    }
  }

  private Response.@Nullable Refused checkAdmission(Request request, long ageNanos) {
    // A wait for the object store is no queueing delay, and BlockFetcher bounds those requests.
    int coldCount = recaller.getWaitingRequestCount() + queryHandler.getWaitingReadCount();
    return admission.checkRequest(
        request,
        ageNanos,
        pendingRequests.getBytes(),
        pendingRequests.getRequestCount() - coldCount);
  }

  private void countBackpressure() {
    context.counters.addCount(ShardCounters.Counter.BACKPRESSURE_REFUSALS, 1);
  }

  private void startRequest(
      Request request,
      @Nullable AttemptHandle handle,
      boolean isValidatedJson,
      RequestContext requestContext,
      Consumer<Response> originalCallback) {
    Consumer<Response> callback = admission.trackCompletion(request, originalCallback);
    if (machine == null) {
      Reply reply = pendingRequests.trackRequest(request, null, callback);
      earlyRequests.add(() -> dispatchRequest(request, requestContext, reply.untrack()));
    } else if (request instanceof Command command) {
      submitCommand(command, handle, isValidatedJson, requestContext, callback);
    } else {
      dispatchRequest(request, requestContext, callback);
    }
  }

  private static boolean isFence(Request request) {
    return request instanceof Command.Open
        || request instanceof Command.Close
        || request instanceof Command.Delete
        || request instanceof Command.Supersede;
  }

  /**
   * Withholds a fence's acknowledgement while a deposed leader, which lacks the fence, may still
   * log the writes that it refuses. The fence itself and all other responses do not wait.
   */
  private Consumer<Response> delayUntilPredecessorLeaseEnds(Consumer<Response> callback) {
    long leaseNanos = group.getPredecessorLeaseNanos();
    if (leaseNanos == 0) {
      return callback;
    }
    long endNanos = context.loop.nanoTime() + leaseNanos;
    return response -> {
      long remainingNanos = endNanos - context.loop.nanoTime();
      if (remainingNanos <= 0
          || response instanceof Response.Refused
          || response instanceof Response.NotLeader) {
        callback.accept(response);
      } else {
        context.loop.schedule(remainingNanos, () -> callback.accept(response));
      }
    };
  }

  public Cancellable subscribe(
      String name,
      boolean provisional,
      RequestContext requestContext,
      ShardService.Subscriber subscriber) {
    Subscriptions.Subscription subscription =
        state.subscriptions.new Subscription(name, provisional, subscriber);
    CachedStream stream = state.cache.getStream(name, null);
    Reply reply =
        pendingRequests.trackRequest(
            new Query.Describe(name),
            stream,
            response -> {
              if (response instanceof Response.Refused refusal) {
                subscription.endWithRefusal(refusal);
              } else {
                subscription.endWithNotLeader();
              }
            });
    Runnable request =
        () ->
            whenReadable(
                stream,
                requestContext,
                reply,
                () -> {
                  reply.untrack();
                  subscription.start(stream.getState(), state.clock.getTimeMs());
                });
    if (machine == null) {
      earlyRequests.add(request);
    } else {
      request.run();
    }
    return subscription;
  }

  /** Runs the stream's blocked requests, in order, as far as their rows are loaded. */
  public void resumeRequests(CachedStream stream) {
    ArrayDeque<BlockedRequest> blocked = stream.blockedRequests;
    if (blocked == null || closed) {
      return;
    }
    while (!blocked.isEmpty()
        && prepareStream(stream, blocked.element().command(), blocked.element().context())) {
      blocked.remove().action().run();
    }
    if (blocked.isEmpty()) {
      stream.blockedRequests = null;
    }
  }

  /** Answers all blocked requests of {@code stream} with {@code refusal}. */
  void refuseRequests(CachedStream stream, Response refusal) {
    ArrayDeque<BlockedRequest> blocked = stream.blockedRequests;
    if (blocked != null && !closed) {
      stream.blockedRequests = null;
      blocked.forEach(request -> request.reply().send(refusal));
    }
  }

  /**
   * Passes the speculative states to {@code task} once the streams {@code names} are loaded, unless
   * this leader has stopped serving.
   */
  void whenLoaded(List<String> names, Consumer<StreamLookup> task) {
    if (!closed
        && machine != null
        && state.loader.tryRun(
            CachedStream::getState,
            streams -> names.stream().filter(name -> streams.findStream(name) == null).count() == 0,
            () -> whenLoaded(names, task))) {
      proposer.refreshOperationTimeMs();
      task.accept(streamLookup);
    }
  }

  /**
   * Proposes {@code updates} as one group, from a task of {@link #whenLoaded} for their streams.
   */
  void proposeUpdates(List<? extends StreamUpdate> updates) {
    List<GenerationCoordinator.Step> steps = new ArrayList<>();
    for (StreamUpdate update : updates) {
      StreamState speculative = streamLookup.getStream(update.stream());
      long changeCount = speculative.getChangeCount();
      Response unused =
          requireNonNull(machine).execute(update, speculative, proposer.getOperationTimeMs());
      if (speculative.getChangeCount() != changeCount) {
        steps.add(new GenerationCoordinator.Step(update.stream(), update));
      }
    }
    proposeGroup(steps, null, null);
  }

  private void dispatchRequest(
      Request request, RequestContext requestContext, Consumer<Response> callback) {
    if (request instanceof Command command) {
      submitCommand(command, null, /* isValidatedJson= */ false, requestContext, callback);
    } else if (request instanceof Query.AwaitResolverRequests wait) {
      resolverQueue.awaitRequests(wait, callback);
    } else if (request instanceof Query.ReportRunning report) {
      resolverQueue.recordRunning(report);
      callback.accept(new Response.Done());
    } else if (request instanceof Query.NotifyResolver notification) {
      notifyResolver(notification, callback);
    } else if (request instanceof Query.ReadStaged read && queryHandler.isColdRead(read)) {
      Reply reply = pendingRequests.trackRequest(read, null, callback);
      Runnable coldRead =
          () ->
              queryHandler.readColdAttempt(
                  read,
                  reply::send,
                  () -> queryCachedStream(read, requestContext, reply.untrack()));
      if (QueryHandler.startsAttempt(read)) {
        proposer.awaitBarrier(coldRead);
      } else {
        coldRead.run();
      }
    } else if (request instanceof Query.StreamQuery query) {
      queryCachedStream(query, requestContext, callback);
    } else if (request instanceof Query.FeedQuery query) {
      Reply reply = pendingRequests.trackRequest(request, null, callback);
      // The feed starts with the entry that raises the level, which the barrier must cover.
      requireNonNull(featureGate).runTick();
      proposer.awaitBarrier(() -> feedQueryHandler.answerQuery(query, reply::send));
    } else if (request instanceof Query.PreviewRetention preview) {
      Reply reply = pendingRequests.trackRequest(request, null, callback);
      proposer.awaitBarrier(() -> retentionEnforcer.answerPreview(preview, reply::send));
    } else {
      Reply reply = pendingRequests.trackRequest(request, null, callback);
      proposer.awaitBarrier(() -> queryHandler.answerScan((Query.ScanQuery) request, reply::send));
    }
  }

  private void notifyResolver(Query.NotifyResolver query, Consumer<Response> callback) {
    CachedStream stream = state.cache.getStream(query.stream(), null);
    Reply reply = pendingRequests.trackRequest(query, stream, callback);
    whenReadable(
        stream,
        RequestContext.NON_OBSERVING,
        reply,
        () ->
            reply.send(
                requireNonNull(resolverGate)
                    .notifyResolver(query, stream.getState(), state.clock.getTimeMs())));
  }

  private void queryCachedStream(
      Query.StreamQuery query, RequestContext requestContext, Consumer<Response> callback) {
    CachedStream stream = state.cache.getStream(query.stream(), null);
    Reply reply = pendingRequests.trackRequest(query, stream, callback);
    if (machine != null
        && QueryHandler.readsAppliedRecords(query, stream)
        && !expiryScheduler.isMaintenanceDue(
            stream.getState(), requestContext, state.clock.getTimeMs())) {
      answerAfterRenewal(query, requestContext, stream, reply);
    } else {
      whenReadable(
          stream,
          requestContext,
          reply,
          () -> answerAfterSeed(query, requestContext, stream, reply));
    }
  }

  private void answerAfterSeed(
      Query.StreamQuery query, RequestContext requestContext, CachedStream stream, Reply reply) {
    if (stream.getState().getSeedPlan() == null) {
      answerAfterRenewal(query, requestContext, stream, reply);
      return;
    }
    seedWaiters.awaitSeed(
        stream.name,
        createSender(requestContext),
        response -> {
          if (closed) {
            // PendingRequests.close answers the query.
            return;
          }
          if (response instanceof Response.Done) {
            answerAfterRenewal(query, requestContext, stream, reply);
          } else {
            reply.send(response);
          }
        });
  }

  /** Once this leader is closed, the sender drops its requests. */
  private RequestSender createSender(RequestContext requestContext) {
    return (request, onResponse) -> {
      if (!closed) {
        submit(request, null, /* isValidatedJson= */ false, requestContext, onResponse);
      }
    };
  }

  /** Commits the TTL renewal that {@code query} needs first, so that no page waits in memory. */
  private void answerAfterRenewal(
      Query.StreamQuery query, RequestContext requestContext, CachedStream stream, Reply reply) {
    int costBytes = requestContext.getCostBytes(query);
    if (!queryHandler.requiresTtlRenewal(query, stream.getState())) {
      queryHandler.answerQuery(query, costBytes, stream, reply::send);
      return;
    }
    submit(
        new Command.RenewTtl(stream.name),
        null,
        /* isValidatedJson= */ false,
        requestContext,
        renewal -> {
          if (closed) {
            // PendingRequests.close answers the query.
            return;
          }
          if (renewal instanceof Response.Done) {
            queryHandler.answerQuery(query, costBytes, stream, reply::send);
          } else {
            reply.send(renewal);
          }
        });
  }

  private void submitCommand(
      Command command,
      @Nullable AttemptHandle handle,
      boolean isValidatedJson,
      RequestContext requestContext,
      Consumer<Response> callback) {
    if (command instanceof Command.Append append) {
      context.counters.addCount(
          ShardCounters.Counter.RECEIVED_APPENDS, append.records().getRecordCount());
      if (handle != null && tryAppend(append, handle, isValidatedJson, callback)) {
        return;
      }
    }
    CachedStream stream = getStream(command, handle);
    if (stream.blockedRequests == null && prepareStream(stream, command, requestContext)) {
      executeCommand(stream, command, handle, requestContext, callback);
    } else {
      Reply reply = pendingRequests.trackRequest(command, stream, callback);
      blockRequest(
          stream,
          command,
          requestContext,
          reply,
          () -> executeCommand(stream, command, handle, requestContext, reply.untrack()));
    }
  }

  /** Proposes {@code append} without any lookup, if it continues the attempt of {@code handle}. */
  private boolean tryAppend(
      Command.Append append,
      AttemptHandle handle,
      boolean isValidatedJson,
      Consumer<Response> callback) {
    CachedStream stream = handle.findStream(append.attempt());
    if (stream == null
        || stream.blockedRequests != null
        || !handle.tryAppend(
            requireNonNull(machine), append, isValidatedJson, proposer.refreshOperationTimeMs())) {
      return false;
    }
    Operation operation =
        AttemptOperation.of(
            context.operationPool,
            append,
            stream.getHash(),
            handle.getAttempt().getNumber(),
            append.sequence());
    proposeOperation(requireNonNull(operation), stream, append, callback);
    return true;
  }

  private CachedStream getStream(Command command, @Nullable AttemptHandle handle) {
    CachedStream stream =
        handle != null && command instanceof Command.AttemptCommand attemptCommand
            ? handle.findStream(attemptCommand.attempt())
            : null;
    return stream != null ? stream : state.cache.getStream(command.stream(), command);
  }

  /** Runs the stream's due maintenance, and {@code callback} once that is applied. */
  private void maintainStream(String name, Runnable callback) {
    dispatchRequest(
        new Query.Describe(name), ExpiryScheduler.BACKGROUND, response -> callback.run());
  }

  /** Runs {@code action} once the stream's applied state is linearizable. */
  private void whenReadable(
      CachedStream stream, RequestContext requestContext, Reply reply, Runnable action) {
    if (stream.blockedRequests == null && prepareStream(stream, null, requestContext)) {
      proposer.awaitBarrier(action);
    } else {
      blockRequest(stream, null, requestContext, reply, () -> proposer.awaitBarrier(action));
    }
  }

  private void blockRequest(
      CachedStream stream,
      @Nullable Command command,
      RequestContext requestContext,
      Reply reply,
      Runnable action) {
    Response refusal = recaller.reserveWaitingRequest(stream, reply.getRequest(), requestContext);
    if (refusal != null) {
      reply.send(refusal);
      return;
    }
    if (stream.blockedRequests == null) {
      stream.blockedRequests = new ArrayDeque<>(2);
    }
    stream.blockedRequests.add(new BlockedRequest(command, requestContext, reply, action));
  }

  /** Runs due maintenance, and returns whether the rows for {@code command} are in memory. */
  private boolean prepareStream(
      CachedStream stream, @Nullable Command command, RequestContext requestContext) {
    if (stream.state == null || machine == null) {
      return false;
    }
    StreamState speculative = stream.getSpeculativeState();
    if (speculative.isUnused()
        && machine.hasArchivedNames()
        && !recaller.requireLocalName(stream)) {
      return false;
    }
    // executeCommand reuses nowMs, so that no deadline passes between the two.
    long nowMs = proposer.refreshOperationTimeMs();
    if (machine.mayLackCommits(speculative) && !tryRunMaintenance(stream, stream, nowMs)) {
      return false;
    }
    if (expiryScheduler.isMaintenanceDue(speculative, requestContext, nowMs)
        && !tryRunMaintenance(stream, stream, nowMs)) {
      return false;
    }
    return state.cache.requireProducer(stream, speculative, command)
        && (command == null
            || (requireOtherAliases(stream, command)
                && requireRelatedStreams(stream, stream, command)
                && tryMaintainAlias(stream, command, requestContext, nowMs)));
  }

  private boolean requireOtherAliases(CachedStream stream, Command command) {
    StreamState speculative = stream.getSpeculativeState();
    return !ConversationOrder.isInvolved(command, speculative)
        || state.loader.tryRun(
            CachedStream::getSpeculativeState,
            streams -> ConversationOrder.findOtherAliases(speculative, streams) != null,
            () -> resumeRequests(stream));
  }

  /** A command that the alias answers observes its expiry, like a request that is routed to it. */
  private boolean tryMaintainAlias(
      CachedStream stream, Command command, RequestContext requestContext, long nowMs) {
    StreamState speculative = stream.getSpeculativeState();
    StreamState alias =
        command instanceof Command.Create && GenerationCoordinator.isInvolved(command, speculative)
            ? GenerationCoordinator.findComparedAlias(command, speculative, streamLookup)
            : null;
    return alias == null
        || !expiryScheduler.isMaintenanceDue(alias, requestContext, nowMs)
        || tryRunMaintenance(
            requireNonNull(state.cache.findStream(alias.getName())), stream, nowMs);
  }

  /**
   * Returns false if the maintenance has to wait for another stream of the name, whose load then
   * resumes the requests of {@code requester}.
   */
  private boolean tryRunMaintenance(CachedStream stream, CachedStream requester, long nowMs) {
    StreamState speculative = stream.getSpeculativeState();
    if (!GenerationCoordinator.isInvolved(null, speculative)) {
      requireNonNull(machine).runMaintenance(speculative, nowMs);
      proposeOperation(
          new StreamOperation(stream.name, stream.getHash(), null), stream, null, null);
      return true;
    }
    if (!requireRelatedStreams(stream, requester, null)) {
      return false;
    }
    proposeGroup(
        requireNonNull(coordinator).execute(null, speculative, streamLookup, nowMs).steps(),
        null,
        null);
    return true;
  }

  /**
   * Returns whether the other streams that {@code command}, or maintenance if that is null, needs
   * are in memory.
   */
  private boolean requireRelatedStreams(
      CachedStream stream, CachedStream requester, @Nullable Command command) {
    StreamState speculative = stream.getSpeculativeState();
    if (!GenerationCoordinator.isInvolved(command, speculative)) {
      return true;
    }
    // These commands are checked against their producer's fences in the related streams.
    Command fenced =
        (command instanceof Command.Open && speculative.getNext() != null)
                || ContinuationFences.isInvolved(command, speculative)
            ? command
            : null;
    boolean isLoaded =
        state.loader.tryRun(
            related ->
                state.cache.requireProducer(related, related.getSpeculativeState(), fenced)
                    ? related.getSpeculativeState()
                    : null,
            streams -> GenerationCoordinator.loadStreams(command, speculative, streams),
            () -> resumeRequests(requester));
    if (isLoaded) {
      proposeGroup(
          requireNonNull(coordinator)
              .prepareConversation(
                  command, speculative, streamLookup, proposer.getOperationTimeMs()),
          null,
          null);
    }
    return isLoaded;
  }

  private @Nullable StreamState findSpeculativeState(String name) {
    CachedStream stream = state.cache.findStream(name);
    return stream == null || stream.state == null ? null : stream.getSpeculativeState();
  }

  /**
   * Proposes {@code steps} as one group. {@code callback} gets the response of the one with {@code
   * command}.
   */
  @SuppressWarnings("ReferenceEquality")
  private void proposeGroup(
      List<GenerationCoordinator.Step> steps,
      @Nullable Command command,
      @Nullable Consumer<Response> callback) {
    for (int index = 0; index < steps.size(); index++) {
      GenerationCoordinator.Step step = steps.get(index);
      CachedStream stream = requireNonNull(state.cache.findStream(step.stream()));
      Operation operation = new StreamOperation(stream.name, stream.getHash(), step.command());
      operation.groupSize = index == 0 ? steps.size() : 1;
      proposeOperation(
          operation, stream, step.command(), step.command() == command ? callback : null);
    }
  }

  private void executeCommand(
      CachedStream stream,
      Command command,
      @Nullable AttemptHandle handle,
      RequestContext requestContext,
      Consumer<Response> originalCallback) {
    StreamState speculative = stream.getSpeculativeState();
    Response refused = requestContext.findOrderRefusal();
    if (refused == null) {
      refused = requestContext.checkPrecondition(speculative, streamLookup);
    }
    if (refused != null) {
      originalCallback.accept(refused);
      return;
    }
    if (ConversationOrder.isMessage(command, speculative)
        && tryDelayMessage(stream, command, requestContext, originalCallback)) {
      return;
    }
    String seededStream = SeedSources.findBlockingSeed(command, speculative, streamLookup);
    if (seededStream != null) {
      submitAfterSeed(stream, command, seededStream, requestContext, originalCallback);
      return;
    }
    if (command instanceof Command.Commit commit
        && Continuations.isClosedByCommit(commit.attempt(), speculative)
        && !attemptsWithClosedContinuation.contains(commit.attempt())) {
      closeContinuationAndCommit(stream, commit, requestContext, originalCallback);
      return;
    }
    Command forwarded =
        requireNonNull(coordinator).findForwardedCommand(command, speculative, streamLookup);
    if (forwarded != null) {
      submitCommand(
          forwarded, null, /* isValidatedJson= */ false, requestContext, originalCallback);
      return;
    }
    Response overload =
        attemptLists.admitsCommand(command, speculative)
            ? AttemptMemoryLimit.checkCommand(context, stream, command)
            : ResponseSize.BUFFERS_FULL;
    if (overload != null) {
      countBackpressure();
      originalCallback.accept(overload);
      return;
    }
    long changeCount = speculative.getChangeCount();
    Attempt attempt = findAttempt(speculative, command);
    long sequence = attempt == null ? 0 : attempt.getNextSequence();
    List<GenerationCoordinator.Step> group = new ArrayList<>();
    Response response = runCommand(command, speculative, requestContext, group);
    if (heldPrepares.shouldHold(command, response, requestContext)) {
      holdCommand(stream, command, handle, requestContext, originalCallback);
      return;
    }
    requestContext.onExecuted(response);
    Consumer<Response> callback =
        attemptLists.trackResponse(
            response,
            speculative.isContinuation()
                ? keepOpenReply(response, originalCallback)
                : originalCallback);
    if (handle != null && command instanceof Command.AttemptCommand attemptCommand) {
      handle.bind(attemptCommand.attempt(), stream);
    }
    if (response instanceof Response.Refused refusal) {
      countRefusal(refusal.code());
    }
    if (speculative.getChangeCount() != changeCount) {
      if (group.size() > 1) {
        proposeGroup(group, command, callback);
        heldPrepares.onProposed(stream, command);
        return;
      }
      Operation operation =
          attempt == null
              ? null
              : AttemptOperation.of(
                  context.operationPool, command, stream.getHash(), attempt.getNumber(), sequence);
      proposeOperation(
          operation != null
              ? operation
              : new StreamOperation(stream.name, stream.getHash(), command),
          stream,
          command,
          callback);
      heldPrepares.onProposed(stream, command);
      return;
    }
    Reply reply = pendingRequests.trackRequest(command, stream, callback);
    proposer.awaitBarrier(() -> reply.send(response));
  }

  /** Returns true if {@code message} is held or refused, because an answer may precede it. */
  private boolean tryDelayMessage(
      CachedStream stream,
      Command message,
      RequestContext requestContext,
      Consumer<Response> callback) {
    ResolverGate gate = requireNonNull(resolverGate);
    long nowMs = proposer.getOperationTimeMs();
    ResolverGate.MessageWait previous = messageWaits.get(message);
    Response refusal =
        gate.checkMessage(stream.getSpeculativeState(), previous, streamLookup, nowMs);
    if (refusal == null) {
      return false;
    }
    if ((previous != null && nowMs >= previous.deadlineMs())
        || !requestContext.tryDeferSuccessors()) {
      callback.accept(refusal);
      return true;
    }
    Consumer<Response> onResponse = callback;
    if (previous == null) {
      messageWaits.put(message, gate.startMessageWait(nowMs));
      onResponse = callback.andThen(response -> messageWaits.remove(message));
    }
    holdCommand(stream, message, null, requestContext, onResponse);
    return true;
  }

  private void holdCommand(
      CachedStream stream,
      Command command,
      @Nullable AttemptHandle handle,
      RequestContext requestContext,
      Consumer<Response> callback) {
    Reply reply = pendingRequests.trackRequest(command, stream, callback);
    heldPrepares.holdPrepare(
        stream,
        () ->
            submitCommand(
                command, handle, /* isValidatedJson= */ false, requestContext, reply.untrack()));
  }

  /** The copy reads {@code stream}, so {@code command} cannot wait among its blocked requests. */
  private void submitAfterSeed(
      CachedStream stream,
      Command command,
      String seededStream,
      RequestContext requestContext,
      Consumer<Response> callback) {
    if (!requestContext.tryDeferSuccessors()) {
      callback.accept(
          new Response.Refused(
              ErrorCode.NOT_SEEDED,
              "stream \"%s\" is being copied to \"%s\"".formatted(stream.name, seededStream)));
      return;
    }
    Reply reply = pendingRequests.trackRequest(command, stream, callback);
    RequestSender sender = createSender(requestContext);
    Command.Trim forkTrim =
        SeedSources.findForkTrim(
            command, stream.getSpeculativeState(), streamLookup.getStream(seededStream));
    Consumer<Response> onForkReady =
        response -> {
          if (closed) {
            // PendingRequests.close answers the command.
            return;
          }
          if (response instanceof Response.Described || SeedCopier.isDeleted(response)) {
            sender.send(command, reply.untrack());
          } else {
            reply.send(response);
          }
        };
    // A description completes the seed.
    sender.send(
        new Query.Describe(seededStream),
        response -> {
          if (forkTrim != null
              && response instanceof Response.Described fork
              && forkTrim.offset() <= fork.stream().nextOffset()) {
            sender.send(forkTrim, onForkReady);
          } else {
            onForkReady.accept(response);
          }
        });
  }

  /** An applied open lists only its own stream's prepared attempts, not its predecessors'. */
  private static Consumer<Response> keepOpenReply(
      Response speculativeResponse, Consumer<Response> callback) {
    return applied ->
        callback.accept(applied instanceof Response.Opened ? speculativeResponse : applied);
  }

  /**
   * The close comes first, because the commit drops the attempt's close flag. After a failover
   * between the two, the resent commit repeats both.
   */
  private void closeContinuationAndCommit(
      CachedStream stream,
      Command.Commit commit,
      RequestContext requestContext,
      Consumer<Response> callback) {
    // The commit must proceed even if its caller's later commands can pass it.
    boolean unused = requestContext.tryDeferSuccessors();
    Reply reply = pendingRequests.trackRequest(commit, stream, callback);
    RequestSender sender = createSender(requestContext);
    Consumer<Response> onClosed =
        response -> {
          if (closed) {
            // PendingRequests.close answers the commit.
            return;
          }
          if (response instanceof Response.Done) {
            attemptsWithClosedContinuation.add(commit.attempt());
            sender.send(commit, reply.untrack());
          } else {
            reply.send(response);
          }
        };
    new NameRouter(state, sender, onClosed)
        .closeContinuation(
            stream.getSpeculativeState().getInfo(proposer.getOperationTimeMs()),
            StreamStateMachine.REASON_COMPLETED,
            new Response.Done());
  }

  /** Adds to {@code group} the operations of a command that involves several streams. */
  private Response runCommand(
      Command command,
      StreamState speculative,
      RequestContext requestContext,
      List<GenerationCoordinator.Step> group) {
    ResolverGate gate = requireNonNull(resolverGate);
    long nowMs = proposer.getOperationTimeMs();
    Response refusal = requireNonNull(featureGate).checkCommand(command);
    if (refusal == null) {
      refusal = RecordValidator.validate(command, speculative);
    }
    if (refusal == null && context.isNameLimitLowered()) {
      refusal =
          new RequestValidator(context.settings.shardSettings().limits())
              .validateNewNames(command, speculative);
    }
    if (refusal == null) {
      refusal = gate.checkOrder(command, speculative, streamLookup, nowMs);
    }
    if (refusal != null) {
      return refusal;
    }
    Response response;
    if (GenerationCoordinator.isInvolved(command, speculative)) {
      GenerationCoordinator.Result result =
          requireNonNull(coordinator).execute(command, speculative, streamLookup, nowMs);
      response = result.response();
      group.addAll(result.steps());
    } else {
      response = requireNonNull(machine).executeNewCommand(command, speculative, nowMs);
    }
    return response instanceof Response.Refused refused
            && !heldPrepares.shouldHold(command, refused, requestContext)
        ? gate.announceRefusal(command, refused)
        : response;
  }

  private static @Nullable Attempt findAttempt(StreamState stream, Command command) {
    return command instanceof Command.AttemptCommand attemptCommand
        ? stream.findAttempt(attemptCommand.attempt())
        : null;
  }

  private void proposeOperation(
      Operation operation,
      CachedStream stream,
      @Nullable Command command,
      @Nullable Consumer<Response> callback) {
    operation.callback = callback;
    if (operation instanceof StreamOperation) {
      requireNonNull(offloader).recordChange(stream.getHash());
    }
    pendingRequests.startOperation(operation, command, stream);
    proposer.addOperation(operation);
  }

  private void sendResponses(ShardEntry entry) {
    for (Operation operation : entry.operations()) {
      pendingRequests.finishOperation(operation);
      if (operation.callback != null) {
        operation.callback.accept(requireNonNull(operation.response));
      }
    }
  }

  private void countRefusal(ErrorCode code) {
    if (code == ErrorCode.FENCED) {
      context.counters.addCount(ShardCounters.Counter.FENCED_WRITES, 1);
    } else if (code == ErrorCode.OUTCOME_CONFLICT) {
      context.counters.addCount(ShardCounters.Counter.OUTCOME_CONFLICTS, 1);
    }
  }
}
