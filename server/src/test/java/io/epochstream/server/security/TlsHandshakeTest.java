package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.net.HostAndPort;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

class TlsHandshakeTest {
  @TempDir Path directory;

  @ParameterizedTest
  @CsvSource({"RSA, 2048", "EC, 256", "EC, 384", "EC, 521"})
  void nodeConnectsToTheNativeProviderOfAnother(String keyAlgorithm, int keyBits) throws Exception {
    String[] arguments =
        TestKeys.generateKeys(directory, keyAlgorithm, keyBits)
            .getOptions("tls-certificate", "tls-key", "tls-ca");
    EmbeddedChannel client = new EmbeddedChannel();
    EmbeddedChannel server = new EmbeddedChannel();
    try (NodeSecurity security =
        new NodeSecurity(
            CommandLine.populateCommand(new SecurityOptions(), arguments), "127.0.0.1")) {
      SslHandler serverHandler = security.getTransport().serverTls().newHandler(server.alloc());
      server.pipeline().addLast(serverHandler);
      security.getTransport().addClientTls(client, HostAndPort.fromParts("127.0.0.1", 1));
      while (!client.outboundMessages().isEmpty()) {
        transferOutput(client, server);
        transferOutput(server, client);
      }

      assertThat(serverHandler.handshakeFuture().isSuccess()).isTrue();
      assertThat(serverHandler.engine()).isInstanceOf(OpenSslEngine.class);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  @ParameterizedTest
  @CsvSource({"RSA, 2048, RSA, 2048", "EC, 256, EC, 256", "EC, 256, EC, 384", "EC, 256, RSA, 2048"})
  void keyOfAnotherCertificateIsRefused(
      String certificateAlgorithm,
      int certificateBits,
      String keyAlgorithm,
      int keyBits,
      @TempDir Path keyDirectory)
      throws Exception {
    SecurityOptions options =
        CommandLine.populateCommand(
            new SecurityOptions(),
            TestKeys.generateKeys(directory, certificateAlgorithm, certificateBits)
                .getOptions("tls-certificate")[0],
            TestKeys.generateKeys(keyDirectory, keyAlgorithm, keyBits).getOptions("tls-key")[0]);

    assertThatThrownBy(() -> new NodeSecurity(options, "127.0.0.1").close())
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("--tls-key", "does not match the first certificate");
  }

  @ParameterizedTest
  @CsvSource({"TRUSTED CERTIFICATE", "X509 CERTIFICATE"})
  void keyOfALeafWithAnotherPemLabelIsAccepted(String label, @TempDir Path issuerDirectory)
      throws Exception {
    TestKeys.generateKeys(directory);
    TestKeys.generateKeys(issuerDirectory);
    Path chainFile = directory.resolve("tls-certificate");
    Files.writeString(
        chainFile,
        Files.readString(chainFile).replace("CERTIFICATE", label)
            + Files.readString(issuerDirectory.resolve("tls-certificate")));

    assertThat(TlsKeyPairs.isMismatched(chainFile, directory.resolve("tls-key"))).isFalse();
    assertThat(TlsKeyPairs.isMismatched(chainFile, issuerDirectory.resolve("tls-key"))).isTrue();
  }

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      target.writeInbound(bytes);
    }
  }
}
