package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import java.text.ParseException;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import javax.crypto.spec.SecretKeySpec;

/** Verifies tokens against one fixed set of keys, and caches the valid ones. Thread-safe. */
final class TokenVerifier {
  private static final int MAX_CACHED_CHARACTERS = 2 << 20;
  private static final Set<JWSAlgorithm> PUBLIC_KEY_ALGORITHMS =
      Set.of(JWSAlgorithm.RS256, JWSAlgorithm.PS256, JWSAlgorithm.ES256, JWSAlgorithm.ES384);

  private final DefaultJWTProcessor<SecurityContext> processor = new DefaultJWTProcessor<>();
  private final Cache<String, TokenPermissions> cache =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String token, TokenPermissions permissions) -> token.length())
          .build();

  private final Supplier<AcceptedClaims> acceptedClaims;

  TokenVerifier(List<String> secrets, JWKSet publicKeys, Supplier<AcceptedClaims> acceptedClaims) {
    this.acceptedClaims = acceptedClaims;
    List<SecretKeySpec> secretKeys =
        secrets.stream()
            .map(secret -> new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"))
            .toList();
    var publicKeySelector =
        new JWSVerificationKeySelector<>(PUBLIC_KEY_ALGORITHMS, new ImmutableJWKSet<>(publicKeys));
    processor.setJWSKeySelector(
        (header, context) ->
            header.getAlgorithm().equals(JWSAlgorithm.HS256)
                ? secretKeys
                : publicKeySelector.selectJWSKeys(header, context));
    // The audience identifies these tokens. Identity providers differ in their "typ" header.
    processor.setJWSTypeVerifier((type, context) -> {});
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(null, Set.of("exp", AccessTokens.GRANTS_CLAIM)));
  }

  /** Returns the permissions of {@code token}, whose expiry the caller must check at each use. */
  TokenPermissions verifyToken(String token) {
    if (token.isEmpty()) {
      return TokenPermissions.ofInvalidToken(
          "an access token is required: create one with 'epochstream token create', and pass it as 'Authorization: Bearer', access_token or --token");
    }
    TokenPermissions permissions = cache.getIfPresent(token);
    if (permissions != null) {
      return permissions;
    }
    try {
      checkArgument(
          token.length() <= AccessTokens.MAX_TOKEN_LENGTH,
          "it has over %s characters",
          AccessTokens.MAX_TOKEN_LENGTH);
      JWTClaimsSet claims = processor.process(SignedJWT.parse(token), null);
      acceptedClaims.get().checkClaims(claims);
      permissions =
          TokenPermissions.ofGrants(
              claims.getListClaim(AccessTokens.GRANTS_CLAIM).stream()
                  .map(Grant::parseClaim)
                  .toList(),
              claims.getExpirationTime().toInstant());
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      // The parser reports some malformed headers with unchecked exceptions.
      return TokenPermissions.ofInvalidToken("the access token is invalid: " + e.getMessage());
    }
    cache.put(token, permissions);
    return permissions;
  }
}
