package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.client.token.AccessTokens;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** Reads files with one secret per line. The first one signs, and all of them verify. */
public final class SecretFiles {
  private SecretFiles() {}

  /**
   * Returns at least one secret, or throws an {@link IllegalArgumentException} that quotes none.
   */
  public static List<String> readSecrets(Path file) {
    List<String> secrets;
    try {
      secrets =
          Files.readString(file)
              .replaceFirst("^\\uFEFF", "")
              .lines()
              .map(String::strip)
              .filter(line -> !line.isEmpty() && !line.startsWith("#"))
              .toList();
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "cannot read the secret file " + file + " as UTF-8: " + e, e);
    }
    checkArgument(
        !secrets.isEmpty()
            && secrets.stream()
                .allMatch(secret -> secret.length() >= AccessTokens.MIN_SECRET_BYTES),
        "%s must have one secret of at least %s characters per line; create one with 'openssl rand -hex 32'",
        file,
        AccessTokens.MIN_SECRET_BYTES);
    return secrets;
  }
}
