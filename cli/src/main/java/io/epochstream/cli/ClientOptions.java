package io.epochstream.cli;

import picocli.CommandLine.Mixin;

/** The options of every command that talks to a running cluster. */
final class ClientOptions extends OutputOptions {
  @Mixin ConnectionOptions connection = new ConnectionOptions();
}
