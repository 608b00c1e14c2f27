package io.epochstream.protocol;

/**
 * When a stream expires. A component is {@link #UNSET} if it does not apply.
 *
 * @param ttlMs an idle period that reads and writes renew
 * @param expiresAtMs a fixed deadline
 */
public record Expiry(long ttlMs, long expiresAtMs) {
  public static final long UNSET = -1;
  public static final Expiry NEVER = new Expiry(UNSET, UNSET);
}
