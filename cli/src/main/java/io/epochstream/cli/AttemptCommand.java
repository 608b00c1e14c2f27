package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Lists undecided attempts and delivers outcomes manually. */
@Command(name = "attempt", description = "List, commit and abort undecided attempts.")
final class AttemptCommand {
  /** The arguments that name one attempt. */
  static final class AttemptArguments {
    @Parameters(paramLabel = "NAME", description = "The stream.")
    String stream = "";

    @Mixin GenerationOption generation = new GenerationOption();

    @Option(names = "--producer", description = "The producer.")
    String producer = AttemptId.DEFAULT_PRODUCER;

    @Option(
        names = "--epoch",
        required = true,
        split = ",",
        paramLabel = "RUN,TASK,ATTEMPT",
        hideParamSyntax = true,
        description = "The epoch.")
    List<Long> epoch = new ArrayList<>();

    @Option(
        names = "--writer",
        required = true,
        description = "The writer id, as 'attempt list' prints it.")
    String writer = "";

    AttemptId toAttemptId() {
      checkArgument(epoch.size() == 3, "--epoch is %s, but must be RUN,TASK,ATTEMPT", epoch);
      return new AttemptId(
          generation.pinName(stream),
          producer,
          new Epoch(epoch.get(0), epoch.get(1), epoch.get(2)),
          writer);
    }
  }

  @Command(name = "list", description = "List open and prepared attempts.")
  void listAttempts(
      @Mixin ClientOptions options,
      @Option(
              names = "--min-idle-ms",
              paramLabel = "N",
              defaultValue = "0",
              description = "Only attempts idle for this long.")
          long minIdleMs)
      throws IOException, InterruptedException {
    new ClusterApi(options)
        .forEachItem(
            "attempts", "minIdleMs=" + minIdleMs, attempt -> printAttempt(options, attempt));
  }

  @Command(
      name = "commit",
      description = "Publish a prepared attempt that the workflow engine recorded as completed.")
  void commitAttempt(@Mixin ClientOptions options, @Mixin AttemptArguments arguments)
      throws IOException, InterruptedException {
    JsonNode reply =
        new ClusterApi(options).postJson("/v1/attempts/commit", arguments.toAttemptId());
    Response.Committed result = OutputOptions.MAPPER.treeToValue(reply, Response.Committed.class);
    options.printResult(
        result,
        "committed %d records at offset %d".formatted(result.recordCount(), result.offset()));
  }

  @Command(
      name = "abort",
      description = "Withdraw an attempt that can no longer complete in the workflow engine.")
  void abortAttempt(@Mixin ClientOptions options, @Mixin AttemptArguments arguments)
      throws IOException, InterruptedException {
    AttemptId attempt = arguments.toAttemptId();
    ClusterApi api = new ClusterApi(options);
    // The API also accepts an abort of an attempt that has not opened, and fences its epoch. This
    // read past the last record is refused unless the attempt is undecided.
    api.readAttemptRecords(
        attempt.stream(), attempt.producer(), attempt.epoch(), Epoch.MAX_COMPONENT);
    api.postJson("/v1/attempts/abort", attempt);
    options.printResult(Map.of("aborted", attempt), "aborted " + attempt.epoch());
  }

  private static void printAttempt(ClientOptions options, JsonNode item) {
    Epoch epoch = OutputOptions.MAPPER.convertValue(item.path("epoch"), Epoch.class);
    var id =
        new AttemptId(
            item.path("stream").asText(),
            item.path("producer").asText(),
            epoch,
            item.path("writer").asText());
    var attempt =
        new AttemptInfo(
            id,
            item.path("state").asText().equals("prepared"),
            item.path("reference").asText(),
            item.path("startedAtMs").asLong(),
            item.path("recordCount").asLong(),
            item.path("idleMs").asLong());
    options.printResult(
        attempt,
        "%s  %s  producer=%s epoch=%d,%d,%d writer=%s records=%d idleMs=%d reference=%s"
            .formatted(
                GenerationOption.formatName(id.stream()),
                attempt.prepared() ? "prepared" : "open",
                id.producer(),
                id.epoch().run(),
                id.epoch().task(),
                id.epoch().attempt(),
                id.writer(),
                attempt.recordCount(),
                attempt.idleMs(),
                attempt.reference()));
  }
}
