package io.epochstream.protocol.wire;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarInt;
import static io.epochstream.protocol.Fields.readVarLong;

import com.google.common.primitives.Ints;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.StreamNames;
import io.epochstream.protocol.VersionRange;
import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Decodes what a client sends on one connection. Not thread-safe. */
public final class ClientMessageDecoder {
  /** Receives each message. {@link #onHello} is called first, and once. */
  public interface Handler {
    void onHello(Hello hello);

    /** The client speaks only other versions, so the rest of its frame was skipped. */
    void onUnsupportedVersions(VersionRange offered);

    /** Binds the next unused handle, or rebinds one. Later requests share {@code attempt}. */
    void onBind(int handle, AttemptId attempt);

    /** Unbinds all handles, so that 0 is the next unused one. */
    void onResetHandles();

    /**
     * Receives a request.
     *
     * @param handle that of the request's attempt, or {@link WireProtocol#NO_HANDLE}
     * @param predecessorId a lower request id, or {@link WireProtocol#NO_PREDECESSOR}
     */
    void onRequest(
        long requestId, Request request, int handle, long predecessorId, RequestOptions options);

    /**
     * Starts a subscription.
     *
     * @param readerId the holder of the lease on the stream's TTL, or 0 for no lease
     * @param startMs the time on the connection's clock at which the reader started, on this or
     *     another node
     */
    void onSubscribe(
        long subscriptionId, String stream, boolean provisional, long readerId, long startMs);

    void onUnsubscribe(long subscriptionId, boolean releasesLease);

    void onPing();

    default void onHeartbeat() {}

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
  private int version = VersionRange.NO_VERSION;
  private long lastRequestId = -1;

  /**
   * Creates a decoder that retains one character of each bound name, and one concurrent task, more
   * than {@code limits} allow: enough for the handler's validation to refuse the request.
   */
  public ClientMessageDecoder(Handler handler, Limits limits) {
    this.handler = handler;
    this.maxNameLength =
        Ints.saturatedCast((long) limits.maxNameBytes() + StreamNames.MAX_SUFFIX_BYTES);
    this.maxTaskCount = limits.maxConcurrentTasks();
  }

  /** Returns the highest version that both sides speak, once the HELLO has arrived. */
  public int getVersion() {
    return version;
  }

  /** Adds the objects that decoding an append reads to {@code objects}, for prefetching. */
  public void listWorkingSet(List<Object> objects) {
    Collections.addAll(objects, this, attemptReader, boundAttempts);
  }

  /**
   * Passes each message of {@code frame} to the handler.
   *
   * @throws MalformedDataException after which the connection must be closed
   */
  public void decodeFrame(ByteBuf frame) {
    while (frame.isReadable()) {
      int type = frame.readUnsignedByte();
      if ((version != VersionRange.NO_VERSION) == (type == WireProtocol.HELLO)) {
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
        case WireProtocol.SUBSCRIBE -> decodeSubscribe(frame);
        case WireProtocol.UNSUBSCRIBE ->
            handler.onUnsubscribe(readVarLong(frame), readBoolean(frame));
        case WireProtocol.HEARTBEAT -> handler.onHeartbeat();

        case WireProtocol.PING -> handler.onPing();
        case WireProtocol.ROUTE_REQUEST -> decodeRouteRequest(frame);
        case WireProtocol.HELLO -> decodeHello(frame);
        default -> decodeRequest(frame, type);
      }
    }
  }

  private void decodeHello(ByteBuf frame) {
    int lowest = readVarInt(frame);
    VersionRange offered =
        new VersionRange(
            lowest, lowest < WireProtocol.FIRST_RANGE_VERSION ? lowest : readVarInt(frame));
    version = WireProtocol.VERSIONS.findHighestCommon(offered);
    if (version != VersionRange.NO_VERSION) {
      handler.onHello(new Hello(readString(frame), readVarInt(frame)));
    } else {
      frame.skipBytes(frame.readableBytes());
      handler.onUnsupportedVersions(offered);
    }
  }

  private void decodeRequest(ByteBuf frame, int type) {
    if (type < WireProtocol.REQUEST || type > WireProtocol.MAX_REQUEST_TYPE) {
      throw new MalformedDataException("unknown client message type " + type);
    }
    long requestId = (type & WireProtocol.ID_FLAG) != 0 ? readVarLong(frame) : lastRequestId + 1;
    lastRequestId = requestId;
    long predecessorId = WireProtocol.NO_PREDECESSOR;
    if ((type & WireProtocol.PREDECESSOR_FLAG) != 0) {
      predecessorId = requestId - readVarLong(frame);
      if (predecessorId < 0 || predecessorId >= requestId) {
        throw new MalformedDataException(
            "predecessor id " + predecessorId + " does not precede request id " + requestId);
      }
    }
    RequestOptions options =
        RequestOptions.of(
            (type & WireProtocol.RELAYED_FLAG) != 0,
            (type & WireProtocol.ISSUE_TIME_FLAG) != 0 ? readMillis(frame) : RequestOptions.NO_TIME,
            (type & WireProtocol.DEADLINE_FLAG) != 0 ? readMillis(frame) : RequestOptions.NO_TIME,
            (type & WireProtocol.TERM_FLAG) != 0
                ? new ShardTerm(readVarInt(frame), readVarLong(frame))
                : null);
    requestHandle = WireProtocol.NO_HANDLE;
    Request request = RequestCodec.readRequest(frame, attemptReader, maxTaskCount);
    handler.onRequest(requestId, request, requestHandle, predecessorId, options);
  }

  private static long readMillis(ByteBuf frame) {
    long encoded = readVarLong(frame);
    long millis = (encoded >>> 1) ^ -(encoded & 1);
    if (millis < -WireProtocol.MAX_MILLIS || millis > WireProtocol.MAX_MILLIS) {
      throw new MalformedDataException(
          "time " + millis + " ms exceeds the limit of " + WireProtocol.MAX_MILLIS);
    }
    return millis;
  }

  private void decodeSubscribe(ByteBuf frame) {
    handler.onSubscribe(
        readVarLong(frame),
        readString(frame),
        readBoolean(frame),
        readVarLong(frame),
        readMillis(frame));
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
