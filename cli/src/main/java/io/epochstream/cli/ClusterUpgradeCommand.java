package io.epochstream.cli;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Ends a rolling upgrade. */
@Command(name = "upgrade", description = "End a rolling upgrade.")
final class ClusterUpgradeCommand {
  @Command(
      name = "finalize",
      description =
          "Enable the new release's formats and features once all nodes run it. The previous release can then no longer start.")
  void finalizeUpgrade(@Mixin ClientOptions options) throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);
    api.scaleChangeTimeout();
    JsonNode result =
        ClusterCommand.sendChange(
            api, "/v1/cluster/upgrade/finalize", ClusterCommand.CHANGE_RESEND_TIMEOUT);
    options.printResult(
        result,
        "The cluster is at feature level %s, the highest that its nodes support"
            .formatted(result.path("featureLevel")));
  }
}
