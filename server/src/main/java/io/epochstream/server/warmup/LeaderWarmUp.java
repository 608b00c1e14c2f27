package io.epochstream.server.warmup;

import io.epochstream.replication.ReplicationService;
import io.epochstream.replication.group.GroupStatus;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.shard.state.ShardContext;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JVM load and compile the leader's code on a node that has only followed under load.
 * Otherwise its first shard stalls for about 400 ms. See journal/jit-warm-up.md.
 */
public final class LeaderWarmUp {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderWarmUp.class);
  private static final long CHECK_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private LeaderWarmUp() {}

  /** Runs at most once, when the node first has load, unless it leads a shard by then. */
  public static void schedule(
      EventLoop shardLoop, ShardContext context, ReplicationService replication) {
    if (context.getDelayShare() == 0) {
      shardLoop.schedule(CHECK_INTERVAL_NANOS, () -> schedule(shardLoop, context, replication));
    } else if (replication.getGroupStatuses().stream()
        .noneMatch(group -> group.role() == GroupStatus.Role.LEADER)) {
      startThread();
    }
  }

  /** The load needs its own thread, because loading classes would stall the shard loop. */
  private static void startThread() {
    NettyEventLoop loop = new NettyEventLoop("warm-up");
    long startNanos = loop.nanoTime();
    loop.execute(
        () -> {
          var unused =
              WarmUpLoad.start(loop)
                  .whenComplete(
                      (responseCount, failure) -> {
                        if (failure == null) {
                          LOG.info(
                              "Warmed up the leader's code with {} requests in {} ms",
                              responseCount,
                              TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNanos));
                        } else {
                          LOG.warn("The warm-up of the leader's code has failed", failure);
                        }
                        loop.close();
                      });
        });
  }
}
