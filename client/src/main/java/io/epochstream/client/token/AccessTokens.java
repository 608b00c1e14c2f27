package io.epochstream.client.token;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Signs access tokens locally, without contacting the cluster. */
public final class AccessTokens {

  public static final String GRANTS_CLAIM = "grants";
  public static final int MIN_SECRET_BYTES = 32;
  public static final int MAX_TOKEN_LENGTH = 8192;

  private AccessTokens() {}

  /**
   * Returns a JWT signed with HS256.
   *
   * @param secret one line of the servers' {@code --token-secret-file}
   * @param audience identifies the cluster; {@code epochstream token claims} prints it
   */
  public static String createToken(
      String secret, String audience, Instant expiresAt, List<Grant> grants) {
    return createToken(secret, audience, /* issuer= */ null, expiresAt, grants);
  }

  /** Returns a JWT that also names {@code issuer}, for servers that have {@code --token-issuer}. */
  public static String createToken(
      String secret,
      String audience,
      @Nullable String issuer,
      Instant expiresAt,
      List<Grant> grants) {
    checkArgument(
        !Strings.isNullOrEmpty(audience),
        "audience is missing; 'epochstream token claims' prints it");
    byte[] key = secret.strip().getBytes(UTF_8);
    checkArgument(
        key.length >= MIN_SECRET_BYTES,
        "secret has %s bytes, expected at least %s",
        key.length,
        MIN_SECRET_BYTES);
    checkArgument(!grants.isEmpty(), "grants is empty");
    SignedJWT jwt =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.HS256),
            new JWTClaimsSet.Builder()
                .audience(audience)
                .issuer(issuer)
                .expirationTime(Date.from(expiresAt))
                .claim(GRANTS_CLAIM, grants.stream().map(Grant::toClaim).toList())
                .build());
    try {
      jwt.sign(new MACSigner(key));
    } catch (JOSEException e) {
      throw new IllegalStateException("cannot sign with HS256", e);
    }
    String token = jwt.serialize();
    checkArgument(
        token.length() <= MAX_TOKEN_LENGTH,
        "the token has %s characters, the limit is %s; use prefix grants",
        token.length(),
        MAX_TOKEN_LENGTH);
    return token;
  }
}
