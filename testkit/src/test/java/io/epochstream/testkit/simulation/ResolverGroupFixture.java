package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.replication.group.ReplicationSettings;
import io.epochstream.resolver.Resolver;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.resolver.ResolverSource;
import io.epochstream.runtime.Cancellable;
import io.epochstream.server.node.NodeSettings;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.testkit.engine.EndedWorkflowList;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A simulated cluster with a group of resolvers, a scripted engine and readers. */
final class ResolverGroupFixture implements AutoCloseable {
  final SimulatedCluster cluster =
      ClusterFixture.startCluster(
          1,
          new SimulationSettings(
              3,
              1,
              3,
              4,
              200_000,
              1_000_000,
              new NodeSettings(
                  ReplicaSettings.DEFAULT,
                  ReplicationSettings.DEFAULTS,
                  SimulationSettings.FIXED_PLACEMENT,
                  1 << 20)));
  final List<ResolverProcess> resolvers = new ArrayList<>();
  final Map<String, Outcome> outcomesByStream = new HashMap<>();
  final Set<String> endedWorkflows = new HashSet<>();
  final Set<String> streamsWithReceivedCommit = new HashSet<>();
  final Set<String> streamsWithReceivedEnd = new HashSet<>();
  EndedWorkflowList endedWorkflowList = new EndedWorkflowList();
  int requestsPerCall = 1;

  private final SimulatedClient application = cluster.addClient("application");
  private final ClusterChannel channel =
      application.openChannel(ChannelOptions.DEFAULT.withSubscriptionTimeout(Duration.ofHours(1)));
  private int pendingRequestCount;

  /** One resolver with its connection to the engine. */
  final class ResolverProcess implements ResolverSource, ClusterChannel {
    final SimulatedClient client = cluster.addClient("resolver" + resolvers.size());
    private final ClusterChannel delegate = client.openChannel(ChannelOptions.DEFAULT);
    long engineRequestCount;
    long clusterRequestCount;
    boolean hasRenewedLease;
    boolean reachesEngine = true;
    boolean hasAdminGrant = true;
    String group = "engine";

    /** Whether {@link #getEndReason} returns without a request, as for an empty reference. */
    boolean skipsEndQueries;

    private <T> T answerCall(T answer) {
      checkState(reachesEngine, "the engine is unreachable");
      engineRequestCount += requestsPerCall;
      return answer;
    }

    @Override
    public Outcome getOutcome(AttemptInfo attempt) {
      return answerCall(outcomesByStream.getOrDefault(attempt.id().stream(), Outcome.RUNNING));
    }

    @Override
    public Optional<String> getEndReason(String stream, String reference) {
      if (skipsEndQueries) {
        return Optional.empty();
      }
      return answerCall(
          Optional.of("terminated").filter(reason -> endedWorkflows.contains(stream)));
    }

    @Override
    public String getGroup() {
      return answerCall(group);
    }

    @Override
    public boolean mayOwnStream(String stream, String reference) {
      return true;
    }

    @Override
    public EndedWorkflowPage listEndedWorkflows(long sinceMs, String pageToken) {
      return answerCall(endedWorkflowList.listPage(sinceMs, pageToken));
    }

    @Override
    public boolean createStreamIfEnded(String stream) {
      boolean hasEnded = answerCall(endedWorkflows.contains(stream));
      if (hasEnded) {
        send(createOpen(stream), response -> {});
      }
      return hasEnded;
    }

    @Override
    public long getRequestCount() {
      return engineRequestCount;
    }

    @Override
    public void send(Request request, Consumer<Response> callback) {
      clusterRequestCount++;
      hasRenewedLease |= request instanceof Command.RenewTtl;
      if (!hasAdminGrant
          && (request instanceof Query.ListAttempts
              || request instanceof Query.ListStreams
              || request instanceof Query.ListTailed)) {
        client.loop.execute(
            () -> callback.accept(new Response.Refused(ErrorCode.FORBIDDEN, "no admin grant")));
        return;
      }
      delegate.send(request, callback);
    }

    @Override
    public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
      clusterRequestCount++;
      return delegate.subscribe(stream, provisional, subscriber);
    }

    @Override
    public void close() {
      delegate.close();
    }
  }

  void startResolvers(int count, ResolverOptions options) {
    for (int i = 0; i < count; i++) {
      ResolverProcess process = new ResolverProcess();
      resolvers.add(process);
      Resolver.start(
          new AsyncClient(process.client.loop, process, OutcomeSource.NONE), options, process);
    }
    runForSeconds(8);
  }

  List<ResolverProcess> listLeaseHolders() {
    resolvers.forEach(resolver -> resolver.hasRenewedLease = false);
    runForSeconds(2);
    return resolvers.stream().filter(resolver -> resolver.hasRenewedLease).toList();
  }

  static List<String> createNames(String prefix, int count) {
    return IntStream.range(0, count).mapToObj(i -> prefix + i).toList();
  }

  void openAttempts(List<String> streams) {
    sendRequests(streams.stream().map(this::createOpen).toList());
  }

  void prepareAttempts(List<String> streams) {
    openAttempts(streams);
    RecordBatch record = RecordBatch.ofStrings("{}");
    sendRequests(
        streams.stream().map(name -> new Command.Append(getAttemptId(name), 0, record)).toList());
    sendRequests(
        streams.stream().map(name -> new Command.Prepare(getAttemptId(name), 1, false)).toList());
  }

  void commitAttempts(List<String> streams) {
    sendRequests(streams.stream().map(name -> new Command.Commit(getAttemptId(name))).toList());
  }

  /** Creates streams that have no undecided attempt. */
  void createIdleStreams(List<String> streams) {
    prepareAttempts(streams);
    commitAttempts(streams);
  }

  void endWorkflows(List<String> streams) {
    endedWorkflows.addAll(streams);
    streams.forEach(name -> endedWorkflowList.addWorkflow(name, getTimeMs()));
  }

  long getTimeMs() {
    return application.loop.currentTimeMillis();
  }

  void startReaders(List<String> streams) {
    for (String name : streams) {
      channel.subscribe(
          name,
          false,
          new ClusterChannel.Subscriber() {
            @Override
            public void onChange(StreamChange change) {
              if (change instanceof StreamChange.Committed) {
                streamsWithReceivedCommit.add(name);
              } else if (change instanceof StreamChange.Ended
                  || (change instanceof StreamChange.Snapshot snapshot
                      && snapshot.stream() != null
                      && snapshot.stream().hasEnded())) {
                streamsWithReceivedEnd.add(name);
              }
            }

            @Override
            public void onFailure(Response.Refused refusal) {
              throw new AssertionError(refusal);
            }
          });
    }
  }

  void runForSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  static AttemptId getAttemptId(String stream) {
    return new AttemptId(stream, AttemptId.DEFAULT_PRODUCER, new Epoch(1, 1, 1), "writer");
  }

  private Command createOpen(String stream) {
    return new Command.Open(
        getAttemptId(stream), getTimeMs(), List.of(), 0, ContentKind.DEFAULT_CONTENT_TYPE, "run");
  }

  private void sendRequests(List<? extends Request> requests) {
    pendingRequestCount = requests.size();
    for (Request request : requests) {
      channel.send(
          request,
          response -> {
            checkState(!(response instanceof Response.Refused), "%s got %s", request, response);
            pendingRequestCount--;
          });
    }
    cluster.awaitCondition("the responses", () -> pendingRequestCount == 0);
  }

  @Override
  public void close() {
    cluster.close();
  }
}
