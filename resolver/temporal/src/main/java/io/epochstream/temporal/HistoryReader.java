package io.epochstream.temporal;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Durations;
import com.google.protobuf.util.Timestamps;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.temporal.api.enums.v1.WorkflowExecutionStatus;
import io.temporal.api.history.v1.History;
import io.temporal.api.history.v1.HistoryEvent;
import io.temporal.api.history.v1.WorkflowExecutionStartedEventAttributes;
import io.temporal.api.workflowservice.v1.DescribeNamespaceRequest;
import io.temporal.api.workflowservice.v1.DescribeNamespaceResponse;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionRequest;
import io.temporal.api.workflowservice.v1.DescribeWorkflowExecutionResponse;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryRequest;
import io.temporal.api.workflowservice.v1.GetWorkflowExecutionHistoryReverseRequest;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.api.workflowservice.v1.WorkflowServiceGrpc.WorkflowServiceBlockingStub;
import io.temporal.internal.retryer.GrpcRetryer;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from Temporal. Thread-safe. Calls block, retry as the service stubs' {@code
 * RpcRetryOptions} specify, and throw {@link io.grpc.StatusRuntimeException}.
 */
final class HistoryReader {
  private static final int MAX_CACHED_RUNS = 20_000;
  private static final int MAX_INTERRUPTED_SEARCHES = 256;
  private static final int MAX_PAGE_FAILURES = 3;
  private static final int PAGE_SIZE = 32;
  private static final int MAX_LISTED_RUNS = 1000;

  /** Bounds the descriptions that are read to find the run that a reset started from. */
  private static final int MAX_BASE_RUNS = 64;

  /** Bounds the histories that a write reads in each direction, unless it finds a reset run. */
  private static final int MAX_NEARBY_RUNS = 16;

  /** Bounds the histories that a lookup reads to find the time of a run's last output. */
  private static final int MAX_OUTPUT_RUNS = 64;

  private final Supplier<WorkflowServiceStubs> service;
  private final OutcomeEventReader outcomeEvents = new OutcomeEventReader(this);
  private final Cache<RunReference, RunInfo> runs =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  private final Cache<RunReference, StoredReference> references =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  private final Cache<RunReference, RunEnd> runEnds =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  /** The arguments for which {@link #findEndBefore} followed a reset and found no end. */
  private final Cache<SearchKey, Boolean> searchesWithoutEnd =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_RUNS).build();

  /** Lets {@link #findEndWithoutOutput} finish although the resolver interrupts each call. */
  private final Cache<RunReference, OutputSearch> interruptedSearches =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_INTERRUPTED_SEARCHES)
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  /** Does the same for {@link #getRunInfo}, which reads a reset run up to its reset point. */
  private final Cache<RunReference, RunInfoSearch> interruptedInfoSearches =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_INTERRUPTED_SEARCHES)
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  /** Entries expire before a namespace can be deleted and created again, with another id. */
  private final Cache<String, String> namespaceIds =
      CacheBuilder.newBuilder().expireAfterWrite(Duration.ofSeconds(1)).build();

  /**
   * The immutable properties of a run.
   *
   * @param runNumber increases from run to run of one workflow id
   * @param isReset whether a reset created the run
   * @param previousRunId the run that continued as this one or was retried by it, or empty
   * @param baseRunId the run that a reset run was created from, or empty
   * @param root the top-level ancestor of a child workflow, or null
   * @param parent the run that started a child workflow, or null
   * @param inheritedChildRunIds the first run ids of the children that a reset run's base run
   *     started before the reset point
   * @param pendingInitiationKeys the {@code initiationKey} of each child that was initiated but not
   *     yet started at the reset point
   * @param initiationKey identifies a child's StartChildWorkflowExecutionInitiated event within its
   *     parent's history
   * @param originalRunId the run that wrote the first event. A reset run shares it with its base
   *     run
   * @param createdAtMs the time of the run's first own event
   */
  record RunInfo(
      long runNumber,
      String firstRunId,
      boolean isReset,
      String previousRunId,
      String baseRunId,
      @Nullable RunReference root,
      @Nullable RunReference parent,
      Set<String> inheritedChildRunIds,
      Set<String> pendingInitiationKeys,
      String initiationKey,
      String originalRunId,
      long createdAtMs) {}

  /**
   * The writer id in a stamp.
   *
   * @param precedesReset whether a reset point follows the stamp, so that the history may lack
   *     later stamps
   */
  record StampedWriter(String writer, boolean precedesReset) {}

  private record SearchKey(RunReference earlierRun, long runNumber, int maxRunCount) {}

  private record Page(History history, ByteString nextPageToken) {}

  /** Iterates over pages of events. After an exception, the next call repeats the request. */
  private static final class EventIterator implements Iterator<HistoryEvent> {
    private final Function<ByteString, Page> readPage;
    private final Queue<HistoryEvent> events = new ArrayDeque<>();
    private @Nullable ByteString nextPageToken = ByteString.EMPTY;
    private int failedRequestCount;

    EventIterator(Function<ByteString, Page> readPage) {
      this.readPage = readPage;
    }

    /** Returns false after repeated failures, because a failover can invalidate a page token. */
    boolean isResumable() {
      return failedRequestCount < MAX_PAGE_FAILURES;
    }

    @Override
    public boolean hasNext() {
      while (events.isEmpty() && nextPageToken != null) {
        failedRequestCount++;
        Page page = readPage.apply(nextPageToken);
        failedRequestCount = 0;
        events.addAll(page.history().getEventsList());
        nextPageToken = page.nextPageToken().isEmpty() ? null : page.nextPageToken();
      }
      return !events.isEmpty();
    }

    @Override
    public HistoryEvent next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      return events.remove();
    }
  }

  /** The progress of {@link #readRunInfo}. One thread uses it at a time. */
  private static final class RunInfoSearch {
    final EventIterator events;
    final HistoryEvent firstEvent;
    final Set<String> inheritedChildRunIds = new HashSet<>();
    final Map<Long, String> pendingInitiations = new HashMap<>();
    long lastEventId;

    RunInfoSearch(EventIterator events) {
      this.events = events;
      HistoryEvent.Builder event = events.next().toBuilder();
      event.getWorkflowExecutionStartedEventAttributesBuilder().clearInput();
      firstEvent = event.build();
    }
  }

  /** The progress of {@link #findEndWithoutOutput}. One thread uses it at a time. */
  private static final class OutputSearch {
    final Queue<RunReference> pendingRuns;
    final Set<RunReference> visitedRuns = new HashSet<>();
    final boolean skipsExpiredRuns;
    @Nullable RunEnd lastEnd;

    /** The unread events of the first pending run, if it had ended before the first was read. */
    @Nullable EventIterator remainingEvents;

    OutputSearch(List<RunReference> initialRuns, boolean skipsExpiredRuns) {
      this.pendingRuns = new ArrayDeque<>(initialRuns);
      this.skipsExpiredRuns = skipsExpiredRuns;
    }
  }

  HistoryReader(Supplier<WorkflowServiceStubs> service) {
    this.service = service;
  }

  RunInfo getRunInfo(RunReference run) {
    RunInfo info = runs.getIfPresent(run);
    if (info == null) {
      info = readRunInfo(run);
      runs.put(run, info);
    }
    return info;
  }

  /** Returns empty if Temporal no longer retains {@code run}. */
  Optional<RunInfo> findRunInfo(RunReference run) {
    return findRetained(() -> getRunInfo(run));
  }

  /** Returns empty while {@code run} is running. */
  Optional<RunEnd> findRunEnd(RunReference run) {
    Optional<RunEnd> end =
        Optional.ofNullable(runEnds.getIfPresent(run))
            .or(() -> RunEnd.fromLastEvent(run.runId(), readEventsInReverse(run).next()));
    end.ifPresent(found -> runEnds.put(run, found));
    return end;
  }

  /**
   * Returns the end of the runs from {@code earlierRun} on, if they ended by themselves and {@code
   * laterRun} is not one of them. Only a reset can then have led to it. A run that a reset
   * terminated continues in the latest reset run of the runs so far. Temporal links no earlier one.
   */
  Optional<RunEnd> findEndBeforeReset(RunReference earlierRun, RunReference laterRun) {
    return findEndBeforeReset(earlierRun, laterRun, Integer.MAX_VALUE);
  }

  /** Also returns empty if more than {@code maxRunCount} runs precede the end. */
  Optional<RunEnd> findEndBeforeReset(
      RunReference earlierRun, RunReference laterRun, int maxRunCount) {
    return findEndBefore(earlierRun, getRunInfo(laterRun).runNumber(), maxRunCount);
  }

  /**
   * Like {@link #findEndBeforeReset}, but at a bounded cost for a chain that was never reset.
   * Misses an end unless it is within {@link #MAX_NEARBY_RUNS} of {@code earlierRun}, or the reset
   * is within that many runs of {@code laterRun}.
   */
  Optional<RunEnd> findNearbyEndBeforeReset(RunReference earlierRun, RunReference laterRun) {
    long earlierRunNumber = getRunInfo(earlierRun).runNumber();
    RunReference runBeforeReset = null;
    RunInfo info = getRunInfo(laterRun);
    for (int runCount = 0; info != null && runCount < MAX_NEARBY_RUNS; runCount++) {
      RunReference previousRun = laterRun.withRunId(info.previousRunId());
      RunInfo previousInfo =
          previousRun.runId().isEmpty()
              ? null
              : findRunInfo(previousRun)
                  .filter(found -> found.runNumber() > earlierRunNumber)
                  .orElse(null);
      if (info.isReset()) {
        runBeforeReset = previousInfo == null ? earlierRun : previousRun;
      } else if (runBeforeReset == null && previousRun.equals(earlierRun)) {
        return Optional.empty();
      }
      info = previousInfo;
    }
    Optional<RunEnd> end = findEndBeforeReset(earlierRun, laterRun, MAX_NEARBY_RUNS);
    return end.isPresent() || runBeforeReset == null
        ? end
        : findEndBeforeReset(runBeforeReset, laterRun);
  }

  /** Returns the end of the runs from {@code earlierRun} on, if it precedes {@code runNumber}. */
  Optional<RunEnd> findEndBefore(RunReference earlierRun, long runNumber, int maxRunCount) {
    SearchKey searchKey = new SearchKey(earlierRun, runNumber, maxRunCount);
    if (searchesWithoutEnd.getIfPresent(searchKey) != null) {
      return Optional.empty();
    }
    boolean isCacheable = false;
    Deque<RunReference> visitedRuns = new ArrayDeque<>();
    for (RunReference run = earlierRun; run != null && visitedRuns.size() < maxRunCount; ) {
      visitedRuns.push(run);
      RunEnd end = findRunEnd(run).orElse(null);
      if (end == null || end.taskId() > runNumber) {
        // A run below runNumber has ended, even if a stale read does not show that.
        isCacheable = isCacheable && getRunInfo(run).runNumber() >= runNumber;
        break;
      }
      if (end.isCausedByReset()) {
        // A further reset links only to a run above runNumber, so it cannot add an end before it.
        isCacheable = runNumber != Long.MAX_VALUE;
        run = findResetRun(visitedRuns, getRunInfo(run).runNumber()).orElse(null);
      } else if (end.nextRunId().isEmpty()) {
        return Optional.of(end);
      } else {
        run = run.withRunId(end.nextRunId());
      }
    }
    if (isCacheable) {
      searchesWithoutEnd.put(searchKey, true);
    }
    return Optional.empty();
  }

  private Optional<RunReference> findResetRun(Deque<RunReference> baseRuns, long afterRunNumber) {
    return baseRuns.stream()
        .limit(MAX_BASE_RUNS)
        .map(base -> base.withRunId(describeRun(base).getWorkflowExtendedInfo().getResetRunId()))
        .filter(run -> !run.runId().isEmpty() && getRunInfo(run).runNumber() > afterRunNumber)
        .findFirst();
  }

  /**
   * Returns the last end of the chain of {@code run}, if no history of its runs and their
   * descendants has a stamp with a writer id.
   *
   * @param skipsExpiredRuns whether a history that Temporal no longer retains counts as one without
   *     output
   */
  Optional<RunEnd> findEndWithoutOutput(RunReference run, boolean skipsExpiredRuns) {
    String firstRunId = getRunInfo(run).firstRunId();
    OutputSearch search = interruptedSearches.asMap().remove(run);
    if (search == null || search.skipsExpiredRuns != skipsExpiredRuns) {
      search = new OutputSearch(List.of(run.withRunId(firstRunId), run), skipsExpiredRuns);
    }
    try {
      return continueOutputSearch(run, firstRunId, search);
    } catch (RuntimeException e) {
      interruptedSearches.put(run, search);
      throw e;
    }
  }

  private Optional<RunEnd> continueOutputSearch(
      RunReference run, String firstRunId, OutputSearch search) {
    Queue<RunReference> pendingRuns = search.pendingRuns;
    // A run stays in the queue until all of its requests have succeeded.
    for (; !pendingRuns.isEmpty(); search.visitedRuns.add(pendingRuns.remove())) {
      RunReference next = pendingRuns.element();
      if (search.visitedRuns.contains(next)
          || (search.skipsExpiredRuns && findRunInfo(next).isEmpty())) {
        search.remainingEvents = null;
        continue;
      }
      // The end is read first, so that no event can follow the scan of an ended run.
      RunEnd end = findRunEnd(next).orElse(null);
      RunInfo info = getRunInfo(next);
      if (info.firstRunId().equals(firstRunId)) {
        if (end == null) {
          return Optional.empty();
        }
        search.lastEnd =
            search.lastEnd == null || end.taskId() > search.lastEnd.taskId() ? end : search.lastEnd;
      }
      EventIterator events = search.remainingEvents;
      if (events == null || !events.isResumable()) {
        events = readEvents(next);
      }
      search.remainingEvents = end == null ? null : events;
      while (events.hasNext()) {
        HistoryEvent event = events.next();
        if (CompletionStamp.hasWriter(event)) {
          return Optional.empty();
        }
        if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
          pendingRuns.add(
              new RunReference(
                  run.namespace(),
                  event.getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution()));
        }
      }
      Stream.of(
              info.previousRunId(),
              end == null ? "" : end.nextRunId(),
              describeRun(next).getWorkflowExtendedInfo().getResetRunId())
          .filter(runId -> !runId.isEmpty())
          .forEach(runId -> pendingRuns.add(next.withRunId(runId)));
      search.remainingEvents = null;
    }
    return Optional.ofNullable(search.lastEnd)
        .filter(end -> end.nextRunId().isEmpty() && !end.isCausedByReset());
  }

  /** Returns whether a reset started from {@code run}. */
  private boolean hasResetRun(RunReference run) {
    return !describeRun(run).getWorkflowExtendedInfo().getResetRunId().isEmpty();
  }

  /**
   * Returns the reset run after {@code afterRun} that inherited {@code child} or its ancestor from
   * {@code root}, if that run or one of its successors is running.
   */
  Optional<RunReference> findInheritingRun(
      RunReference root, RunReference child, RunReference afterRun) {
    RunReference run = findCurrentRun(root).orElse(null);
    long afterRunNumber =
        Math.max(
            getRunInfo(root).runNumber(), findRunInfo(afterRun).map(RunInfo::runNumber).orElse(0L));
    int runCount = 0;
    while (run != null && getRunInfo(run).runNumber() > afterRunNumber) {
      if (runCount++ == MAX_NEARBY_RUNS && !hasResetRun(root)) {
        break;
      }
      RunInfo info = getRunInfo(run);
      if (!info.inheritedChildRunIds().isEmpty() || !info.pendingInitiationKeys().isEmpty()) {
        RunInfo topChild = getTopChildInfo(child);
        if (info.inheritedChildRunIds().contains(topChild.firstRunId())
            || (info.originalRunId().equals(getRunInfo(root).originalRunId())
                && info.pendingInitiationKeys().contains(topChild.initiationKey()))) {
          return Optional.of(run);
        }
      }
      run = info.previousRunId().isEmpty() ? null : run.withRunId(info.previousRunId());
    }
    return Optional.empty();
  }

  /** Returns the properties of the root's child that is {@code child} or its ancestor. */
  private RunInfo getTopChildInfo(RunReference child) {
    RunInfo info = getRunInfo(child);
    while (info.parent() != null && getRunInfo(info.parent()).parent() != null) {
      info = getRunInfo(info.parent());
    }
    return info;
  }

  /**
   * Returns the last stamped writer id of the closed {@code run}. If it has none and its successors
   * have ended, returns the last one in the {@link #MAX_NEARBY_RUNS} runs that lead to that end.
   */
  Optional<StampedWriter> findLastWriter(RunReference run) {
    Optional<StampedWriter> writer = findLastWriterInRun(run);
    if (writer.isPresent()) {
      return writer;
    }
    String runId = findEndBefore(run, Long.MAX_VALUE, MAX_BASE_RUNS).map(RunEnd::runId).orElse("");
    boolean hasPassedReset = false;
    for (int runCount = 0;
        writer.isEmpty() && !runId.isEmpty() && runCount < MAX_NEARBY_RUNS;
        runCount++) {
      if (!runId.equals(run.runId())) {
        writer = findLastWriterInRun(run.withRunId(runId));
      }
      RunInfo info = getRunInfo(run.withRunId(runId));
      hasPassedReset |= info.isReset() && writer.isEmpty();
      runId = info.previousRunId();
    }
    return hasPassedReset
        ? writer.map(found -> new StampedWriter(found.writer(), /* precedesReset= */ true))
        : writer;
  }

  /**
   * Returns the run of the root's workflow that the nearest stamp in the predecessors, successors
   * and descendants of {@code child} names. Searches only if {@code root} was reset, because no
   * other run can be named otherwise. Skips a reset run that was created after the end of {@code
   * child}, and so has inherited only its descendants.
   */
  Optional<RunReference> findOwnerInRelatedRuns(RunReference root, RunReference child) {
    if (!hasResetRun(root)) {
      return Optional.empty();
    }
    long endedAtMs =
        findRetained(() -> findEndBefore(child, Long.MAX_VALUE, MAX_BASE_RUNS))
            .flatMap(end -> end.map(RunEnd::endedAtMs))
            .orElse(Long.MAX_VALUE);
    Queue<RunReference> pendingRuns = new ArrayDeque<>(List.of(child));
    Set<RunReference> visitedRuns = new HashSet<>();
    while (!pendingRuns.isEmpty()) {
      RunReference next = pendingRuns.remove();
      if (next.runId().isEmpty() || !visitedRuns.add(next)) {
        continue;
      }
      for (Iterator<HistoryEvent> events = readEventsInReverse(next); events.hasNext(); ) {
        HistoryEvent event = events.next();
        String ownerId =
            CompletionStamp.findWriter(event).flatMap(CompletionStamp::findOwnerId).orElse(null);
        if (ownerId != null && !ownerId.equals(CompletionStamp.SELF_OWNER)) {
          RunReference owner = root.withRunId(ownerId);
          Optional<RunInfo> info = findRunInfo(owner);
          if (info.isEmpty() || info.get().createdAtMs() <= endedAtMs) {
            return info.map(found -> owner);
          }
        }
        if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
          pendingRuns.add(
              new RunReference(
                  root.namespace(),
                  event.getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution()));
        }
      }
      pendingRuns.add(next.withRunId(getRunInfo(next).previousRunId()));
      pendingRuns.add(next.withRunId(findRunEnd(next).map(RunEnd::nextRunId).orElse("")));
    }
    return Optional.empty();
  }

  /**
   * Returns the time of the last stamp with a writer id in the runs from {@code run} to {@code end}
   * and their descendants, except those of descendants that name another stream. Returns empty if
   * there are over {@link #MAX_OUTPUT_RUNS} runs.
   */
  Optional<Long> findLastOutputTimeMs(RunReference run, RunEnd end) {
    Queue<RunReference> pendingRuns = new ArrayDeque<>(List.of(run));
    Set<RunReference> visitedRuns = new HashSet<>();
    long lastTimeMs = 0;
    while (!pendingRuns.isEmpty()) {
      RunReference next = pendingRuns.remove();
      if (next.runId().isEmpty() || !visitedRuns.add(next)) {
        continue;
      }
      if (visitedRuns.size() > MAX_OUTPUT_RUNS) {
        return Optional.empty();
      }
      for (Iterator<HistoryEvent> events = readEvents(next); events.hasNext(); ) {
        HistoryEvent event = events.next();
        if (CompletionStamp.hasWriter(event)
            && (next.workflowId().equals(run.workflowId()) || !namesOtherStream(event, run, end))) {
          lastTimeMs = Math.max(lastTimeMs, Timestamps.toMillis(event.getEventTime()));
        }
        if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
          pendingRuns.add(
              new RunReference(
                  run.namespace(),
                  event.getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution()));
        }
      }
      pendingRuns.add(next.withRunId(findRunEnd(next).map(RunEnd::nextRunId).orElse("")));
      RunReference resetRun =
          next.withRunId(describeRun(next).getWorkflowExtendedInfo().getResetRunId());
      if (!resetRun.runId().isEmpty()
          && (!next.workflowId().equals(run.workflowId())
              || getRunInfo(resetRun).runNumber() < end.taskId())) {
        pendingRuns.add(resetRun);
      }
    }
    return lastTimeMs == 0 ? Optional.empty() : Optional.of(lastTimeMs);
  }

  /**
   * Returns whether a worker of release 0.2.0 or earlier completed a write after {@code end}, for a
   * descendant of the runs that a reset started after it. Reads at most {@link #MAX_NEARBY_RUNS}
   * histories, from the latest run on.
   */
  boolean hasChildStampWithoutOwner(RunReference run, RunEnd end) {
    Queue<RunReference> pendingRuns =
        new ArrayDeque<>(
            List.of(findRetained(() -> findCurrentRun(run)).flatMap(found -> found).orElse(run)));
    for (int runCount = 0; !pendingRuns.isEmpty() && runCount < MAX_NEARBY_RUNS; runCount++) {
      RunReference next = pendingRuns.remove();
      RunInfo info = findRunInfo(next).orElse(null);
      boolean isDescendant = !next.workflowId().equals(run.workflowId());
      if (info == null || (!isDescendant && info.runNumber() < end.taskId())) {
        continue;
      }
      for (Iterator<HistoryEvent> events = readEventsInReverse(next); events.hasNext(); ) {
        HistoryEvent event = events.next();
        if (isDescendant
            && CompletionStamp.findWriter(event)
                .filter(writer -> CompletionStamp.findOwnerId(writer).isEmpty())
                .isPresent()
            && Timestamps.toMillis(event.getEventTime()) > end.endedAtMs()) {
          return true;
        }
        if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
          pendingRuns.add(
              new RunReference(
                  run.namespace(),
                  event.getChildWorkflowExecutionStartedEventAttributes().getWorkflowExecution()));
        }
      }
      String runId =
          isDescendant ? findRunEnd(next).map(RunEnd::nextRunId).orElse("") : info.previousRunId();
      if (!runId.isEmpty()) {
        pendingRuns.add(next.withRunId(runId));
      }
    }
    return false;
  }

  /**
   * Returns whether the {@code event} of a descendant of {@code run} names an owner other than the
   * runs up to {@code end}.
   */
  private boolean namesOtherStream(HistoryEvent event, RunReference run, RunEnd end) {
    String ownerId =
        CompletionStamp.findWriter(event).flatMap(CompletionStamp::findOwnerId).orElse(null);
    return ownerId != null
        && (ownerId.equals(CompletionStamp.SELF_OWNER)
            || getRunInfo(run).root() != null
            || getRunInfo(run.withRunId(ownerId)).runNumber() > end.taskId());
  }

  private Optional<StampedWriter> findLastWriterInRun(RunReference run) {
    RunInfo info = getRunInfo(run);
    for (Iterator<HistoryEvent> events = readEventsInReverse(run); events.hasNext(); ) {
      HistoryEvent event = events.next();
      String writer = CompletionStamp.findWriter(event).orElse(null);
      if (writer != null) {
        boolean precedesReset = event.getTaskId() < info.runNumber();
        Optional<String> baseWriter =
            precedesReset
                ? findRetained(() -> findLastWriterFromBase(run.withRunId(info.baseRunId())))
                    .flatMap(found -> found)
                : Optional.empty();
        return Optional.of(new StampedWriter(baseWriter.orElse(writer), precedesReset));
      }
    }
    return Optional.empty();
  }

  /**
   * Returns the last stamped writer id in the {@link #MAX_NEARBY_RUNS} runs from {@code base} on,
   * if it names a run.
   */
  private Optional<String> findLastWriterFromBase(RunReference base) {
    String writer = "";
    RunReference run = base;
    for (int runCount = 0; !run.runId().isEmpty() && runCount < MAX_NEARBY_RUNS; runCount++) {
      writer = findLastWriterInRun(run).map(StampedWriter::writer).orElse(writer);
      run = base.withRunId(findRunEnd(run).map(RunEnd::nextRunId).orElse(""));
    }
    String ownerId = CompletionStamp.findOwnerId(writer).orElse(CompletionStamp.SELF_OWNER);
    return ownerId.equals(CompletionStamp.SELF_OWNER) ? Optional.empty() : Optional.of(writer);
  }

  /** Returns empty if {@code query} fails with {@code NOT_FOUND}. */
  static <T> Optional<T> findRetained(Supplier<T> query) {
    try {
      return Optional.of(query.get());
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.NOT_FOUND) {
        return Optional.empty();
      }
      throw e;
    }
  }

  /** Returns whether {@code failure} shows that Temporal is unreachable, slow or overloaded. */
  boolean isTransientFailure(StatusRuntimeException failure) {
    return switch (failure.getStatus().getCode()) {
      // A channel that was shut down also reports UNAVAILABLE.
      case UNAVAILABLE -> !service.get().getRawChannel().isShutdown();
      case UNKNOWN, DEADLINE_EXCEEDED, RESOURCE_EXHAUSTED, INTERNAL -> true;
      default -> false;
    };
  }

  StoredReference getReference(RunReference run) {
    StoredReference reference = references.getIfPresent(run);
    if (reference == null) {
      reference =
          new StoredReference(run, getNamespaceId(run.namespace()), getRunInfo(run).firstRunId());
      references.put(run, reference);
    }
    return reference;
  }

  String getNamespaceId(String namespace) {
    String id = namespaceIds.getIfPresent(namespace);
    if (id == null) {
      id = describeNamespace(namespace).getNamespaceInfo().getId();
      namespaceIds.put(namespace, id);
    }
    return id;
  }

  /** Returns the id of the newest event that scheduled {@code activityId}. */
  long getScheduledEventId(RunReference run, String activityId) {
    return Streams.stream(readEventsInReverse(run))
        .filter(
            event ->
                event.getActivityTaskScheduledEventAttributes().getActivityId().equals(activityId))
        .findFirst()
        .orElseThrow()
        .getEventId();
  }

  /**
   * Temporal has no run ordinal, but the task ids of events increase across runs. A reset run
   * shares a prefix with its base run, so its first own event is the one that names it.
   */
  private RunInfo readRunInfo(RunReference run) {
    RunInfoSearch search = interruptedInfoSearches.asMap().remove(run);
    if (search == null || !search.events.isResumable()) {
      search = new RunInfoSearch(readEvents(run));
    }
    try {
      return continueInfoSearch(run, search);
    } catch (RuntimeException e) {
      // A concurrent call has started from the first event.
      interruptedInfoSearches
          .asMap()
          .merge(
              run,
              search,
              (stored, added) -> stored.lastEventId > added.lastEventId ? stored : added);
      throw e;
    }
  }

  private static RunInfo continueInfoSearch(RunReference run, RunInfoSearch search) {
    Iterator<HistoryEvent> events = search.events;
    HistoryEvent firstOwnEvent = search.firstEvent;
    WorkflowExecutionStartedEventAttributes started =
        firstOwnEvent.getWorkflowExecutionStartedEventAttributes();
    boolean isReset = !started.getOriginalExecutionRunId().equals(run.runId());
    Set<String> inheritedChildRunIds = search.inheritedChildRunIds;
    Map<Long, String> pendingInitiations = search.pendingInitiations;
    while (isReset && events.hasNext()) {
      HistoryEvent event = events.next();
      search.lastEventId = event.getEventId();
      if (event.getWorkflowTaskFailedEventAttributes().getNewRunId().equals(run.runId())) {
        firstOwnEvent = event;
        break;
      }
      if (event.hasChildWorkflowExecutionStartedEventAttributes()) {
        inheritedChildRunIds.add(
            event
                .getChildWorkflowExecutionStartedEventAttributes()
                .getWorkflowExecution()
                .getRunId());
        pendingInitiations.remove(
            event.getChildWorkflowExecutionStartedEventAttributes().getInitiatedEventId());
      } else if (event.hasStartChildWorkflowExecutionFailedEventAttributes()) {
        pendingInitiations.remove(
            event.getStartChildWorkflowExecutionFailedEventAttributes().getInitiatedEventId());
      } else if (event.hasStartChildWorkflowExecutionInitiatedEventAttributes()) {
        String workflowId =
            event.getStartChildWorkflowExecutionInitiatedEventAttributes().getWorkflowId();
        pendingInitiations.put(
            event.getEventId(), formatInitiationKey(event.getEventId(), workflowId));
      }
    }
    checkState(firstOwnEvent.getTaskId() > 0, "the first event of %s has no task id", run);
    RunReference root =
        started.hasRootWorkflowExecution() && started.hasParentWorkflowExecution()
            ? new RunReference(run.namespace(), started.getRootWorkflowExecution())
            : null;
    return new RunInfo(
        firstOwnEvent.getTaskId(),
        started.getFirstExecutionRunId(),
        isReset,
        started.getContinuedExecutionRunId(),
        firstOwnEvent.getWorkflowTaskFailedEventAttributes().getBaseRunId(),
        root,
        root == null
            ? null
            : new RunReference(run.namespace(), started.getParentWorkflowExecution()),
        Set.copyOf(inheritedChildRunIds),
        Set.copyOf(pendingInitiations.values()),
        formatInitiationKey(started.getParentInitiatedEventId(), run.workflowId()),
        started.getOriginalExecutionRunId(),
        Timestamps.toMillis(firstOwnEvent.getEventTime()));
  }

  private static String formatInitiationKey(long initiatedEventId, String childWorkflowId) {
    return initiatedEventId + "/" + childWorkflowId;
  }

  private EventIterator readEvents(RunReference run) {
    var request =
        GetWorkflowExecutionHistoryRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution())
            .setMaximumPageSize(PAGE_SIZE);
    return new EventIterator(
        token -> {
          var response =
              callService(
                  stub ->
                      stub.getWorkflowExecutionHistory(request.setNextPageToken(token).build()));
          return new Page(response.getHistory(), response.getNextPageToken());
        });
  }

  /**
   * Iterates from the newest event, so the cost of finding a recent event is independent of the
   * history's length.
   */
  Iterator<HistoryEvent> readEventsInReverse(RunReference run) {
    var request =
        GetWorkflowExecutionHistoryReverseRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution())
            .setMaximumPageSize(PAGE_SIZE);
    return new EventIterator(
        token -> {
          var response =
              callService(
                  stub ->
                      stub.getWorkflowExecutionHistoryReverse(
                          request.setNextPageToken(token).build()));
          return new Page(response.getHistory(), response.getNextPageToken());
        });
  }

  /**
   * Like {@link #readEventsInReverse}, but cached, and with only the fields that decide outcomes.
   */
  Iterator<HistoryEvent> readOutcomeEvents(RunReference run) {
    return outcomeEvents.readEventsInReverse(run);
  }

  DescribeNamespaceResponse describeNamespace(String namespace) {
    var request = DescribeNamespaceRequest.newBuilder().setNamespace(namespace).build();
    return callService(stub -> stub.describeNamespace(request));
  }

  /** Returns the current start-to-close timeout, or zero unless this attempt is the pending one. */
  Duration readActivityTimeout(RunReference run, String activityId, int attempt) {
    return describeRun(run).getPendingActivitiesList().stream()
        .filter(
            pending ->
                pending.getActivityId().equals(activityId) && pending.getAttempt() == attempt)
        .map(
            pending ->
                Duration.ofMillis(
                    Durations.toMillis(pending.getActivityOptions().getStartToCloseTimeout())))
        .findFirst()
        .orElse(Duration.ZERO);
  }

  /** Also returns true for a paused run. */
  boolean isRunning(RunReference run) {
    WorkflowExecutionStatus status = describeRun(run).getWorkflowExecutionInfo().getStatus();
    return status == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_RUNNING
        || status == WorkflowExecutionStatus.WORKFLOW_EXECUTION_STATUS_PAUSED;
  }

  /** Returns the latest run of the chain of {@code run}, or empty if that chain has ended. */
  Optional<RunReference> findCurrentRun(RunReference run) {
    var latest = describeRun(run.withRunId("")).getWorkflowExecutionInfo();
    return latest.getFirstRunId().equals(getRunInfo(run).firstRunId())
            && TemporalOutcomeSource.toEndReason(latest.getStatus()).isEmpty()
        ? Optional.of(run.withRunId(latest.getExecution().getRunId()))
        : Optional.empty();
  }

  /**
   * Returns the newest closed run with {@code firstRunId} on the first page of Temporal's list for
   * the workflow id of {@code run}. Returns empty if there is none, or a request fails. The list is
   * eventually consistent, so the result may have successors.
   */
  Optional<RunReference> findLastListedRun(RunReference run, String firstRunId) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(run.namespace())
            .setQuery(
                "WorkflowId = '%s' AND ExecutionStatus != 'Running'"
                    .formatted(run.workflowId().replace("\\", "\\\\").replace("'", "\\'")))
            .setPageSize(MAX_LISTED_RUNS)
            .build();
    try {
      var page = callService(stub -> stub.listWorkflowExecutions(request));
      long runNumber = getRunInfo(run).runNumber();
      RunReference lastRun = null;
      // A binary search: the page starts with the newest run, and lacks the first run ids.
      for (int low = 0, high = page.getExecutionsCount(); low < high; ) {
        int middle = (low + high) / 2;
        RunReference listedRun =
            run.withRunId(page.getExecutions(middle).getExecution().getRunId());
        RunInfo info = findRunInfo(listedRun).orElse(null);
        if (info == null || info.runNumber() < runNumber) {
          high = middle;
        } else if (info.firstRunId().equals(firstRunId)) {
          lastRun = listedRun;
          high = middle;
        } else {
          low = middle + 1;
        }
      }
      return Optional.ofNullable(lastRun);
    } catch (StatusRuntimeException e) {
      return Optional.empty();
    }
  }

  boolean isFirstRun(RunReference run) {
    return run.runId().equals(getRunInfo(run).firstRunId());
  }

  DescribeWorkflowExecutionResponse describeRun(RunReference run) {
    var request =
        DescribeWorkflowExecutionRequest.newBuilder()
            .setNamespace(run.namespace())
            .setExecution(run.toExecution())
            .build();
    return callService(stub -> stub.describeWorkflowExecution(request));
  }

  <T> T callService(Function<WorkflowServiceBlockingStub, T> call) {
    WorkflowServiceStubs stubs = service.get();
    // The supplier may count requests, so each retry calls it again.
    Iterator<WorkflowServiceStubs> attempts =
        Stream.iterate(stubs, previous -> service.get()).iterator();
    return new GrpcRetryer(stubs.getServerCapabilities())
        .retryWithResult(
            () -> call.apply(attempts.next().blockingStub()),
            new GrpcRetryer.GrpcRetryerOptions(stubs.getOptions().getRpcRetryOptions(), null));
  }
}
