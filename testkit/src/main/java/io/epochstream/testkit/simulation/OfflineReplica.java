package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import io.epochstream.core.ShardState;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.replication.group.ReplicaGroup;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.FeedRows;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.storage.KeyValueStore;
import java.util.ArrayList;
import java.util.List;

/** Reads one replica from the store of a stopped node, by letting it lead a group of one. */
final class OfflineReplica implements ReplicaGroup {
  private static final int PAGE_STREAM_COUNT = 100;
  private static final int PAGE_BYTES = 1 << 20;

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final ShardContext context;
  private final KeyValueStore store;
  private final ShardReplica replica;

  OfflineReplica(
      SimulatedCluster cluster,
      EventLoop loop,
      BlockingExecutor executor,
      KeyValueStore store,
      ShardRoute route) {
    this.cluster = cluster;
    this.loop = loop;
    this.store = store;
    context =
        new ShardContext(
            loop,
            store,
            executor,
            executor,
            executor,
            ReplicaSettings.DEFAULT,
            () -> Long.MAX_VALUE);
    context.setObjectTier(cluster.objectStores.createReadOnlyTier(executor));
    replica = ShardReplica.open(context, route);
  }

  /** Returns one line per feed entry, stream and committed record. Can be called once. */
  List<String> readContents() {
    List<String> lines = readFeedLog();
    replica.attach(this);
    replica.onLeadershipGained();
    ScanCursor cursor = new ScanCursor(replica.getRoute().startHash(), "");
    while (cursor != null && cursor.hash() < replica.getRoute().endHash()) {
      Response.StreamPage page =
          runQuery(
              new Query.ListStreams(cursor, "", true, 0, PAGE_STREAM_COUNT),
              Response.StreamPage.class);
      // Expiring streams would differ by the time at which each replica is read.
      page.streams().stream()
          .filter(stream -> !stream.name().startsWith(ExpiryWorkload.STREAM_PREFIX))
          .forEach(stream -> readStream(stream, lines));
      cursor = page.next();
    }
    replica.close();
    context.close();
    return lines;
  }

  private List<String> readFeedLog() {
    ShardState shard = requireNonNull(ShardRow.read(store, replica.getRoute())).state();
    long startHash = replica.getRoute().startHash();
    long firstSequence = FeedRows.findSequence(store, startHash, 0, shard.getNextFeedSequence());
    List<FeedEntry> entries = new ArrayList<>();
    FeedRows.scanEntries(store, startHash, firstSequence, entries::add);
    checkState(
        firstSequence + entries.size() == shard.getNextFeedSequence(),
        "violation: shard %s has %s feed entries from sequence %s, and the next sequence %s",
        replica.getRoute().id(),
        entries.size(),
        firstSequence,
        shard.getNextFeedSequence());
    List<String> lines = new ArrayList<>();
    for (int index = 0; index < entries.size(); index++) {
      // The nodes stop at different times, between which a stream can expire.
      if (!entries.get(index).stream().startsWith(ExpiryWorkload.STREAM_PREFIX)) {
        lines.add("feed sequence %d: %s".formatted(firstSequence + index, entries.get(index)));
      }
    }
    return lines;
  }

  private void readStream(StreamInfo stream, List<String> lines) {
    lines.add(
        "%s incarnation %d, offsets [%d, %d), end reason %s"
            .formatted(
                stream.name(),
                stream.incarnation(),
                stream.firstOffset(),
                stream.nextOffset(),
                stream.endReason()));
    long offset = stream.firstOffset();
    while (offset < stream.nextOffset()) {
      Response.Records page =
          runQuery(new Query.Read(stream.name(), 0, offset, PAGE_BYTES), Response.Records.class);
      checkState(
          !page.ranges().isEmpty(), "violation: %s has no record at offset %s", stream, offset);
      for (CommittedRecords range : page.ranges()) {
        range.records().toList().forEach(record -> lines.add(new String(record, UTF_8)));
        offset += range.records().getRecordCount();
      }
    }
  }

  private <T extends Response> T runQuery(Query query, Class<T> responseType) {
    Response response =
        cluster.awaitResult("an offline query", loop, callback -> replica.submit(query, callback));
    checkState(responseType.isInstance(response), "%s got %s", query, response);
    return responseType.cast(response);
  }

  @Override
  public void propose(byte[] entry) {
    loop.execute(
        () -> {
          if (replica.isLeader()) {
            replica.apply(replica.getAppliedIndex() + 1, entry);
          }
        });
  }

  @Override
  public long getMajorityWallClockMs() {
    return loop.currentTimeMillis();
  }

  @Override
  public boolean isCurrentFollower() {
    return false;
  }

  @Override
  public void awaitReadIndex(Runnable callback) {
    throw new IllegalStateException("the replica is no current follower");
  }

  @Override
  public void whenBatchDue(Runnable task) {
    loop.execute(task);
  }

  @Override
  public void confirmLeadership(Runnable callback) {
    loop.execute(
        () -> {
          if (replica.isLeader()) {
            callback.run();
          }
        });
  }
}
