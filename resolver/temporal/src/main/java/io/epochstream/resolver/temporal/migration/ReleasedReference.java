package io.epochstream.resolver.temporal.migration;

import static io.epochstream.resolver.temporal.format.WorkflowReference.NAMESPACE_PATTERN;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.resolver.temporal.format.WorkflowReference;
import java.net.URLDecoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A reference of releases 0.1.0 to 0.3.0.
 *
 * @param reference has an empty namespace id if release 0.1.0 wrote it
 * @param firstRunId empty if release 0.1.0 wrote it
 * @param isRevoked whether the stream was a claim that lost against another one
 */
public record ReleasedReference(WorkflowReference reference, String firstRunId, boolean isRevoked) {
  private static final Pattern VERSION_2 =
      Pattern.compile(
          "temporal2(?:-claim|-revoked)?/(?<namespaceId>[^/]*)/"
              + NAMESPACE_PATTERN
              + "/(?<firstRunId>[^/]+)/(?<runId>[^/]+)/(?<workflowId>.+)",
          Pattern.DOTALL);
  private static final Pattern VERSION_1 =
      Pattern.compile(
          "temporal1/(?<namespaceId>)(?<firstRunId>)"
              + NAMESPACE_PATTERN
              + "/(?<runId>[^/]+)/(?<workflowId>.+)",
          Pattern.DOTALL);

  public static Optional<ReleasedReference> fromText(String text) {
    Matcher fields = VERSION_2.matcher(text);
    if (!fields.matches() && !fields.usePattern(VERSION_1).matches()) {
      return Optional.empty();
    }
    return Optional.of(
        new ReleasedReference(
            new WorkflowReference(
                fields.group("namespaceId"),
                URLDecoder.decode(fields.group("namespace"), UTF_8),
                /* separateChildStreams= */ false,
                fields.group("runId"),
                fields.group("workflowId")),
            fields.group("firstRunId"),
            text.startsWith("temporal2-revoked")));
  }

  /** Parses a reference of any release. */
  public static Optional<WorkflowReference> parseAnyVersion(String text) {
    return WorkflowReference.fromText(text)
        .or(() -> fromText(text).map(ReleasedReference::reference));
  }
}
