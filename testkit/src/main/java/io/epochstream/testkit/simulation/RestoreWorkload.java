package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Workflows of an engine that is never restored, with a reader after each commit. Each has two
 * producers, so the order of its commits can differ between a lost history and the restored one.
 */
final class RestoreWorkload {
  private static final int WORKFLOW_COUNT = 6;
  private static final long MAX_DELAY_NANOS = 300_000_000;
  private static final int PAGE_BYTES = 1 << 20;
  private static final int LISTING_LIMIT = 1000;

  final RestoreChecker checker = new RestoreChecker();

  private final SimulatedCluster cluster;
  private final SimulatedClient client;
  private final RandomGenerator random;
  private final Set<String> streams = new LinkedHashSet<>();
  private ClusterChannel channel;
  private int startedCount;
  private int runningCount;
  private boolean stopRequested;

  RestoreWorkload(SimulatedCluster cluster) {
    this.cluster = cluster;
    client = cluster.addClient("workers");
    random = cluster.scheduler.getRandom();
    channel = client.openChannel(ChannelOptions.DEFAULT);
    client.loop.execute(() -> IntStream.range(0, WORKFLOW_COUNT).forEach(i -> startWorkflow()));
  }

  /** Connects to the cluster's current seeds, and drops the responses of the former cluster. */
  void replaceChannel() {
    ClusterChannel former = channel;
    channel = client.openChannel(ChannelOptions.DEFAULT);
    client.loop.execute(former::close);
  }

  /** Finishes all workflows, decides their prepared attempts, and checks every stream and token. */
  void stopAndCheck() {
    stopRequested = true;
    cluster.awaitCondition("the workflows", () -> runningCount == 0);
    for (AttemptInfo prepared : listPreparedAttempts()) {
      Response response = call(createOutcome(prepared.id()));
      checkState(
          !(response instanceof Response.Refused), "violation: %s got %s", prepared, response);
      cluster.trace.countEvent("restore: a prepared attempt was kept", 1);
    }
    streams.forEach(this::checkStream);
    for (RestoreChecker.Position token : checker.listTokens()) {
      Query.Read read =
          new Query.Read(token.stream(), token.incarnation(), token.offset(), PAGE_BYTES);
      boolean isGone = checker.checkResume(token, readToTail(read));
      cluster.trace.countEvent("restore: a token got " + (isGone ? "410" : "its records"), 1);
    }
  }

  private Command createOutcome(AttemptId id) {
    return checker.isCompleted(id) ? new Command.Commit(id) : new Command.Abort(id, 0);
  }

  private void checkStream(String stream) {
    Response response = readToTail(new Query.Read(stream, 0, 0, PAGE_BYTES));
    // An absent plain name is an alias of its continuation.
    boolean lacksCommits =
        (response instanceof Response.Records page && page.stream().name().equals(stream))
            ? checker.checkStream(stream, page.stream(), checker.checkPage(page))
            : checker.checkStream(stream, null, List.of());
    cluster.trace.countEvent("restore: a stream lacks commits", lacksCommits ? 1 : 0);
  }

  /** Returns all pages as one, or the first refusal. A page ends with an offloaded block. */
  private Response readToTail(Query.Read read) {
    Response response = call(read);
    if (!(response instanceof Response.Records page) || page.ranges().isEmpty()) {
      return response;
    }
    CommittedRecords last = page.ranges().get(page.ranges().size() - 1);
    long offset = last.offset() + last.records().getRecordCount();
    if (offset == page.stream().nextOffset()) {
      return page;
    }
    Response rest =
        readToTail(new Query.Read(read.stream(), page.stream().incarnation(), offset, PAGE_BYTES));
    return rest instanceof Response.Records later
        ? new Response.Records(
            later.stream(), ImmutableList.copyOf(Iterables.concat(page.ranges(), later.ranges())))
        : rest;
  }

  private List<AttemptInfo> listPreparedAttempts() {
    List<AttemptInfo> attempts = new ArrayList<>();
    for (ScanCursor cursor = new ScanCursor(0, ""); cursor != null; ) {
      var page =
          (Response.AttemptPage)
              call(new Query.ListAttempts(cursor, false, true, 0, LISTING_LIMIT));
      attempts.addAll(page.attempts());
      cursor = page.next();
    }
    return attempts;
  }

  private Response call(Request request) {
    return cluster.awaitResult("a response", client.loop, callback -> send(request, callback));
  }

  /** Resends {@code request} until the current cluster answers it. */
  private void send(Request request, Consumer<Response> callback) {
    ClusterChannel usedChannel = channel;
    usedChannel.send(
        request,
        response -> {
          if (mustResend(usedChannel, response)) {
            runLater(() -> send(request, callback));
          } else {
            callback.accept(response);
          }
        });
  }

  private boolean mustResend(ClusterChannel usedChannel, Response response) {
    return !usedChannel.equals(channel)
        || (response instanceof Response.Refused refusal && refusal.code().isRetryable());
  }

  private void runLater(Runnable task) {
    client.loop.schedule(cluster.scheduler.drawLogUniform(1_000_000, MAX_DELAY_NANOS), task);
  }

  private void startWorkflow() {
    String name = "workflow-" + startedCount++;
    String stream = random.nextInt(4) == 0 ? name : StreamNames.pinGeneration(name, "run");
    long startedAtMs = client.loop.currentTimeMillis();
    runningCount++;
    Runnable finish =
        () -> {
          runningCount--;
          if (!stopRequested) {
            startWorkflow();
          }
        };
    Producer owner = new Producer(stream, AttemptId.DEFAULT_PRODUCER, startedAtMs);
    int[] unfinishedCount = {2};
    Runnable join =
        () -> {
          if (--unfinishedCount[0] == 0) {
            owner.runTask(/* closesStream= */ true, finish);
          }
        };
    owner.runTasks(random.nextInt(1, 12), join);
    new Producer(stream, "child", startedAtMs).runTasks(random.nextInt(12), join);
  }

  /** Runs one task at a time, and retries it until an attempt is prepared. */
  private final class Producer {
    private final String firstStream;
    private final String name;
    private final long chainStartedAtMs;
    private long task;

    Producer(String firstStream, String name, long chainStartedAtMs) {
      this.firstStream = firstStream;
      this.name = name;
      this.chainStartedAtMs = chainStartedAtMs;
    }

    void runTasks(int count, Runnable callback) {
      if (count == 0) {
        callback.run();
      } else {
        runTask(/* closesStream= */ false, () -> runTasks(count - 1, callback));
      }
    }

    void runTask(boolean closesStream, Runnable callback) {
      task++;
      runAttempt(createId(1), closesStream, callback);
    }

    private AttemptId createId(long attempt) {
      return new AttemptId(firstStream, name, new Epoch(1, task, attempt), "writer");
    }

    private List<String> drawRecords(AttemptId id) {
      return IntStream.range(0, random.nextInt(1, 4))
          .mapToObj(index -> "\"%s %s %d\"".formatted(name, id.epoch(), index))
          .toList();
    }

    private List<Command> startAttempt(AttemptId id, List<String> records, boolean closesStream) {
      streams.add(id.stream());
      checker.recordStart(id);
      return List.of(
          new Command.Open(
              id,
              client.loop.currentTimeMillis(),
              List.of(),
              0,
              ContentKind.DEFAULT_CONTENT_TYPE,
              "",
              SeedPolicy.NONE,
              chainStartedAtMs),
          new Command.Append(id, 0, RecordBatch.ofStrings(records.toArray(String[]::new))),
          new Command.Prepare(id, records.size(), closesStream));
    }

    private void runAttempt(AttemptId id, boolean closesStream, Runnable callback) {
      List<String> records = drawRecords(id);
      sendCommands(
          startAttempt(id, records, closesStream),
          refusal -> {
            cluster.trace.countEvent("restore: a write got " + refusal.code(), 1);
            // A restore has undone the outcomes of these attempts, which block their successors.
            refusal.prepared().forEach(other -> send(createOutcome(other.id()), response -> {}));
            AttemptId next = refusal.next();
            runLater(
                () ->
                    runAttempt(
                        next != null ? next : createId(id.epoch().attempt() + 1),
                        closesStream,
                        callback));
          },
          () -> {
            checker.recordCompletion(id, records);
            ClusterChannel usedChannel = channel;
            runLater(() -> deliverCommit(id, usedChannel, callback));
          });
    }

    private void sendCommands(
        List<Command> commands, Consumer<Response.Refused> onRefusal, Runnable onSuccess) {
      if (commands.isEmpty()) {
        onSuccess.run();
        return;
      }
      send(
          commands.get(0),
          response -> {
            if (response instanceof Response.Refused refusal) {
              onRefusal.accept(refusal);
            } else {
              runLater(
                  () -> sendCommands(commands.subList(1, commands.size()), onRefusal, onSuccess));
            }
          });
    }

    /** Commits {@code id}, which was prepared through {@code usedChannel}. */
    private void deliverCommit(AttemptId id, ClusterChannel usedChannel, Runnable callback) {
      if (!usedChannel.equals(channel)) {
        commitWithDuplicate(id, callback);
        return;
      }
      usedChannel.send(
          new Command.Commit(id),
          response -> {
            if (mustResend(usedChannel, response)) {
              runLater(() -> deliverCommit(id, usedChannel, callback));
            } else {
              finishCommit(id, response, callback);
            }
          });
    }

    /**
     * Acts as a faulty client after a restore: it opens a retry of {@code id} in the continuation,
     * by that stream's name, and commits both attempts in a random order.
     */
    private void commitWithDuplicate(AttemptId id, Runnable callback) {
      send(
          new Query.Describe(id.stream()),
          response -> {
            if (!(response instanceof Response.Described described)
                || !described.stream().name().equals(id.stream())
                || !described.stream().hasContinuation()) {
              commitAttempt(id, callback);
              return;
            }
            AttemptId duplicate =
                new AttemptId(
                    requireNonNull(described.stream().next()),
                    name,
                    createId(id.epoch().attempt() + 1).epoch(),
                    id.writer());
            List<String> records = drawRecords(duplicate);
            sendCommands(
                startAttempt(duplicate, records, /* closesStream= */ false),
                refusal -> {
                  cluster.trace.countEvent("restore: a duplicate got " + refusal.code(), 1);
                  commitAttempt(id, callback);
                },
                () -> {
                  cluster.trace.countEvent("restore: a duplicate was prepared", 1);
                  checker.recordDuplicate(duplicate, records);
                  boolean isDuplicateFirst = random.nextBoolean();
                  commitAttempt(
                      isDuplicateFirst ? duplicate : id,
                      () -> commitAttempt(isDuplicateFirst ? id : duplicate, callback));
                });
          });
    }

    private void commitAttempt(AttemptId id, Runnable callback) {
      send(new Command.Commit(id), response -> finishCommit(id, response, callback));
    }

    /**
     * A refusal means that the prepare was lost or that a duplicate has won, which the checker then
     * requires to show.
     */
    private void finishCommit(AttemptId id, Response response, Runnable callback) {
      if (response instanceof Response.Committed) {
        checker.recordCommit(id);
      }
      send(
          new Query.Read(id.stream(), 0, 0, PAGE_BYTES),
          page -> {
            if (page instanceof Response.Records records) {
              var unused = checker.checkPage(records);
            }
            callback.run();
          });
    }
  }
}
