package io.epochstream.shard.state;

import io.epochstream.core.ShardState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.shard.feed.FeedTrimmer;
import io.epochstream.shard.schedule.ScopedExecutor;
import io.epochstream.shard.store.ShardRow;
import java.util.function.Consumer;

/**
 * The parts that hold one replica's state. A snapshot or a split replaces all of them at once, and
 * closing the old ones drops the results of their reads and writes.
 */
public final class AppliedState {
  public final ShardContext context;
  public final ShardRoute route;
  public final ShardClock clock;
  public final ShardState shard;
  public final Subscriptions subscriptions;
  public final TailReports tailReports = new TailReports();
  public final StreamCache cache;
  public final StreamLoader loader;
  public final StoreWriter writer;
  public final Applier applier;
  public final FeedTrimmer feedTrimmer;
  private final ScopedExecutor readExecutor;
  private final ScopedExecutor writeExecutor;
  private boolean closed;

  public AppliedState(ShardContext context, ShardRow row, Consumer<CachedStream> loadListener) {
    this.context = context;
    route = row.route();
    shard = row.state();
    shard.continueFeedAt(route.startHash());
    context.checkFeatureLevel(shard);
    clock = new ShardClock(context.loop, shard.getTimeMs());
    readExecutor = new ScopedExecutor(context.readExecutor);
    cache = new StreamCache(context, readExecutor, loadListener);
    loader = new StreamLoader(shard, cache);
    subscriptions = new Subscriptions(cache);
    writer = new StoreWriter(context, row, cache, subscriptions);
    applier = new Applier(context, shard, clock, cache, writer, subscriptions);
    writeExecutor = new ScopedExecutor(context.writeExecutor);
    feedTrimmer =
        new FeedTrimmer(context.store, writeExecutor, shard, context.settings.feedRetentionMs());
  }

  /** Starts to use the store, whose rows must match the shard row given to the constructor. */
  public void start() {
    writer.start();
    applier.start();
  }

  /** Runs {@code callback} once all entries added so far are applied and in the store. */
  public void whenWritten(Runnable callback) {
    applier.whenApplied(() -> writer.writeAppliedState(callback));
  }

  public boolean isClosed() {
    return closed;
  }

  public void close() {
    closed = true;
    applier.close();
    readExecutor.close();
    writeExecutor.close();
    writer.close();
    cache.close();
    subscriptions.endAllWithNotLeader();
    loader.close();
  }
}
