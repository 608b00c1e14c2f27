package io.epochstream.shard;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.CachePrefetcher;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Consumer;

/**
 * Measures the CPU time and allocation of one shard's leader and two followers, without network,
 * log or store. All three run on one thread, so they compete for its CPU caches.
 *
 * <p>The optional arguments are the number of streams, of running attempts, of records per attempt
 * and of rounds. Each command goes to a random running attempt, and a new attempt takes the stream
 * that has been idle for longest. With {@code -Depochstream.generations=true}, each stream is a
 * generation.
 */
public final class ShardBenchmark {
  private static final boolean USES_GENERATIONS = Boolean.getBoolean("epochstream.generations");
  private static final int COMMANDS_PER_ENTRY = 250;
  private static final int ENTRIES_PER_ROUND = 8_000;
  private static final long NANOS_PER_ENTRY = 300_000;
  private static final String RECORD =
      "{\"w\":\"0123456789abcdef\",\"s\":12,\"t\":\"" + "x".repeat(67) + "\",\"c\":\"01234567\"}";

  private final List<TimedReplica> replicas =
      List.of(new TimedReplica(), new TimedReplica(), new TimedReplica());
  private final TimedReplica leader = replicas.get(0);
  private final SplittableRandom random = new SplittableRandom(1);
  private final RecordBatch records = RecordBatch.ofStrings(RECORD);
  private final ArrayDeque<Integer> idleStreams = new ArrayDeque<>();
  private final CachePrefetcher prefetcher = new CachePrefetcher();
  private final RunningAttempt[] attempts;
  private final int recordsPerAttempt;
  private long taskCount;
  private long logIndex;
  private long logBytes;
  private long responseCount;

  private final class RunningAttempt {
    final int streamIndex = idleStreams.remove();
    final AttemptId id =
        new AttemptId(
            getStreamName(streamIndex),
            new String(AttemptId.DEFAULT_PRODUCER.toCharArray()),
            new Epoch(1, ++taskCount, 1),
            Long.toHexString(random.nextLong()));
    final long routingHash = StreamHash.hashName(id.stream());
    final AttemptHandle handle = new AttemptHandle();
    int commandCount;

    Command createCommand() {
      int sequence = commandCount++ - 1;
      if (sequence < 0) {
        String contentType = ContentKind.DEFAULT_CONTENT_TYPE;
        return new Command.Open(id, leader.loop.currentTimeMillis(), List.of(), 0, contentType, "");
      }
      if (sequence < recordsPerAttempt) {
        return new Command.Append(id, sequence, records);
      }
      return sequence == recordsPerAttempt
          ? new Command.Prepare(id, recordsPerAttempt, false)
          : new Command.Commit(id);
    }
  }

  private record Call(Command command, long routingHash, AttemptHandle handle) {}

  private ShardBenchmark(int streamCount, int attemptCount, int recordsPerAttempt) {
    this.recordsPerAttempt = recordsPerAttempt;
    for (int i = 0; i < streamCount; i++) {
      idleStreams.add(i);
    }
    attempts = new RunningAttempt[attemptCount];
    Arrays.setAll(attempts, i -> new RunningAttempt());
    leader.runTimed(leader.replica::onLeadershipGained);
  }

  public static void main(String[] arguments) {
    int[] values = {100_000, 20_000, 20, 6};
    for (int i = 0; i < arguments.length; i++) {
      values[i] = Integer.parseInt(arguments[i]);
    }
    ShardBenchmark benchmark = new ShardBenchmark(values[0], values[1], values[2]);
    System.out.println("Per attempt of " + values[2] + " appends:");
    for (int round = 0; round < values[3]; round++) {
      benchmark.runRound();
    }
    benchmark.printHeapUsage();
  }

  private static String getStreamName(int index) {
    String name = "bench/tokens/" + index;
    return USES_GENERATIONS
        ? StreamNames.pinGeneration(name, new UUID(index, index).toString())
        : name;
  }

  private void printHeapUsage() {
    System.gc();
    long heapBytes = Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    long streamCount = (long) replicas.size() * leader.replica.getCachedStreamCount();
    System.out.printf("heap: %d B per stream and replica%n", heapBytes / streamCount);
  }

  private void runRound() {
    for (int i = 0; i < ENTRIES_PER_ROUND; i++) {
      submitCommands();
      commitProposals();
      replicas.forEach(replica -> replica.advanceTime(NANOS_PER_ENTRY));
    }
    checkState(
        responseCount == (long) ENTRIES_PER_ROUND * COMMANDS_PER_ENTRY,
        "%s responses",
        responseCount);
    double attemptCount = responseCount / (recordsPerAttempt + 3.0);
    long loopNanos = 0;
    long blockingNanos = 0;
    long allocatedBytes = 0;
    long leaderNanos = leader.loopCpuNanos;
    for (TimedReplica replica : replicas) {
      loopNanos += replica.loopCpuNanos;
      blockingNanos += replica.blockingCpuNanos;
      allocatedBytes += replica.loopAllocatedBytes;
      replica.loopCpuNanos = 0;
      replica.blockingCpuNanos = 0;
      replica.loopAllocatedBytes = 0;
    }
    System.out.printf(
        "3 loops %.1f us (leader %.1f), allocating %.0f B; 3 write threads %.1f us; log %.0f B%n",
        loopNanos / attemptCount / 1000,
        leaderNanos / attemptCount / 1000,
        allocatedBytes / attemptCount,
        blockingNanos / attemptCount / 1000,
        logBytes / attemptCount);
    responseCount = 0;
    logBytes = 0;
  }

  private void submitCommands() {
    List<Call> calls = new ArrayList<>(COMMANDS_PER_ENTRY);
    for (int i = 0; i < COMMANDS_PER_ENTRY; i++) {
      int index = random.nextInt(attempts.length);
      RunningAttempt attempt = attempts[index];
      Command command = attempt.createCommand();
      calls.add(new Call(command, attempt.routingHash, attempt.handle));
      if (command instanceof Command.Commit) {
        idleStreams.add(attempt.streamIndex);
        attempts[index] = new RunningAttempt();
      }
    }
    Consumer<Response> callback = this::checkResponse;
    leader.runTimed(
        () ->
            Lists.partition(calls, CachePrefetcher.BATCH_SIZE)
                .forEach(batch -> submitCalls(batch, callback)));
  }

  private void submitCalls(List<Call> calls, Consumer<Response> callback) {
    for (Call call : calls) {
      leader.replica.addToPrefetcher(call.command(), call.routingHash(), call.handle(), prefetcher);
    }
    prefetcher.loadRequestState();
    for (Call call : calls) {
      leader.replica.submit(
          call.command(),
          call.routingHash(),
          call.handle(),
          /* isValidatedJson= */ false,
          RequestContext.IMMEDIATE,
          callback);
    }
  }

  private void commitProposals() {
    while (!leader.proposals.isEmpty()) {
      byte[] proposal = leader.proposals.remove();
      long index = ++logIndex;
      logBytes += proposal.length;
      for (TimedReplica replica : replicas) {
        byte[] entry = replica == leader ? proposal : proposal.clone();
        replica.runTimed(() -> replica.replica.apply(index, entry));
      }
    }
  }

  private void checkResponse(Response response) {
    boolean isExpected =
        response instanceof Response.Committed committed
            ? committed.recordCount() == recordsPerAttempt
            : !(response instanceof Response.Refused || response instanceof Response.NotLeader);
    checkState(isExpected, "unexpected response %s", response);
    responseCount++;
  }
}
