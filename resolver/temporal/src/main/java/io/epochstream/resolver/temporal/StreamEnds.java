package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.Cluster.awaitResult;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.protobuf.util.Timestamps;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.CompletionStamp;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunEnd;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Finds out whether a stream has ended. On the way it seeds the forks that have not written, so
 * that their predecessors end too. Thread-safe. Calls block.
 */
final class StreamEnds {
  /** The reason of a stream whose last run Temporal has deleted, or whose output may be missing. */
  private static final String REASON_UNKNOWN = "unknown";

  /** The reason of an empty stream that replaces one whose tombstone was purged. */
  private static final String REASON_DELETED = "deleted";

  private static final String REASON_DISCARDED = "discarded";

  /** A stream that was deleted within this time has a tombstone, with any usable grace period. */
  private static final Duration MIN_TOMBSTONE_LIFETIME = Duration.ofHours(1);

  /** No listing shows when the discarded children in a side generation have ended. */
  private static final Duration SIDE_GENERATION_IDLE_TIME = Duration.ofDays(1);

  /** What a released TypeScript worker stamped if the attempt wrote nothing. */
  private static final String NO_WRITER = "none";

  /** The identity with which Temporal's server terminates the current run at a reset. */
  private static final String RESETTER_IDENTITY = "history-resetter";

  private static final Duration MAX_LISTING_LAG = Duration.ofMinutes(2);
  private static final int MAX_CACHED_STREAMS = 20_000;

  private final Cluster cluster;
  private final RunHistories histories;
  private final TemporalNamespace temporal;
  private final Generations generations;

  /** The latest known run of each stream's execution, from which a search continues. */
  private final Cache<String, Run> latestRuns =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_STREAMS).build();

  StreamEnds(Cluster cluster, RunHistories histories, Generations generations) {
    this.cluster = cluster;
    this.histories = histories;
    this.temporal = histories.getNamespace();
    this.generations = generations;
  }

  /**
   * Returns the reason with which to close {@code stream}, if its execution has ended.
   *
   * @param knownRun a run that wrote to the stream as its owner. It may have expired
   * @param namespaceId that of the stream's reference
   */
  Optional<String> findEndReason(String stream, Run knownRun, String namespaceId) {
    // A reference of release 0.1.0 has no namespace id, so only its run identifies the cluster.
    if (namespaceId.isEmpty() && histories.findOrigin(knownRun).isEmpty()) {
      return Optional.empty();
    }
    WorkflowExecutionInfo last = findLastRun(stream, knownRun).orElse(null);
    if (last == null) {
      return Optional.of(REASON_UNKNOWN).filter(reason -> temporal.isOnlyCopyOf(namespaceId));
    }
    Run lastRun = Run.fromExecution(last.getExecution());
    Optional<String> reason = RunEnd.toEndReason(last.getStatus());
    if (StreamNames.isGeneration(stream)
        && (lastRun.equals(knownRun)
            || lastRun.runId().equals(Generations.getFirstRunId(stream)))) {
      return reason;
    }
    RunOrigin origin = histories.findOrigin(lastRun).orElse(null);
    if (origin == null || !origin.computeScope().isOwner()) {
      return reason;
    }
    Location location = generations.locateRun(origin);
    if (location.stream().equals(StreamNames.getOriginal(stream)) || !location.isOwner()) {
      return reason;
    }
    reason.ifPresent(found -> closeStream(location.stream(), found));
    StreamInfo current = cluster.findStoredStream(stream).orElse(null);
    if (current == null || current.closed()) {
      return Optional.empty();
    }
    if (isDiscardedFork(current, location)) {
      awaitResult(cluster.admin().supersedeStream(stream, location.stream()));
      return Optional.empty();
    }
    return reason;
  }

  /** Finds a fork whose resolver stopped between its seed and its supersession. */
  private boolean isDiscardedFork(StreamInfo stream, Location last) {
    return StreamNames.isGeneration(stream.name())
        && StreamNames.isGeneration(last.stream())
        && StreamNames.getPlainName(stream.name()).equals(StreamNames.getPlainName(last.stream()))
        && cluster.findStream(last.stream()).filter(found -> found.next() == null).isPresent();
  }

  /** The cluster passes a close on to a continuation. */
  private static boolean acceptsClose(StreamInfo stream) {
    return !stream.closed() || stream.hasContinuation();
  }

  private void closeStream(String name, String reason) {
    cluster
        .findStoredStream(name)
        .filter(StreamEnds::acceptsClose)
        .ifPresent(
            stream -> awaitResult(cluster.admin().closeStream(name, stream.incarnation(), reason)));
  }

  /** Returns the latest run of the stream's execution, or empty if Temporal has deleted it. */
  private Optional<WorkflowExecutionInfo> findLastRun(String stream, Run knownRun) {
    WorkflowExecutionInfo latest = findInfo(knownRun.withRunId("")).orElse(null);
    if (latest != null && isInExecutionOf(latest, stream, knownRun)) {
      return Optional.of(latest);
    }
    // A later execution has reused the workflow id, or the latest run was deleted.
    Optional<WorkflowExecutionInfo> last =
        Optional.ofNullable(latestRuns.getIfPresent(stream))
            .flatMap(run -> followSuccessors(stream, run))
            .or(() -> followSuccessors(stream, knownRun));
    if (latest == null || last.filter(run -> !wasTerminatedByReset(run)).isPresent()) {
      return last;
    }
    // Only the listing leads past an expired run, or to the reset run of an earlier run.
    Optional<WorkflowExecutionInfo> listed =
        temporal.listRecentRuns(knownRun.workflowId()).stream()
            .filter(run -> isInExecutionOf(run, stream, knownRun))
            .flatMap(
                run -> followSuccessors(stream, Run.fromExecution(run.getExecution())).stream())
            .filter(run -> !wasTerminatedByReset(run))
            .findFirst();
    if (listed.isEmpty()
        && last.filter(run -> getElapsedMsSinceClose(run) < MAX_LISTING_LAG.toMillis())
            .isPresent()) {
      throw new SeedPendingException(
          "Temporal has not yet listed the reset run of stream '" + stream + "'");
    }
    return listed.or(() -> last);
  }

  private static long getElapsedMsSinceClose(WorkflowExecutionInfo run) {
    return System.currentTimeMillis() - Timestamps.toMillis(run.getCloseTime());
  }

  private boolean wasTerminatedByReset(WorkflowExecutionInfo run) {
    return run.getStatus() == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_TERMINATED
        && TemporalNamespace.findRetained(
                () -> histories.readEventsInReverse(Run.fromExecution(run.getExecution())).next())
            .filter(
                event ->
                    event
                        .getWorkflowExecutionTerminatedEventAttributes()
                        .getIdentity()
                        .equals(RESETTER_IDENTITY))
            .isPresent();
  }

  private Optional<WorkflowExecutionInfo> followSuccessors(String stream, Run firstRun) {
    Run run = firstRun;
    while (!run.runId().isEmpty()) {
      var description = temporal.findDescription(run).orElse(null);
      if (description == null) {
        break;
      }
      latestRuns.put(stream, run);
      String resetRunId = description.getWorkflowExtendedInfo().getResetRunId();
      Optional<Run> next =
          resetRunId.isEmpty()
              ? histories.findSuccessor(run)
              : Optional.of(run.withRunId(resetRunId));
      if (next.isEmpty()) {
        return Optional.of(description.getWorkflowExecutionInfo());
      }
      run = next.get();
    }
    return Optional.empty();
  }

  private Optional<WorkflowExecutionInfo> findInfo(Run run) {
    return temporal.findDescription(run).map(description -> description.getWorkflowExecutionInfo());
  }

  private boolean isInExecutionOf(WorkflowExecutionInfo latest, String stream, Run knownRun) {
    Run latestRun = Run.fromExecution(latest.getExecution());
    String streamRunId = Generations.getFirstRunId(stream);
    if (latestRun.equals(knownRun)
        || latestRun.runId().equals(streamRunId)
        || (!streamRunId.isEmpty() && latest.getFirstRunId().equals(streamRunId))) {
      return true;
    }
    RunOrigin origin = histories.findOrigin(latestRun).orElse(null);
    if (origin == null) {
      return false;
    }
    RunScope scope = origin.computeScope();
    Optional<RunOrigin> known = histories.findOrigin(knownRun);
    if (scope.generation().equals(streamRunId)
        || known.filter(found -> found.firstRunId().equals(origin.firstRunId())).isPresent()) {
      return true;
    }
    // Release 0.1.0 shared a stream among executions, and an expired run names no execution.
    boolean mayContinueStream = StreamNames.isPlain(stream) || (known.isEmpty() && scope.seeded());
    return mayContinueStream
        && scope.isOwner()
        && (generations.locateRun(origin).stream().equals(stream)
            || cluster.findStoredStream(stream).filter(StreamInfo::closed).isPresent());
  }

  /**
   * Returns the stream that the ended run of {@code origin} owns. It creates the run's generation
   * only if the workflow id has a stream, which a fork may have to supersede.
   */
  Optional<String> findStreamOfEndedRun(RunOrigin origin) {
    RunScope scope = origin.computeScope();
    Run firstRun = Generations.getFirstRun(scope);
    if (!scope.isOwner()) {
      return Optional.empty();
    }
    Optional<String> stream =
        generations
            .findLocation(firstRun)
            .or(
                () ->
                    cluster
                        .findStream(StreamNames.getPlainName(generations.getName(firstRun)))
                        .filter(named -> scope.seeded() || StreamNames.isPlain(named.name()))
                        .map(named -> generations.locateRun(origin)))
            .filter(Location::isOwner)
            .map(Location::stream);
    stream.ifPresent(name -> latestRuns.put(name, origin.run()));
    return stream;
  }

  /**
   * Closes a generation that the resolver has just created, if its execution has ended. An empty
   * one may replace a deleted one, and must then not look like the answer.
   */
  void closeIfEnded(String name, Run run, String namespaceId) {
    findEndReasonOfNewStream(name, run, namespaceId).ifPresent(reason -> closeStream(name, reason));
  }

  Optional<String> findEndReasonOfNewStream(String name, Run run, String namespaceId) {
    StreamInfo stream = cluster.findStoredStream(name).orElse(null);
    if (stream == null || !acceptsClose(stream)) {
      return Optional.empty();
    }
    return findEndReason(name, run, namespaceId)
        .map(
            reason ->
                !stream.closed() && stream.nextOffset() == 0 && stream.undecidedAttemptCount() == 0
                    ? findReasonForMissingOutput(name, run).orElse(reason)
                    : reason);
  }

  private Optional<String> findReasonForMissingOutput(String stream, Run knownRun) {
    WorkflowExecutionInfo last = findLastRun(stream, knownRun).orElse(null);
    RunOrigin origin =
        last == null
            ? null
            : histories.findOrigin(Run.fromExecution(last.getExecution())).orElse(null);
    // A child's stamps may belong to its parent's stream.
    if (last == null
        || origin == null
        || !origin.computeScope().isOwner()
        || (origin.parent() != null && (origin.isFork() || !origin.hasScopeHeader()))) {
      return Optional.empty();
    }
    // The stream may have got its first commits since it was described.
    if (hasEvent(origin.run(), StreamEnds::hasWriter)) {
      return cluster
          .findStoredStream(stream)
          .filter(found -> found.nextOffset() == 0 && found.undecidedAttemptCount() == 0)
          .map(found -> REASON_DELETED);
    }
    boolean mayLackTombstone = getElapsedMsSinceClose(last) > MIN_TOMBSTONE_LIFETIME.toMillis();
    return mayLackTombstone
            && (origin.kind() != RunOrigin.Kind.FIRST
                || hasEvent(
                    origin.run(), HistoryEvent::hasChildWorkflowExecutionStartedEventAttributes))
        ? Optional.of(REASON_UNKNOWN)
        : Optional.empty();
  }

  private boolean hasEvent(Run run, Predicate<HistoryEvent> condition) {
    return Streams.stream(histories.readEventsInReverse(run)).anyMatch(condition);
  }

  private static boolean hasWriter(HistoryEvent event) {
    return CompletionStamp.findWriter(event)
        .filter(writer -> !writer.equals(NO_WRITER))
        .isPresent();
  }

  /** A later reset can inherit a discarded child, so its stream stays open while it may write. */
  Optional<String> findEndReasonOfSideGeneration(String side) {
    String main = side.substring(0, side.lastIndexOf('~'));
    return cluster
        .findStream(side)
        .filter(stream -> stream.idleMs() > SIDE_GENERATION_IDLE_TIME.toMillis())
        .filter(stream -> cluster.findStream(main).map(StreamInfo::closed).orElse(true))
        .map(stream -> REASON_DISCARDED);
  }
}
