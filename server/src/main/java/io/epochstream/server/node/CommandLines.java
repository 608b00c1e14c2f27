package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import java.net.URI;
import java.util.concurrent.CompletionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;

/** The parsing and error reporting that all commands share. */
public final class CommandLines {
  public static final int DEFAULT_PORT = 4437;

  private static final Logger LOG = LoggerFactory.getLogger(CommandLines.class);

  private CommandLines() {}

  /** Returns a parser for {@code command} that reports a failure in one line, with exit code 1. */
  public static CommandLine createCommandLine(Object command) {
    return new CommandLine(command)
        .registerConverter(HostAndPort.class, CommandLines::parseAddress)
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

  /** Like {@link #parseAddress}, but keeps the scheme, which defaults to {@code http}. */
  public static URI parseUrl(String text) {
    return URI.create(
        (text.strip().startsWith("https://") ? "https://" : "http://") + parseAddress(text));
  }

  /** Parses {@code host}, {@code host:port} or the URL of a node. */
  public static HostAndPort parseAddress(String text) {
    return HostAndPort.fromString(text.strip().replaceAll("^https?://|/$", ""))
        .withDefaultPort(DEFAULT_PORT);
  }
}
