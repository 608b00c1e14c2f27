package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.core.Attempt;
import io.epochstream.core.ShardSettings;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.shard.leader.ExpiryScheduler;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AttemptHandle;
import io.epochstream.shard.state.CachePrefetcher;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares three replicas with a {@link LogModel} under crashes, elections and snapshots. */
class RandomizedShardTest {
  private static final int REQUEST_COUNT = 2_500;

  private final LogModel model = new LogModel();
  private final List<RecordingSubscriber> subscribers = new ArrayList<>();

  /** The highest tail offset that any response has reported, by incarnation. */
  private final Map<Long, Long> reportedTails = new HashMap<>();

  private final Map<AttemptId, AttemptHandle> handles = new HashMap<>();
  private TestShard shard;
  private int responseCount;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("epochstream.shard.seeds", 40));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void replicasMatchTheModel(long seed) {
    checkSeed(seed, /* hasRollbacks= */ false);
  }

  static LongStream listRollbackSeeds() {
    return listSeeds().filter(seed -> seed % 3 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listRollbackSeeds")
  void replicasMatchTheModelWithRollbacks(long seed) {
    checkSeed(seed, /* hasRollbacks= */ true);
  }

  private void checkSeed(long seed, boolean hasRollbacks) {
    ReplicaSettings settings =
        ReplicaSettings.DEFAULT
            .withShardSettings(
                new ShardSettings(
                    Limits.DEFAULT, 3_600_000, 800, 10, 2_000, 3_600_000, Expiry.UNSET))
            .withMemoryBudgetBytes(seed % 2 == 0 ? 1 << 20 : 64 << 20)
            .withFeedRetentionMs(20_000)
            .withWriteThresholds(1L << (8 + seed % 11), 500);
    shard = new TestShard(3, settings, seed);
    RandomRequests requests = new RandomRequests(shard, model, hasRollbacks);
    for (int i = 0; i < REQUEST_COUNT; i++) {
      if (seed % 2 == 0) {
        shard.fillCaches();
      }
      submitRequest(requests.createRequest());
      if (shard.random.nextInt(25) == 0) {
        subscribers.add(
            new RecordingSubscriber(shard, requests.pickStream(), shard.random.nextBoolean()));
      }
      for (int step = shard.random.nextInt(20); step > 0; step--) {
        shard.runStep();
      }
      shard.injectRandomFault();
      model.catchUp(shard.log);
    }
    shard.resumeDisks();
    // A leader that has not started yet would not count the following time.
    shard.runUntilIdle();
    shard.runFor(ExpiryScheduler.UNOBSERVED_EXPIRY_DELAY_MS);
    model.catchUp(shard.log);
    // A follower may apply the last entry one tick late, and does not count that tick.
    long minTimeMs = model.shard.getTimeMs() + 10_000 - ShardContext.TICK_MS;
    shard.runFor(10_000);
    model.catchUp(shard.log);
    assertThat(responseCount).isEqualTo(REQUEST_COUNT);
    subscribers.forEach(this::checkSubscriber);
    for (int i = 0; i < shard.nodes.size(); i++) {
      shard.electLeader(i);
      checkLeaderState(minTimeMs);
    }
    checkThatDeletionLeavesNothing();
  }

  private void submitRequest(Request request) {
    Map<Long, Long> earlierTails = request instanceof Query ? Map.copyOf(reportedTails) : Map.of();
    AttemptHandle handle =
        request instanceof Command.AttemptCommand command
            ? handles.computeIfAbsent(command.attempt(), id -> new AttemptHandle())
            : null;
    CachePrefetcher prefetcher = new CachePrefetcher();
    shard
        .getLeader()
        .replica
        .addToPrefetcher(request, request.getRoutingHash(), handle, prefetcher);
    prefetcher.loadRequestState();
    shard
        .getLeader()
        .replica
        .submit(
            request,
            request.getRoutingHash(),
            handle,
            /* isValidatedJson= */ false,
            RequestContext.IMMEDIATE,
            response -> {
              responseCount++;
              if (response instanceof Response.Written written) {
                reportedTails.merge(
                    written.stream().incarnation(), written.stream().nextOffset(), Math::max);
              } else if (response instanceof Response.Records records) {
                checkRead((Query.Read) request, records, earlierTails);
              }
            });
  }

  private void checkRead(Query.Read read, Response.Records records, Map<Long, Long> earlierTails) {
    model.catchUp(shard.log);
    StreamInfo info = records.stream();
    assertThat(info.nextOffset())
        .isGreaterThanOrEqualTo(earlierTails.getOrDefault(info.incarnation(), 0L));
    reportedTails.merge(info.incarnation(), info.nextOffset(), Math::max);
    assertThat(records.ranges().isEmpty()).isEqualTo(read.offset() == info.nextOffset());
    long offset = read.offset();
    for (CommittedRecords range : records.ranges()) {
      assertThat(range.offset()).isEqualTo(offset);
      model.checkRecords(info.incarnation(), offset, range.records());
      offset += range.records().getRecordCount();
    }
  }

  /** Requires gapless offsets and sequences after each snapshot, up to the tail if still live. */
  private void checkSubscriber(RecordingSubscriber subscriber) {
    long incarnation = 0;
    long nextOffset = -1;
    Map<String, Long> nextSequences = new HashMap<>();
    for (StreamChange change : subscriber.changes) {
      if (change instanceof StreamChange.Snapshot snapshot) {
        incarnation = snapshot.stream() == null ? 0 : snapshot.stream().incarnation();
        nextOffset = snapshot.stream() == null ? 0 : snapshot.stream().nextOffset();
        nextSequences.clear();
        snapshot
            .attempts()
            .forEach(
                staged ->
                    nextSequences.put(staged.producer() + staged.epoch(), staged.recordCount()));
      } else if (change instanceof StreamChange.Staged staged) {
        long recordCount = staged.records().getRecordCount();
        assertThat(subscriber.provisional).isTrue();
        assertThat(nextSequences.merge(staged.producer() + staged.epoch(), recordCount, Long::sum))
            .isEqualTo(staged.sequence() + recordCount);
      } else if (change instanceof StreamChange.RolledBack rolledBack) {
        StreamChange.StagedAttempt attempt = rolledBack.attempt();
        assertThat(nextSequences.put(attempt.producer() + attempt.epoch(), attempt.recordCount()))
            .isGreaterThanOrEqualTo(attempt.recordCount());
      } else if (change instanceof StreamChange.Withdrawn withdrawn) {
        nextSequences.remove(withdrawn.producer() + withdrawn.epoch());
      } else if (change instanceof StreamChange.Committed committed) {
        assertThat(committed.offset()).isEqualTo(nextOffset);
        if (committed.records() != null) {
          assertThat(committed.records().getRecordCount()).isEqualTo(committed.recordCount());
          model.checkRecords(incarnation, nextOffset, committed.records());
        }
        nextSequences.remove(committed.producer() + committed.epoch());
        nextOffset += committed.recordCount();
      } else {
        assertThat(((StreamChange.Ended) change).offset()).isEqualTo(nextOffset);
        assertThat(nextSequences).isEmpty();
      }
    }
    if (!subscriber.ended) {
      StreamState stream = model.streams.get(subscriber.stream);
      assertThat(nextOffset).isEqualTo(stream.getNextOffset());
      assertThat(nextSequences)
          .hasSize(subscriber.provisional ? stream.listVisibleAttempts().size() : 0);
    }
  }

  private void checkLeaderState(long minTimeMs) {
    shard.runUntilIdle();
    long timeMs = shard.getLeader().replica.getTimeMs();
    assertThat(timeMs).isBetween(minTimeMs, shard.nowMs);
    List<StreamState> streams =
        model.streams.values().stream().filter(StreamState::exists).toList();
    List<AttemptId> expectedAttempts = new ArrayList<>();
    for (StreamState stream : streams) {
      assertThat(stream.getNextDeadlineMs()).isGreaterThan(timeMs);
      assertThat(shard.describeStream(stream.getName())).isEqualTo(stream.getInfo(timeMs));
      List<String> records = model.getCommittedRecords(stream.getIncarnation());
      assertThat(shard.readStream(stream.getName(), 5_000))
          .isEqualTo(records.subList((int) stream.getFirstOffset(), records.size()));
      for (Attempt attempt : stream.listAttempts()) {
        AttemptId id = attempt.getInfo(stream.getName(), timeMs).id();
        expectedAttempts.add(id);
        var staged = (Response.StagedRecords) shard.call(new TestAttempt(id).readStaged(0));
        assertThat(TestAttempt.toStrings(staged.records()))
            .isEqualTo(model.getRemainingRecords(stream, attempt));
      }
    }
    assertThat(shard.listAttempts(0, 2)).containsExactlyInAnyOrderElementsOf(expectedAttempts);
    assertThat(shard.listStreams("", 2))
        .containsExactlyInAnyOrderElementsOf(streams.stream().map(StreamState::getName).toList());
  }

  private void checkThatDeletionLeavesNothing() {
    model.streams.keySet().forEach(name -> shard.call(new Command.Delete(name, 0)));
    shard.runFor(15_000);
    shard.runFor(60_000);
    for (TestReplica node : shard.nodes) {
      assertThat(node.dumpRows(Table.CHUNKS)).isEmpty();
      assertThat(node.dumpRows(Table.STATE)).as("the shard row").hasSize(1);
      assertThat(node.replica.getCachedStreamCount()).isZero();
      assertThat(node.context.getPendingBytes()).isZero();
    }
  }
}
