package io.epochstream.cli;

import io.epochstream.protocol.StreamNames;
import picocli.CommandLine.Option;

/**
 * Selects a generation of the stream that a command names, because its separator is hard to type.
 */
final class GenerationOption {
  @Option(
      names = "--generation",
      paramLabel = "ID",
      description = "This generation of the stream, as the listings print it.")
  String generation = "";

  String pinName(String name) {
    return generation.isEmpty() ? name : StreamNames.pinGeneration(name, generation);
  }

  /** Returns {@code stream} as the listings print it. */
  static String formatName(String stream) {
    return StreamNames.isPlain(stream)
        ? stream
        : StreamNames.getPlainName(stream) + " generation=" + StreamNames.getGeneration(stream);
  }
}
