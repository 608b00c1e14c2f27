package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SecretFilesTest {
  private static final String BYTE_ORDER_MARK = Character.toString(0xFEFF);

  @Test
  void concatenatedFilesKeepTheirSecrets(@TempDir Path directory) throws Exception {
    String newSecret = "n".repeat(32);
    String oldSecret = "o".repeat(32);
    Path file =
        Files.writeString(
            directory.resolve("token.secret"),
            BYTE_ORDER_MARK + newSecret + "\r\n" + BYTE_ORDER_MARK + oldSecret + "\r\n");

    List<String> secrets = SecretFiles.readSecrets("--token-secret-file", file);

    assertThat(secrets).hasSize(2).startsWith(newSecret);
    assertThat(secrets).endsWith(oldSecret);
  }
}
