package io.epochstream.runtime;

import com.google.common.net.HostAndPort;

/** Opens connections that belong to one event loop. */
public interface Network {
  /** Starts to connect and returns at once. No method of {@code handler} is called inline. */
  Connection connect(HostAndPort address, Service service, ConnectionHandler handler);
}
