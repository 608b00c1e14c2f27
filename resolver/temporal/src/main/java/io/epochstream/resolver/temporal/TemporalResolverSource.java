package io.epochstream.resolver.temporal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.EndedWorkflow;
import io.epochstream.resolver.MigratingSource;
import io.epochstream.resolver.temporal.format.RunScope;
import io.epochstream.resolver.temporal.format.WorkflowReference;
import io.epochstream.resolver.temporal.history.OutcomeReader;
import io.epochstream.resolver.temporal.history.OutcomeReader.Situation;
import io.epochstream.resolver.temporal.history.Run;
import io.epochstream.resolver.temporal.history.RunEnd;
import io.epochstream.resolver.temporal.history.RunHistories;
import io.epochstream.resolver.temporal.history.RunOrigin;
import io.epochstream.resolver.temporal.history.TemporalNamespace;
import io.epochstream.resolver.temporal.migration.ReleasedReference;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.time.Instant;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Connects a resolver to one Temporal namespace. The Java plugin starts such a resolver, and a
 * process without workers starts one with:
 *
 * <pre>{@code
 * Resolver.start(
 *     client,
 *     ResolverOptions.DEFAULT,
 *     new TemporalResolverSource(client, service, "default", id -> id));
 * }</pre>
 *
 * <p>Another Temporal cluster may have the same namespace and workflow id, so every answer rests on
 * a run id or a namespace id, which are unique.
 */
public final class TemporalResolverSource implements MigratingSource {
  private static final Logger LOG = LoggerFactory.getLogger(TemporalResolverSource.class);

  /** Without the upper bound, an SQL store lists running workflows too, as closed in 9999. */
  private static final String ENDED_WORKFLOWS_QUERY =
      "CloseTime < '2200-01-01T00:00:00Z' AND ExecutionStatus != 'ContinuedAsNew'";

  private final Cluster cluster;
  private final TemporalNamespace temporal;
  private final RunHistories histories;
  private final WorkflowIdFinder names;
  private final Generations generations;
  private final StreamEnds ends;

  /** The plain names of which a call may have created a generation that it has yet to close. */
  private final Multiset<String> namesInCreation = ConcurrentHashMultiset.create();

  private volatile String namespaceId = "";

  /** {@code streamNamer} must equal that of the namespace's workers. */
  public TemporalResolverSource(
      EpochStreamClient client,
      WorkflowServiceStubs service,
      String namespace,
      UnaryOperator<String> streamNamer) {
    cluster = new Cluster(client.getAdmin());
    temporal = new TemporalNamespace(service, namespace);
    histories = new RunHistories(temporal);
    names = new WorkflowIdFinder(streamNamer);
    generations =
        new Generations(
            cluster,
            histories,
            names,
            new ForkSeeder(cluster, this::decideAttemptBeforeFork),
            run -> formatReference(run, /* separateChildStreams= */ false));
    ends = new StreamEnds(cluster, histories, generations);
  }

  @Override
  public String getGroup() {
    namespaceId = temporal.describeNamespace().getNamespaceInfo().getId();
    return String.join("/", "temporal", namespaceId, names.getSampleName());
  }

  @Override
  public long getRequestCount() {
    return temporal.getRequestCount();
  }

  private String formatReference(Run run, boolean separateChildStreams) {
    return new WorkflowReference(
            namespaceId, temporal.getName(), separateChildStreams, run.runId(), run.workflowId())
        .toText();
  }

  /** Returns empty unless {@code text} names a run in this source's namespace. */
  private Optional<WorkflowReference> parseOwnReference(String text) {
    return ReleasedReference.parseAnyVersion(text)
        .filter(reference -> reference.namespace().equals(temporal.getName()))
        .filter(
            reference ->
                reference.namespaceId().isEmpty() || reference.namespaceId().equals(namespaceId));
  }

  private static Run getRun(WorkflowReference reference) {
    return new Run(reference.workflowId(), reference.runId());
  }

  /**
   * A Temporal cluster that was copied from another has its namespace ids, so names count too. A
   * generation may have the reference of a child, whose id is not in the name.
   */
  @Override
  public boolean mayOwnStream(String stream, String reference) {
    if (reference.isEmpty()) {
      return names.findWorkflowId(StreamNames.getPlainName(stream)).isPresent();
    }
    return parseOwnReference(reference)
        .filter(
            owner ->
                stream.startsWith(names.getPrefix())
                    || names.isNamedAfter(stream, owner.workflowId())
                    || StreamNames.isGeneration(stream))
        .isPresent();
  }

  @Override
  public boolean mayOwnAttempt(AttemptInfo attempt) {
    return mayOwnStream(attempt.id().stream(), attempt.reference())
        || (!attempt.id().producer().equals(AttemptId.DEFAULT_PRODUCER)
            && parseOwnReference(attempt.reference()).isPresent());
  }

  /**
   * Returns the id of the workflow that {@code stream} is named after, given one of its writers.
   */
  private Optional<String> findOwnerId(String stream, Run writer) {
    boolean isNamedAfterWriter = names.isNamedAfter(stream, writer.workflowId());
    if (isNamedAfterWriter && writer.runId().equals(Generations.getFirstRunId(stream))) {
      return Optional.of(writer.workflowId());
    }
    // The name of a child's root can also be a name of the child.
    Optional<RunOrigin> origin = histories.findOrigin(writer);
    if (isNamedAfterWriter
        && origin.filter(found -> !generations.sharesStream(found)).isPresent()) {
      return Optional.of(writer.workflowId());
    }
    return origin.stream()
        .flatMap(
            found ->
                Stream.of(
                    Generations.getFirstRun(found.computeScope()), found.root(), found.parent()))
        .flatMap(Stream::ofNullable)
        .map(Run::workflowId)
        .filter(id -> !id.equals(writer.workflowId()) && names.isNamedAfter(stream, id))
        .findFirst()
        .or(
            () ->
                // Without such a workflow, the name comes from workers with another prefix.
                names
                    .findWorkflowId(StreamNames.getPlainName(stream))
                    .filter(
                        id ->
                            id.equals(writer.workflowId())
                                || temporal.findDescription(new Run(id, "")).isPresent()))
        .or(() -> Optional.of(writer.workflowId()).filter(id -> isNamedAfterWriter));
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    return findOutcome(attempt, Situation.IDLE);
  }

  @Override
  public Outcome getRequestedOutcome(AttemptInfo attempt, ResolverRequest.Reason reason) {
    return findOutcome(
        attempt,
        switch (reason) {
          case SUPERSEDED -> Situation.BLOCKS_SUCCESSOR;
          case PRECEDING -> Situation.BLOCKS_OTHER_PRODUCER;
          case REPORTED -> Situation.REPORTED;
          case UNDECIDED, NOT_SEEDED, RUN_ENDED -> Situation.IDLE;
        });
  }

  private Outcome findOutcome(AttemptInfo attempt, Situation situation) {
    WorkflowReference reference = parseOwnReference(attempt.reference()).orElse(null);
    String stream = attempt.id().stream();
    if (reference == null
        || (!stream.startsWith(names.getPrefix())
            && findOwnerId(stream, getRun(reference)).isEmpty())) {
      return Outcome.UNKNOWN;
    }
    if (AttemptMover.isHoldingStream(stream)) {
      return new AttemptMover(cluster).moveHeldAttempt(attempt);
    }
    // Releases up to 0.3.0 stored references with attempts of the task 0, which have no records.
    if (attempt.id().epoch().task() == 0) {
      return Outcome.FAILED;
    }
    Outcome outcome =
        TemporalNamespace.findRetained(
                () ->
                    new OutcomeReader(histories).findOutcome(getRun(reference), attempt, situation))
            .orElseGet(
                () ->
                    temporal.isOnlyCopyOf(reference.namespaceId())
                        ? Outcome.LOST
                        : Outcome.UNKNOWN);
    if (outcome == Outcome.LOST && attempt.prepared() && !StreamNames.isSideGeneration(stream)) {
      // The attempt may have completed, so its withdrawal must not delete the only copy.
      String generation =
          StreamNames.isPlain(stream) ? StreamNames.pinGeneration(stream, "") : stream;
      new CommitCopier(cluster, StreamNames.getSideGeneration(generation))
          .copyPreparedAttempt(
              attempt, StreamInfo.REASON_OUTCOME_LOST + "/" + attempt.id().writer());
    }
    return outcome;
  }

  private void decideAttemptBeforeFork(AttemptInfo attempt) {
    Outcome outcome = findOutcome(attempt, Situation.BLOCKS_FORK);
    // An activity reset can still complete an attempt that only counts as failed.
    boolean needsMove =
        outcome == Outcome.FAILED
            ? findOutcome(attempt, Situation.IDLE) != Outcome.FAILED
            : outcome == Outcome.RUNNING && attempt.idleMs() > OutcomeReader.MAX_FORK_WAIT_MS;
    boolean isHeld = needsMove && new AttemptMover(cluster).holdAttempt(attempt);
    cluster.deliverOutcome(attempt, isHeld ? Outcome.FAILED : outcome);
  }

  @Override
  public void seedGeneration(String generation, String referenceText) {
    WorkflowReference reference = parseOwnReference(referenceText).orElse(null);
    String ownerId =
        reference == null ? null : findOwnerId(generation, getRun(reference)).orElse(null);
    if (reference == null || ownerId == null) {
      return;
    }
    Run firstRun = new Run(ownerId, Generations.getFirstRunId(generation));
    namesInCreation.add(StreamNames.getPlainName(generation));
    try {
      if (StreamNames.isPlain(generation) || !cluster.describeName(generation).isUnused()) {
        generations.finishChain(generation, ownerId);
      } else if (generation.equals(generations.getName(firstRun))) {
        generations.seedLatestResetIfDeleted(firstRun);
        Location location =
            generations.locateGeneration(firstRun, reference.separateChildStreams());
        // A reader may be waiting for a run that has ended.
        if (location.isOwner() && StreamNames.isGeneration(location.stream())) {
          ends.closeIfEnded(
              location.stream(),
              reference.workflowId().equals(ownerId) ? getRun(reference) : firstRun,
              namespaceId);
        }
      }
    } catch (SeedPendingException e) {
      LOG.debug("The seed of '{}' has to wait: {}", generation, e.getMessage());
    } finally {
      namesInCreation.remove(StreamNames.getPlainName(generation));
    }
  }

  @Override
  public Optional<String> getEndReason(String stream, String referenceText) {
    if (StreamNames.isSideGeneration(stream)) {
      return ends.findEndReasonOfSideGeneration(stream);
    }
    if (referenceText.isEmpty()) {
      closeUnusedStream(stream);
      return Optional.empty();
    }
    WorkflowReference reference = parseOwnReference(referenceText).orElse(null);
    if (reference == null) {
      return Optional.empty();
    }
    Run writer = getRun(reference);
    return findOwnerId(stream, writer)
        .map(
            id ->
                id.equals(writer.workflowId())
                    ? writer
                    : new Run(id, Generations.getFirstRunId(stream)))
        .flatMap(
            owner ->
                namesInCreation.contains(StreamNames.getPlainName(stream))
                    ? ends.findEndReasonOfNewStream(stream, owner, reference.namespaceId())
                    : ends.findEndReason(stream, owner, reference.namespaceId()));
  }

  /**
   * Treats a stream that was created in advance like an absent one. A stream with output or another
   * content type belongs to a writer that stores no reference.
   */
  private void closeUnusedStream(String name) {
    if (cluster
        .findStream(name)
        .filter(stream -> stream.nextOffset() == 0 && stream.undecidedAttemptCount() == 0)
        .filter(stream -> ContentKind.of(stream.contentType()) == ContentKind.JSON)
        .isPresent()) {
      boolean unused = createStreamIfEnded(name);
    }
  }

  /** Also seeds the generation of a running fork, for the readers of its predecessor. */
  @Override
  public boolean createStreamIfEnded(String awaitedStream) {
    // The close of a stream creates its continuation.
    String stream = StreamNames.getOriginal(awaitedStream);
    String runId = Generations.getFirstRunId(stream);
    String plainName = StreamNames.getPlainName(stream);
    namesInCreation.add(plainName);
    try {
      names
          .findWorkflowId(plainName)
          .filter(workflowId -> StreamNames.isPlain(stream) || !runId.isEmpty())
          .ifPresent(workflowId -> createAwaitedStream(stream, new Run(workflowId, runId)));
    } finally {
      namesInCreation.remove(plainName);
    }
    return false;
  }

  /** {@code firstRun} has no run id if {@code stream} is a plain name. */
  private void createAwaitedStream(String stream, Run firstRun) {
    WorkflowExecutionInfo info =
        temporal
            .findDescription(firstRun)
            .or(
                () ->
                    firstRun.runId().isEmpty()
                        ? Optional.empty()
                        : temporal.findDescription(firstRun.withRunId("")))
            .map(description -> description.getWorkflowExecutionInfo())
            .orElse(null);
    if (info == null) {
      if (wasRegisteredFor(stream, firstRun.workflowId())) {
        endGenerationOfDeletedRun(stream, firstRun);
      }
      return;
    }
    if (StreamNames.isPlain(stream) && RunEnd.toEndReason(info.getStatus()).isEmpty()) {
      return;
    }
    Run run = Run.fromExecution(info.getExecution());
    RunOrigin origin = histories.findOrigin(run).orElse(null);
    if (origin == null) {
      return;
    }
    boolean hasFirstRunExpired = !StreamNames.isPlain(stream) && !run.equals(firstRun);
    if (hasFirstRunExpired && !origin.computeScope().generation().equals(firstRun.runId())) {
      // The latest run belongs to a fork, a cron run or another execution.
      endGenerationOfDeletedRun(stream, firstRun);
    } else if (info.hasCloseTime() || origin.isFork()) {
      createGenerationOfRun(origin);
    } else {
      // The run may be deleted before the next check, and long after its lookup.
      cluster.registerGeneration(
          stream,
          formatReference(
              firstRun, origin.parent() != null && generations.isRegisteredAsSeparate(firstRun)));
    }
  }

  /** Without that, a name that Temporal does not know may be another Temporal cluster's. */
  private boolean wasRegisteredFor(String stream, String workflowId) {
    return StreamNames.isGeneration(stream)
        && parseOwnReference(cluster.getRegisteredReference(stream))
            .filter(reference -> reference.workflowId().equals(workflowId))
            .filter(reference -> temporal.isOnlyCopyOf(reference.namespaceId()))
            .isPresent();
  }

  private void endGenerationOfDeletedRun(String stream, Run firstRun) {
    generations.seedLatestResetIfDeleted(firstRun);
    generations.seedEmpty(
        stream, firstRun, generations.findStartOfContinuingRun(firstRun).orElse(0L));
    ends.closeIfEnded(stream, firstRun, namespaceId);
  }

  private void createGenerationOfRun(RunOrigin origin) {
    Run run = origin.run();
    RunScope scope = origin.computeScope();
    if (!scope.isOwner()) {
      // The run has written to another workflow's stream, so its own name only gets an end marker.
      generations.seedEmpty(generations.getName(run), run, origin.start().startedAtMs());
      ends.closeIfEnded(generations.getName(run), run, namespaceId);
      return;
    }
    Location location = generations.locateRun(origin);
    if (location.isOwner()) {
      ends.closeIfEnded(location.stream(), run, namespaceId);
    }
  }

  @Override
  public Optional<String> findStreamOfEndedRun(String generation, String reference) {
    return parseOwnReference(reference)
        .filter(owner -> names.isNamedAfter(generation, owner.workflowId()))
        .flatMap(owner -> findStreamOfEndedRun(getRun(owner)));
  }

  Optional<String> findStreamOfEndedRun(Run run) {
    return histories.findOrigin(run).flatMap(ends::findStreamOfEndedRun);
  }

  @Override
  public EndedWorkflowPage listEndedWorkflows(long sinceMs, String pageToken) {
    var response =
        temporal.listRuns(
            "CloseTime >= '%s' AND %s"
                .formatted(Instant.ofEpochMilli(sinceMs), ENDED_WORKFLOWS_QUERY),
            ByteString.copyFrom(pageToken, ISO_8859_1));
    return new EndedWorkflowPage(
        response.getExecutionsList().stream()
            .flatMap(run -> toEndedWorkflow(run).stream())
            .toList(),
        response.getNextPageToken().toString(ISO_8859_1));
  }

  private Optional<EndedWorkflow> toEndedWorkflow(WorkflowExecutionInfo info) {
    Run run = Run.fromExecution(info.getExecution());
    return names
        .computeName(run.workflowId())
        .map(name -> new ClosedRun(this, run, name, Timestamps.toMillis(info.getCloseTime())));
  }

  @Override
  public boolean needsMigration(StreamInfo stream) {
    return ReleasedReference.fromText(stream.reference())
            .filter(released -> !released.isRevoked())
            .filter(
                released -> names.isNamedAfter(stream.name(), released.reference().workflowId()))
            .isPresent()
        && mayOwnStream(stream.name(), stream.reference());
  }

  /** Binds the run that wrote last, which is usually the running one, with one request. */
  @Override
  public void migrateStream(StreamInfo stream) {
    parseOwnReference(stream.reference())
        .flatMap(reference -> histories.findOrigin(getRun(reference)))
        .ifPresent(generations::locateRun);
  }
}
