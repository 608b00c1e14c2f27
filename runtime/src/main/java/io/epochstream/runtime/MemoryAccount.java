package io.epochstream.runtime;

import com.google.common.hash.Hashing;

/**
 * The memory that one accepted connection retains, as a share of a node-wide budget. All calls are
 * on the connection's loop. Closing the connection releases the whole share.
 */
public interface MemoryAccount {
  /** The {@code detail} of the {@code OVERLOADED} refusal that follows a failed charge. */
  String EXHAUSTED_DETAIL = "the node's memory for the state of its connections is full";

  /** For outgoing and in-process connections, and those of other nodes. */
  MemoryAccount UNLIMITED = byteCount -> true;

  /**
   * Charges {@code byteCount}, or returns false and charges nothing. A negative {@code byteCount}
   * releases memory, and always succeeds.
   */
  boolean tryAddBytes(long byteCount);

  default void releaseBytes(long byteCount) {
    boolean unused = tryAddBytes(-byteCount);
  }

  /**
   * Like {@link #tryAddBytes}, for memory that several connections share. The charge outlives this
   * connection, and any account of the same port may release it.
   */
  default boolean tryAddSharedBytes(long byteCount) {
    return true;
  }

  /**
   * Attributes the account to the token whose {@link #hashCredential hash} is {@code
   * credentialHash}. The caller has verified that token.
   */
  default void setCredentialHash(long credentialHash) {}

  /** Returns 0 until {@link #setCredentialHash} is called. */
  default long getCredentialHash() {
    return 0;
  }

  static long hashCredential(String credential) {
    return Hashing.farmHashFingerprint64().hashUnencodedChars(credential).asLong();
  }

  default boolean isAuthenticated() {
    return true;
  }

  /**
   * Records whether the connection's latest credential was valid. Returns false, without a change,
   * if the pool of that kind of connection has no capacity for this account.
   */
  default boolean trySetAuthenticated(boolean authenticated) {
    return true;
  }
}
