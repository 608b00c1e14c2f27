package io.epochstream.server.node;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback TCP ports for servers that bind them later, in this process or in a child.
 *
 * <p>A reservation is a bound UDP socket with the same port number. It leaves the TCP port free
 * across its server's restarts, excludes every other process that selects ports through this class,
 * and ends with this process.
 */
public final class LoopbackPorts {
  // These ports are below the ephemeral range, so no outgoing connection takes a reserved port.
  private static final int MIN_PORT = 12_000;
  private static final int MAX_PORT = 32_000;

  private static final Map<Integer, DatagramSocket> RESERVATIONS = new ConcurrentHashMap<>();

  private LoopbackPorts() {}

  /** Returns a free port, which stays reserved until {@link #releasePort}. */
  public static int reserveFreePort() {
    return ThreadLocalRandom.current()
        .ints(MAX_PORT - MIN_PORT, MIN_PORT, MAX_PORT)
        .filter(LoopbackPorts::tryReservePort)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "no loopback port between " + MIN_PORT + " and " + MAX_PORT + " is free"));
  }

  /** Reserves {@code port}, or returns false if it is reserved or in use. */
  public static boolean tryReservePort(int port) {
    try {
      RESERVATIONS.put(port, new DatagramSocket(port, InetAddress.getLoopbackAddress()));
    } catch (IOException e) {
      return false;
    }
    // The probe binds the TCP port for a moment, so only the reservation's holder may run it.
    try {
      new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
      return true;
    } catch (IOException e) {
      releasePort(port);
      return false;
    }
  }

  /** Ends this process's reservation of {@code port}, if it has one. */
  public static void releasePort(int port) {
    Optional.ofNullable(RESERVATIONS.remove(port)).ifPresent(DatagramSocket::close);
  }
}
