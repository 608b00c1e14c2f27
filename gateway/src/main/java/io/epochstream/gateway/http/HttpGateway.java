package io.epochstream.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Joiner;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.gateway.flush.FlushScheduler;
import io.epochstream.gateway.http.attempt.AttemptCommandParser;
import io.epochstream.gateway.http.attempt.AttemptEndpoint;
import io.epochstream.gateway.http.attempt.AttemptRecordsEndpoint;
import io.epochstream.gateway.http.attempt.BatchPacer;
import io.epochstream.gateway.http.attempt.ContentKindCache;
import io.epochstream.gateway.http.attempt.ResolverEndpoint;
import io.epochstream.gateway.http.attempt.SocketEndpoint;
import io.epochstream.gateway.http.connection.Access;
import io.epochstream.gateway.http.connection.GatewayContext;
import io.epochstream.gateway.http.connection.Http2Session;
import io.epochstream.gateway.http.connection.HttpConnection;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.connection.HttpSettings;
import io.epochstream.gateway.http.connection.PauseDetector;
import io.epochstream.gateway.http.connection.RefusalCounts;
import io.epochstream.gateway.http.connection.RequestDecoder;
import io.epochstream.gateway.http.endpoint.AdminEndpoint;
import io.epochstream.gateway.http.endpoint.FeedEndpoint;
import io.epochstream.gateway.http.endpoint.GenerationEndpoint;
import io.epochstream.gateway.http.endpoint.PageEndpoint;
import io.epochstream.gateway.http.endpoint.ReplicaLocator;
import io.epochstream.gateway.http.endpoint.ReplicaRedirector;
import io.epochstream.gateway.http.endpoint.StreamHeaders;
import io.epochstream.gateway.http.endpoint.StreamReadEndpoint;
import io.epochstream.gateway.http.endpoint.StreamWriteEndpoint;
import io.epochstream.gateway.http.events.EventEncoder;
import io.epochstream.gateway.http.events.EventsResponse;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.sse.MovePlan;
import io.epochstream.gateway.http.sse.SseContext;
import io.epochstream.gateway.http.sse.TailRegistry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.ReceiveBudget;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseEncoder;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;

/**
 * Serves the HTTP API on the connections of one I/O loop, as a user of a {@link ClusterChannel}.
 * Routes and the access policy are set before the first connection. All other calls are on the
 * loop.
 */
public final class HttpGateway {
  private final GatewayContext context;
  private final SseContext sseContext;
  private final Map<String, Map<HttpMethod, Consumer<HttpExchange>>> routes = new HashMap<>();
  private final ReplicaRedirector redirector = new ReplicaRedirector();
  private final ClusterChannel channel;
  private BooleanSupplier areSocketsDrained = () -> true;

  public HttpGateway(
      EventLoop loop,
      FlushScheduler flushScheduler,
      CpuPressure pressure,
      ClusterChannel channel,
      ClusterChannel tailChannel,
      HttpSettings settings) {
    context = new GatewayContext(loop, channel, settings, this::routeRequest);
    this.channel = channel;
    OutputBudget outputBudget = context.getOutputBudget();
    TailRegistry tails =
        new TailRegistry(
            loop, tailChannel, outputBudget.getPageScheduler(), settings.maxOutputBytes() / 4);
    sseContext = new SseContext(loop, flushScheduler, pressure, outputBudget);
    EventEncoder encoder = new EventEncoder(loop);

    AttemptEndpoint attempts =
        new AttemptEndpoint(new ContentKindCache(loop, channel), new BatchPacer(loop));
    for (String operation : AttemptCommandParser.OPERATION_NAMES) {
      putRoute(
          HttpMethod.POST,
          "/v1/attempts/" + operation,
          exchange -> attempts.executeOperation(exchange, operation));
    }
    putRoute(HttpMethod.POST, "/v1/attempts/batch", attempts::executeBatch);
    putRoute(HttpMethod.GET, "/v1/attempts", AdminEndpoint::listAttempts);
    putRoute(HttpMethod.GET, "/v1/attempts/records", AttemptRecordsEndpoint::readRecords);
    putRoute(HttpMethod.POST, "/v1/resolver/resolve", ResolverEndpoint::requestResolution);
    putRoute(HttpMethod.POST, "/v1/resolver/locate", ResolverEndpoint::locateStream);
    putRoute(HttpMethod.GET, "/v1/streams", AdminEndpoint::listStreams);
    putRoute(HttpMethod.GET, "/v1/streams/describe", AdminEndpoint::describeStream);
    putRoute(HttpMethod.POST, "/v1/streams/close", AdminEndpoint::closeStream);
    putRoute(HttpMethod.POST, "/v1/streams/trim", AdminEndpoint::trimStream);
    putRoute(
        HttpMethod.GET, "/v1/commits", exchange -> FeedEndpoint.readFeed(exchange, sseContext));
    putRoute(
        HttpMethod.POST, "/v1/commits", exchange -> FeedEndpoint.readFeed(exchange, sseContext));
    putRoute(HttpMethod.GET, "/v1/retention/preview", AdminEndpoint::previewRetention);
    putRoute(HttpMethod.GET, "/v1/streams/commits", GenerationEndpoint::listCommits);

    putRoute(HttpMethod.POST, "/v1/streams/supersede", GenerationEndpoint::supersedeStream);
    putRoute(HttpMethod.POST, "/v1/streams/seed", GenerationEndpoint::seedStream);
    putRoute(HttpMethod.POST, "/v1/streams/redirect", GenerationEndpoint::redirectStream);
    putRoute(
        HttpMethod.GET,
        "/v1/events",
        exchange -> {
          EventsResponse response = new EventsResponse(exchange, sseContext, encoder);
          redirector.redirectOrServe(exchange, response.getStreams(), () -> response.start(tails));
        });

    putRoute(
        HttpMethod.POST,
        "/v1/events",
        exchange -> new EventsResponse(exchange, sseContext, encoder).start(tails));

    String streamPath = StreamHeaders.PATH_PREFIX;
    StreamReadEndpoint reads = new StreamReadEndpoint(tails, sseContext);
    putRoute(
        HttpMethod.GET,
        "/v1/streams/history",
        exchange -> reads.readHistory(exchange, /* isConversation= */ false));
    putRoute(
        HttpMethod.GET,
        "/v1/streams/conversation",
        exchange -> reads.readHistory(exchange, /* isConversation= */ true));
    putRoute(HttpMethod.GET, streamPath, reads::readStream);
    putRoute(HttpMethod.HEAD, streamPath, StreamReadEndpoint::describeStream);
    putRoute(HttpMethod.PUT, streamPath, StreamWriteEndpoint::createStream);
    putRoute(HttpMethod.POST, streamPath, StreamWriteEndpoint::appendRecords);
    putRoute(HttpMethod.DELETE, streamPath, StreamWriteEndpoint::deleteStream);
    PageEndpoint.forEachFile(
        (path, handler) -> addRoute(HttpMethod.GET, path, Access.Action.NONE, handler));
  }

  /** Serves {@code path} with {@code handler}, which must respond on the loop, at once or later. */
  public void addRoute(
      HttpMethod method, String path, Access.Action action, Consumer<HttpExchange> handler) {
    putRoute(
        method,
        path,
        exchange -> {
          exchange.checkAccess(new Access(action, null));
          handler.accept(exchange);
        });
  }

  /** Serves the writers' WebSocket, with sessions that relay through this gateway's channel. */
  public void enableSockets(BiFunction<Channel, Connection, ConnectionHandler> sessionFactory) {
    SocketEndpoint sockets =
        new SocketEndpoint(sessionFactory, channel, context.getIsolationGuard()::isIsolated);
    areSocketsDrained = sockets::drainSockets;
    addRoute(HttpMethod.GET, SocketEndpoint.PATH, Access.Action.NONE, sockets::upgradeConnection);
  }

  /** Replaces the default policy, which allows everything. */
  public void setAccessPolicy(Access.Policy accessPolicy) {
    context.setAccessPolicy(accessPolicy);
  }

  /** Bounds the memory of requests by {@code budget}, which several gateways may share. */
  public void setReceiveBudget(ReceiveBudget budget) {
    context.setReceiveBudget(budget);
  }

  /** Refuses and ends tails while {@code check}, which is polled on the loop, returns true. */
  public void setIsolationCheck(BooleanSupplier check) {
    context.getIsolationGuard().setIsolationCheck(check);
  }

  /** Like {@link #setIsolationCheck}, but the tails end as soon as this loop is late. */
  public void setStarvationCheck(BooleanSupplier check) {
    context.getIsolationGuard().setStarvationCheck(check);
  }

  /** Sets the {@link PauseDetector#mayPredatePause check} for requests of unknown age. */
  public void setPauseCheck(LongPredicate check) {
    context.setPauseCheck(check);
  }

  /** Enables {@code redirect=replica}. Without a locator, this gateway serves every reader. */
  public void setReplicaLocator(ReplicaLocator locator) {
    redirector.setLocator(locator);
  }

  /** Counts refusals in {@code counts}, which several gateways may share. */
  public void setRefusalCounts(RefusalCounts counts) {
    context.setRefusalCounts(counts);
  }

  /** Appends the HTTP handlers to the pipeline of a channel that is registered on the loop. */
  public void installHandlers(ChannelPipeline pipeline) {
    HttpConnection connection =
        new HttpConnection(context, owner -> new RequestDecoder(context.getSettings(), owner));
    pipeline.addLast(connection.getInput(), new HttpResponseEncoder(), connection);
  }

  /**
   * Like {@link #installHandlers}, for a channel whose input starts with the preface of HTTP/2.
   *
   * @param streamAdmission counts a stream as a connection, or returns false at the limit
   */
  public void installHttp2Handlers(ChannelPipeline pipeline, Predicate<Channel> streamAdmission) {
    new Http2Session(context, streamAdmission).installHandlers(pipeline);
  }

  /** Refuses new tails and gradually ends the others, then runs {@code callback}. */
  public void drainTails(Runnable callback) {
    context.getIsolationGuard().drainTails(callback);
  }

  /** Sends readers that have {@code movable=true} to the nodes of {@code plan}. */
  public void moveReaders(MovePlan plan) {
    sseContext.mover.applyPlan(plan);
  }

  /** May be called on any thread. */
  public int getTailCount() {
    return context.getIsolationGuard().getTailCount();
  }

  public boolean isDraining() {
    return context.getIsolationGuard().isDraining();
  }

  /**
   * Runs {@code callback} once no request is in progress. The node must have stopped accepting
   * connections, and {@link #drainTails} makes each response the last of its connection.
   */
  public void awaitRequests(Runnable callback) {
    context.awaitRequests(areSocketsDrained, callback);
  }

  /** Ends all tails and closes all connections, so that readers move to another node. */
  public void close() {
    context.close();
  }

  public int getConnectionCount() {
    return context.getConnectionCount();
  }

  OutputBudget getOutputBudget() {
    return context.getOutputBudget();
  }

  private void routeRequest(HttpExchange exchange) {
    String path = exchange.getRequest().getPath();
    HttpMethod method = exchange.getRequest().getMethod();
    var handlers =
        routes.get(path.startsWith(StreamHeaders.PATH_PREFIX) ? StreamHeaders.PATH_PREFIX : path);
    if (handlers == null) {
      String detail =
          "no endpoint has the path %s; the paths are %s"
              .formatted(path, Joiner.on(" ").join(new TreeSet<>(routes.keySet())));
      exchange.sendRefusal(404, new Response.Refused(ErrorCode.INVALID_REQUEST, detail));
      return;
    }
    Consumer<HttpExchange> handler = handlers.get(method);
    if (handler != null) {
      handler.accept(exchange);
      return;
    }
    String allowedMethods = Joiner.on(", ").join(handlers.keySet());
    exchange.getResponseHeaders().set("Allow", allowedMethods);
    if (method.equals(HttpMethod.OPTIONS)) {
      // Without Access-Control-Allow-Origin, these grant nothing to another origin.
      exchange
          .getResponseHeaders()
          .set("Access-Control-Allow-Methods", allowedMethods)
          .set("Access-Control-Allow-Headers", "*, Authorization");
      exchange.sendEmpty(204);
    } else {
      String detail = "method %s is not one of %s".formatted(method, allowedMethods);
      exchange.sendRefusal(405, new Response.Refused(ErrorCode.INVALID_REQUEST, detail));
    }
  }

  private void putRoute(HttpMethod method, String path, Consumer<HttpExchange> handler) {
    var previous =
        routes.computeIfAbsent(path, unused -> new LinkedHashMap<>()).putIfAbsent(method, handler);
    checkArgument(previous == null, "route %s %s is already defined", method, path);
  }
}
