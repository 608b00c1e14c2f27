package io.epochstream.resolver.temporal;

import com.google.common.base.Suppliers;
import com.google.common.collect.Streams;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.history.ResetPoint;
import io.epochstream.resolver.temporal.history.ResetPoint.Child;
import io.epochstream.resolver.temporal.history.ResetPoint.ChildState;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.migration.ReleasedChildren;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The output that survives one fork: that of the runs before the base run, and for a reset also the
 * tasks that completed and the children that were initiated before the reset point.
 */
final class Survivors {
  /** A producer of a child or of its descendants. A released worker's child has no run number. */
  private static final Pattern CHILD_PRODUCER =
      Pattern.compile(RunScope.CHILD_PREFIX + "(?:(?<run>\\d+)\\.)?(?<runId>[^/#]+).*");

  private static final Pattern RUN_OFFSET = Pattern.compile(Location.RUN_OFFSET_PREFIX + "(\\d+)/");

  private final ReleasedChildren releasedChildren;
  private final Location base;
  private final long baseRun;
  private final @Nullable ResetPoint resetPoint;
  private final List<Child> children = new ArrayList<>();
  private final Set<String> childRunIds;
  private final Supplier<Set<String>> discardedReleasedRunIds;

  private record TaskKey(String producer, long run, long task) {}

  /**
   * @param baseRun the {@link RunScope#run} of {@code baseId}, and of {@code fork}
   * @param resetPoint null for a retry
   */
  Survivors(
      RunHistories histories,
      Run fork,
      String baseId,
      Location base,
      long baseRun,
      @Nullable ResetPoint resetPoint) {
    this.releasedChildren = new ReleasedChildren(histories);
    this.base = base;
    this.baseRun = baseRun;
    this.resetPoint = resetPoint;
    for (Child child : resetPoint == null ? List.<Child>of() : resetPoint.getChildren()) {
      (child.state() == ChildState.INITIATED
              ? findStartedChild(histories, fork, child)
              : Optional.of(child))
          .ifPresent(children::add);
    }
    Set<String> runIds =
        children.stream().map(child -> child.run().runId()).collect(Collectors.toSet());
    childRunIds = runIds;
    discardedReleasedRunIds =
        Suppliers.memoize(
            () ->
                new ReleasedChildren(histories)
                    .listDiscardedRunIds(fork.withRunId(baseId), fork, runIds));
  }

  /**
   * Temporal gives the reset run either the child that its base run started, or a new one. Its
   * description names that child while the history still buffers the event.
   */
  private static Optional<Child> findStartedChild(RunHistories histories, Run fork, Child child) {
    long initiatedId = child.initiatedEventId();
    var description = histories.getNamespace().describeRun(fork);
    Optional<String> runId =
        description.getPendingChildrenList().stream()
            .filter(pending -> pending.getInitiatedId() == initiatedId)
            .map(pending -> pending.getRunId())
            .filter(id -> !id.isEmpty())
            .findFirst()
            .or(() -> findRecordedStart(histories, fork, initiatedId));
    if (runId.isEmpty() && !description.getWorkflowExecutionInfo().hasCloseTime()) {
      throw new SeedPendingException(fork + " has not yet started the child " + child.run());
    }
    return runId
        .filter(id -> !id.isEmpty())
        .map(
            id ->
                new Child(
                    initiatedId,
                    child.run().withRunId(id),
                    ChildState.RUNNING,
                    child.hasScopeHeader()));
  }

  /** Returns the child's run id, which is empty if its start has failed. */
  private static Optional<String> findRecordedStart(
      RunHistories histories, Run fork, long initiatedId) {
    return Streams.stream(histories.readEventsInReverse(fork))
        .takeWhile(event -> event.getEventId() > initiatedId)
        .filter(
            event ->
                event.getChildWorkflowExecutionStartedEventAttributes().getInitiatedEventId()
                        == initiatedId
                    || event
                            .getStartChildWorkflowExecutionFailedEventAttributes()
                            .getInitiatedEventId()
                        == initiatedId)
        .map(
            event ->
                event
                    .getChildWorkflowExecutionStartedEventAttributes()
                    .getWorkflowExecution()
                    .getRunId())
        .findFirst();
  }

  /** Returns the prefixes of the producers that may still write. */
  List<String> listProducerPrefixes() {
    List<String> prefixes = new ArrayList<>();
    for (Child child : children) {
      if (child.state() != ChildState.RUNNING) {
        continue;
      }
      if (child.hasScopeHeader()) {
        prefixes.add(
            base.redirection().producerPrefix()
                + RunScope.CHILD_PREFIX
                + baseRun
                + "."
                + child.run().runId());
      } else {
        prefixes.addAll(releasedChildren.listRunningProducers(child.run()));
      }
    }
    return prefixes;
  }

  /**
   * Returns the surviving commits in their order.
   *
   * @param laterStreams the generations after the base run's, with their side generations. A child
   *     that survives has written to whichever of them was current
   */
  List<SeedRange> selectRanges(
      Cluster cluster, List<StreamInfo> baseStreams, List<StreamInfo> laterStreams) {
    List<SeedRange> ranges = new ArrayList<>();
    Map<TaskKey, String> childTaskSources = new HashMap<>();
    Set<String> baseChildIds = new HashSet<>(childRunIds);
    for (StreamInfo stream : baseStreams) {
      cluster.forEachCommit(
          stream,
          commit -> {
            if (isSurviving(commit)) {
              findChildRunId(commit)
                  .ifPresent(
                      runId -> {
                        baseChildIds.add(runId);
                        childTaskSources.put(getTaskKey(commit), stream.name());
                      });
              addRange(ranges, stream, commit);
            }
          });
    }
    for (StreamInfo stream : laterStreams) {
      cluster.forEachCommit(
          stream,
          commit -> {
            // A commit may be listed in parts, and again in each generation that has a copy.
            if (findChildRunId(commit).filter(baseChildIds::contains).isPresent()
                && childTaskSources
                    .computeIfAbsent(getTaskKey(commit), key -> stream.name())
                    .equals(stream.name())) {
              addRange(ranges, stream, commit);
            }
          });
    }
    return ranges;
  }

  private static TaskKey getTaskKey(CommitInfo commit) {
    return new TaskKey(commit.producer(), commit.epoch().run(), commit.epoch().task());
  }

  private static Optional<String> findChildRunId(CommitInfo commit) {
    Matcher offset = RUN_OFFSET.matcher(commit.producer());
    Matcher child =
        CHILD_PRODUCER.matcher(commit.producer().substring(offset.lookingAt() ? offset.end() : 0));
    return child.matches() ? Optional.of(child.group("runId")) : Optional.empty();
  }

  private boolean isSurviving(CommitInfo commit) {
    Matcher offset = RUN_OFFSET.matcher(commit.producer());
    boolean hasOffset = offset.lookingAt();
    long runOffset = hasOffset ? Long.parseLong(offset.group(1)) : 0;
    String producer = commit.producer().substring(hasOffset ? offset.end() : 0);
    long baseNumber = base.getRunOffset() + baseRun;
    Matcher child = CHILD_PRODUCER.matcher(producer);
    if (!child.matches()) {
      long number = runOffset + commit.epoch().run();
      return number < baseNumber
          || producer.isEmpty()
          || (number == baseNumber
              && resetPoint != null
              && resetPoint.hasCompletedTask(producer, commit.epoch().task()));
    }
    if (childRunIds.contains(child.group("runId"))) {
      return true;
    }
    return child.group("run") == null
        ? !discardedReleasedRunIds.get().contains(child.group("runId"))
        : runOffset + Long.parseLong(child.group("run")) < baseNumber;
  }

  private static void addRange(List<SeedRange> ranges, StreamInfo stream, CommitInfo commit) {
    long fromOffset = commit.offset();
    if (!ranges.isEmpty()) {
      SeedRange last = ranges.get(ranges.size() - 1);
      if (last.stream().equals(stream.name()) && last.toOffset() == fromOffset) {
        fromOffset = ranges.remove(ranges.size() - 1).fromOffset();
      }
    }
    ranges.add(
        new SeedRange(stream.name(), stream.incarnation(), fromOffset, commit.getEndOffset()));
  }
}
