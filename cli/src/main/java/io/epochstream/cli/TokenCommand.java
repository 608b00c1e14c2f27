package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.server.security.AcceptedClaims;
import io.epochstream.server.security.SecretFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands for access tokens. */
@Command(
    name = "token",
    description = "Create access tokens.",
    subcommands = TokenCommand.Create.class)
final class TokenCommand {
  @Command(
      name = "claims",
      description = "Print the audiences and issuers that the cluster accepts. Needs no token.")
  void printClaims(@Mixin ClientOptions options) throws IOException, InterruptedException {
    AcceptedClaims claims = fetchClaims(options);
    options.printResult(
        claims,
        "audience=%s issuer=%s"
            .formatted(String.join(",", claims.audiences()), String.join(",", claims.issuers())));
  }

  private static AcceptedClaims fetchClaims(ClientOptions options)
      throws IOException, InterruptedException {
    return OutputOptions.MAPPER.treeToValue(
        new ClusterApi(options).sendRequest("GET", AcceptedClaims.HTTP_PATH), AcceptedClaims.class);
  }

  @Command(name = "create", description = "Sign a token and print it.")
  static final class Create implements Callable<Integer> {
    @Mixin ClientOptions options = new ClientOptions();

    @Option(
        names = "--audience",
        description =
            "The aud claim. Default: ask the cluster at --url for its audience and issuer.")
    @Nullable String audience;

    @Option(
        names = "--issuer",
        description = "The iss claim, for servers that have --token-issuer.")
    @Nullable String issuer;

    @Option(
        names = "--token-secret-file",
        defaultValue = "${env:EPOCHSTREAM_TOKEN_SECRET_FILE}",
        description =
            "The servers' token secrets; the first one signs. Also EPOCHSTREAM_TOKEN_SECRET_FILE.")
    @Nullable Path secretFile;

    @Option(
        names = "--action",
        description = "read, write or admin. Each includes those before it.")
    Grant.Action action = Grant.Action.READ;

    @Option(names = "--stream", description = "Grant the action on this stream. Repeatable.")
    List<String> streams = new ArrayList<>();

    @Option(
        names = "--prefix",
        description =
            "Grant the action on all names with this prefix; '' is the whole cluster. Repeatable.")
    List<String> prefixes = new ArrayList<>();

    @Option(names = "--ttl-seconds", description = "Time until the token expires.")
    int ttlSeconds = 3600;

    record CreatedToken(String token, long expiresAtMs) {}

    @Override
    public Integer call() throws IOException, InterruptedException {
      checkArgument(secretFile != null, "--token-secret-file is required");
      checkArgument(ttlSeconds > 0, "--ttl-seconds is %s, but must be positive", ttlSeconds);
      List<Grant> grants = new ArrayList<>();
      streams.forEach(stream -> grants.add(Grant.forStream(action, stream)));
      prefixes.forEach(prefix -> grants.add(Grant.forPrefix(action, prefix)));
      checkArgument(!grants.isEmpty(), "set --stream or --prefix; --prefix '' grants all streams");
      String secret =
          SecretFiles.readSecrets("--token-secret-file", requireNonNull(secretFile)).get(0);
      if (audience == null) {
        useClusterClaims();
      }
      Instant expiresAt = Instant.ofEpochSecond(Instant.now().getEpochSecond() + ttlSeconds);
      String token =
          AccessTokens.createToken(secret, requireNonNull(audience), issuer, expiresAt, grants);
      options.printResult(new CreatedToken(token, expiresAt.toEpochMilli()), token);
      return 0;
    }

    private void useClusterClaims() throws IOException, InterruptedException {
      try {
        AcceptedClaims claims = fetchClaims(options);
        audience = claims.audiences().get(0);
        issuer = issuer != null ? issuer : Iterables.getFirst(claims.issuers(), null);
      } catch (IOException e) {
        throw new IOException("set --audience, or --url of a running node: " + e.getMessage(), e);
      }
    }
  }
}
