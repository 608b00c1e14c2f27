package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import io.epochstream.client.AttemptWriter;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamReader;
import io.epochstream.client.UnavailableException;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.runtime.netty.NettyTransport;
import io.epochstream.server.node.EmbeddedCluster;
import io.netty.util.Version;
import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Spring Boot 3 selects Netty 4.1 for an application's client and its embedded test cluster. */
class OlderNettyTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"http, true", "https, true", "https, false"})
  void clientWritesAndReadsWithNetty41(String scheme, boolean allowsEpoll) throws Exception {
    TestKeys.generateKeys(directory);
    Path outputFile = directory.resolve("output.txt");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Dio.netty.transport.noNative=" + !allowsEpoll,
                "-cp",
                createClassPath(),
                Application.class.getName(),
                scheme,
                directory.toString())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      int exitCode = process.waitFor();
      assertThat(exitCode).as("%s", Files.readString(outputFile)).isZero();
    } finally {
      process.destroyForcibly();
    }

    assertThat(outputFile)
        .content()
        .contains("Netty 4.1.")
        .contains(
            allowsEpoll && OS.LINUX.isCurrentOs() ? "EpollSocketChannel" : "NioSocketChannel");
  }

  private static String createClassPath() {
    return Stream.concat(
            Splitter.on(File.pathSeparator)
                .splitToStream(System.getProperty("java.class.path"))
                .filter(entry -> !new File(entry).getName().matches("netty-(?!tcnative).*")),
            Stream.of(Path.of("target", "older-netty").toAbsolutePath() + File.separator + "*"))
        .collect(Collectors.joining(File.pathSeparator));
  }

  /** Takes the scheme and the directory of the {@link TestKeys}. */
  static final class Application {
    private Application() {}

    public static void main(String[] arguments) throws Exception {
      Path directory = Path.of(arguments[1]);
      boolean usesTls = arguments[0].equals("https");
      String[] options =
          usesTls
              ? new TestKeys(directory, null).getOptions("tls-certificate", "tls-key", "tls-ca")
              : new String[0];
      try (EmbeddedCluster cluster = EmbeddedCluster.start(directory, 1, options)) {
        URI url = cluster.getUrls().get(0);
        Path caFile = directory.resolve("tls-ca");
        writeAndRead(EpochStreamClient.builder().url(url).tlsCaFile(caFile));
        if (usesTls) {
          // The certificate names only 127.0.0.1.
          var builder =
              EpochStreamClient.builder()
                  .url("https://localhost:" + url.getPort())
                  .tlsCaFile(caFile)
                  .requestTimeout(Duration.ofSeconds(1));
          assertThatThrownBy(() -> writeAndRead(builder)).isInstanceOf(UnavailableException.class);
        }
      }
      System.out.printf(
          "Netty %s with %s%n",
          Version.identify().get("netty-transport").artifactVersion(),
          NettyTransport.getSocketChannelClass().getSimpleName());
    }

    private static void writeAndRead(EpochStreamClient.Builder builder) {
      try (EpochStreamClient client = builder.build()) {
        AttemptWriter writer = client.openAttempt("chat", new Epoch(0, 1, 1), Instant.now());
        writer.append("1");
        writer.prepare();
        writer.commit();
        try (StreamReader reader = client.openReader("chat")) {
          assertThat(((TailEvent.Records) reader.next()).records())
              .isEqualTo(RecordBatch.ofStrings("1"));
        }
      }
    }
  }
}
