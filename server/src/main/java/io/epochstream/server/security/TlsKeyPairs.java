package io.epochstream.server.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.interfaces.RSAKey;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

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
      PublicKey publicKey =
          CertificateFactory.getInstance("X.509")
              .generateCertificate(
                  new ByteArrayInputStream(readPemBlock(certificateFile, "CERTIFICATE")))
              .getPublicKey();
      return !isKeyPair(publicKey, decodePrivateKey(readPemBlock(keyFile, "PRIVATE KEY")));
    } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
      return false;
    }
  }

  private static byte[] readPemBlock(Path file, String label) throws IOException {
    Matcher block =
        Pattern.compile("-----BEGIN " + label + "-----([^-]+)")
            .matcher(Files.readString(file, ISO_8859_1));
    if (!block.find()) {
      throw new IOException(file + " has no PEM block with the label " + label);
    }
    return Base64.getMimeDecoder().decode(block.group(1));
  }

  private static PrivateKey decodePrivateKey(byte[] encoded) throws GeneralSecurityException {
    PKCS8EncodedKeySpec spec = new PKCS8EncodedKeySpec(encoded);
    try {
      return KeyFactory.getInstance("RSA").generatePrivate(spec);
    } catch (InvalidKeySpecException e) {
      return KeyFactory.getInstance("EC").generatePrivate(spec);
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
}
