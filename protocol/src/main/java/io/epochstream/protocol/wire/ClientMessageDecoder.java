package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.RoutingTable;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;

/** Decodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageDecoder {
  /** Receives each message. {@link #onHello} is called first, and once. */
  public interface Handler {
    void onHello(Hello hello);

    /** The client speaks another version, so the rest of its frame was skipped. */
    void onUnsupportedVersion(int version);

    /** Binds the next unused handle, or rebinds one. Later requests share {@code attempt}. */
    void onBind(int handle, AttemptId attempt);

    /** Unbinds all handles, so that 0 is the next unused one. */
    void onResetHandles();

    /** The client's later commands cannot overtake its resend of request {@code requestId}. */
    default void onRefusalAck(long requestId) {}

    /** Receives a request with its attempt's handle, or {@link WireProtocol#NO_HANDLE}. */
    void onRequest(long requestId, Request request, int handle, boolean relayed);

    void onSubscribe(
        long subscriptionId, String stream, boolean provisional, SubscriptionKind kind);

    void onUnsubscribe(long subscriptionId);

    void onPing();

    /** Asks for the routes of the shards that overlap {@code region} of the hash space. */
    void onRouteRequest(int region);
  }

  private final Handler handler;
  private final int maxNameLength;
  private final int maxTaskCount;
  private final RequestCodec.AttemptReader attemptReader = this::readBoundAttempt;

  /** Not a list, whose cast would read each attempt's header and miss the cache. */
  private AttemptId[] boundAttempts = {};

  private int boundCount;
  private int requestHandle;
  private boolean helloReceived;
  private int clientVersion;

  /**
   * Creates a decoder that retains one character of each bound name, and one concurrent task, more
   * than {@code limits} allow: enough for the handler's validation to refuse the request.
   */
  public ClientMessageDecoder(Handler handler, Limits limits) {
    this.handler = handler;
    this.maxNameLength = limits.maxNameBytes();
    this.maxTaskCount = limits.maxConcurrentTasks();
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
        case WireProtocol.BIND_HANDLE -> decodeBinding(frame);
        case WireProtocol.RESET_HANDLES -> {
          boundAttempts = new AttemptId[0];
          boundCount = 0;
          handler.onResetHandles();
        }
        case WireProtocol.REQUEST, WireProtocol.RELAYED_REQUEST -> {
          long requestId = readVarLong(frame);
          requestHandle = WireProtocol.NO_HANDLE;
          Request request = RequestCodec.readRequest(frame, attemptReader, maxTaskCount);
          handler.onRequest(
              requestId, request, requestHandle, type == WireProtocol.RELAYED_REQUEST);
        }
        case WireProtocol.SUBSCRIBE -> decodeSubscribe(frame);
        case WireProtocol.UNSUBSCRIBE -> handler.onUnsubscribe(readVarLong(frame));
        case WireProtocol.HEARTBEAT -> {} // Only the arrival of its frame matters.
        case WireProtocol.REFUSAL_ACK -> handler.onRefusalAck(readVarLong(frame));
        case WireProtocol.PING -> handler.onPing();
        case WireProtocol.ROUTE_REQUEST -> decodeRouteRequest(frame);
        case WireProtocol.HELLO -> decodeHello(frame);
        default -> throw new MalformedDataException("unknown client message type " + type);
      }
    }
  }

  /** Returns the protocol version of the accepted {@code HELLO}, or 0 before it. */
  public int getClientVersion() {
    return clientVersion;
  }

  private void decodeHello(ByteBuf frame) {
    int version = readVarInt(frame);
    if (version >= WireProtocol.OLDEST_VERSION && version <= WireProtocol.VERSION) {
      helloReceived = true;
      clientVersion = version;
      handler.onHello(new Hello(readString(frame), readVarInt(frame)));
    } else {
      frame.skipBytes(frame.readableBytes());
      handler.onUnsupportedVersion(version);
    }
  }

  private void decodeSubscribe(ByteBuf frame) {
    long subscriptionId = readVarLong(frame);
    String stream = readString(frame);
    int flags = readVarInt(frame);
    for (SubscriptionKind kind : SubscriptionKind.values()) {
      if (kind.flags == (flags & ~WireProtocol.PROVISIONAL_FLAG)) {
        handler.onSubscribe(
            subscriptionId, stream, (flags & WireProtocol.PROVISIONAL_FLAG) != 0, kind);
        return;
      }
    }
    throw new MalformedDataException("unknown subscription flags " + flags);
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
    if (handle > boundCount || handle >= WireProtocol.MAX_ATTEMPT_HANDLES) {
      throw new MalformedDataException(
          "cannot bind handle " + handle + " with " + boundCount + " handles in use");
    }
    AttemptId id = ValueCodec.readAttemptId(frame);
    AttemptId attempt =
        new AttemptId(
            truncateName(id.stream()),
            truncateName(id.producer()),
            id.epoch(),
            truncateName(id.writer()));
    if (handle == boundAttempts.length) {
      boundAttempts = Arrays.copyOf(boundAttempts, Math.max(16, 2 * handle));
    }
    boundAttempts[handle] = attempt;
    boundCount = Math.max(boundCount, handle + 1);
    handler.onBind(handle, attempt);
  }

  private String truncateName(String name) {
    return name.length() > maxNameLength ? name.substring(0, maxNameLength + 1) : name;
  }

  private AttemptId readBoundAttempt(ByteBuf frame) {
    requestHandle = readVarInt(frame);
    if (requestHandle >= boundCount) {
      throw new MalformedDataException("attempt handle " + requestHandle + " is not bound");
    }
    return boundAttempts[requestHandle];
  }
}
