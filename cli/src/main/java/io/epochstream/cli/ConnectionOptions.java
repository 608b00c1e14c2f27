package io.epochstream.cli;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.server.security.Credentials;
import java.time.Duration;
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

  public EpochStreamClient.Builder createClientBuilder() {
    Credentials credentials = credentialOptions.getCredentials();
    return EpochStreamClient.builder()
        .url(url)
        .token(credentials.token())
        .tlsCaFile(credentials.tlsCaFile())
        .requestTimeout(Duration.ofSeconds(10));
  }
}
