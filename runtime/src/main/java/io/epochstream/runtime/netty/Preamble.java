package io.epochstream.runtime.netty;

import io.epochstream.runtime.Service;
import org.jspecify.annotations.Nullable;

/**
 * The four bytes that start a framed connection: two magic bytes, the framing version and the
 * service. No HTTP request or TLS handshake starts with the first byte.
 */
public final class Preamble {
  public static final int SIZE_BYTES = Integer.BYTES;
  public static final byte FIRST_BYTE = (byte) 0xE5;

  private static final int MAGIC_AND_VERSION = 0xE5_53_01_00;

  private Preamble() {}

  /** Set in the service byte if a {@link NodeHandshake} follows. */
  static final int NODE_HANDSHAKE_FLAG = 0x80;

  /** Set in the service byte by the gateway of a node without a cluster secret. */
  static final int GATEWAY_FLAG = 0x40;

  static int encode(Service service) {
    return MAGIC_AND_VERSION
        | switch (service) {
          case CLIENT -> 1;
          case PEER -> 2;
          case CONTROL -> 3;
        };
  }

  /** Returns the service that {@code preamble} names, or null if it is not a known preamble. */
  public static @Nullable Service decode(int preamble) {
    for (Service service : Service.values()) {
      if (encode(service) == preamble) {
        return service;
      }
    }
    return null;
  }
}
