package io.epochstream.resolver.temporal;

/** A seed has to wait for Temporal. Its progress is stored, and the next request continues it. */
final class SeedPendingException extends RuntimeException {
  private static final long serialVersionUID = 1;

  SeedPendingException(String message) {
    super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
