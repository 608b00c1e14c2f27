package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.Base64;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/** Secret files and a self-signed certificate for 127.0.0.1, in one directory. */
record TestKeys(Path directory, SSLContext clientContext) {
  static final String CLUSTER_SECRET = "c".repeat(32);
  static final String TOKEN_SECRET = "t".repeat(32);

  static TestKeys generateKeys(Path directory) throws Exception {
    return generateKeys(directory, "EC", 256);
  }

  static TestKeys generateKeys(Path directory, String keyAlgorithm, int keyBits) throws Exception {
    Files.writeString(directory.resolve("cluster-secret-file"), CLUSTER_SECRET + "\n");
    Files.writeString(directory.resolve("token-secret-file"), TOKEN_SECRET + "\r\n");
    Path storeFile = directory.resolve("keys.p12");
    Process keytool =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString(),
                "-genkeypair",
                "-alias",
                "node",
                "-keyalg",
                keyAlgorithm,
                "-keysize",
                Integer.toString(keyBits),
                "-dname",
                "CN=node",
                "-ext",
                "san=ip:127.0.0.1",
                "-storepass",
                "password",
                "-keystore",
                storeFile.toString())
            .start();
    assertThat(keytool.waitFor()).isZero();
    KeyStore store = KeyStore.getInstance(storeFile.toFile(), "password".toCharArray());
    writePem(
        directory.resolve("tls-key"),
        "PRIVATE KEY",
        store.getKey("node", "password".toCharArray()).getEncoded());
    writePem(
        directory.resolve("tls-certificate"),
        "CERTIFICATE",
        store.getCertificate("node").getEncoded());
    Files.copy(directory.resolve("tls-certificate"), directory.resolve("tls-ca"));
    TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
    trust.init(store);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(null, trust.getTrustManagers(), null);
    return new TestKeys(directory, context);
  }

  private static void writePem(Path file, String label, byte[] content) throws Exception {
    Files.writeString(
        file,
        "-----BEGIN %s-----\n%s\n-----END %s-----\n"
            .formatted(label, Base64.getMimeEncoder().encodeToString(content), label));
  }

  /** Returns one server option for each of {@code names}, with the file of the same name. */
  String[] getOptions(String... names) {
    return Arrays.stream(names)
        .map(name -> "--" + name + "=" + directory.resolve(name))
        .toArray(String[]::new);
  }
}
