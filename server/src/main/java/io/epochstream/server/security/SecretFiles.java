package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;

import io.epochstream.client.token.AccessTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads files with one secret per line. The first one signs, and all of them verify. */
public final class SecretFiles {
  private static final String CREATION_HINT = "create a secret with 'openssl rand -hex 32'";

  private SecretFiles() {}

  /**
   * Returns at least one secret, or throws an {@link IllegalArgumentException} that quotes none.
   */
  public static List<String> readSecrets(String option, Path file) {
    checkReadableFile(option, file, "correct the path, or " + CREATION_HINT);
    List<String> secrets;
    try {
      secrets =
          Files.readString(file)
              .replaceAll("(?m)^\\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read %s %s as UTF-8 text (%s); %s"
              .formatted(option, file, e.getMessage(), CREATION_HINT),
          e);
    }
    checkArgument(
        !secrets.isEmpty()
            && secrets.stream()
                .allMatch(secret -> secret.length() >= AccessTokens.MIN_SECRET_BYTES),
        "%s %s must have one secret of at least %s characters per line; %s",
        option,
        file,
        AccessTokens.MIN_SECRET_BYTES,
        CREATION_HINT);
    return secrets;
  }
}
