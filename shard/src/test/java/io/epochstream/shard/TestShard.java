package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.MachineClockReading;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** The replicas of one shard around a log that the test commits, in place of a Raft group. */
final class TestShard {
  static final long START_MS = 1_800_000_000_000L;
  static final ShardRoute FULL_ROUTE = new ShardRoute(0, 0, StreamHash.END, List.of(1));

  /** For a caller that sends nothing else for the stream before it has the response. */
  private static final RequestContext SEQUENTIAL =
      new RequestContext() {
        @Override
        public long getAgeNanos(long nowNanos) {
          return 0;
        }

        @Override
        public boolean tryDeferSuccessors() {
          return true;
        }
      };

  final Random random;
  final List<byte[]> log = new ArrayList<>();
  final List<TestReplica> nodes = new ArrayList<>();
  private final ReplicaSettings settings;
  private final ShardRoute route;
  private final int featureLevel;
  private long restoreId;
  long nowMs = START_MS;

  /** The clock of the nodes that start from now on. */
  Supplier<MachineClockReading> machineClock;

  int leaderIndex;
  boolean commitsStalled;
  boolean confirmationsStalled;

  TestShard(int replicaCount, ReplicaSettings settings, long seed) {
    this(replicaCount, settings, seed, Feature.SUPPORTED_LEVELS.highest());
  }

  TestShard(int replicaCount, ReplicaSettings settings, long seed, int featureLevel) {
    this(
        Stream.generate(MemoryKeyValueStore::new).limit(replicaCount).toList(),
        FULL_ROUTE,
        settings,
        seed,
        featureLevel);
  }

  TestShard(
      List<MemoryKeyValueStore> stores, ShardRoute route, ReplicaSettings settings, long seed) {
    this(stores, route, settings, seed, Feature.SUPPORTED_LEVELS.highest());
  }

  private TestShard(
      List<MemoryKeyValueStore> stores,
      ShardRoute route,
      ReplicaSettings settings,
      long seed,
      int featureLevel) {
    this.featureLevel = featureLevel;
    this.settings = settings;
    this.route = route;
    random = new Random(seed);
    stores.forEach(store -> nodes.add(startNode(store)));
    while (log.size() < getLeader().replica.getAppliedIndex()) {
      log.add(new byte[0]);
    }
    electLeader(0);
    runUntilIdle();
  }

  TestReplica getLeader() {
    return nodes.get(leaderIndex);
  }

  /** Drops the old leader's uncommitted proposals. */
  void electLeader(int index) {
    getLeader().replica.onLeadershipLost();
    getLeader().proposals.clear();
    getLeader().confirmations.clear();
    leaderIndex = index;
    log.add(new byte[0]);
    deliverEntries(getLeader());
    getLeader().replica.onLeadershipGained();
  }

  /** Restarts a node after a power loss, which keeps a random prefix of its unflushed writes. */
  void crashNode(int index) {
    MemoryKeyValueStore store = nodes.get(index).store;
    nodes.get(index).replica.close();
    store.crash(random);
    nodes.set(index, startNode(store));
    if (index == leaderIndex) {
      electLeader(index);
    }
  }

  /** Restarts the shard as if its current state were a backup that has been restored. */
  void declareRestore() {
    runFor(1_000);
    writeCheckpoints();
    crashNode(leaderIndex);
    restoreId++;
    nodes.forEach(node -> node.context.setRestoreId(restoreId));
    electLeader(leaderIndex);
    runUntilIdle();
    advanceClocks(1);
  }

  void commitProposal() {
    log.add(getLeader().proposals.remove());
    deliverEntry(getLeader());
  }

  /** Performs one random enabled action. Returns false if there is none. */
  boolean runStep() {
    int actionCount = 2 + 2 * nodes.size();
    int firstAction = random.nextInt(actionCount);
    for (int i = 0; i < actionCount; i++) {
      if (tryAction((firstAction + i) % actionCount)) {
        return true;
      }
    }
    return false;
  }

  void runUntilIdle() {
    for (int stepCount = 0; runStep(); stepCount++) {
      checkState(stepCount < 10_000_000, "the shard does not become idle");
    }
  }

  void runUntil(BooleanSupplier condition) {
    while (!condition.getAsBoolean()) {
      checkState(runStep(), "the shard is idle, but the condition does not hold");
    }
  }

  /** Moves the clocks in one step, so a periodic timer fires only once. */
  void advanceClocks(long millis) {
    nowMs += millis;
    for (TestReplica node : nodes) {
      node.loop.advanceClocks(TimeUnit.MILLISECONDS.toNanos(millis));
      node.loop.queueDueTimers();
    }
  }

  /** Steps the wall clocks of all nodes, and runs the tick in which the leader notices that. */
  void stepWallClocks(long stepMs) {
    nowMs += stepMs;
    nodes.forEach(node -> node.loop.stepWallClock(stepMs));
    runFor(ShardContext.TICK_MS);
  }

  /** Advances the clocks by {@code millis}, the last 15 s of it tick by tick. */
  void runFor(long millis) {
    long tickCount = Math.min(millis, 15_000) / ShardContext.TICK_MS;
    advanceClocks(millis - tickCount * ShardContext.TICK_MS);
    for (long i = 0; i < tickCount; i++) {
      advanceClocks(ShardContext.TICK_MS);
      runUntilIdle();
    }
  }

  /** Returns a list that receives the response. */
  List<Response> submit(Request request) {
    List<Response> responses = new ArrayList<>();
    getLeader().replica.submit(request, responses::add);
    return responses;
  }

  /** Like {@link #submit}, for a request that the leader may hold. */
  List<Response> submitSequentially(Request request) {
    List<Response> responses = new ArrayList<>();
    getLeader()
        .replica
        .submit(
            request,
            request.getRoutingHash(),
            null,
            /* isValidatedJson= */ false,
            SEQUENTIAL,
            responses::add);
    return responses;
  }

  Response call(Request request) {
    List<Response> responses = submit(request);
    runUntilIdle();
    assertThat(responses).hasSize(1);
    return responses.get(0);
  }

  /** Pipelines {@code commands}, and requires all to succeed. */
  void execute(List<? extends Command> commands) {
    List<Response> responses = new ArrayList<>();
    commands.forEach(command -> getLeader().replica.submit(command, responses::add));
    runUntilIdle();
    assertThat(responses)
        .hasSameSizeAs(commands)
        .doesNotHaveAnyElementsOfTypes(Response.Refused.class, Response.NotLeader.class);
  }

  void execute(Command... commands) {
    execute(List.of(commands));
  }

  /** Returns the refusal's code, or null if {@code request} is not refused. */
  ErrorCode getErrorCode(Request request) {
    return call(request) instanceof Response.Refused refusal ? refusal.code() : null;
  }

  StreamInfo describeStream(String stream) {
    return ((Response.Described) call(new Query.Describe(stream))).stream();
  }

  /** Reads from the trim point to the tail, in pages of {@code pageBytes}. */
  List<String> readStream(String stream, int pageBytes) {
    StreamInfo info = describeStream(stream);
    List<String> records = new ArrayList<>();
    while (info.firstOffset() + records.size() < info.nextOffset()) {
      Query.Read read = new Query.Read(stream, 0, info.firstOffset() + records.size(), pageBytes);
      List<CommittedRecords> ranges = ((Response.Records) call(read)).ranges();
      assertThat(ranges).isNotEmpty();
      for (CommittedRecords range : ranges) {
        assertThat(range.offset()).isEqualTo(info.firstOffset() + records.size());
        records.addAll(TestAttempt.toStrings(range.records()));
      }
    }
    return records;
  }

  List<AttemptId> listAttempts(long minIdleMs, int pageSize) {
    List<AttemptId> attempts = new ArrayList<>();
    for (ScanCursor cursor = new ScanCursor(route.startHash(), ""); cursor != null; ) {
      var page =
          (Response.AttemptPage)
              call(new Query.ListAttempts(cursor, true, true, minIdleMs, pageSize));
      assertThat(page.attempts()).hasSizeLessThanOrEqualTo(pageSize);
      page.attempts().forEach(attempt -> attempts.add(attempt.id()));
      cursor = page.next();
    }
    return attempts;
  }

  List<String> listStreams(String prefix, int pageSize) {
    List<String> names = new ArrayList<>();
    for (ScanCursor cursor = new ScanCursor(route.startHash(), ""); cursor != null; ) {
      var page =
          (Response.StreamPage) call(new Query.ListStreams(cursor, prefix, true, 0, pageSize));
      page.streams().forEach(stream -> names.add(stream.name()));
      cursor = page.next();
    }
    return names;
  }

  void writeCheckpoints() {
    for (TestReplica node : nodes) {
      node.replica.writeCheckpoint(index -> node.store.flush());
    }
    runUntilIdle();
  }

  /** Copies up to {@code maxPages} of the leader's snapshot. Returns whether that was all of it. */
  boolean transferSnapshot(TestReplica target, int maxPages) {
    ReplicatedStateMachine.SnapshotReader reader =
        awaitResult(callback -> getLeader().replica.openCopy(new byte[0], callback));
    ReplicatedStateMachine.SnapshotInstaller installer =
        target.replica.installSnapshot(1, /* resumes= */ false);
    target.receivesEntries = false;
    boolean complete = false;
    for (int i = 0; i < maxPages && !complete; i++) {
      byte[] page = awaitResult(reader::readPage);
      complete =
          awaitResult(
              callback -> {
                if (page.length > 0) {
                  installer.writePage(page, () -> callback.accept(false));
                } else {
                  installer.finish(reader.getIndex(), () -> callback.accept(true));
                }
              });
    }
    reader.close();
    target.receivesEntries = true;
    return complete;
  }

  private <T> T awaitResult(Consumer<Consumer<T>> operation) {
    List<T> results = new ArrayList<>();
    operation.accept(results::add);
    runUntil(() -> !results.isEmpty());
    return results.get(0);
  }

  private boolean tryAction(int action) {
    if (action == 0 && !commitsStalled && !getLeader().proposals.isEmpty()) {
      commitProposal();
      return true;
    }
    if (action == 1 && !confirmationsStalled && !getLeader().confirmations.isEmpty()) {
      getLeader().confirmations.remove().run();
      return true;
    }
    if (action < 2) {
      return false;
    }
    TestReplica node = nodes.get(action / 2 - 1);
    if (action % 2 == 0 && node.receivesEntries && node.replica.getAppliedIndex() < log.size()) {
      deliverEntry(node);
      return true;
    }
    return node.loop.runStep();
  }

  /** Passes all committed entries to {@code node}, without running its loop. */
  void deliverEntries(TestReplica node) {
    while (node.replica.getAppliedIndex() < log.size()) {
      deliverEntry(node);
    }
  }

  private void deliverEntry(TestReplica node) {
    long appliedIndex = node.replica.getAppliedIndex();
    node.replica.apply(appliedIndex + 1, log.get((int) appliedIndex));
  }

  private TestReplica startNode(MemoryKeyValueStore store) {
    TestReplica node = new TestReplica(store, new ShuffledLoop(random, nowMs), route, settings);
    node.context.setFeatureLevels(featureLevel, Feature.SUPPORTED_LEVELS.highest());
    node.context.machineClock = machineClock;
    return node;
  }

  /**
   * Elects a leader, crashes a node, copies a snapshot, stalls a disk or lets time pass, or does
   * nothing.
   */
  void injectRandomFault() {
    int index = random.nextInt(nodes.size());
    TestReplica node = nodes.get(index);
    int choice = random.nextInt(1000);
    if (choice < 4) {
      electLeader(index);
    } else if (choice < 8) {
      crashNode(index);
    } else if (choice < 11 && index != leaderIndex) {
      resumeDisks();
      if (!transferSnapshot(node, random.nextInt(6)) && random.nextBoolean()) {
        crashNode(index);
      }
    } else if (choice < 25) {
      node.replica.writeCheckpoint(writtenIndex -> node.store.flush());
    } else if (choice < 85) {
      node.loop.writesStalled = random.nextInt(3) == 0;
    } else if (choice < 300) {
      node.loop.readsStalled = random.nextInt(4) == 0;
    } else if (choice < 400) {
      advanceClocks(random.nextInt(200));
    }
  }

  void resumeDisks() {
    for (TestReplica node : nodes) {
      node.loop.writesStalled = false;
      node.loop.readsStalled = false;
    }
  }

  /** Lets other shards fill each node's cache, so that this one evicts whatever it can. */
  void fillCaches() {
    nodes.stream()
        .filter(node -> !node.context.isCacheFull())
        .forEach(node -> node.context.cacheMemory.addBytes(1 << 20));
  }
}
