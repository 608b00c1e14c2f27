package io.epochstream.resolver.temporal.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The reference that each attempt stores, so that any resolver can find its history.
 *
 * @param namespaceId differs between Temporal clusters
 * @param separateChildStreams the worker's option of that name
 */
public record WorkflowReference(
    String namespaceId,
    String namespace,
    boolean separateChildStreams,
    String runId,
    String workflowId) {
  /** Matches a URL-encoded namespace, as the group {@code namespace}. */
  public static final String NAMESPACE_PATTERN = "(?<namespace>(?:[^/%]|%\\p{XDigit}{2})++)";

  private static final Pattern FORMAT =
      Pattern.compile(
          "temporal3/(?<namespaceId>[^/]*)/"
              + NAMESPACE_PATTERN
              + "/(?<children>shared|separate)/(?<runId>[^/]+)/(?<workflowId>.+)",
          Pattern.DOTALL);

  /** Returns empty if {@code text} has another format. */
  public static Optional<WorkflowReference> fromText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (!fields.matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new WorkflowReference(
            fields.group("namespaceId"),
            URLDecoder.decode(fields.group("namespace"), UTF_8),
            fields.group("children").equals("separate"),
            fields.group("runId"),
            fields.group("workflowId")));
  }

  public String toText() {
    return String.join(
        "/",
        "temporal3",
        namespaceId,
        URLEncoder.encode(namespace, UTF_8),
        separateChildStreams ? "separate" : "shared",
        runId,
        workflowId);
  }
}
