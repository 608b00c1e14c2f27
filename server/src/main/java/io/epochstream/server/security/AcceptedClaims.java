package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;

import com.nimbusds.jwt.JWTClaimsSet;
import java.util.List;

/**
 * The values that tie a token to this cluster, even if other clusters trust the same keys.
 *
 * @param audiences a token's {@code aud} must contain one of these
 * @param issuers a token's {@code iss} must be one of these, unless the list is empty
 */
public record AcceptedClaims(List<String> audiences, List<String> issuers) {
  /** Serves these values without a token. */
  public static final String HTTP_PATH = "/v1/token-claims";

  /** Throws an {@link IllegalArgumentException} that names the wrong claim. */
  void checkClaims(JWTClaimsSet claims) {
    checkArgument(
        audiences.stream().anyMatch(claims.getAudience()::contains),
        "its audience (aud) is %s, expected one of %s",
        claims.getAudience(),
        audiences);
    checkArgument(
        issuers.isEmpty() || issuers.stream().anyMatch(issuer -> issuer.equals(claims.getIssuer())),
        "its issuer (iss) is %s, expected one of %s",
        claims.getIssuer(),
        issuers);
  }
}
