package io.epochstream.bench.backend.valkey;

import io.epochstream.bench.backend.DeliveredRecords;
import io.epochstream.bench.backend.DeliveryListener;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.handler.codec.redis.ArrayRedisMessage;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * A committed reader on its own connection. It reads the backlog and subscribes in one transaction,
 * so that it misses no commit in between. Its resume token is the next offset.
 */
final class ValkeyReader implements ReaderTransport.ReaderConnection {
  private static final long FROM_TAIL = -1;

  private final ValkeyConnection connection;
  private final DeliveryListener listener;
  private long nextOffset;
  private boolean subscribed;

  ValkeyReader(
      NettyEventLoop loop,
      URI primary,
      ReaderTransport.Subscription subscription,
      DeliveryListener listener) {
    this.listener = listener;
    if (subscription.resumeToken() != null) {
      nextOffset = Long.parseLong(subscription.resumeToken());
    } else {
      nextOffset = subscription.fromStart() ? 0 : FROM_TAIL;
    }
    connection = new ValkeyConnection(loop, primary, this::handleReply, listener::onProtocolError);
    connection.addCommand("MULTI");
    connection.addCommand(
        "FCALL", "read_stream", "0", subscription.stream(), Long.toString(nextOffset));
    connection.addCommand("SUBSCRIBE", subscription.stream());
    connection.addCommand("EXEC");
    connection.flushCommands();
  }

  private void handleReply(RedisMessage reply) {
    if (reply instanceof ErrorRedisMessage error) {
      listener.onProtocolError(error.content());
    } else if (subscribed) {
      // The elements are "message", the channel and the payload.
      deliverCommit(Replies.decodeCommit(Replies.getElements(reply).get(2)));
    } else if (reply instanceof ArrayRedisMessage results) {
      subscribed = true;
      RedisMessage backlog = results.children().get(0);
      Replies.decodeCommits(backlog).forEach(this::deliverCommit);
      if (!connection.isDetached()) {
        nextOffset = Replies.getInteger(backlog, 0);
        listener.onCaughtUp(nextOffset);
      }
    }
  }

  private void deliverCommit(CommittedRecords commit) {
    if (!connection.isDetached()) {
      DeliveredRecords records = new DeliveredRecords();
      commit.records().forEachRecord(records);
      nextOffset = commit.offset() + records.getRecordCount();
      listener.onRecords(commit.offset(), commit.producer(), commit.epoch(), records);
    }
  }

  @Override
  public @Nullable String getResumeToken() {
    return nextOffset == FROM_TAIL ? null : Long.toString(nextOffset);
  }

  @Override
  public void close() {
    connection.close();
  }

  @Override
  public void leaveHalfOpen() {
    connection.stopReading();
  }
}
