package io.epochstream.runtime.netty;

import com.google.common.collect.EvictingQueue;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import io.netty.util.concurrent.Future;
import java.security.MessageDigest;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Closes a connection between nodes once the other end has proved no current secret. Each end
 * proves every secret that it gains, so a rotation keeps the connection. Owned by its loop.
 */
final class SecretMonitor {
  /** Set by a successful {@link NodeHandshake}. */
  static final AttributeKey<SecretMonitor> KEY = AttributeKey.valueOf(SecretMonitor.class, "key");

  private static final long CHECK_INTERVAL_SECONDS = 2;
  private static final int MAX_RETAINED_PROOFS = 64;

  private final Supplier<List<String>> currentSecrets;
  private final Function<String, byte[]> localProver;
  private final Function<String, byte[]> remoteProver;

  /** Unverified, because the other end may gain a secret before this one. */
  private final Queue<byte[]> remoteProofs = EvictingQueue.create(MAX_RETAINED_PROOFS);

  private List<String> locallyProvedSecrets;
  private String remotelyProvedSecret;

  /** The two provers return each end's proof of a secret, for this connection only. */
  SecretMonitor(
      Supplier<List<String>> currentSecrets,
      String handshakeSecret,
      Function<String, byte[]> localProver,
      Function<String, byte[]> remoteProver) {
    this.currentSecrets = currentSecrets;
    this.localProver = localProver;
    this.remoteProver = remoteProver;
    locallyProvedSecrets = List.of(handshakeSecret);
    remotelyProvedSecret = handshakeSecret;
  }

  void start(Channel channel, Consumer<byte[]> proofSender) {
    Future<?> timer =
        channel
            .eventLoop()
            .scheduleWithFixedDelay(
                () -> checkSecrets(channel, proofSender),
                CHECK_INTERVAL_SECONDS,
                CHECK_INTERVAL_SECONDS,
                TimeUnit.SECONDS);
    channel.closeFuture().addListener(closed -> timer.cancel(false));
  }

  void addRemoteProof(ByteBuf proof) {
    remoteProofs.add(ByteBufUtil.getBytes(proof));
  }

  private void checkSecrets(Channel channel, Consumer<byte[]> proofSender) {
    List<String> secrets = currentSecrets.get();
    if (!secrets.contains(remotelyProvedSecret)) {
      String replacement = secrets.stream().filter(this::hasRemoteProof).findFirst().orElse(null);
      if (replacement == null) {
        ConnectionLog.logFailure(
            channel.remoteAddress(), "its secret was removed from --cluster-secret-file");
        channel.close();
        return;
      }
      remotelyProvedSecret = replacement;
    }
    secrets.stream()
        .filter(secret -> !locallyProvedSecrets.contains(secret))
        .map(localProver)
        .forEach(proofSender);
    locallyProvedSecrets = secrets;
  }

  private boolean hasRemoteProof(String secret) {
    byte[] expected = remoteProver.apply(secret);
    return remoteProofs.stream().anyMatch(proof -> MessageDigest.isEqual(proof, expected));
  }
}
