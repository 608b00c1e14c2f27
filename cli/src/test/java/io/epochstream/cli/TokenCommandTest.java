package io.epochstream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ObjectArrays;
import io.epochstream.server.node.CommandLines;
import io.epochstream.server.node.EmbeddedCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenCommandTest {
  @Test
  void clustersWithTheSameOptionsRefuseEachOthersTokens(@TempDir Path directory)
      throws IOException {
    String tokenSecretOption =
        "--token-secret-file=" + Files.writeString(directory.resolve("token"), "t".repeat(32));
    String[] options = {
      tokenSecretOption,
      "--token-issuer=backend",
      "--cluster-secret-file=" + Files.writeString(directory.resolve("cluster"), "c".repeat(32))
    };
    try (EmbeddedCluster staging = EmbeddedCluster.start(directory.resolve("staging"), 1, options);
        EmbeddedCluster production =
            EmbeddedCluster.start(directory.resolve("production"), 1, options)) {
      String token = runCommand(staging, "token", "create", tokenSecretOption, "--prefix=chat/");

      assertThat(runCommand(staging, "stream", "describe", "chat/1", "--token=" + token))
          .contains("STREAM_NOT_FOUND");
      String productionAudience =
          OutputOptions.MAPPER
              .readTree(runCommand(production, "token", "claims", "--json"))
              .at("/audiences/0")
              .textValue();
      assertThat(runCommand(production, "stream", "describe", "chat/1", "--token=" + token))
          .contains("UNAUTHENTICATED", "audience", productionAudience);
    }
  }

  private static String runCommand(EmbeddedCluster cluster, String... arguments) {
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);
    CommandLines.createCommandLine(new Main())
        .setOut(writer)
        .setErr(writer)
        .execute(ObjectArrays.concat(arguments, "--url=" + cluster.getUrls().get(0)));
    return output.toString().strip();
  }
}
