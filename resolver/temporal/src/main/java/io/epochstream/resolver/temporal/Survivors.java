package io.epochstream.resolver.temporal;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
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
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.epochstream.resolver.temporal.migration.ReleasedChildren;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The output that survives one fork. A run's commits and its right to write survive exactly if the
 * fork's history includes the run: one before the base run, or for a reset also a task that
 * completed or a child that was initiated before the reset point.
 */
final class Survivors {
  private static final Pattern RUN_OFFSET = Pattern.compile(Location.RUN_OFFSET_PREFIX + "(\\d+)/");

  /** Bounds the prefixes of the children that an expired run may have inherited. */
  private static final int MAX_UNKNOWN_CHILDREN = 64;

  private final RunHistories histories;
  private final ReleasedChildren releasedChildren;
  private final Location base;
  private final long baseRun;

  /** Starts with the base run. */
  private final List<Ancestor> ancestors;

  /** The ancestors that have their own commits in the base stream, by their run numbers. */
  private final NavigableMap<Long, Ancestor> ancestorsByNumber = new TreeMap<>();

  /** The children of the reset point, and those that earlier runs have inherited. */
  private final Set<String> childRunIds = new HashSet<>();

  /** The running ones among those children, with the prefix that a header gives them. */
  private final Map<Child, String> runningChildren = new LinkedHashMap<>();

  private final Supplier<Set<String>> discardedReleasedRunIds =
      Suppliers.memoize(this::listDiscardedReleasedRunIds);

  /** Whether the run of a child that a reset point had only initiated was not found. */
  private boolean hasUnknownChildren;

  private record TaskKey(String producer, long run, long task) {}

  /** The surviving commits in their order, and the prefixes of the producers that may write on. */
  record Selection(List<SeedRange> ranges, List<String> producerPrefixes) {}

  /**
   * @param ancestors the base run of the fork, and then its ancestors
   * @param releasedRunNumbers returns the number that a released worker gave to a run
   */
  Survivors(
      RunHistories histories,
      List<Ancestor> ancestors,
      ToLongFunction<RunOrigin> releasedRunNumbers) {
    this.histories = histories;
    this.ancestors = ancestors;
    releasedChildren = new ReleasedChildren(histories);
    Ancestor first = ancestors.get(0);
    RunOrigin fork = first.follower();
    base = requireNonNull(first.location());
    baseRun = fork.computeScope().run();
    ancestorsByNumber.put(base.getRunOffset() + baseRun, first);
    first.resetPoints().forEach(point -> addChildren(fork, base, point));
    for (Ancestor ancestor : ancestors) {
      RunOrigin origin = ancestor.origin();
      Location location = ancestor.location();
      if (origin == null) {
        continue;
      }
      // A fork has the number of its base run, whose discarded commits its seed has left out.
      if (base.hasReleasedRunNumbers() && (location != null || !origin.hasScopeHeader())) {
        ancestorsByNumber.putIfAbsent(
            location == null
                ? releasedRunNumbers.applyAsLong(origin)
                : location.getRunOffset() + origin.computeScope().run(),
            ancestor);
      }
      // Temporal does not terminate the children that a run has inherited when that run closes.
      if (ancestor.survivesEntirely() && origin.kind() == RunOrigin.Kind.RESET) {
        histories
            .findResetPoint(origin.run())
            .ifPresent(point -> addChildren(origin, requireNonNullElse(location, base), point));
      }
    }
  }

  private void addChildren(RunOrigin resetRun, Location location, ResetPoint point) {
    String prefix =
        location.redirection().producerPrefix()
            + RunScope.CHILD_PREFIX
            + resetRun.computeScope().run()
            + ".";
    for (Child listed : point.getChildren()) {
      Child child =
          listed.state() == ChildState.INITIATED
              ? findStartedChild(histories, resetRun.run(), listed).orElse(null)
              : listed;
      hasUnknownChildren |= child == null;
      if (child != null) {
        childRunIds.add(child.run().runId());
        if (child.state() == ChildState.RUNNING) {
          runningChildren.put(child, prefix + child.run().runId());
        }
      }
    }
  }

  /**
   * Temporal gives the reset run either the child that its base run started, or a new one. Its
   * description names that child while the history still buffers the event.
   */
  private static Optional<Child> findStartedChild(RunHistories histories, Run fork, Child child) {
    long initiatedId = child.initiatedEventId();
    // The reset point is cached, so an earlier reset run may have expired since.
    var description = histories.getNamespace().findDescription(fork).orElse(null);
    if (description == null) {
      return Optional.empty();
    }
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

  /**
   * @param laterStreams the generations after the base run's, with their side generations. A child
   *     that survives has written to whichever of them was current
   */
  Selection selectOutput(
      Cluster cluster, List<StreamInfo> baseStreams, List<StreamInfo> laterStreams) {
    List<SeedRange> ranges = new ArrayList<>();
    Map<TaskKey, String> childTaskSources = new HashMap<>();
    Set<ChildProducer> baseChildren = new LinkedHashSet<>();
    for (StreamInfo stream : baseStreams) {
      cluster.forEachCommit(
          stream,
          commit -> {
            if (isSurviving(commit)) {
              ChildProducer.fromProducer(commit.producer())
                  .ifPresent(
                      child -> {
                        baseChildren.remove(child);
                        baseChildren.add(child);
                        childTaskSources.put(getTaskKey(commit), stream.name());
                      });
              addRange(ranges, stream, commit);
            }
          });
    }
    if (!baseStreams.isEmpty()) {
      addTrimmedRange(ranges, baseStreams.get(0));
    }
    Set<String> prefixes = listProducerPrefixes(baseChildren);
    Set<String> survivingRunIds = new HashSet<>(childRunIds);
    Stream.concat(
            baseChildren.stream(),
            prefixes.stream().flatMap(prefix -> ChildProducer.fromProducer(prefix).stream()))
        .forEach(child -> survivingRunIds.add(child.runId()));
    boolean isBaseTrimmed = baseStreams.stream().anyMatch(stream -> stream.firstOffset() > 0);
    // A fork of a deleted stream must not bring back its records from other copies.
    for (StreamInfo stream : baseStreams.isEmpty() ? List.<StreamInfo>of() : laterStreams) {
      cluster.forEachCommit(
          stream,
          commit -> {
            // A commit may be listed in parts, and again in each generation that has a copy.
            if (ChildProducer.fromProducer(commit.producer())
                    .filter(child -> survivingRunIds.contains(child.runId()))
                    .isPresent()
                && childTaskSources
                    .computeIfAbsent(getTaskKey(commit), key -> stream.name())
                    .equals(stream.name())
                && !(isBaseTrimmed && isCopyFromBase(cluster, stream, commit, laterStreams))) {
              addRange(ranges, stream, commit);
            }
          });
    }
    return new Selection(ranges, List.copyOf(prefixes));
  }

  /** A later generation can have a copy of a commit that the base no longer lists. */
  private static boolean isCopyFromBase(
      Cluster cluster, StreamInfo stream, CommitInfo commit, List<StreamInfo> laterStreams) {
    return cluster
        .findOriginalGeneration(stream, commit)
        .filter(id -> laterStreams.stream().noneMatch(later -> later.getGeneration().equals(id)))
        .isPresent();
  }

  /**
   * No listing shows trimmed commits, and a conversation keeps or discards all of them. An empty
   * first range at the trim point keeps them, unless the fork's history rules out every survivor.
   */
  private void addTrimmedRange(List<SeedRange> ranges, StreamInfo stream) {
    long offset = stream.firstOffset();
    if (offset > 0 && mayHaveSurvivors()) {
      ranges.add(0, new SeedRange(stream.name(), stream.incarnation(), offset, offset));
    }
  }

  /** Returns false if the fork's history rules out every survivor. */
  private boolean mayHaveSurvivors() {
    Ancestor first = ancestors.get(0);
    return base.getRunOffset() + baseRun > 0
        || (!first.isRetried()
            && first.resetPoints().stream().allMatch(ResetPoint::hasCompletedWork));
  }

  /**
   * Returns whether the base stream, which no longer exists, may have had survivors. Without {@code
   * hasTombstone}, only the history can show that it was written.
   */
  boolean mayHaveLostSurvivors(boolean hasTombstone) {
    return ancestors.get(0).resetPoints().stream().anyMatch(ResetPoint::hasOutput)
        || (hasTombstone && (base.getRunOffset() + baseRun > 0 || !childRunIds.isEmpty()));
  }

  /** {@code baseChildren} have surviving commits, and are in the order of their last ones. */
  private Set<String> listProducerPrefixes(Set<ChildProducer> baseChildren) {
    Set<String> prefixes = new LinkedHashSet<>();
    runningChildren.forEach(
        (child, headerPrefix) -> {
          if (child.hasScopeHeader()) {
            prefixes.add(headerPrefix);
          }
          // A successor that a worker without the plugin starts has no header.
          prefixes.add(ReleasedChildren.getProducer(child.run().runId()));
          if (!child.hasScopeHeader() || base.hasReleasedRunNumbers()) {
            prefixes.addAll(releasedChildren.listRunningProducers(child.run()));
          }
        });
    Ancestor oldest = ancestors.get(ancestors.size() - 1);
    if (hasUnknownChildren || !oldest.run().runId().equals(oldest.follower().firstRunId())) {
      Lists.reverse(List.copyOf(baseChildren)).stream()
          .filter(child -> !childRunIds.contains(child.runId()))
          .limit(MAX_UNKNOWN_CHILDREN)
          .forEach(
              child -> {
                prefixes.add(child.prefix());
                prefixes.add(ReleasedChildren.getProducer(child.runId()));
              });
    }
    return prefixes;
  }

  private static TaskKey getTaskKey(CommitInfo commit) {
    return new TaskKey(commit.producer(), commit.epoch().run(), commit.epoch().task());
  }

  /** {@code commit} is in the base run's stream, or in one that a released worker used before. */
  boolean isSurviving(CommitInfo commit) {
    ChildProducer child = ChildProducer.fromProducer(commit.producer()).orElse(null);
    if (child != null) {
      return childRunIds.contains(child.runId())
          || (child.parentRunNumber().isPresent()
              ? child.parentRunNumber().getAsLong() < ancestorsByNumber.lastKey()
              : !discardedReleasedRunIds.get().contains(child.runId()));
    }
    if (commit.producer().isEmpty()) {
      return true;
    }
    long number = computeRunNumber(commit);
    Ancestor ancestor = ancestorsByNumber.get(number);
    if (ancestor == null && number < ancestorsByNumber.firstKey()) {
      ancestor = ancestors.get(ancestors.size() - 1);
      // A reset run has a copy of the first event of its expired base runs.
      boolean isExpiredBaseRun =
          base.hasReleasedRunNumbers()
              && ancestor.origin() == null
              && ancestor.follower().kind() == RunOrigin.Kind.RESET
              && number >= ancestor.follower().taskId();
      if (!isExpiredBaseRun) {
        return true;
      }
    }
    return ancestor != null && ancestor.hasSurvivingTask(commit.producer(), commit.epoch().task());
  }

  /**
   * An activity without a header writes with the run 0, and a fork's first run has no redirect that
   * adds its number. Such an activity's task is its schedule time, which shows whether it belongs
   * to the base run's history.
   */
  private long computeRunNumber(CommitInfo commit) {
    Matcher offset = RUN_OFFSET.matcher(commit.producer());
    boolean hasOffset = offset.lookingAt();
    long number = (hasOffset ? Long.parseLong(offset.group(1)) : 0) + commit.epoch().run();
    String producer = commit.producer().substring(hasOffset ? offset.end() : 0);
    if (number != base.getRunOffset() || !producer.startsWith(RunScope.ACTIVITY_PREFIX)) {
      return number;
    }
    Ancestor first = ancestors.get(0);
    RunOrigin origin = first.isRetried() ? first.origin() : first.follower();
    boolean isInBaseHistory =
        origin == null
            ? producer.startsWith(RunScope.ACTIVITY_PREFIX + first.run().runId())
            : commit.epoch().task() >= origin.start().startedAtMs();
    return isInBaseHistory ? number + baseRun : number;
  }

  private Set<String> listDiscardedReleasedRunIds() {
    Ancestor first = ancestors.get(0);
    Set<String> runIds =
        new HashSet<>(
            releasedChildren.listDiscardedRunIds(first.run(), first.follower().run(), childRunIds));
    if (!base.hasReleasedRunNumbers()) {
      return runIds;
    }
    // Released workers wrote the runs that they discarded, and their children, to the same stream.
    List<Run> entireRuns = new ArrayList<>();
    Set<Run> otherRuns = new HashSet<>();
    long minTaskId = Long.MAX_VALUE;
    for (Ancestor ancestor : ancestors) {
      RunOrigin origin = ancestor.origin();
      if (origin != null) {
        (ancestor.survivesEntirely() ? entireRuns : otherRuns).add(ancestor.run());
        minTaskId = Math.min(minTaskId, origin.taskId());
      }
    }
    RunOrigin fork = first.follower();
    for (WorkflowExecutionInfo listed :
        histories.getNamespace().listRecentRuns(fork.run().workflowId())) {
      RunOrigin origin =
          histories.findOrigin(Run.fromExecution(listed.getExecution())).orElse(null);
      if (origin != null
          && origin.kind() == RunOrigin.Kind.RESET
          && origin.firstRunId().equals(fork.firstRunId())
          && origin.taskId() >= minTaskId
          && !entireRuns.contains(origin.run())) {
        otherRuns.add(origin.run());
      }
    }
    otherRuns.removeAll(List.of(first.run(), fork.run()));
    if (!otherRuns.isEmpty()) {
      Set<String> survivingRunIds = new HashSet<>(childRunIds);
      entireRuns.forEach(
          run ->
              releasedChildren
                  .listStartedChildren(run)
                  .forEach(child -> survivingRunIds.add(child.runId())));
      otherRuns.forEach(
          run ->
              runIds.addAll(
                  releasedChildren.listDiscardedRunIds(run, fork.run(), survivingRunIds)));
    }
    return runIds;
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
