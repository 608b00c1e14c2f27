package io.epochstream.resolver.temporal.format;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.protocol.AttemptId.DEFAULT_PRODUCER;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.Timestamps;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import io.temporal.api.common.v1.Payload;
import io.temporal.api.history.v1.HistoryEvent;
import java.util.Map;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Says where a run writes. It follows from the run's first event alone, and headers carry it to
 * activities, children and successors. See docs/temporal-formats.md.
 *
 * @param runId the run that computed this scope
 * @param workflowId the id of the workflow that owns the stream
 * @param generation the id of the run that started the stream's generation
 * @param run the first component of the run's epochs
 * @param seeded whether the generation may continue earlier output, so that the resolver must seed
 *     or redirect it
 * @param startedAtMs the start time of the generation's first run, or 0 if unknown
 * @param detached whether the activity with this scope writes as a producer of its own
 * @param firstRunId the first run of the owner's execution, or empty if it started the generation
 * @param retried whether a retry of the workflow started the generation
 */
public record RunScope(
    String runId,
    String workflowId,
    String generation,
    String producer,
    long run,
    boolean seeded,
    long startedAtMs,
    boolean detached,
    String firstRunId,
    boolean retried) {
  public static final String HEADER_NAME = "epochstream-scope";
  public static final String CHILD_PREFIX = "child/";
  public static final String ACTIVITY_PREFIX = "activity/";

  /** With this many undetached activities that can be abandoned, further ones are detached. */
  public static final int MAX_UNDETACHED_ACTIVITIES = 128;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  /**
   * The properties of a run's first event. An absent id is empty.
   *
   * @param originalRunId differs from {@code runId} in a reset run
   */
  public record RunStart(
      String workflowId,
      String runId,
      String originalRunId,
      String continuedFromRunId,
      boolean hasParent,
      long startedAtMs,
      String firstRunId,
      int attempt,
      Map<String, Payload> header) {
    public static RunStart fromEvent(String workflowId, String runId, HistoryEvent firstEvent) {
      var started = firstEvent.getWorkflowExecutionStartedEventAttributes();
      return new RunStart(
          workflowId,
          runId,
          started.getOriginalExecutionRunId(),
          started.getContinuedExecutionRunId(),
          !started.getParentWorkflowExecution().getRunId().isEmpty(),
          Timestamps.toMillis(firstEvent.getEventTime()),
          started.getFirstExecutionRunId(),
          started.getAttempt(),
          started.getHeader().getFieldsMap());
    }

    public boolean isReset() {
      return !originalRunId.isEmpty() && !originalRunId.equals(runId);
    }
  }

  public static RunScope computeForRun(RunStart start, boolean separateChildStreams) {
    RunScope header = fromHeader(start.header()).orElse(null);
    boolean isSuccessor = !start.continuedFromRunId().isEmpty();
    if (header != null && !header.generation.isEmpty() && !start.isReset()) {
      if (isSuccessor && header.runId.equals(start.continuedFromRunId())) {
        return header.copyWith(start.runId(), header.producer, header.run);
      }
      boolean isChildHeader = header.producer.endsWith(".") || header.producer.endsWith("/");
      if (!isSuccessor && start.hasParent() && isChildHeader) {
        return header.copyWith(start.runId(), header.producer + start.runId(), header.run);
      }
    }
    return new RunScope(
        start.runId(),
        start.workflowId(),
        start.runId(),
        DEFAULT_PRODUCER,
        header == null ? 0 : header.run,
        start.isReset()
            || isSuccessor
            || (start.hasParent() && header == null && !separateChildStreams),
        start.startedAtMs(),
        /* detached= */ false,
        start.firstRunId().equals(start.runId()) ? "" : start.firstRunId(),
        start.attempt() > 1);
  }

  /** A header that names another run was copied by a reset. */
  public static RunScope computeForActivity(
      String workflowId, String runId, Map<String, Payload> activityHeader) {
    RunScope header = fromHeader(activityHeader).orElse(null);
    if (header != null && header.runId.equals(runId)) {
      return header;
    }
    return new RunScope(
        runId,
        workflowId,
        runId,
        DEFAULT_PRODUCER,
        header == null ? 0 : header.run,
        /* seeded= */ true,
        /* startedAtMs= */ 0,
        header != null && header.detached,
        /* firstRunId= */ "",
        /* retried= */ false);
  }

  /**
   * Returns the header as it was written. That of a child with its own stream has no generation.
   */
  public static Optional<RunScope> fromHeader(Map<String, Payload> header) {
    return Optional.ofNullable(header.get(HEADER_NAME))
        .flatMap(HeaderValues::decodeValue)
        .map(RunScope::parseText);
  }

  private static RunScope parseText(String text) {
    JsonNode fields;
    try {
      fields = MAPPER.readTree(text);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("the " + HEADER_NAME + " header is not JSON: " + text, e);
    }
    checkArgument(fields.hasNonNull("runId"), "the %s header has no runId: %s", HEADER_NAME, text);
    return new RunScope(
        fields.path("runId").asText(),
        fields.path("workflowId").asText(),
        fields.path("generation").asText(),
        fields.path("producer").asText(),
        fields.path("run").asLong(),
        fields.path("seeded").asBoolean(),
        fields.path("startedAtMs").asLong(),
        fields.path("detached").asBoolean(),
        fields.path("firstRunId").asText(),
        fields.path("retried").asBoolean());
  }

  private RunScope copyWith(String newRunId, String newProducer, long newRun) {
    return new RunScope(
        newRunId,
        workflowId,
        generation,
        newProducer,
        newRun,
        seeded,
        startedAtMs,
        detached,
        firstRunId,
        retried);
  }

  /** Returns whether the run belongs to the workflow that closes the stream. */
  public boolean isOwner() {
    return producer.equals(DEFAULT_PRODUCER);
  }

  public String getStream(UnaryOperator<String> streamNamer) {
    return StreamNames.pinGeneration(
        WorkflowStreamNames.toPlainName(streamNamer.apply(workflowId)), generation);
  }

  /** Earlier releases stored the stream of a name that is not used unchanged under another one. */
  public SeedPolicy getSeedPolicy(UnaryOperator<String> streamNamer) {
    String name = streamNamer.apply(workflowId);
    return seeded || !WorkflowStreamNames.toPlainName(name).equals(name)
        ? SeedPolicy.REQUIRED
        : SeedPolicy.IF_PLAIN;
  }

  /** Returns the producer of the activity with this scope and {@code position}. */
  public String getActivityProducer(TaskPosition position) {
    return detached ? producer + "#" + run + "." + position.getActivityNumber() : producer;
  }

  /** Returns the producer of an activity that a worker without the plugin scheduled. */
  public static String getUnnumberedProducer(String runId, String activityId) {
    return ACTIVITY_PREFIX + runId + "/" + WorkflowStreamNames.hashText(activityId);
  }

  public Payload toActivityHeader(boolean isDetached) {
    ObjectNode fields = toJson();
    return HeaderValues.encodeValue(
        (isDetached ? fields.put("detached", true) : fields).toString());
  }

  public Payload toContinueAsNewHeader() {
    return HeaderValues.encodeValue(toJson().put("run", run + 1).toString());
  }

  /** A child that shares the stream appends its first run id to the header's producer. */
  public Payload toChildHeader(boolean sharesStream) {
    if (!sharesStream) {
      return HeaderValues.encodeValue(MAPPER.createObjectNode().put("runId", runId).toString());
    }
    int endIndex = producer.indexOf('/', CHILD_PREFIX.length());
    String prefix =
        isOwner()
            ? CHILD_PREFIX + run + "."
            : (endIndex < 0 ? producer : producer.substring(0, endIndex)) + "/";
    return HeaderValues.encodeValue(toJson().put("producer", prefix).put("run", 0).toString());
  }

  private ObjectNode toJson() {
    ObjectNode fields =
        MAPPER
            .createObjectNode()
            .put("runId", runId)
            .put("workflowId", workflowId)
            .put("generation", generation)
            .put("producer", producer)
            .put("run", run)
            .put("seeded", seeded)
            .put("startedAtMs", startedAtMs);
    if (!firstRunId.isEmpty()) {
      fields.put("firstRunId", firstRunId);
    }
    return retried ? fields.put("retried", true) : fields;
  }
}
