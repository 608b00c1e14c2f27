package io.epochstream.bench.backend.valkey;

import com.google.common.base.Enums;
import io.epochstream.bench.backend.PeerChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.netty.handler.codec.redis.ErrorRedisMessage;
import io.netty.handler.codec.redis.RedisMessage;
import java.net.URI;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/** Maps the attempt protocol to {@code attempts.lua}. */
final class ValkeyChannel extends PeerChannel {
  private final List<DurablePipeline> pipelines;

  ValkeyChannel(NettyEventLoop loop, List<URI> primaries, long mergeWindowNanos) {
    super(loop);
    pipelines =
        primaries.stream()
            .map(primary -> new DurablePipeline(loop, primary, mergeWindowNanos))
            .toList();
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    if (request instanceof Command.Append append) {
      ValkeyTarget.selectShard(pipelines, append.stream()).addAppend(append, callback);
    } else if (request instanceof Command.Open open) {
      Epoch epoch = open.attempt().epoch();
      callFunction(
          "open_attempt",
          open,
          reply -> OPENED,
          callback,
          epoch.run(),
          epoch.task(),
          epoch.attempt());
    } else if (request instanceof Command.Prepare prepare) {
      callFunction("prepare_attempt", prepare, reply -> DONE, callback, prepare.recordCount());
    } else if (request instanceof Command.Commit commit) {
      callFunction(
          "commit_attempt",
          commit,
          reply ->
              new Response.Committed(Replies.getInteger(reply, 0), Replies.getInteger(reply, 1)),
          callback);
    } else if (request instanceof Command.Abort abort) {
      callFunction("abort_attempt", abort, reply -> DONE, callback);
    } else if (request instanceof Query.Read read) {
      ValkeyTarget.selectShard(pipelines, read.stream())
          .startCall(reply -> decodeRecords(read.stream(), reply), callback)
          .addCommand("FCALL", "read_stream", "0", read.stream(), Long.toString(read.offset()));
    } else {
      super.send(request, callback);
    }
  }

  private void callFunction(
      String name,
      Command.AttemptCommand command,
      Function<RedisMessage, Response> decoder,
      Consumer<Response> callback,
      long... numbers) {
    List<String> arguments =
        List.of("FCALL", name, "0", command.stream(), command.attempt().writer());
    DurablePipeline pipeline = ValkeyTarget.selectShard(pipelines, command.stream());
    pipeline.releaseAppend(command.attempt().writer());
    ValkeyConnection connection =
        pipeline.startCall(
            reply ->
                reply instanceof ErrorRedisMessage error
                    ? decodeRefusal(error.content())
                    : decoder.apply(reply),
            callback);
    connection.startCommand(arguments.size() + numbers.length);
    arguments.forEach(connection::addArgument);
    for (long number : numbers) {
      connection.addArgument(Long.toString(number));
    }
  }

  private static Response decodeRefusal(String error) {
    ErrorCode code = Enums.getIfPresent(ErrorCode.class, error.split(" ", 2)[0]).orNull();
    if (code == null) {
      throw new IllegalStateException("FCALL failed: " + error);
    }
    return new Response.Refused(code, error);
  }

  private static Response decodeRecords(String stream, RedisMessage reply) {
    long nextOffset = Replies.getInteger(reply, 0);
    return new Response.Records(
        new StreamInfo(stream, 1, "", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0),
        Replies.decodeCommits(reply));
  }
}
