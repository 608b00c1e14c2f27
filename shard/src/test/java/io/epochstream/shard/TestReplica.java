package io.epochstream.shard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.storage.Table;
import io.epochstream.storage.fakes.MemoryKeyValueStore;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** One process with one replica. Its group only records proposals and confirmation requests. */
final class TestReplica implements ReplicaGroup {
  static final long UNKNOWN_CLOCK = Long.MIN_VALUE;

  final MemoryKeyValueStore store;
  final ShuffledLoop loop;
  final ShardContext context;
  final ShardReplica replica;
  final ArrayDeque<byte[]> proposals = new ArrayDeque<>();
  final ArrayDeque<Runnable> confirmations = new ArrayDeque<>();
  final ArrayDeque<Runnable> readIndexRequests = new ArrayDeque<>();
  final ArrayDeque<byte[]> reports = new ArrayDeque<>();
  boolean currentFollower;
  long freeDiskBytes = Long.MAX_VALUE;

  /** The wall clock of the majority minus this node's. */
  long majorityClockOffsetMs;

  /** The wall clock of each voter minus that of the majority, or {@link #UNKNOWN_CLOCK}. */
  long[] voterClockOffsetsMs = {0};

  boolean receivesEntries = true;

  TestReplica(
      MemoryKeyValueStore store, ShuffledLoop loop, ShardRoute route, ReplicaSettings settings) {
    this.store = store;
    this.loop = loop;
    context =
        new ShardContext(
            loop,
            store,
            loop.writeExecutor,
            loop.readExecutor,
            loop.readExecutor,
            settings,
            () -> freeDiskBytes);
    replica = ShardReplica.open(context, route);
    replica.attach(this);
  }

  @Override
  public void propose(byte[] entry) {
    assertThat(replica.isLeader()).isTrue();
    assertThat(proposals.size()).isLessThan(MAX_UNAPPLIED_PROPOSALS);
    proposals.add(entry);
  }

  @Override
  public boolean isCurrentFollower() {
    return currentFollower;
  }

  @Override
  public void awaitReadIndex(Runnable callback) {
    readIndexRequests.add(callback);
  }

  @Override
  public void sendReportToLeader(byte[] report) {
    reports.add(report);
  }

  @Override
  public void whenBatchDue(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    confirmations.add(callback);
  }

  @Override
  public long getMajorityWallClockMs() {
    return loop.currentTimeMillis() + majorityClockOffsetMs;
  }

  @Override
  public long[] getVoterWallClocksMs() {
    return Arrays.stream(voterClockOffsetsMs)
        .map(offsetMs -> offsetMs == UNKNOWN_CLOCK ? 0 : getMajorityWallClockMs() + offsetMs)
        .toArray();
  }

  long getCount(ShardCounters.Counter counter) {
    return context.getCounters().getCount(counter);
  }

  /** Returns each row's key and value as one string, with one character per byte. */
  List<String> dumpRows(Table table) {
    List<String> rows = new ArrayList<>();
    store.scan(
        table,
        new byte[0],
        new byte[] {-1},
        (key, value) -> rows.add(new String(key, ISO_8859_1) + new String(value, ISO_8859_1)));
    return rows;
  }
}
