package io.epochstream.server.security;

import io.netty.channel.Channel;
import java.security.Key;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * The open client connections, each with the key that verified its latest token, so that removing a
 * key ends them. Thread-safe.
 */
final class AdmittedConnections {
  private final Map<Channel, Key> signingKeys = new ConcurrentHashMap<>();
  private final Predicate<Key> isCurrentKey;

  AdmittedConnections(Predicate<Key> isCurrentKey) {
    this.isCurrentKey = isCurrentKey;
  }

  /** Does nothing for the permissions of an invalid token. Called on the loop of {@code socket}. */
  void addConnection(Channel socket, TokenPermissions permissions) {
    Key key = permissions.getSigningKey();
    if (key == null || key.equals(signingKeys.get(socket))) {
      return;
    }
    if (signingKeys.put(socket, key) == null) {
      socket.closeFuture().addListener(closed -> signingKeys.remove(socket));
    }
    // The key may have been removed since it verified the token.
    if (!isCurrentKey.test(key)) {
      socket.close();
    }
  }

  /** Must follow each change of the keys. */
  void closeConnectionsOfRemovedKeys() {
    signingKeys.forEach(
        (socket, key) -> {
          if (!isCurrentKey.test(key)) {
            socket.close();
          }
        });
  }
}
