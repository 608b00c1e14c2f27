package io.epochstream.cli;

import com.google.common.base.Splitter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.security.Credentials;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options that say how to reach a running cluster. */
public final class ConnectionOptions {
  @Option(
      names = "--url",
      description = "URLs of one or more nodes, separated by commas. Also EPOCHSTREAM_URL.",
      defaultValue = "${env:EPOCHSTREAM_URL:-http://127.0.0.1:4437}")
  String url = "";

  @Mixin CredentialOptions credentialOptions = new CredentialOptions();

  /** Returns the URLs as they were given, after checking their syntax. */
  List<String> listUrls() {
    List<String> urls = Splitter.on(',').trimResults().splitToList(url);
    urls.forEach(CommandLines::parseUrl);
    return urls;
  }

  public EpochStreamClient.Builder createClientBuilder() {
    Credentials credentials = credentialOptions.getCredentials();
    // The client library's error for an invalid file cannot name the option.
    Credentials.createTlsClient(credentials.tlsCaFile());
    return EpochStreamClient.builder()
        .urls(listUrls())
        .token(credentials.token())
        .tlsCaFile(credentials.tlsCaFile())
        .requestTimeout(Duration.ofSeconds(10));
  }
}
