package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.server.security.SecretFiles;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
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
      name = "create",
      description = "Sign a token and print it, without contacting the cluster.")
  static final class Create implements Runnable {
    @Mixin OutputOptions output = new OutputOptions();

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
    public void run() {
      checkArgument(secretFile != null, "--token-secret-file is required");
      checkArgument(ttlSeconds > 0, "--ttl-seconds is %s, but must be positive", ttlSeconds);
      List<Grant> grants = new ArrayList<>();
      streams.forEach(stream -> grants.add(Grant.forStream(action, stream)));
      prefixes.forEach(prefix -> grants.add(Grant.forPrefix(action, prefix)));
      checkArgument(!grants.isEmpty(), "set --stream or --prefix; --prefix '' grants all streams");
      Instant expiresAt = Instant.ofEpochSecond(Instant.now().getEpochSecond() + ttlSeconds);
      String token =
          AccessTokens.createToken(
              SecretFiles.readSecrets(requireNonNull(secretFile)).get(0), expiresAt, grants);
      output.printResult(new CreatedToken(token, expiresAt.toEpochMilli()), token);
    }
  }
}
