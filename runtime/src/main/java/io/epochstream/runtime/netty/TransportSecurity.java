package io.epochstream.runtime.netty;

import com.google.common.net.HostAndPort;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * The encryption and node authentication that run below {@link io.epochstream.runtime.Network}.
 *
 * @param serverTls if set, accepted connections must use TLS
 * @param clientTls if set, outgoing connections use TLS
 * @param clusterSecrets if set, supplies the current secrets for the {@link NodeHandshake}
 */
public record TransportSecurity(
    @Nullable SslContext serverTls,
    @Nullable SslContext clientTls,
    @Nullable Supplier<List<String>> clusterSecrets) {
  public static final TransportSecurity NONE = new TransportSecurity(null, null, null);

  /**
   * Returns TLS that checks a server's name, and its certificate against {@code caFile}, or the
   * JDK's trust store if that is null.
   */
  public static TransportSecurity createTlsClient(@Nullable Path caFile) {
    try {
      // BoringSSL refuses a server's P-521 key, and does not say why a certificate is invalid.
      SslContextBuilder builder = SslContextBuilder.forClient().sslProvider(SslProvider.JDK);
      if (caFile != null) {
        builder.trustManager(caFile.toFile());
      }
      return new TransportSecurity(null, builder.build(), null);
    } catch (SSLException | IllegalArgumentException e) {
      throw new IllegalArgumentException("cannot load PEM certificates from " + caFile, e);
    }
  }

  /** Prepends a TLS handler to a channel that connects to {@code server}, if TLS is configured. */
  public void addClientTls(Channel channel, HostAndPort server) {
    if (clientTls != null) {
      SslHandler handler =
          clientTls.newHandler(channel.alloc(), server.getHost(), server.getPort());
      // Netty 4.1 does not check the name by default, and early versions have no option for it.
      SSLParameters parameters = handler.engine().getSSLParameters();
      parameters.setEndpointIdentificationAlgorithm("HTTPS");
      handler.engine().setSSLParameters(parameters);
      channel.pipeline().addFirst(handler);
    }
  }
}
