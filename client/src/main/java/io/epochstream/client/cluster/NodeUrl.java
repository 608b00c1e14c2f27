package io.epochstream.client.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.InternalApi;
import java.net.URI;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The location of a node, as users give it to clients, commands and other nodes. */
@InternalApi
public record NodeUrl(boolean usesTls, HostAndPort address) {
  public static final int DEFAULT_PORT = 4437;

  /** {@link URI} is not used for parsing, because it rejects host names with an underscore. */
  private static final Pattern SYNTAX =
      Pattern.compile("(?i)(?:http(?<tls>s)?://)?(?<address>[^/?#@:\\s][^/?#@\\s]*)/?");

  /** Parses {@code [http[s]://]host[:port][/]}, or throws {@link IllegalArgumentException}. */
  public static NodeUrl parse(String text) {
    return parse(text, DEFAULT_PORT);
  }

  public static NodeUrl parse(String text, int defaultPort) {
    Matcher url = SYNTAX.matcher(text.strip());
    checkArgument(url.matches(), "url must have the form http://host:port: '%s'", text);
    return new NodeUrl(
        url.group("tls") != null,
        HostAndPort.fromString(url.group("address")).withDefaultPort(defaultPort));
  }

  public URI toUri() {
    return URI.create((usesTls ? "https://" : "http://") + address);
  }
}
