package io.epochstream.resolver.temporal;

import static io.epochstream.resolver.temporal.Cluster.awaitResult;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.StartTimes;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.epochstream.resolver.temporal.history.ResetPoint;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.epochstream.resolver.temporal.migration.ReleasedChildren;
import io.epochstream.resolver.temporal.migration.ReleasedStreams;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Decides what the generation of a run is: empty, a fork, or a redirect to the stream that the run
 * continues. The cluster stores each decision once, so all resolvers and workers agree on it.
 * Thread-safe. Calls block, and may throw {@link SeedPendingException}.
 */
final class Generations {
  /** Names a fork that needs a redirect, because its runs keep the numbers of its base run. */
  private static final String REDIRECTED_FORK_SUFFIX = ".1";

  private static final Pattern RUN_ID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Bounds the search for a fork that no write, reader or listing has shown to a resolver. */
  private static final int MAX_SILENT_GENERATIONS = 100;

  /** Leaves room for the continue-as-new runs between two runs of a cron schedule. */
  private static final long RUN_NUMBERS_PER_MS = 1000;

  private final Cluster cluster;
  private final RunHistories histories;
  private final WorkflowIdFinder names;
  private final ForkSeeder forkSeeder;
  private final ReleasedStreams releasedStreams;
  private final ReleasedChildren releasedChildren;
  private final Function<Run, String> references;

  /** {@code references} returns the reference of a run. */
  Generations(
      Cluster cluster,
      RunHistories histories,
      WorkflowIdFinder names,
      ForkSeeder forkSeeder,
      Function<Run, String> references) {
    this.cluster = cluster;
    this.histories = histories;
    this.names = names;
    this.forkSeeder = forkSeeder;
    this.references = references;
    releasedStreams = new ReleasedStreams(histories, cluster::findStoredStream);
    releasedChildren = new ReleasedChildren(histories);
  }

  /** Returns the id of the run that started {@code stream}, or an empty one. */
  static String getFirstRunId(String stream) {
    Matcher runId = RUN_ID.matcher(StreamNames.getGeneration(stream));
    return runId.lookingAt() ? runId.group() : "";
  }

  static Run getFirstRun(RunScope scope) {
    return new Run(scope.workflowId(), scope.generation());
  }

  /** Returns the name of the generation that {@code firstRun} starts. */
  String getName(Run firstRun) {
    return StreamNames.pinGeneration(
        names
            .computeName(firstRun.workflowId())
            .orElseThrow(
                () -> new IllegalArgumentException("streamNamer has no name for " + firstRun)),
        firstRun.runId());
  }

  /** Returns empty if the generation of {@code firstRun} has not been decided. */
  Optional<Location> findLocation(Run firstRun) {
    String name = getName(firstRun);
    Cluster.Entry entry = cluster.describeName(name);
    if (entry.isUnused()) {
      return Optional.empty();
    }
    String next = entry.next();
    Redirection redirection = entry.redirection();
    return Optional.of(
        next != null && redirection != null
            ? new Location(next, redirection)
            : Location.createForOwner(name, 0));
  }

  /** Returns whether the run of {@code origin} is known to write to an ancestor's stream. */
  boolean sharesStream(RunOrigin origin) {
    RunScope scope = origin.computeScope();
    return !scope.isOwner()
        || (origin.parent() != null
            && findLocation(getFirstRun(scope)).filter(found -> !found.isOwner()).isPresent());
  }

  /** Returns the location of the generation that the run of {@code origin} belongs to. */
  Location locateRun(RunOrigin origin) {
    return locateGeneration(getFirstRun(origin.computeScope()), /* separateChildStreams= */ false);
  }

  /** Returns the location of the generation that {@code firstRun} starts, and creates it. */
  Location locateGeneration(Run firstRun, boolean separateChildStreams) {
    return findLocation(firstRun)
        .orElseGet(
            () -> {
              Optional<RunOrigin> origin = histories.findOrigin(firstRun);
              Optional<Location> location =
                  origin.flatMap(found -> findContinuedLocation(found, separateChildStreams));
              if (location.isEmpty()) {
                long startedAtMs =
                    origin
                        .map(histories::getCreatedAtMs)
                        .or(() -> findStartOfContinuingRun(firstRun))
                        .orElse(1L);
                seedEmpty(getName(firstRun), firstRun, startedAtMs);
              } else {
                redirectGeneration(firstRun, location.get());
              }
              // Another resolver may have decided first.
              return findLocation(firstRun).orElseThrow();
            });
  }

  /**
   * Returns a start time for the generation of the expired {@code firstRun}, if its execution is
   * the latest and has yet to write. That generation must become the alias.
   */
  Optional<Long> findStartOfContinuingRun(Run firstRun) {
    return histories
        .getNamespace()
        .findDescription(firstRun.withRunId(""))
        .flatMap(
            latest ->
                histories.findOrigin(
                    Run.fromExecution(latest.getWorkflowExecutionInfo().getExecution())))
        .filter(
            latest ->
                latest.firstRunId().equals(firstRun.runId()) && latest.computeScope().isOwner())
        .filter(latest -> findLocation(getFirstRun(latest.computeScope())).isEmpty())
        .map(latest -> latest.start().startedAtMs());
  }

  /**
   * Call it before deciding the generation of {@code firstRun}, which is empty without a history. A
   * reset run that descends from it has a copy of its reset point, and its seed uses that.
   */
  void seedLatestResetIfDeleted(Run firstRun) {
    if (firstRun.runId().isEmpty() || hasHistoryOrGeneration(firstRun)) {
      return;
    }
    TemporalNamespace temporal = histories.getNamespace();
    var latest = temporal.findDescription(firstRun.withRunId("")).orElse(null);
    if (latest == null) {
      return;
    }
    seedGenerationOfRun(latest.getWorkflowExecutionInfo(), /* requiresReset= */ false);
    if (findLocation(firstRun).isEmpty()) {
      temporal.listRecentRuns(firstRun.workflowId()).stream()
          .takeWhile(listed -> findLocation(firstRun).isEmpty())
          .forEach(listed -> seedGenerationOfRun(listed, /* requiresReset= */ true));
    }
  }

  private void seedGenerationOfRun(WorkflowExecutionInfo run, boolean requiresReset) {
    histories
        .findOrigin(Run.fromExecution(run.getExecution()))
        .filter(origin -> !requiresReset || origin.kind() == RunOrigin.Kind.RESET)
        .filter(origin -> origin.computeScope().isOwner() && origin.computeScope().seeded())
        .ifPresent(this::locateRun);
  }

  /** Has no effect if {@code location} is the generation of {@code firstRun} itself. */
  private void redirectGeneration(Run firstRun, Location location) {
    String name = getName(firstRun);
    if (!location.stream().equals(name)) {
      awaitResult(cluster.admin().redirectStream(name, location.stream(), location.redirection()));
    }
  }

  /** Has no effect on an existing generation, except that it finishes an interrupted seed. */
  void seedEmpty(String name, Run run, long startedAtMs) {
    awaitResult(
        cluster
            .admin()
            .seedStream(
                new Command.Seed(
                    name,
                    /* predecessor= */ "",
                    List.of(),
                    List.of(),
                    ContentKind.DEFAULT_CONTENT_TYPE,
                    references.apply(run),
                    StartTimes.clampStartTime(startedAtMs))));
  }

  /** Seeds the last generation of the chain from {@code stream}, if a resolver left it unseeded. */
  void finishChain(String stream, String workflowId) {
    String last = findLastGeneration(stream);
    if (StreamNames.isGeneration(last)) {
      seedLatestResetIfDeleted(new Run(workflowId, getFirstRunId(last)));
      seedSuccessor(last, workflowId);
    }
  }

  private void seedSuccessor(String stream, String workflowId) {
    Run firstRun = new Run(workflowId, getFirstRunId(stream));
    boolean isUnused = cluster.describeName(stream).isUnused();
    if (isUnused && StreamNames.isContinuation(stream)) {
      // Its first open creates it.
      return;
    }
    if (isUnused && !firstRun.runId().isEmpty()) {
      locateGeneration(firstRun, /* separateChildStreams= */ false);
    }
    // This also lets the writers continue if the fork's history has expired.
    seedEmpty(stream, firstRun, /* startedAtMs= */ 1);
  }

  private String findLastGeneration(String stream) {
    String last = stream;
    for (Optional<String> next = Optional.of(stream);
        next.isPresent();
        next = cluster.findNext(last)) {
      last = next.get();
    }
    return last;
  }

  /** Returns empty if the run starts with an empty stream. */
  private Optional<Location> findContinuedLocation(RunOrigin origin, boolean separateChildStreams) {
    RunScope scope = origin.computeScope();
    if (!scope.generation().equals(origin.run().runId())) {
      return Optional.of(locateActivityWithoutScope(origin, scope));
    }
    Optional<Location> released =
        origin.hasScopeHeader() ? Optional.empty() : findReleasedLocation(origin);
    if (released.isPresent()) {
      return released;
    }
    Run parent = origin.parent();
    if (parent != null
        && !origin.hasScopeHeader()
        && !separateChildStreams
        && !isRegisteredAsSeparate(origin.run())) {
      Optional<Location> shared = findSharedLocation(origin, parent);
      if (shared.isPresent()) {
        return shared;
      }
    }
    return switch (origin.kind()) {
      case FIRST -> Optional.empty();
      case SUCCESSOR -> continuePredecessor(origin, separateChildStreams);
      case RETRY, RESET -> forkBaseRun(origin, origin.run(), separateChildStreams);
    };
  }

  /** Returns whether a lookup by a plugin with {@code separateChildStreams} has named the run. */
  boolean isRegisteredAsSeparate(Run firstRun) {
    return WorkflowReference.fromText(cluster.getRegisteredReference(getName(firstRun)))
        .filter(WorkflowReference::separateChildStreams)
        .isPresent();
  }

  /** An activity without a scope header assumes that its run starts a generation. */
  private Location locateActivityWithoutScope(RunOrigin origin, RunScope scope) {
    Location run = locateRun(origin);
    if (!scope.isOwner()) {
      return Location.createForChild(
          run.stream(), run.redirection().producerPrefix() + scope.producer(), scope.run());
    }
    long runNumber = run.getRunOffset() + scope.run();
    return run.isOwner()
        ? Location.createForOwner(run.stream(), runNumber)
        : Location.createForChild(run.stream(), run.redirection().ownerProducer(), runNumber);
  }

  /** The run keeps its number, so that its undecided attempts keep their tasks. */
  private Optional<Location> findReleasedLocation(RunOrigin origin) {
    return names
        .applyNamer(origin.run().workflowId())
        .flatMap(baseName -> releasedStreams.findStream(origin, baseName))
        .map(
            stream -> Location.createForOwner(stream.name(), releasedStreams.getRunNumber(origin)));
  }

  /** A child without a scope header shares its parent's stream if one with a header would. */
  private Optional<Location> findSharedLocation(RunOrigin child, Run parent) {
    RunOrigin parentOrigin =
        histories
            .findOrigin(parent)
            .filter(origin -> names.computeName(origin.computeScope().workflowId()).isPresent())
            .orElse(null);
    if (parentOrigin == null || continuesOwnStream(child)) {
      return Optional.empty();
    }
    // The origin is cached, so the parent's history may have expired since.
    boolean mayOutliveParent =
        TemporalNamespace.findRetained(() -> releasedChildren.mayOutliveParent(child, parent))
            .orElse(true);
    if (mayOutliveParent && releasedChildren.isRunning(child.run())) {
      return Optional.empty();
    }
    Location location = locateActivityWithoutScope(parentOrigin, parentOrigin.computeScope());
    // Released workers shared the stream with every child. A run that they have begun keeps it.
    boolean isReleased = StreamNames.isPlain(location.stream());
    if (isReleased
        ? child.isFork() && !releasedStreams.hasCommandWithoutScope(child)
        : child.isFork() || child.mayRepeat() || mayOutliveParent) {
      return Optional.empty();
    }
    // A fork lets the descendants of a surviving child continue by the prefix that they share.
    // Until
    // the first fork, a run may have undecided attempts with the producer of a released worker.
    String producer =
        ChildProducer.fromProducer(location.redirection().ownerProducer())
            .filter(ancestor -> !isReleased || cluster.findNext(location.stream()).isPresent())
            .map(ancestor -> ancestor.prefix() + "/" + child.firstRunId())
            .orElse(ReleasedChildren.getProducer(child.firstRunId()));
    // The SDK's in-memory server has no task ids.
    long runNumber =
        child.taskId() > 0 ? releasedStreams.getRunNumber(child) : computeRunNumber(child);
    return Optional.of(Location.createForChild(location.stream(), producer, runNumber));
  }

  private boolean continuesOwnStream(RunOrigin child) {
    return findLocation(child.run().withRunId(child.firstRunId()))
            .filter(Location::isOwner)
            .isPresent()
        || (child.kind() == RunOrigin.Kind.SUCCESSOR
            && findPredecessorLocation(child, /* separateChildStreams= */ false)
                .filter(location -> isNamedAfter(location.stream(), child.run()))
                .isPresent());
  }

  /** Numbers a run that no header has numbered. */
  private static long computeRunNumber(RunOrigin origin) {
    return origin.start().startedAtMs() * RUN_NUMBERS_PER_MS;
  }

  /** A later run of a cron schedule, or a successor without a header, continues the stream. */
  private Optional<Location> continuePredecessor(RunOrigin origin, boolean separateChildStreams) {
    Location location =
        findPredecessorLocation(origin, separateChildStreams)
            .orElseGet(
                () -> {
                  Run firstRun = origin.run().withRunId(origin.firstRunId());
                  Location first = locateGeneration(firstRun, separateChildStreams);
                  return new Location(
                      StreamNames.getOriginal(findLastGeneration(first.stream())),
                      first.redirection());
                });
    return Optional.of(location)
        .filter(Location::isOwner)
        .filter(found -> isNamedAfter(found.stream(), origin.run()))
        .map(found -> Location.createForOwner(found.stream(), computeRunNumber(origin)));
  }

  private boolean isNamedAfter(String stream, Run run) {
    return names.isNamedAfter(stream, run.workflowId());
  }

  /** Returns empty if the predecessors that have not written are expired or too many. */
  private Optional<Location> findPredecessorLocation(
      RunOrigin origin, boolean separateChildStreams) {
    RunOrigin successor = origin;
    for (int count = 0; count < MAX_SILENT_GENERATIONS; count++) {
      Run firstRun = findFirstRunOfGeneration(successor.getPredecessor(), successor);
      Optional<Location> location = findLocation(firstRun);
      RunOrigin first = location.isPresent() ? null : histories.findOrigin(firstRun).orElse(null);
      if (first == null) {
        return location;
      }
      if (first.kind() != RunOrigin.Kind.SUCCESSOR) {
        return Optional.of(locateGeneration(firstRun, separateChildStreams));
      }
      successor = first;
    }
    return Optional.empty();
  }

  /** {@code follower} has a copy of the start header of {@code run}, which may have expired. */
  private Run findFirstRunOfGeneration(Run run, RunOrigin follower) {
    return histories
        .findOrigin(run)
        .map(RunOrigin::computeScope)
        .or(
            () ->
                RunScope.fromHeader(follower.start().header())
                    .filter(header -> !header.generation().isEmpty())
                    .filter(header -> findLocation(run).isEmpty()))
        .map(Generations::getFirstRun)
        .orElse(run);
  }

  /**
   * Returns the run whose generation has the output before {@code point}. If the base run has
   * neither a history nor a generation, that is the run that wrote the last events before that
   * point.
   */
  private Run findBaseOfReset(RunOrigin origin, ResetPoint point, boolean separateChildStreams) {
    Run baseRun = origin.run().withRunId(point.getBaseRunId());
    if (baseRun.runId().isEmpty() || hasHistoryOrGeneration(baseRun)) {
      return baseRun;
    }
    if (point.getEarlierResetRunId().isEmpty()) {
      return baseRun.withRunId(origin.start().originalRunId());
    }
    Run resetRun = baseRun.withRunId(point.getEarlierResetRunId());
    if (!hasHistoryOrGeneration(resetRun)) {
      forkBaseRun(origin, resetRun, separateChildStreams)
          .ifPresent(location -> redirectGeneration(resetRun, location));
    }
    return resetRun;
  }

  private boolean hasHistoryOrGeneration(Run run) {
    return histories.findOrigin(run).isPresent() || findLocation(run).isPresent();
  }

  /**
   * Returns empty if the base run wrote to the stream of another workflow.
   *
   * @param fork the run of {@code origin}, or a deleted run whose reset point is in its history
   */
  private Optional<Location> forkBaseRun(RunOrigin origin, Run fork, boolean separateChildStreams) {
    ResetPoint resetPoint =
        origin.kind() == RunOrigin.Kind.RESET
            ? histories.findResetPoint(fork, origin.run()).orElseThrow()
            : null;
    Run baseRun =
        resetPoint == null
            ? findRetriedRun(origin)
            : findBaseOfReset(origin, resetPoint, separateChildStreams);
    Run baseFirstRun = findFirstRunOfGeneration(baseRun, origin);
    if (baseRun.runId().isEmpty() || !baseFirstRun.workflowId().equals(origin.run().workflowId())) {
      return Optional.empty();
    }
    Location base = locateGeneration(baseFirstRun, separateChildStreams);
    // A deleted generation can be superseded, but not a deleted stream with a plain name.
    if (!base.isOwner()
        || (StreamNames.isPlain(base.stream())
            && cluster.findStoredStream(base.stream()).isEmpty())) {
      return Optional.empty();
    }
    String name = getName(fork);
    String stream =
        base.stream().equals(getName(baseFirstRun))
            ? name
            : StreamNames.pinGeneration(
                StreamNames.getPlainName(base.stream()), fork.runId() + REDIRECTED_FORK_SUFFIX);
    String workflowId = origin.run().workflowId();
    List<Ancestor> ancestors =
        new Ancestor(
                baseRun,
                histories.findOrigin(baseRun).orElse(null),
                base,
                origin,
                /* isRetried= */ resetPoint == null,
                resetPoint == null ? List.of() : List.of(resetPoint))
            .listWithAncestors(histories, this::findLocation);
    forkSeeder.seedFork(
        new ForkSeeder.Fork(
            stream,
            base.stream(),
            references.apply(fork),
            resetPoint == null ? origin.start().startedAtMs() : resetPoint.getResetAtMs(),
            new Survivors(histories, ancestors, releasedStreams::getRunNumber),
            listEarlierReleasedStreams(origin, base.stream()),
            other ->
                histories
                    .findOrigin(new Run(workflowId, getFirstRunId(other)))
                    .map(histories::getCreatedAtMs)
                    .orElse(0L),
            other -> seedSuccessor(other, workflowId)));
    return Optional.of(new Location(stream, base.redirection()));
  }

  /** A released worker gave an ended execution a new stream at each reset, without a copy. */
  private List<StreamInfo> listEarlierReleasedStreams(RunOrigin origin, String baseStream) {
    List<StreamInfo> streams =
        names
            .applyNamer(origin.run().workflowId())
            .filter(baseName -> StreamNames.isPlain(baseStream) && !baseName.equals(baseStream))
            .map(baseName -> releasedStreams.listExecutionStreams(origin, baseName))
            .orElse(List.of());
    return streams.subList(
        0, Math.max(0, streams.stream().map(StreamInfo::name).toList().indexOf(baseStream)));
  }

  /** Skips the earlier retries without a generation, which would all get the same seed. */
  private Run findRetriedRun(RunOrigin retry) {
    Run run = retry.getPredecessor();
    while (findLocation(run).isEmpty()) {
      RunOrigin origin = histories.findOrigin(run).orElse(null);
      if (origin == null
          || origin.kind() != RunOrigin.Kind.RETRY
          || (!origin.hasScopeHeader() && findReleasedLocation(origin).isPresent())) {
        break;
      }
      run = origin.getPredecessor();
    }
    return run;
  }
}
