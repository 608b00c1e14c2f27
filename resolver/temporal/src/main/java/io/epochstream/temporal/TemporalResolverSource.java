package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import com.google.protobuf.util.Timestamps;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.FencedException;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.resolver.EndedWorkflow;
import io.epochstream.resolver.ResolverSource;
import io.temporal.api.workflow.v1.WorkflowExecutionInfo;
import io.temporal.api.workflowservice.v1.ListWorkflowExecutionsRequest;
import io.temporal.serviceclient.WorkflowServiceStubs;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.UnaryOperator;

/**
 * Connects a resolver to one Temporal namespace. The Java plugin starts such a resolver, and a
 * process without workers starts one with:
 *
 * <pre>{@code
 * Resolver.start(
 * client, *     ResolverOptions.DEFAULT, new TemporalResolverSource(client, service, "default", id -> id));
 * }</pre>
 */
public final class TemporalResolverSource implements ResolverSource {
  private static final int LIST_PAGE_SIZE = 1000;

  /** Without the upper bound, an SQL store lists running workflows too, as closed in 9999. */
  private static final String ENDED_WORKFLOWS_QUERY =
      "CloseTime < '2200-01-01T00:00:00Z' AND ExecutionStatus != 'ContinuedAsNew'";

  private final String namespace;
  private final LongAdder requestCount = new LongAdder();
  private final HistoryReader history;
  private final TemporalOutcomeSource outcomes;
  private final StreamLocator locator;
  private final WorkflowIdFinder names;
  private volatile String namespaceId = "";

  /** {@code streamNamer} must equal that of the namespace's workers. */
  public TemporalResolverSource(
      EpochStreamClient client,
      WorkflowServiceStubs service,
      String namespace,
      UnaryOperator<String> streamNamer) {
    this.namespace = namespace;
    history =
        new HistoryReader(
            () -> {
              requestCount.increment();
              return service;
            });
    outcomes = new TemporalOutcomeSource(history);
    locator = new StreamLocator(client, history, streamNamer);
    names = new WorkflowIdFinder(streamNamer);
  }

  @Override
  public Outcome getOutcome(AttemptInfo attempt) {
    // RUNNING leaves the attempt to the group whose streamNamer names its stream.
    return isInForeignStream(attempt) ? Outcome.RUNNING : outcomes.getOutcome(attempt);
  }

  /** Completes {@link #mayOwnAttempt}: only the history of a child names its root. */
  private boolean isInForeignStream(AttemptInfo attempt) {
    String stream = attempt.id().stream();
    return mayBeChildAttempt(attempt)
        && !mayOwnStream(stream, attempt.reference())
        && parseOwnReference(attempt.reference())
            .flatMap(writer -> history.findRunInfo(writer.run()))
            .filter(info -> info.root() == null || !isNamedAfter(stream, info.root()))
            .isPresent();
  }

  private static boolean mayBeChildAttempt(AttemptInfo attempt) {
    return !attempt.id().producer().equals(AttemptId.DEFAULT_PRODUCER);
  }

  /** The caller closes the stream next, so this also stores the last run in its reference. */
  @Override
  public Optional<String> getEndReason(String stream, String reference) {
    return locator.prepareClose(stream, reference.isEmpty() ? claimIfEnded(stream) : reference);
  }

  /**
   * Treats a stream that was created in advance like an absent one, and returns its reference. A
   * stream with output or another content type belongs to a writer that stores no reference.
   */
  private String claimIfEnded(String name) {
    boolean isClaimed =
        locator.findStreamByName(name).filter(TemporalResolverSource::isUnused).isPresent()
            && createStreamIfEnded(name);
    return isClaimed ? locator.findStreamByName(name).map(StreamInfo::reference).orElse("") : "";
  }

  private static boolean isUnused(StreamInfo stream) {
    return stream.nextOffset() == 0
        && stream.undecidedAttemptCount() == 0
        && ContentKind.of(stream.contentType()) == ContentKind.JSON;
  }

  @Override
  public String getGroup() {
    namespaceId = history.describeNamespace(namespace).getNamespaceInfo().getId();
    return String.join("/", "temporal", namespaceId, names.getSampleName());
  }

  /** A Temporal cluster that was copied from another has its namespace ids, so names count too. */
  @Override
  public boolean mayOwnStream(String stream, String reference) {
    if (reference.isEmpty()) {
      return names.findWorkflowId(stream).isPresent();
    }
    return parseOwnReference(reference)
        .filter(owner -> stream.startsWith(names.getPrefix()) || isNamedAfter(stream, owner.run()))
        .isPresent();
  }

  /** A child's attempt has the child's reference, in a stream that is named after its root. */
  @Override
  public boolean mayOwnAttempt(AttemptInfo attempt) {
    return mayOwnStream(attempt.id().stream(), attempt.reference())
        || (mayBeChildAttempt(attempt) && parseOwnReference(attempt.reference()).isPresent());
  }

  /** Returns empty unless {@code reference} names a run in this source's namespace. */
  private Optional<StoredReference> parseOwnReference(String reference) {
    return StoredReference.fromText(reference)
        .filter(owner -> owner.run().namespace().equals(namespace))
        .filter(owner -> owner.namespaceId().isEmpty() || owner.namespaceId().equals(namespaceId));
  }

  /** A name with a suffix may have truncated its base name, or replaced control characters. */
  private boolean isNamedAfter(String stream, RunReference run) {
    return names
        .computeName(run.workflowId())
        .filter(
            baseName ->
                stream.startsWith(CandidateSearch.formatName(baseName, "", 0))
                    || stream.startsWith(CandidateSearch.formatName(baseName, "", 1)))
        .isPresent();
  }

  @Override
  public EndedWorkflowPage listEndedWorkflows(long sinceMs, String pageToken) {
    var request =
        ListWorkflowExecutionsRequest.newBuilder()
            .setNamespace(namespace)
            .setQuery(
                "CloseTime >= '%s' AND %s"
                    .formatted(Instant.ofEpochMilli(sinceMs), ENDED_WORKFLOWS_QUERY))
            .setPageSize(LIST_PAGE_SIZE)
            .setNextPageToken(ByteString.copyFrom(pageToken, ISO_8859_1))
            .build();
    var response = history.callService(stub -> stub.listWorkflowExecutions(request));
    return new EndedWorkflowPage(
        response.getExecutionsList().stream()
            .flatMap(run -> toEndedWorkflow(run).stream())
            .toList(),
        response.getNextPageToken().toString(ISO_8859_1));
  }

  private Optional<EndedWorkflow> toEndedWorkflow(WorkflowExecutionInfo info) {
    RunReference run = new RunReference(namespace, info.getExecution());
    long endedAtMs = Timestamps.toMillis(info.getCloseTime());
    return names
        .computeName(run.workflowId())
        .map(name -> new ClosedRun(history, run, name, info.getStatus(), endedAtMs));
  }

  @Override
  public boolean createStreamIfEnded(String stream) {
    WorkflowExecutionInfo latest =
        names
            .findWorkflowId(stream)
            .map(workflowId -> new RunReference(namespace, workflowId, ""))
            .flatMap(
                run ->
                    HistoryReader.findRetained(
                        () -> history.describeRun(run).getWorkflowExecutionInfo()))
            .orElse(null);
    if (latest == null || TemporalOutcomeSource.toEndReason(latest.getStatus()).isEmpty()) {
      return false;
    }
    RunReference run = new RunReference(namespace, latest.getExecution());
    try {
      // After a refusal the reader waits without a timeout, so only a stamp counts as output.
      return locator
          .locateStreamForReader(
              run, Timestamps.toMillis(latest.getCloseTime()), /* skipsExpiredRuns= */ true)
          .equals(stream);
    } catch (FencedException e) {
      // The workflow's stream was deleted, so its reader awaits the next execution.
      return false;
    }
  }

  @Override
  public long getRequestCount() {
    return requestCount.sum();
  }
}
