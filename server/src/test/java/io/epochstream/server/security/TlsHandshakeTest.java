package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSslEngine;
import io.netty.handler.ssl.SslHandler;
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

  private static void transferOutput(EmbeddedChannel source, EmbeddedChannel target) {
    for (Object bytes = source.readOutbound(); bytes != null; bytes = source.readOutbound()) {
      target.writeInbound(bytes);
    }
  }
}
