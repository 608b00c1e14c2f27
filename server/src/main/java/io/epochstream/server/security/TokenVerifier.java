package io.epochstream.server.security;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.jwk.source.ImmutableJWKSet;
import com.nimbusds.jose.proc.BadJOSEException;
import com.nimbusds.jose.proc.BadJWSException;
import com.nimbusds.jose.proc.JWSVerificationKeySelector;
import com.nimbusds.jose.proc.SecurityContext;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.nimbusds.jwt.proc.DefaultJWTClaimsVerifier;
import com.nimbusds.jwt.proc.DefaultJWTProcessor;
import io.epochstream.client.token.AccessTokens;
import io.epochstream.client.token.Grant;
import io.epochstream.runtime.MemoryAccount;
import java.security.Key;
import java.text.ParseException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import javax.crypto.spec.SecretKeySpec;

/** Verifies tokens against one fixed set of keys, and caches the valid ones. Thread-safe. */
final class TokenVerifier {
  private static final int MAX_CACHED_CHARACTERS = 2 << 20;
  private static final Set<JWSAlgorithm> PUBLIC_KEY_ALGORITHMS =
      Set.of(JWSAlgorithm.RS256, JWSAlgorithm.PS256, JWSAlgorithm.ES256, JWSAlgorithm.ES384);

  /** The library converts seconds to milliseconds without a check for overflow. */
  private static final long MAX_TIME_SECONDS = Long.MAX_VALUE / 1000;

  /** The one key that the processor tries, so that the caller knows which key verified a token. */
  private record KeyContext(Key key) implements SecurityContext {}

  private final DefaultJWTProcessor<KeyContext> processor = new DefaultJWTProcessor<>();
  private final List<SecretKeySpec> secretKeys;
  private final JWSVerificationKeySelector<SecurityContext> publicKeySelector;
  private final Set<Key> allKeys = new HashSet<>();
  private final Cache<String, TokenPermissions> cache =
      CacheBuilder.newBuilder()
          .maximumWeight(MAX_CACHED_CHARACTERS)
          .weigher((String token, TokenPermissions permissions) -> token.length())
          .build();

  private final Supplier<AcceptedClaims> acceptedClaims;

  TokenVerifier(List<String> secrets, JWKSet publicKeys, Supplier<AcceptedClaims> acceptedClaims) {
    this.acceptedClaims = acceptedClaims;
    secretKeys =
        secrets.stream()
            .map(secret -> new SecretKeySpec(secret.getBytes(UTF_8), "HmacSHA256"))
            .toList();
    publicKeySelector =
        new JWSVerificationKeySelector<>(PUBLIC_KEY_ALGORITHMS, new ImmutableJWKSet<>(publicKeys));
    allKeys.addAll(secretKeys);
    allKeys.addAll(KeyConverter.toJavaKeys(publicKeys.getKeys()));
    processor.setJWSKeySelector((header, context) -> List.of(context.key()));
    // The audience identifies these tokens. Identity providers differ in their "typ" header.
    processor.setJWSTypeVerifier((type, context) -> {});
    processor.setJWTClaimsSetVerifier(
        new DefaultJWTClaimsVerifier<>(null, Set.of("exp", AccessTokens.GRANTS_CLAIM)));
  }

  boolean containsKey(Key key) {
    return allKeys.contains(key);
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
      permissions =
          verifyWithMatchingKeys(SignedJWT.parse(token), MemoryAccount.hashCredential(token));
    } catch (ParseException | BadJOSEException | JOSEException | RuntimeException e) {
      // The parser reports some malformed headers with unchecked exceptions.
      return TokenPermissions.ofInvalidToken("the access token is invalid: " + e.getMessage());
    }
    cache.put(token, permissions);
    return permissions;
  }

  private TokenPermissions verifyWithMatchingKeys(SignedJWT token, long tokenHash)
      throws ParseException, BadJOSEException, JOSEException {
    List<? extends Key> keys =
        token.getHeader().getAlgorithm().equals(JWSAlgorithm.HS256)
            ? secretKeys
            : publicKeySelector.selectJWSKeys(token.getHeader(), null);
    BadJWSException failure = new BadJWSException("no key matches its algorithm and key id");
    for (Key key : keys) {
      JWTClaimsSet claims;
      try {
        claims = processor.process(token, new KeyContext(key));
      } catch (BadJWSException e) {
        failure = e;
        continue;
      } catch (JOSEException e) {
        // The selector also returns EC keys whose curve does not fit the token's algorithm.
        failure = new BadJWSException(e.getMessage(), e);
        continue;
      }
      acceptedClaims.get().checkClaims(claims);
      checkTimeClaims(token.getPayload().toJSONObject());
      return TokenPermissions.ofGrants(
          claims.getListClaim(AccessTokens.GRANTS_CLAIM).stream().map(Grant::parseClaim).toList(),
          claims.getExpirationTime().toInstant(),
          key,
          tokenHash);
    }
    throw failure;
  }

  private static void checkTimeClaims(Map<String, Object> payload) {
    for (String name : List.of("exp", "nbf")) {
      if (payload.get(name) instanceof Number seconds) {
        checkArgument(
            seconds.longValue() >= -MAX_TIME_SECONDS && seconds.longValue() <= MAX_TIME_SECONDS,
            "its %s is %s, expected seconds since 1970 within %s",
            name,
            seconds,
            MAX_TIME_SECONDS);
      }
    }
  }
}
