package io.epochstream.runtime.netty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Proves to both ends of a connection that the other holds a cluster secret, without sending it.
 *
 * <p>After the preamble, the acceptor sends a nonce. The initiator answers with its own nonce and
 * an HMAC of its role and both nonces, under its first secret. The acceptor checks that against all
 * its secrets, and only then sends its own HMAC. The handler removes itself on success, and leaves
 * a {@link SecretMonitor}.
 */
final class NodeHandshake extends ByteToMessageDecoder {
  static final int FIELD_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  enum Role {
    INITIATOR,
    ACCEPTOR
  }

  private final Role role;
  private final Supplier<List<String>> currentSecrets;
  private final List<String> secrets;
  private final Runnable onSuccess;
  private final byte[] localNonce = new byte[FIELD_BYTES];
  private byte @Nullable [] remoteNonce;

  NodeHandshake(Role role, Supplier<List<String>> currentSecrets, Runnable onSuccess) {
    this.role = role;
    this.currentSecrets = currentSecrets;
    this.secrets = currentSecrets.get();
    this.onSuccess = onSuccess;
    RANDOM.nextBytes(localNonce);
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    if (role == Role.ACCEPTOR) {
      context.writeAndFlush(Unpooled.copiedBuffer(localNonce));
    }
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (input.readableBytes() < FIELD_BYTES) {
      return;
    }
    byte[] field = new byte[FIELD_BYTES];
    input.readBytes(field);
    if (remoteNonce == null) {
      remoteNonce = field;
      if (role == Role.INITIATOR) {
        context.writeAndFlush(
            Unpooled.copiedBuffer(localNonce, computeProof(secrets.get(0), role)));
      }
      return;
    }
    Role remoteRole = role == Role.INITIATOR ? Role.ACCEPTOR : Role.INITIATOR;
    for (String secret : secrets) {
      if (MessageDigest.isEqual(field, computeProof(secret, remoteRole))) {
        if (role == Role.ACCEPTOR) {
          context.writeAndFlush(Unpooled.wrappedBuffer(computeProof(secret, role)));
        }
        context
            .channel()
            .attr(SecretMonitor.KEY)
            .set(
                new SecretMonitor(
                    currentSecrets,
                    secret,
                    other -> computeProof(other, role),
                    other -> computeProof(other, remoteRole)));
        onSuccess.run();
        context.pipeline().remove(this);
        return;
      }
    }
    input.skipBytes(input.readableBytes());
    ConnectionLog.logFailure(
        context.channel().remoteAddress(),
        "its secret is not in this node's --cluster-secret-file");
    context.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    ConnectionLog.logFailure(context.channel().remoteAddress(), cause.getMessage());
    context.close();
  }

  private byte[] computeProof(String secret, Role prover) {
    return Hashing.hmacSha256(secret.getBytes(UTF_8))
        .newHasher()
        .putString("epochstream node handshake 1 " + prover, UTF_8)
        .putBytes(requireNonNull(prover == role ? localNonce : remoteNonce))
        .putBytes(requireNonNull(prover == role ? remoteNonce : localNonce))
        .hash()
        .asBytes();
  }
}
