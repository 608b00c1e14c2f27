package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.temporal.api.common.v1.WorkflowExecution;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.List;
import java.util.Optional;

/** Identifies a Temporal run. Each attempt stores it, so that any resolver can find the history. */
record RunReference(String namespace, String workflowId, String runId) {
  private static final String FORMAT = "temporal1";

  RunReference(String namespace, WorkflowExecution execution) {
    this(namespace, execution.getWorkflowId(), execution.getRunId());
  }

  /** Returns empty if {@code text} was written by another engine's adapter. */
  static Optional<RunReference> fromText(String text) {
    List<String> fields = Splitter.on('/').limit(4).splitToList(text);
    return fields.size() == 4 && fields.get(0).equals(FORMAT)
        ? Optional.of(
            new RunReference(URLDecoder.decode(fields.get(1), UTF_8), fields.get(3), fields.get(2)))
        : Optional.empty();
  }

  String toText() {
    return String.join("/", FORMAT, URLEncoder.encode(namespace, UTF_8), runId, workflowId);
  }

  WorkflowExecution toExecution() {
    return WorkflowExecution.newBuilder().setWorkflowId(workflowId).setRunId(runId).build();
  }
}
