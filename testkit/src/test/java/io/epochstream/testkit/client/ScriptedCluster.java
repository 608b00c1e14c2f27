package io.epochstream.testkit.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.net.HostAndPort;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.gateway.session.Permissions;
import io.epochstream.gateway.session.SessionGroup;
import io.epochstream.gateway.session.ShardDirectory;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RoutingTable;
import io.epochstream.protocol.ShardLeader;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.ShardTerm;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.CpuPressure;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.LoadMeter;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.ShardService;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedNetwork;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Real sessions on three simulated nodes, in front of one shard whose behavior a test scripts. */
final class ScriptedCluster {
  /** A response that makes the leader never answer. */
  static final Response NO_RESPONSE = new Response.Refused(ErrorCode.UNAVAILABLE, "no response");

  final Scheduler scheduler;
  final SimulatedNetwork network;
  final List<FakeNode> nodes = new ArrayList<>();

  /** The requests that reached a leader. */
  final List<Request> requests = new ArrayList<>();

  final Map<AttemptId, List<String>> stagedRecords = new HashMap<>();

  /** Overrides the leader's response, unless it returns null. */
  Function<Request, Response> script = request -> null;

  long responseDelayNanos = 200_000;
  int clientFrameCount;
  int connectCount;
  int closeCount;
  int routeRequestCount;

  private final Map<AsyncClient, ClusterChannel> channelsByClient = new HashMap<>();
  private final RoutingTable table;
  private long term;
  @Nullable Function<String, Permissions> authenticator;

  /** Runs the {@link OutcomeSource} of later clients, instead of their loop. */
  @Nullable Executor outcomeExecutor;

  ScriptedCluster(long seed) {
    scheduler = new Scheduler(seed);
    network = new SimulatedNetwork(scheduler, 100_000);
    List<Integer> ids = List.of(1, 2, 3);
    table =
        new RoutingTable(
            "cluster",
            ids.stream()
                .map(
                    id ->
                        new NodeInfo(id, HostAndPort.fromParts("node" + id, 1), "machine" + id, ""))
                .toList(),
            List.of(new RoutingTable.Entry(new ShardRoute(0, 0, StreamHash.END, ids), 1)));
    ids.forEach(id -> nodes.add(new FakeNode(id, table)));
    electLeader(0, 0, 1, 2);
  }

  /** Starts a new term with the given leader, known only to the nodes at {@code voterIndexes}. */
  void electLeader(int leaderIndex, int... voterIndexes) {
    term++;
    for (int index : voterIndexes) {
      nodes.get(index).setLeader(new ShardLeader(0, term, leaderIndex + 1));
    }
  }

  RoutingTable getTable() {
    return table;
  }

  /** Replaces a node's process without closing its connections, as a power loss does. */
  FakeNode replaceNode(int index, RoutingTable nodeTable) {
    nodes.get(index).process.kill();
    network.discardConnections(nodes.get(index).host);
    nodes.set(index, new FakeNode(index + 1, nodeTable));
    return nodes.get(index);
  }

  AsyncClient createClient(ChannelOptions options, OutcomeSource source, long maxBufferBytes) {
    SimulatedProcess process =
        new SimulatedProcess(scheduler, "client", Long.MAX_VALUE - 1_000_000_000);
    EventLoop loop = process.createLoop();
    Network endpoint = network.createEndpoint(process, loop);
    Network countingEndpoint =
        (address, service, handler) -> {
          connectCount++;
          return endpoint.connect(
              address,
              service,
              new ConnectionHandler() {
                @Override
                public void onFrame(ByteBuf frame) {
                  clientFrameCount++;
                  handler.onFrame(frame);
                }

                @Override
                public void onClose() {
                  closeCount++;
                  handler.onClose();
                }
              });
        };
    ClusterChannel channel =
        new RoutingChannel(
            loop,
            countingEndpoint,
            table.nodes().stream().map(NodeInfo::address).toList(),
            options);
    AsyncClient client =
        new AsyncClient(
            loop,
            channel,
            source,
            outcomeExecutor == null ? loop : outcomeExecutor,
            maxBufferBytes);
    channelsByClient.put(client, channel);
    return client;
  }

  ClusterChannel getChannel(AsyncClient client) {
    return requireNonNull(channelsByClient.get(client));
  }

  AsyncClient createClient(ChannelOptions options) {
    return createClient(options, OutcomeSource.NONE, AsyncClient.DEFAULT_MAX_BUFFER_BYTES);
  }

  void runForMillis(long durationMs) {
    scheduler.runFor(Duration.ofMillis(durationMs));
  }

  <T extends Request> List<T> getRequests(Class<T> type) {
    return requests.stream().filter(type::isInstance).map(type::cast).toList();
  }

  static StreamInfo createStreamInfo(String name) {
    return new StreamInfo(
        name, 7, "application/json", 0, 0, false, null, Expiry.NEVER, "run-of-" + name, 0, 0);
  }

  private Response applyRequest(Request request) {
    if (request instanceof Command.Open open) {
      stagedRecords.putIfAbsent(open.attempt(), new ArrayList<>());
      return new Response.Opened(List.of());
    } else if (request instanceof Command.Append append) {
      return stageRecords(append.attempt(), append.sequence(), append.records());
    } else if (request instanceof Command.Prepare prepare) {
      return stageRecords(prepare.attempt(), prepare.recordCount(), RecordBatch.EMPTY)
              instanceof Response.Refused refusal
          ? refusal
          : new Response.Done();
    } else if (request instanceof Query.Describe describe) {
      return new Response.Described(createStreamInfo(describe.stream()));
    } else if (request instanceof Query.DescribeAwaited describe) {
      return new Response.Described(createStreamInfo(describe.stream()));
    } else if (request instanceof Query.ListTailed) {
      return new Response.StreamPage(List.of(), null);
    } else if (request instanceof Command.Close close) {
      return new Response.Described(createStreamInfo(close.stream()));
    }
    return request instanceof Command.Commit ? new Response.Committed(0, 0) : new Response.Done();
  }

  private Response stageRecords(AttemptId attempt, long sequence, RecordBatch batch) {
    List<String> records = stagedRecords.get(attempt);
    if (records == null || sequence > records.size()) {
      return new Response.Refused(
          records == null ? ErrorCode.NOT_OPEN : ErrorCode.SEQUENCE_GAP, "at sequence " + sequence);
    }
    batch.toList().stream()
        .skip(records.size() - sequence)
        .forEach(record -> records.add(new String(record, UTF_8)));
    return new Response.Appended(records.size());
  }

  final class FakeNode implements ShardDirectory, ShardService {
    final String host;
    final SimulatedProcess process;
    final SessionGroup sessions;
    final List<Subscriber> subscribers = new ArrayList<>();

    /** Whether subscriptions continue after a change of leader, as on a current follower. */
    boolean keepsSubscribers;

    /** Overrides the cluster's {@code authenticator}. */
    @Nullable Function<String, Permissions> nodeAuthenticator;

    private final int id;
    private final List<Listener> listeners = new ArrayList<>();
    private final LoadMeter load;
    private RoutingTable nodeTable;
    private ShardLeader leader = new ShardLeader(0, 0, 0);

    FakeNode(int id, RoutingTable nodeTable) {
      this.id = id;
      this.nodeTable = nodeTable;
      host = "node" + id;
      process = new SimulatedProcess(scheduler, host, 0);
      EventLoop ioLoop = process.createLoop();
      sessions =
          new SessionGroup(
              ioLoop,
              process.createLoop(),
              this,
              Limits.DEFAULT,
              new CpuPressure(ioLoop.nanoTime()));
      load = new LoadMeter(ioLoop.nanoTime());
      sessions.setDelayShareSource(() -> load.getDelayShare(ioLoop.nanoTime()));
      sessions.enableRelay(network.createEndpoint(process, ioLoop), HostAndPort.fromParts(host, 1));
      network.listen(
          process,
          Service.CLIENT,
          ioLoop,
          connection -> {
            var effective = nodeAuthenticator == null ? authenticator : nodeAuthenticator;
            return effective == null
                ? sessions.acceptConnection(connection)
                : sessions.acceptConnection(connection, effective);
          });
    }

    void setLeader(ShardLeader update) {
      leader = update;
      if (!keepsSubscribers) {
        subscribers.forEach(Subscriber::onNotLeader);
        subscribers.clear();
      }
      listeners.forEach(listener -> getLeaders().forEach(listener::onLeaderChanged));
    }

    void setRoutingTable(RoutingTable update) {
      nodeTable = update;
      listeners.forEach(listener -> listener.onRoutingTableChanged(update));
    }

    @Override
    public void submit(Request request, Consumer<Response> callback) {
      submit(request, 0, null, false, RequestContext.IMMEDIATE, callback);
    }

    @Override
    public void submit(
        Request request,
        long routingHash,
        @Nullable AttemptHandle handle,
        boolean isValidatedJson,
        RequestContext context,
        Consumer<Response> callback) {
      if (leader.nodeId() != id) {
        callback.accept(new Response.NotLeader(false));
        return;
      }
      requests.add(request);
      load.addEvents(1);
      Response scripted = script.apply(request);
      if (!NO_RESPONSE.equals(scripted)) {
        Response response = scripted != null ? scripted : applyRequest(request);
        context.onExecuted(response);
        // Refusals may overtake, or be overtaken by, other responses.
        long delayNanos =
            response instanceof Response.Refused
                ? scheduler.getRandom().nextLong(400_000)
                : responseDelayNanos;
        scheduler.schedule(delayNanos, () -> callback.accept(response));
      }
    }

    @Override
    public Cancellable subscribe(
        String stream, boolean provisional, RequestContext context, Subscriber subscriber) {
      if (leader.nodeId() == id) {
        subscribers.add(subscriber);
        subscriber.onChange(new StreamChange.Snapshot(null, List.of()));
      } else {
        subscriber.onNotLeader();
      }
      return () -> subscribers.remove(subscriber);
    }

    @Override
    public int getLocalNodeId() {
      return id;
    }

    @Override
    public RoutingTable getRoutingTable() {
      return nodeTable;
    }

    @Override
    public RoutingTable findRoutes(int region) {
      routeRequestCount++;
      return table;
    }

    @Override
    public ShardService findReplica(long hash) {
      return this;
    }

    @Override
    public boolean hasTermEnded(long hash, ShardTerm term) {
      return leader.term() > term.term();
    }

    @Override
    public List<ShardLeader> getLeaders() {
      return nodeTable.listRoutes().stream()
          .map(shard -> new ShardLeader(shard.id(), leader.term(), leader.nodeId()))
          .toList();
    }

    @Override
    public Cancellable addListener(Listener listener) {
      listeners.add(listener);
      return () -> listeners.remove(listener);
    }
  }
}
