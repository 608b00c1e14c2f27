package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.ECDSASigner;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TokenVerifierTest {
  private static final long EXPIRY_SECONDS = 4_000_000_000L;

  @Test
  void keyOnAnotherCurveDoesNotAffectATokenWithoutAKeyId() throws JOSEException {
    ECKey otherCurveKey = new ECKeyGenerator(Curve.P_256).generate();
    ECKey signingKey = new ECKeyGenerator(Curve.P_384).generate();
    String token = signToken(signingKey);

    assertThat(createVerifier(otherCurveKey, signingKey).verifyToken(token))
        .usingRecursiveComparison()
        .isEqualTo(createVerifier(signingKey).verifyToken(token));
  }

  private static String signToken(ECKey key) throws JOSEException {
    SignedJWT token =
        new SignedJWT(
            new JWSHeader(JWSAlgorithm.ES384),
            new JWTClaimsSet.Builder()
                .audience("test")
                .claim("exp", EXPIRY_SECONDS)
                .claim("grants", List.of(Map.of("action", "read", "prefix", "")))
                .build());
    token.sign(new ECDSASigner(key));
    return token.serialize();
  }

  private static TokenVerifier createVerifier(ECKey... keys) {
    return new TokenVerifier(
        List.of(),
        new JWKSet(List.of(keys)).toPublicJWKSet(),
        () -> new AcceptedClaims(List.of("test"), List.of()));
  }
}
