package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.server.option.OptionPaths.checkReadableFile;

import io.epochstream.runtime.netty.TransportSecurity;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/**
 * What a tool needs to reach a secured cluster.
 *
 * @param token an access token, or empty
 * @param tlsCaFile PEM certificates for {@code https://} URLs, or null for the JDK's trust store
 */
public record Credentials(String token, @Nullable Path tlsCaFile) {
  public static final Credentials NONE = new Credentials("", null);

  public Credentials {
    checkArgument(
        token.matches("[\\w.-]*"), "the access token has characters that no JWT contains");
  }

  public HttpRequest.Builder createHttpRequest(URI url) {
    HttpRequest.Builder request = HttpRequest.newBuilder(url);
    return token.isEmpty() ? request : request.header("Authorization", "Bearer " + token);
  }

  public HttpClient.Builder createHttpClient() {
    HttpClient.Builder client = HttpClient.newBuilder();
    if (tlsCaFile == null) {
      return client;
    }
    checkReadableFile("--tls-ca", tlsCaFile);
    try (InputStream input = Files.newInputStream(tlsCaFile)) {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (Certificate certificate :
          CertificateFactory.getInstance("X.509").generateCertificates(input)) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      if (store.size() == 0) {
        throw new CertificateException("the file has no certificate");
      }
      TrustManagerFactory trust =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      trust.init(store);
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, trust.getTrustManagers(), null);
      return client.sslContext(context);
    } catch (IOException | GeneralSecurityException e) {
      throw createCaFileError(tlsCaFile, e);
    }
  }

  /** Calls {@link TransportSecurity#createTlsClient}, with errors that name {@code --tls-ca}. */
  public static TransportSecurity createTlsClient(@Nullable Path caFile) {
    checkReadableFile("--tls-ca", caFile);
    try {
      return TransportSecurity.createTlsClient(caFile);
    } catch (IllegalArgumentException e) {
      throw caFile == null ? e : createCaFileError(caFile, e);
    }
  }

  private static IllegalArgumentException createCaFileError(Path caFile, Exception cause) {
    return new IllegalArgumentException(
        "--tls-ca %s has no valid certificate; specify the PEM certificate of the CA that signed the nodes' certificates"
            .formatted(caFile),
        cause);
  }

  /** Omits the token, so that it cannot reach a log. */
  @Override
  public String toString() {
    return "Credentials[tlsCaFile=" + tlsCaFile + "]";
  }
}
