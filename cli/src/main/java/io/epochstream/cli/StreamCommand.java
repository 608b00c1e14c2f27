package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamInfo;
import java.io.IOException;
import java.net.http.HttpRequest;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Administers streams. */
@Command(name = "stream", description = "List, describe, close, trim and delete streams.")
final class StreamCommand {
  /** The precondition of the commands that change a stream. */
  static final class Precondition {
    @Option(
        names = "--incarnation",
        paramLabel = "NUMBER",
        description =
            "Change only this incarnation, as 'stream describe' prints it. 0 is the current one.")
    long incarnation = StreamAdmin.ANY_INCARNATION;

    /** Returns a specific incarnation, so that a resent or delayed request changes no later one. */
    long resolveIncarnation(ClusterApi api, String name) throws IOException, InterruptedException {
      return incarnation == StreamAdmin.ANY_INCARNATION
          ? api.describeStream(name).path("incarnation").asLong()
          : incarnation;
    }
  }

  @Command(name = "list", description = "List streams, in hash order.")
  void listStreams(
      @Mixin ClientOptions options,
      @Option(
              names = "--prefix",
              paramLabel = "PREFIX",
              defaultValue = "",
              description = "Only names that start with this.")
          String prefix)
      throws IOException, InterruptedException {
    new ClusterApi(options)
        .forEachItem(
            "streams",
            "prefix=" + ClusterApi.encodeText(prefix),
            stream -> printStream(options, stream));
  }

  @Command(name = "describe", description = "Print a stream's metadata.")
  void describeStream(
      @Mixin ClientOptions options,
      @Mixin GenerationOption generation,
      @Parameters(paramLabel = "NAME") String name)
      throws IOException, InterruptedException {
    printStream(options, new ClusterApi(options).describeStream(generation.pinName(name)));
  }

  @Command(
      name = "close",
      description =
          "Refuse further writes. The end marker follows once no prepared attempt remains.")
  void closeStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Mixin GenerationOption generation,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "closed",
              description = "The end marker's reason.")
          String reason)
      throws IOException, InterruptedException {
    changeStream(options, precondition, generation.pinName(name), "close", "reason", reason);
  }

  @Command(name = "trim", description = "Drop the records below OFFSET.")
  void trimStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Mixin GenerationOption generation,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "OFFSET") long offset)
      throws IOException, InterruptedException {
    changeStream(options, precondition, generation.pinName(name), "trim", "offset", offset);
  }

  @Command(name = "delete", description = "Delete a stream, including its prepared attempts.")
  void deleteStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Mixin GenerationOption generation,
      @Parameters(paramLabel = "NAME") String plainName,
      @Option(
              names = "--all-generations",
              description = "Delete every generation of the name, running ones too.")
          boolean deletesAll)
      throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);
    String name = generation.pinName(plainName);
    if (deletesAll) {
      checkArgument(
          generation.generation.isEmpty()
              && precondition.incarnation == StreamAdmin.ANY_INCARNATION,
          "--all-generations excludes --generation and --incarnation");
      api.openResponse(
              "/v1/stream/" + ClusterApi.encodeText(name) + "?generations=all",
              HttpRequest.Builder::DELETE,
              /* isIdempotent= */ true)
          .close();
    } else {
      deleteIncarnation(api, precondition, name);
    }
    options.printResult(Map.of("deleted", name), "deleted " + GenerationOption.formatName(name));
  }

  private static void deleteIncarnation(ClusterApi api, Precondition precondition, String name)
      throws IOException, InterruptedException {
    long incarnation = precondition.resolveIncarnation(api, name);
    try {
      api.openResponse(
              "/v1/stream/" + ClusterApi.encodeText(name),
              request -> request.header("Stream-Incarnation", Long.toString(incarnation)).DELETE(),
              /* isIdempotent= */ true)
          .close();
    } catch (ClusterApi.RefusedException e) {
      // The incarnation that was just described is gone, for example because a resend followed a
      // lost reply.
      boolean isDeleted =
          (e.status == 404 || e.status == 410)
              && precondition.incarnation == StreamAdmin.ANY_INCARNATION;
      if (!isDeleted) {
        throw e;
      }
    }
  }

  /** Posts {@code operation} with one parameter, and prints the stream's new description. */
  private static void changeStream(
      ClientOptions options,
      Precondition precondition,
      String name,
      String operation,
      String parameterName,
      Object parameterValue)
      throws IOException, InterruptedException {
    ClusterApi api = new ClusterApi(options);
    long incarnation = precondition.resolveIncarnation(api, name);
    printStream(
        options,
        api.postJson(
            "/v1/streams/" + operation,
            Map.of("stream", name, "incarnation", incarnation, parameterName, parameterValue)));
  }

  private static void printStream(ClientOptions options, JsonNode description) {
    var stream =
        new StreamInfo(
            description.path("stream").asText(),
            description.path("incarnation").asLong(),
            description.path("contentType").asText(),
            description.path("firstOffset").asLong(),
            description.path("nextOffset").asLong(),
            description.path("closed").asBoolean(),
            description.path("endReason").textValue(),
            new Expiry(
                description.path("ttlMs").asLong(Expiry.UNSET),
                description.path("expiresAtMs").asLong(Expiry.UNSET)),
            description.path("reference").asText(),
            description.path("undecidedAttemptCount").asInt(),
            description.path("idleMs").asLong(),
            description.path("next").textValue(),
            /* redirection= */ null);
    String state = stream.hasEnded() ? "ended" : stream.closed() ? "closing" : "open";
    options.printResult(
        stream,
        "%s  %s  incarnation=%d offsets=%d..%d undecided=%d type=%s%s"
            .formatted(
                GenerationOption.formatName(stream.name()),
                state,
                stream.incarnation(),
                stream.firstOffset(),
                stream.nextOffset(),
                stream.undecidedAttemptCount(),
                stream.contentType(),
                stream.next() == null
                    ? ""
                    : "  next: " + GenerationOption.formatName(stream.next())));
  }
}
