package io.epochstream.bench.backend.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyTransport;
import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.redis.RedisArrayAggregator;
import io.netty.handler.codec.redis.RedisBulkStringAggregator;
import io.netty.handler.codec.redis.RedisDecoder;
import io.netty.handler.codec.redis.RedisMessage;
import java.net.URI;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection on a generator's event loop. Commands are encoded into a single buffer until they
 * are flushed; Netty's encoder would allocate three buffers per argument.
 */
final class ValkeyConnection extends SimpleChannelInboundHandler<RedisMessage> {
  private static final int MAX_REPLY_ELEMENTS = 1 << 20;
  private static final int MAX_REPLY_DEPTH = 8;
  private static final int CRLF = ('\r' << 8) | '\n';

  private final URI server;
  private final Consumer<RedisMessage> replyHandler;
  private final Consumer<String> failureHandler;
  private final ChannelFuture connected;
  private @Nullable ByteBuf commands;
  private boolean detached;

  /**
   * Starts to connect. A reply is valid only during the call of {@code replyHandler}. {@code
   * failureHandler} is called at most once, and never inline.
   */
  ValkeyConnection(
      NettyEventLoop loop,
      URI server,
      Consumer<RedisMessage> replyHandler,
      Consumer<String> failureHandler) {
    this.server = server;
    this.replyHandler = replyHandler;
    this.failureHandler =
        detail ->
            loop.execute(
                () -> {
                  if (!detached) {
                    close();
                    failureHandler.accept(detail);
                  }
                });
    connected =
        new Bootstrap()
            .group(loop.getDelegate())
            .channel(NettyTransport.getSocketChannelClass())
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    channel
                        .pipeline()
                        .addLast(
                            new RedisDecoder(),
                            new RedisBulkStringAggregator(),
                            new RedisArrayAggregator(MAX_REPLY_ELEMENTS, MAX_REPLY_DEPTH),
                            ValkeyConnection.this);
                  }
                })
            .connect(server.getHost(), server.getPort());
    connected.addListener(
        result -> {
          if (!result.isSuccess()) {
            this.failureHandler.accept("cannot connect to " + server + ": " + result.cause());
          }
        });
  }

  void addCommand(String... arguments) {
    startCommand(arguments.length);
    for (String argument : arguments) {
      addArgument(argument);
    }
  }

  /** Starts a command, which {@code argumentCount} calls of {@code addArgument} complete. */
  void startCommand(int argumentCount) {
    writeHeader('*', argumentCount);
  }

  void addArgument(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    addArgument(bytes, 0, bytes.length);
  }

  void addArgument(byte[] array, int offset, int length) {
    writeHeader('$', length);
    requireNonNull(commands).writeBytes(array, offset, length).writeShort(CRLF);
  }

  private void writeHeader(char type, int count) {
    if (commands == null) {
      commands = connected.channel().alloc().buffer();
    }
    commands.writeByte(type);
    ByteBufUtil.writeAscii(commands, Integer.toString(count));
    commands.writeShort(CRLF);
  }

  void flushCommands() {
    ByteBuf buffer = requireNonNull(commands);
    commands = null;
    connected.addListener(result -> connected.channel().writeAndFlush(buffer));
  }

  /** Sends one command now, ahead of those that are not flushed yet. */
  void sendCommandFirst(String... arguments) {
    ByteBuf unflushed = commands;
    commands = null;
    addCommand(arguments);
    flushCommands();
    commands = unflushed;
  }

  /** Stops reading and calls no handler again, but leaves the socket open. */
  void stopReading() {
    detached = true;
    connected.channel().config().setAutoRead(false);
  }

  boolean isDetached() {
    return detached;
  }

  void close() {
    detached = true;
    connected.channel().close();
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, RedisMessage reply) {
    if (!detached) {
      replyHandler.accept(reply);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    failureHandler.accept(server + " closed the connection");
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    failureHandler.accept("the connection to " + server + " failed: " + cause);
  }
}
