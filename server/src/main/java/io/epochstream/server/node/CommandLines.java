package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.client.cluster.NodeUrl;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** The parsing and error reporting that all commands share. */
public final class CommandLines {
  private static final Logger LOG = LoggerFactory.getLogger(CommandLines.class);

  private CommandLines() {}

  /** Returns a parser for {@code command} that reports a failure in one line, with exit code 1. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .registerConverter(HostAndPort.class, text -> NodeUrl.parse(text).address())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionExceptionHandler(
            (failure, commandLine, parseResult) -> {
              LOG.debug("The command failed", failure);
              Throwable cause =
                  failure instanceof CompletionException && failure.getCause() != null
                      ? failure.getCause()
                      : failure;
              String message = cause.getMessage() == null ? cause.toString() : cause.getMessage();
              commandLine
                  .getErr()
                  .println("error: " + message.replaceAll("[\\p{Cc}&&[^\\n]]", "?"));
              return 1;
            });
  }
}
