package io.epochstream.temporal;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The reference that each attempt stores, so that any resolver can find its history.
 *
 * @param namespaceId differs between Temporal clusters. Empty in the format {@code temporal1}
 * @param firstRunId identifies the run chain. Empty in the format {@code temporal1}
 */
record StoredReference(RunReference run, String namespaceId, String firstRunId) {
  private static final String NAMESPACE = "(?<namespace>(?:[^/%]|%\\p{XDigit}{2})++)";
  private static final Pattern FORMAT =
      Pattern.compile(
          "temporal2(?:-claim|-revoked)?/(?<namespaceId>[^/]*)/"
              + NAMESPACE
              + "/(?<firstRunId>[^/]+)/(?<runId>[^/]+)/(?<workflowId>.+)",
          Pattern.DOTALL);
  private static final Pattern VERSION_1_FORMAT =
      Pattern.compile(
          "temporal1/" + NAMESPACE + "/(?<runId>[^/]+)/(?<workflowId>.+)", Pattern.DOTALL);

  /** Returns empty if {@code text} was written by another engine's adapter. */
  static Optional<StoredReference> fromText(String text) {
    Matcher fields = FORMAT.matcher(text);
    if (fields.matches()) {
      return Optional.of(
          new StoredReference(
              parseRun(fields), fields.group("namespaceId"), fields.group("firstRunId")));
    }
    return fields.usePattern(VERSION_1_FORMAT).matches()
        ? Optional.of(new StoredReference(parseRun(fields), "", ""))
        : Optional.empty();
  }

  private static RunReference parseRun(Matcher fields) {
    return new RunReference(
        URLDecoder.decode(fields.group("namespace"), UTF_8),
        fields.group("workflowId"),
        fields.group("runId"));
  }

  String toText() {
    return toText(ClaimState.CONFIRMED);
  }

  String toText(ClaimState state) {
    return String.join(
        "/",
        state.tag,
        namespaceId,
        URLEncoder.encode(run.namespace(), UTF_8),
        firstRunId,
        run.runId(),
        run.workflowId());
  }
}
