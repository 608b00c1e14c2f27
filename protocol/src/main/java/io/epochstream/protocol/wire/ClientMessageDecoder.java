package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.StreamHash;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;

/** Decodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageDecoder {
  /** Receives each message. {@link #onHello} is called first, and once. */
  public interface Handler {
    void onHello(Hello hello);

    /** The client speaks another version, so the rest of its frame was skipped. */
    void onUnsupportedVersion(int version);

    void onRequest(long requestId, Request request, long routingHash);

    void onSubscribe(long subscriptionId, String stream, boolean provisional);

    void onUnsubscribe(long subscriptionId);

    void onPing();

    /** Asks for the routes of the shards that overlap {@code region} of the hash space. */
    void onRouteRequest(int region);
  }

  private record BoundAttempt(AttemptId id, long routingHash) {}

  private final Handler handler;
  private final int maxNameLength;
  private final List<BoundAttempt> boundAttempts = new ArrayList<>();
  private boolean helloReceived;

  /**
   * Creates a decoder that retains at most {@code maxNameLength + 1} characters of each bound name:
   * enough for the handler's validation to refuse a longer one.
   */
  public ClientMessageDecoder(Handler handler, int maxNameLength) {
    this.handler = handler;
    this.maxNameLength = maxNameLength;
  }

  /**
   * Passes each message of {@code frame} to the handler.
   *
   * @throws MalformedDataException after which the connection must be closed
   */
  public void decodeFrame(ByteBuf frame) {
    while (frame.isReadable()) {
      int type = frame.readUnsignedByte();
      if (helloReceived == (type == WireProtocol.HELLO)) {
        throw new MalformedDataException(
            "expected exactly one HELLO first, got message type " + type);
      }
      switch (type) {
        case WireProtocol.APPEND -> decodeAppend(frame);
        case WireProtocol.BIND_HANDLE -> decodeBinding(frame);
        case WireProtocol.REQUEST -> {
          long requestId = readVarLong(frame);
          Request request = RequestCodec.readRequest(frame);
          handler.onRequest(requestId, request, request.getRoutingHash());
        }
        case WireProtocol.SUBSCRIBE ->
            handler.onSubscribe(readVarLong(frame), readString(frame), readBoolean(frame));
        case WireProtocol.UNSUBSCRIBE -> handler.onUnsubscribe(readVarLong(frame));
        case WireProtocol.PING -> handler.onPing();
        case WireProtocol.ROUTE_REQUEST -> decodeRouteRequest(frame);
        case WireProtocol.HELLO -> decodeHello(frame);
        default -> throw new MalformedDataException("unknown client message type " + type);
      }
    }
  }

  private void decodeHello(ByteBuf frame) {
    int version = readVarInt(frame);
    if (version == WireProtocol.VERSION) {
      helloReceived = true;
      handler.onHello(new Hello(readString(frame), readBoolean(frame)));
    } else {
      frame.skipBytes(frame.readableBytes());
      handler.onUnsupportedVersion(version);
    }
  }

  private void decodeRouteRequest(ByteBuf frame) {
    int region = readVarInt(frame);
    if (region >= RoutingTable.REGION_COUNT) {
      throw new MalformedDataException(
          "region " + region + " is not below " + RoutingTable.REGION_COUNT);
    }
    handler.onRouteRequest(region);
  }

  private void decodeBinding(ByteBuf frame) {
    int handle = readVarInt(frame);
    if (handle > boundAttempts.size() || handle >= WireProtocol.MAX_ATTEMPT_HANDLES) {
      throw new MalformedDataException(
          "cannot bind handle " + handle + " with " + boundAttempts.size() + " handles in use");
    }
    AttemptId id = ValueCodec.readAttemptId(frame);
    BoundAttempt attempt =
        new BoundAttempt(
            new AttemptId(
                truncateName(id.stream()),
                truncateName(id.producer()),
                id.epoch(),
                truncateName(id.writer())),
            StreamHash.hashName(id.stream()));
    if (handle == boundAttempts.size()) {
      boundAttempts.add(attempt);
    } else {
      boundAttempts.set(handle, attempt);
    }
  }

  private String truncateName(String name) {
    return name.length() > maxNameLength ? name.substring(0, maxNameLength + 1) : name;
  }

  private void decodeAppend(ByteBuf frame) {
    long requestId = readVarLong(frame);
    int handle = readVarInt(frame);
    if (handle >= boundAttempts.size()) {
      throw new MalformedDataException("attempt handle " + handle + " is not bound");
    }
    BoundAttempt attempt = boundAttempts.get(handle);
    Request append =
        new Command.Append(attempt.id(), readVarLong(frame), RecordBatch.readFrom(frame));
    handler.onRequest(requestId, append, attempt.routingHash());
  }
}
