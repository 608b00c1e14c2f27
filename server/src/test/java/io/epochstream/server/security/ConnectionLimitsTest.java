package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
  private static final int MAX_CONNECTIONS = 10;

  private final ConnectionLimits limits =
      new ConnectionLimits(MAX_CONNECTIONS, /* requiresTokens= */ true);
  private final ConnectionBudget budget = new ConnectionBudget(1 << 20, 1 << 20, () -> 0);
  private final List<EmbeddedChannel> sockets = new ArrayList<>();

  @Test
  void connectionsOfOneTokenLeaveAPermitForAnother() throws Exception {
    for (int i = 0; i < MAX_CONNECTIONS; i++) {
      assertThat(tryConnect("first")).isTrue();
    }

    assertThat(tryConnect("first")).isFalse();
    assertThat(sockets).hasSize(MAX_CONNECTIONS).allMatch(EmbeddedChannel::isOpen);

    assertThat(tryConnect("second")).isTrue();
    assertThat(sockets.get(0).isOpen()).isFalse();
    assertThat(limits.getConnectionCount()).isEqualTo(MAX_CONNECTIONS);
  }

  @Test
  void tokensDoNotEvictEachOtherInTurn() {
    for (int i = 0; i < 100; i++) {
      boolean unused = tryConnect(i < MAX_CONNECTIONS || i % 2 == 0 ? "first" : "second");
    }

    assertThat(sockets).hasSize(MAX_CONNECTIONS + 4);
    assertThat(limits.getConnectionCount()).isEqualTo(MAX_CONNECTIONS);
  }

  @Test
  void streamYieldsBeforeTheConnectionThatCarriesIt() {
    assertThat(tryConnect("first")).isTrue();
    EmbeddedChannel parent = sockets.get(0);
    for (int i = 1; i < MAX_CONNECTIONS; i++) {
      EmbeddedChannel stream =
          new EmbeddedChannel(parent, DefaultChannelId.newInstance(), true, false);
      assertThat(tryConnect(stream, "first")).isTrue();
    }

    assertThat(tryConnect("second")).isTrue();

    assertThat(parent.isOpen()).isTrue();
    assertThat(sockets.get(1).isOpen()).isFalse();
  }

  private boolean tryConnect(String token) {
    return tryConnect(new EmbeddedChannel(), token);
  }

  private boolean tryConnect(EmbeddedChannel socket, String token) {
    budget.addChannel(socket);
    if (!limits.tryAdmitConnection(socket)) {
      return false;
    }
    if (!limits.tryAssignToken(socket, MemoryAccount.hashCredential(token))) {
      socket.close();
      return false;
    }
    sockets.add(socket);
    return ConnectionBudget.getAccount(socket).trySetAuthenticated(true);
  }
}
