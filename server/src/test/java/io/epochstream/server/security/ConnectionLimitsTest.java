package io.epochstream.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.runtime.MemoryAccount;
import io.epochstream.runtime.netty.ConnectionBudget;
import io.epochstream.testsupport.KnownIssues;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionLimitsTest {
  private static final int MAX_CONNECTIONS = 10;

  private final ConnectionLimits limits =
      new ConnectionLimits(MAX_CONNECTIONS, /* requiresTokens= */ true);
  private final ConnectionBudget budget = new ConnectionBudget(1 << 20, 1 << 20, () -> 0);

  @Test
  void connectionsOfOneTokenLeaveAPermitForAnother() throws Exception {
    for (int i = 0; i < MAX_CONNECTIONS; i++) {
      assertThat(tryConnect("first")).isTrue();
    }

    KnownIssues.expectFailure(
        "One token can take a node's whole capacity",
        "the second token is admitted",
        () -> assertThat(tryConnect("second")).as("the second token is admitted").isTrue());
  }

  private boolean tryConnect(String token) {
    EmbeddedChannel socket = new EmbeddedChannel();
    budget.addChannel(socket);
    if (!limits.tryAdmitConnection(socket)) {
      return false;
    }
    MemoryAccount account = ConnectionBudget.getAccount(socket);
    account.setCredentialHash(MemoryAccount.hashCredential(token));
    return account.trySetAuthenticated(true);
  }
}
