package io.epochstream.cli;

import io.epochstream.server.security.Credentials;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options with which a command reaches a secured cluster. */
public final class CredentialOptions {
  @Option(
      names = "--token",
      description =
          "Access token. Prefer EPOCHSTREAM_TOKEN, which other users cannot see in the process list.",
      defaultValue = "${env:EPOCHSTREAM_TOKEN}",
      showDefaultValue = Visibility.NEVER)
  @Nullable String token;

  @Option(
      names = "--tls-ca",
      description = "PEM certificates that verify https:// nodes. Also EPOCHSTREAM_TLS_CA.",
      defaultValue = "${env:EPOCHSTREAM_TLS_CA}")
  @Nullable Path tlsCaFile;

  public Credentials getCredentials() {
    return new Credentials(token == null ? "" : token.strip(), tlsCaFile);
  }
}
