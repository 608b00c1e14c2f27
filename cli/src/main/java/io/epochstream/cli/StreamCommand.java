package io.epochstream.cli;

import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.StreamInfo;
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
  }

  @Command(name = "list", description = "List streams, in hash order.")
  void listStreams(
      @Mixin ClientOptions options,
      @Option(
              names = "--prefix",
              paramLabel = "PREFIX",
              defaultValue = "",
              description = "Only names that start with this.")
          String prefix) {
    options.forEachPage(
        (admin, cursor) -> admin.listStreams(prefix, cursor),
        page -> {
          page.streams().forEach(stream -> printStream(options, stream));
          return page.next();
        });
  }

  @Command(name = "describe", description = "Print a stream's metadata.")
  void describeStream(@Mixin ClientOptions options, @Parameters(paramLabel = "NAME") String name) {
    printStream(options, options.callAdmin(admin -> admin.describeStream(name)));
  }

  @Command(
      name = "close",
      description =
          "Refuse further writes. The end marker follows once no prepared attempt remains.")
  void closeStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Parameters(paramLabel = "NAME") String name,
      @Option(
              names = "--reason",
              paramLabel = "TEXT",
              defaultValue = "closed",
              description = "The end marker's reason.")
          String reason) {
    printStream(
        options,
        options.callAdmin(admin -> admin.closeStream(name, precondition.incarnation, reason)));
  }

  @Command(name = "trim", description = "Drop the records below OFFSET.")
  void trimStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Parameters(paramLabel = "NAME") String name,
      @Parameters(paramLabel = "OFFSET") long offset) {
    printStream(
        options,
        options.callAdmin(admin -> admin.trimStream(name, precondition.incarnation, offset)));
  }

  @Command(name = "delete", description = "Delete a stream, including its prepared attempts.")
  void deleteStream(
      @Mixin ClientOptions options,
      @Mixin Precondition precondition,
      @Parameters(paramLabel = "NAME") String name) {
    options.callAdmin(admin -> admin.deleteStream(name, precondition.incarnation));
    options.printResult(Map.of("deleted", name), "deleted " + name);
  }

  private static void printStream(ClientOptions options, StreamInfo stream) {
    String state = stream.hasEnded() ? "ended" : stream.closed() ? "closing" : "open";
    options.printResult(
        stream,
        "%s  %s  incarnation=%d offsets=%d..%d undecided=%d type=%s"
            .formatted(
                stream.name(),
                state,
                stream.incarnation(),
                stream.firstOffset(),
                stream.nextOffset(),
                stream.undecidedAttemptCount(),
                stream.contentType()));
  }
}
