package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Response;
import java.time.Duration;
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
          stream, producer, new Epoch(epoch.get(0), epoch.get(1), epoch.get(2)), writer);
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
          long minIdleMs) {
    options.forEachPage(
        (admin, cursor) -> admin.listAttempts(Duration.ofMillis(minIdleMs), cursor),
        page -> {
          page.attempts().forEach(attempt -> printAttempt(options, attempt));
          return page.next();
        });
  }

  @Command(
      name = "commit",
      description = "Publish a prepared attempt that the workflow engine recorded as completed.")
  void commitAttempt(@Mixin ClientOptions options, @Mixin AttemptArguments arguments) {
    Response.Committed result =
        options.callAdmin(admin -> admin.commitAttempt(arguments.toAttemptId()));
    options.printResult(
        result,
        "committed %d records at offset %d".formatted(result.recordCount(), result.offset()));
  }

  @Command(
      name = "abort",
      description = "Withdraw an attempt that can no longer complete in the workflow engine.")
  void abortAttempt(@Mixin ClientOptions options, @Mixin AttemptArguments arguments) {
    AttemptId attempt = arguments.toAttemptId();
    options.callAdmin(admin -> admin.abortAttempt(attempt, 0));
    options.printResult(Map.of("aborted", attempt), "aborted " + attempt.epoch());
  }

  private static void printAttempt(ClientOptions options, AttemptInfo attempt) {
    AttemptId id = attempt.id();
    options.printResult(
        attempt,
        "%s  %s  producer=%s epoch=%d,%d,%d writer=%s records=%d idleMs=%d reference=%s"
            .formatted(
                id.stream(),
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
