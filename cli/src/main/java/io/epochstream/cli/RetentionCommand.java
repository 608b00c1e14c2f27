package io.epochstream.cli;

import io.epochstream.protocol.RetentionPolicy;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Shows the effect of retention policies. */
@Command(name = "retention", description = "Preview retention policies.")
final class RetentionCommand {
  @Command(
      name = "preview",
      description =
          "List what these values of 'server --retention-policy' would delete and trim now. Changes nothing.")
  void previewPolicies(
      @Mixin ClientOptions options,
      @Parameters(
              paramLabel = "POLICY",
              arity = "1..*",
              description = RetentionPolicy.SYNTAX + ", such as age=30d:size=1GiB:prefix=chat/")
          List<String> policies)
      throws IOException, InterruptedException {
    var unused = RetentionPolicy.parsePolicies(policies);
    Map<String, Long> totals = new LinkedHashMap<>();
    List.of("deletedStreams", "trimmedStreams", "records").forEach(key -> totals.put(key, 0L));
    new ClusterApi(options)
        .forEachItem(
            "/v1/retention/preview",
            "actions",
            policies.stream()
                .map(policy -> "policy=" + ClusterApi.encodeText(policy))
                .collect(Collectors.joining("&")),
            action -> {
              String kind = action.path("action").asText();
              long fromOffset = action.path("fromOffset").asLong();
              long toOffset = action.path("toOffset").asLong();
              totals.merge(
                  kind.equals("delete") ? "deletedStreams" : "trimmedStreams", 1L, Long::sum);
              totals.merge("records", toOffset - fromOffset, Long::sum);
              options.printResult(
                  action,
                  "%s %s  offsets=%d..%d"
                      .formatted(
                          kind,
                          GenerationOption.formatName(action.path("stream").asText()),
                          fromOffset,
                          toOffset));
            });
    options.printResult(
        totals,
        "The policies would delete %d streams and trim %d, which removes %d records."
            .formatted(totals.values().toArray()));
  }
}
