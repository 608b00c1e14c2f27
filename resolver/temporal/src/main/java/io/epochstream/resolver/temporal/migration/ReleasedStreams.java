package io.epochstream.resolver.temporal.migration;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Streams;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.epochstream.resolver.temporal.format.WorkflowStreamNames;
import io.epochstream.resolver.temporal.history.ResetPoint;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.temporal.api.common.v1.Header;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Finds the stream that a worker of releases 0.1.0 to 0.3.0 gave to a run. Such a stream is stored
 * under one of its execution's <i>candidate</i> names: the base name, {@code <base name>~<first run
 * id>}, and that with {@code ~2}, {@code ~3} and so on. Thread-safe. Calls block.
 *
 * @param streamFinder describes the stream that is stored under a plain name
 */
public record ReleasedStreams(
    RunHistories histories, Function<String, Optional<StreamInfo>> streamFinder) {
  private static final int MAX_BASE_NAME_BYTES = 1024;
  private static final int MAX_PREFIX_BYTES = 976;
  private static final String INDEX_REFERENCE_PREFIX = "temporal2-index/";

  /** A search ends after this many absent candidates in a row, because fewer may be deleted. */
  private static final int FIRST_RUN_LOOKAHEAD = 2;

  /** Each reset of an ended workflow used one more candidate. */
  private static final int LATER_RUN_LOOKAHEAD = 8;

  /** Returns whether {@code stream} is a candidate of an execution with {@code baseName}. */
  public static boolean isCandidate(String stream, String baseName) {
    return stream.equals(baseName) || stream.startsWith(getSuffixedPrefix(baseName));
  }

  private static String getSuffixedPrefix(String baseName) {
    return WorkflowStreamNames.sanitizeName(baseName, MAX_PREFIX_BYTES) + "~";
  }

  /** Returns the first component of the epochs that those workers used for the run. */
  public long getRunNumber(RunOrigin origin) {
    return origin.kind() == RunOrigin.Kind.RESET
        ? histories.findResetPoint(origin.run()).map(ResetPoint::getTaskId).orElse(0L)
        : origin.taskId();
  }

  /**
   * Returns the stream that the run has used or continues. Returns empty for a reset or a retry
   * that no such worker has run, because that forks the stream.
   */
  public Optional<StreamInfo> findStream(RunOrigin origin, String baseName) {
    List<StreamInfo> streams = listExecutionStreams(origin, baseName);
    if (streams.isEmpty()) {
      return Optional.empty();
    }
    Optional<StreamInfo> used =
        streams.stream().filter(stream -> hasReachedRun(stream, origin)).findFirst();
    if (used.isPresent()) {
      return used;
    }
    StreamInfo last = streams.get(streams.size() - 1);
    boolean continues =
        switch (origin.kind()) {
          case FIRST -> true;
          case SUCCESSOR -> !last.closed();
          case RETRY, RESET -> !last.closed() && hasCommandWithoutScope(origin);
        };
    return Optional.of(last).filter(stream -> continues);
  }

  /** Returns whether a released worker wrote to {@code stream} for this run or a later one. */
  private boolean hasReachedRun(StreamInfo stream, RunOrigin origin) {
    String runId =
        ReleasedReference.fromText(stream.reference())
            .map(released -> released.reference().runId())
            .orElse("");
    return runId.equals(origin.run().runId())
        || origin.kind() == RunOrigin.Kind.FIRST
        || histories
            .findOrigin(origin.run().withRunId(runId))
            .filter(writer -> getRunNumber(writer) > getRunNumber(origin))
            .isPresent();
  }

  /** Returns whether a released worker has started an activity or a child for the run. */
  public boolean hasCommandWithoutScope(RunOrigin origin) {
    long firstOwnEventId =
        origin.kind() == RunOrigin.Kind.RESET
            ? histories.findResetPoint(origin.run()).map(ResetPoint::getEventId).orElse(0L)
            : 0;
    return Streams.stream(histories.readEventsInReverse(origin.run()))
        .takeWhile(event -> event.getEventId() > firstOwnEventId)
        .flatMap(event -> findCommandHeader(event).stream())
        .anyMatch(header -> !header.containsFields(RunScope.HEADER_NAME));
  }

  private static Optional<Header> findCommandHeader(HistoryEvent event) {
    return switch (event.getEventType()) {
      case EVENT_TYPE_ACTIVITY_TASK_SCHEDULED ->
          Optional.of(event.getActivityTaskScheduledEventAttributes().getHeader());
      case EVENT_TYPE_START_CHILD_WORKFLOW_EXECUTION_INITIATED ->
          Optional.of(event.getStartChildWorkflowExecutionInitiatedEventAttributes().getHeader());
      default -> Optional.empty();
    };
  }

  /** Returns the streams of the run's execution, oldest first. */
  public List<StreamInfo> listExecutionStreams(RunOrigin origin, String baseName) {
    List<StreamInfo> streams = new ArrayList<>();
    boolean isBaseNameValid =
        CharMatcher.javaIsoControl().matchesNoneOf(baseName)
            && baseName.getBytes(UTF_8).length <= MAX_BASE_NAME_BYTES;
    if (isBaseNameValid) {
      streamFinder
          .apply(baseName)
          .filter(stream -> isOwnedBy(stream, origin))
          .ifPresent(streams::add);
    }
    boolean isFirstRun = origin.kind() == RunOrigin.Kind.FIRST;
    String suffixedName = getSuffixedPrefix(baseName) + origin.firstRunId();
    int lookahead = isFirstRun ? FIRST_RUN_LOOKAHEAD : LATER_RUN_LOOKAHEAD;
    int lastNumber = isFirstRun ? lookahead : Math.max(lookahead, readIndex(suffixedName) + 1);
    for (int number = 1; number <= lastNumber && !(isFirstRun && !streams.isEmpty()); number++) {
      StreamInfo stream =
          streamFinder.apply(number == 1 ? suffixedName : suffixedName + "~" + number).orElse(null);
      if (stream != null) {
        lastNumber = Math.max(lastNumber, number + lookahead);
        if (!isRevoked(stream)) {
          streams.add(stream);
        }
      }
    }
    return streams;
  }

  private int readIndex(String suffixedName) {
    return streamFinder
        .apply(suffixedName + "~index")
        .map(StreamInfo::reference)
        .filter(reference -> reference.startsWith(INDEX_REFERENCE_PREFIX))
        .map(reference -> Integer.parseInt(reference.substring(INDEX_REFERENCE_PREFIX.length())))
        .orElse(0);
  }

  private static boolean isRevoked(StreamInfo stream) {
    return ReleasedReference.fromText(stream.reference())
        .filter(ReleasedReference::isRevoked)
        .isPresent();
  }

  private boolean isOwnedBy(StreamInfo stream, RunOrigin origin) {
    WorkflowReference owner = ReleasedReference.parseAnyVersion(stream.reference()).orElse(null);
    if (owner == null
        || isRevoked(stream)
        || !owner.namespace().equals(histories.getNamespace().getName())
        || !owner.workflowId().equals(origin.run().workflowId())) {
      return false;
    }
    // Under release 0.1.0, all executions of a workflow id shared its stream until that was closed.
    if (owner.namespaceId().isEmpty() && !stream.closed()) {
      return true;
    }
    return ReleasedReference.fromText(stream.reference())
        .map(ReleasedReference::firstRunId)
        .filter(firstRunId -> !firstRunId.isEmpty())
        .or(
            () ->
                histories
                    .findOrigin(new Run(owner.workflowId(), owner.runId()))
                    .map(RunOrigin::firstRunId))
        .map(origin.firstRunId()::equals)
        // The last writer has expired, so its execution is still running only if the stream is
        // open.
        .orElse(!stream.closed() && origin.kind() != RunOrigin.Kind.FIRST);
  }
}
