package io.epochstream.server.security;

import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.interfaces.RSAKey;

/** Compares a private key with a certificate, which TLS providers do only during a handshake. */
public final class TlsKeyPairs {
  private TlsKeyPairs() {}

  /**
   * Returns whether {@code keyFile} has an RSA or EC key that does not belong to the first
   * certificate of {@code certificateFile}. Returns false for files that it cannot decode, which
   * the TLS provider accepts or refuses.
   */
  public static boolean isMismatched(Path certificateFile, Path keyFile) {
    // A pipe can be read only once.
    if (!Files.isRegularFile(certificateFile) || !Files.isRegularFile(keyFile)) {
      return false;
    }
    try {
      return !isKeyPair(
          NettyPemParser.readPublicKey(certificateFile), NettyPemParser.readPrivateKey(keyFile));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  private static boolean isKeyPair(PublicKey publicKey, PrivateKey privateKey)
      throws GeneralSecurityException {
    if (publicKey instanceof RSAKey rsaPublicKey && privateKey instanceof RSAKey rsaPrivateKey) {
      return rsaPublicKey.getModulus().equals(rsaPrivateKey.getModulus());
    }
    if (!publicKey.getAlgorithm().equals(privateKey.getAlgorithm())) {
      return false;
    }
    Signature ecdsa = Signature.getInstance("SHA256withECDSA");
    ecdsa.initSign(privateKey);
    byte[] signature = ecdsa.sign();
    ecdsa.initVerify(publicKey);
    try {
      return ecdsa.verify(signature);
    } catch (SignatureException e) {
      // The signature is too long for the curve of publicKey.
      return false;
    }
  }

  /** Calls the parsers of {@code SslContextBuilder}, which Netty exposes only to subclasses. */
  private abstract static class NettyPemParser extends SslContext {
    static PublicKey readPublicKey(Path certificateFile) throws GeneralSecurityException {
      return toX509Certificates(certificateFile.toFile())[0].getPublicKey();
    }

    static PrivateKey readPrivateKey(Path keyFile) throws GeneralSecurityException, IOException {
      return toPrivateKey(keyFile.toFile(), null);
    }
  }
}
