package io.epochstream.gateway.http.attempt;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.gateway.http.format.JsonOutput;
import io.epochstream.gateway.http.format.JsonReplies;
import io.epochstream.gateway.http.request.JsonBody;
import io.epochstream.gateway.http.request.JsonFields;
import io.epochstream.gateway.http.request.RefusalException;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.wire.BatchingAdvice;
import io.epochstream.protocol.wire.ClientMessageEncoder;
import io.epochstream.protocol.wire.FrameWriter;
import io.epochstream.protocol.wire.Hello;
import io.epochstream.protocol.wire.RequestOptions;
import io.epochstream.protocol.wire.ServerMessageDecoder;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.DelayBudget;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.MemoryAccount;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Converts lines of JSON operations to the relayed requests of a binary session, and that session's
 * responses to lines of results. The session checks the token, bounds the memory and batches the
 * results. It sends each request through the channel of the HTTP requests, which resends it and
 * waits out its unanswered copies. Owned by the I/O loop.
 */
final class OperationTranscoder implements Connection {
  /** Bounds the output that one message of invalid lines causes. */
  static final int MAX_OPERATIONS_PER_MESSAGE = 1000;

  /** A message costs a TypeScript or Python client as much CPU as tens of records. */
  private static final int MIN_INTERVAL_MS = 15;

  private static final List<String> GREETING_FIELD_NAMES = List.of("token");
  private static final long TIMEOUT_MS = HttpSettings.CHANNEL_OPTIONS.requestTimeout().toMillis();
  private static final Response DONE = new Response.Done();
  private static final byte[] WELCOME = "{\"status\":200}\n".getBytes(UTF_8);
  private static final byte[] INTERVAL = "{\"intervalMs\":".getBytes(UTF_8);

  /** Carries whole messages to the client. */
  interface Transport {
    void sendMessage(byte[] message);

    long getPendingBytes();

    void close();
  }

  private final EventLoop loop;
  private final Transport transport;
  private final MemoryAccount account;
  private final RefusalCounts refusalCounts;
  private final LongSupplier arrivalClock;
  private final AppendTemplates templates;
  private final ContentKindCheck kindCheck;
  private final ConnectionHandler session;
  private final ClientMessageEncoder encoder;

  /** The start of the session's clock. */
  private final long startNanos;

  private long nextIndex;
  private int unansweredCount;
  private boolean hasGreeting;
  private boolean closed;

  /** {@code arrivalClock} returns the earliest time at which the current input can have arrived. */
  OperationTranscoder(
      EventLoop loop,
      Transport transport,
      MemoryAccount account,
      Function<Connection, ConnectionHandler> sessionFactory,
      LongSupplier arrivalClock,
      RefusalCounts refusalCounts) {
    this.loop = loop;
    this.transport = transport;
    this.account = account;
    this.refusalCounts = refusalCounts;
    startNanos = loop.nanoTime();
    templates = new AppendTemplates(account, startNanos);
    this.arrivalClock = arrivalClock;
    kindCheck = new ContentKindCheck(account, this::sendCheckedRequest, startNanos);
    session = sessionFactory.apply(this);
    encoder = new ClientMessageEncoder(new FrameWriter(this::allocateFrame, this::deliverFrame));
  }

  boolean hasUnansweredOperations() {
    return unansweredCount > 0;
  }

  void handleMessage(byte[] message) {
    if (closed) {
      return;
    }
    ResultWriter refusals = new ResultWriter();
    try {
      if (hasGreeting) {
        encodeOperations(message, refusals);
      } else {
        hasGreeting = true;
        String token =
            JsonBody.parseSmallObject(message, GREETING_FIELD_NAMES).getString("token", "");
        encoder.writeHello(new Hello(token, DelayBudget.MERGE_WINDOW_MS));
      }
    } catch (RefusalException e) {
      refusals.onReject(e.getRefusal());
      refusals.sendLines();
      close();
      return;
    } finally {
      encoder.flush();
    }
    refusals.sendLines();
  }

  private void deliverFrame(ByteBuf frame) {
    try {
      if (!closed) {
        session.onFrame(frame);
      }
    } finally {
      frame.release();
    }
  }

  private void encodeOperations(byte[] message, ResultWriter refusals) {
    long nowNanos = loop.nanoTime();
    encoder.setTime(nowNanos);
    templates.removeIfExpired(nowNanos);
    kindCheck.removeIfExpired(nowNanos);
    RequestOptions options = createRelayOptions(nowNanos);
    int operationCount = 0;
    for (int start = 0, end; start < message.length; start = end + 1) {
      if (++operationCount > MAX_OPERATIONS_PER_MESSAGE) {
        throw RefusalException.limitExceeded(
            "the message has more than %d operations", MAX_OPERATIONS_PER_MESSAGE);
      }
      end = findLineEnd(message, start);
      long index = nextIndex++;
      unansweredCount++;
      try {
        encodeOperation(index, message, start, end, options);
      } catch (RefusalException e) {
        refusals.onResponse(index, e.getRefusal());
      }
    }
  }

  private RequestOptions createRelayOptions(long nowNanos) {
    return RequestOptions.of(
        /* relayed= */ true,
        toSessionMs(arrivalClock.getAsLong()),
        toSessionMs(nowNanos) + TIMEOUT_MS,
        null);
  }

  private long toSessionMs(long timeNanos) {
    return TimeUnit.NANOSECONDS.toMillis(timeNanos - startNanos);
  }

  private void encodeOperation(
      long index, byte[] message, int start, int end, RequestOptions relayOptions) {
    AppendTemplates.Template template = templates.findTemplate(message, start, end);
    Command command = template == null ? null : template.parseAppend(message, start, end);
    ContentKind kind = ContentKind.JSON;
    if (command == null) {
      JsonFields fields = parseFields(Arrays.copyOfRange(message, start, end));
      command = parseCommand(fields);
      kind = command instanceof Command.Append ? getContentKind(fields) : kind;
    }
    if (command instanceof Command.Open open) {
      kindCheck.removeKind(open.attempt());
    }
    if (!(command instanceof Command.Append append
        && kindCheck.holdIfUnverified(index, append, kind, relayOptions))) {
      long hash = template == null ? command.getRoutingHash() : template.routingHash();
      encodeRequest(index, command, hash, relayOptions);
    }
  }

  private void encodeRequest(long index, Request request, long hash, RequestOptions relayOptions) {
    // The encoder has no size limit here, so it writes every request.
    boolean unused =
        encoder.writeRequest(index, request, hash, WireProtocol.NO_PREDECESSOR, relayOptions);
  }

  /** The session may be sending a frame now, so it gets the request in a later task. */
  private void sendCheckedRequest(long index, Request request, RequestOptions relayOptions) {
    encodeRequest(index, request, request.getRoutingHash(), relayOptions);
    loop.execute(encoder::flush);
  }

  private static int findLineEnd(byte[] message, int start) {
    int end = start;
    while (end < message.length && message[end] != '\n') {
      end++;
    }
    return end;
  }

  static JsonFields parseFields(byte[] line) {
    return JsonBody.parseSmallObject(line, AttemptCommandParser.FIELD_NAMES);
  }

  static Command parseCommand(JsonFields fields) {
    Command command = AttemptCommandParser.parseCommand(fields.getString("op"), fields);
    return command instanceof Command.Append append
        ? AttemptCommandParser.decodeRecords(append, getContentKind(fields))
        : command;
  }

  private static ContentKind getContentKind(JsonFields fields) {
    return ContentKind.of(fields.getString("contentType"));
  }

  void onTransportClosed() {
    if (!closed) {
      closed = true;
      loop.execute(session::onClose);
    }
  }

  @Override
  public ByteBuf allocateFrame() {
    // The same buffer class as a socket's keeps the codecs' call sites monomorphic.
    return ByteBufAllocator.DEFAULT.ioBuffer();
  }

  @Override
  public void send(ByteBuf frame) {
    ResultWriter results = new ResultWriter();
    try {
      ServerMessageDecoder.decodeFrame(frame, results);
    } finally {
      frame.release();
    }
    results.sendLines();
  }

  @Override
  public long getPendingBytes() {
    return transport.getPendingBytes();
  }

  @Override
  public MemoryAccount getMemoryAccount() {
    return account;
  }

  @Override
  public void close() {
    if (!closed) {
      transport.close();
    }
  }

  /** Collects the lines of one message. A client has no use for routes and clocks. */
  private final class ResultWriter implements ServerMessageDecoder.Handler {
    private final JsonOutput output = new JsonOutput(128);

    void sendLines() {
      if (output.getSize() > 0 && !closed) {
        transport.sendMessage(output.toByteArray());
      }
    }

    @Override
    public void onWelcome(String clusterId) {
      output.writeRaw(WELCOME);
      onBatchingAdvice(BatchingAdvice.NONE);
    }

    @Override
    public void onBatchingAdvice(BatchingAdvice advice) {
      output.writeRaw(INTERVAL);
      output.writeNumber(Ints.max(MIN_INTERVAL_MS, advice.lingerMs(), advice.mergeWindowMs()));
      output.writeAscii('}').writeAscii('\n');
    }

    @Override
    public void onReject(Response.Refused refusal) {
      refusalCounts.recordResponse(refusal);
      int status = refusal.code().getHttpStatus();
      output.writeRaw(JsonReplies.serialize(JsonReplies.createProblem(status, refusal)));
      output.writeAscii('\n');
    }

    @Override
    public void onResponse(long requestId, Response response) {
      Response result = kindCheck.filterResponse(requestId, response);
      if (result == null) {
        return;
      }
      unansweredCount--;
      refusalCounts.recordResponse(result);
      AttemptReplies.writeResultLine(
          output, requestId, result instanceof Response.Appended ? DONE : result);
    }

    @Override
    public void onAppendAck(long requestId) {
      onResponse(requestId, DONE);
    }

    @Override
    public void onMessageLimit(long maxMessageBytes) {}

    @Override
    public void onRoutingTable(RoutingTable table) {}

    @Override
    public void onLeader(ShardLeader leader) {}

    @Override
    public void onChange(long subscriptionId, StreamChange change) {}

    @Override
    public void onSubscriptionEnd(long subscriptionId, Response cause) {}

    @Override
    public void onPong() {}

    @Override
    public void onClock(long clockMs) {}
  }
}
