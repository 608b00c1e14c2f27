package io.epochstream.replication.peer;

import io.epochstream.replication.group.Arbiter;
import io.epochstream.replication.peer.PeerMessage.ArbiterReply;
import io.epochstream.replication.peer.PeerMessage.ArbiterRequest;
import io.epochstream.runtime.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Holds this node's token as an {@link Arbiter}, and reads or revokes that of any node. The token
 * is only in memory, so a restart revokes it. One token serves all groups, and their leaders renew
 * the suspensions that another group has revoked.
 */
public final class ArbiterExchange {
  private static final long NO_TOKEN = 0;
  private static final long REPLY_TIMEOUT_NANOS = 5_000_000_000L;

  private final int localId;
  private final EventLoop loop;
  private final PeerTransport transport;
  private final Map<Long, Consumer<Arbiter>> callbacksByNonce = new HashMap<>();
  private long token = NO_TOKEN;

  public ArbiterExchange(int localId, EventLoop loop, PeerTransport transport) {
    this.localId = localId;
    this.loop = loop;
    this.transport = transport;
  }

  /** Passes on a token that {@code nodeId} had after this call, unless a message is lost. */
  public void readToken(int nodeId, Consumer<Arbiter> callback) {
    sendRequest(nodeId, NO_TOKEN, callback);
  }

  /** Runs {@code callback} once {@code arbiter} is revoked, unless a message is lost. */
  public void revokeToken(Arbiter arbiter, Runnable callback) {
    sendRequest(arbiter.nodeId(), arbiter.token(), unused -> callback.run());
  }

  public void revokeLocalToken() {
    token = NO_TOKEN;
  }

  public void handleRequest(int peerId, ArbiterRequest request) {
    transport.send(
        peerId, 0, new ArbiterReply(request.nonce(), renewToken(request.revokedToken())));
  }

  public void handleReply(int peerId, ArbiterReply reply) {
    Consumer<Arbiter> callback = callbacksByNonce.remove(reply.nonce());
    if (callback != null) {
      callback.accept(new Arbiter(peerId, reply.token()));
    }
  }

  private void sendRequest(int nodeId, long revokedToken, Consumer<Arbiter> callback) {
    if (nodeId == localId) {
      loop.execute(() -> callback.accept(new Arbiter(localId, renewToken(revokedToken))));
      return;
    }
    long nonce = loop.getRandom().nextLong();
    callbacksByNonce.put(nonce, callback);
    loop.schedule(REPLY_TIMEOUT_NANOS, () -> callbacksByNonce.remove(nonce));
    transport.send(nodeId, 0, new ArbiterRequest(nonce, revokedToken));
  }

  /** Returns the current token, which differs from {@code revokedToken}. */
  private long renewToken(long revokedToken) {
    while (token == NO_TOKEN || token == revokedToken) {
      token = loop.getRandom().nextLong();
    }
    return token;
  }
}
