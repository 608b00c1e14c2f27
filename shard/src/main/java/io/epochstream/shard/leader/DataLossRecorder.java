package io.epochstream.shard.leader;

import io.epochstream.core.DataLoss;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.DataLossPage;
import java.util.function.BiConsumer;

/**
 * Logs a restore for one leader, and then sweeps the streams that {@linkplain
 * ShardState#mayLackCommits may lack commits}. A request closes its own stream, so the sweep serves
 * only listings and retention. It logs its progress, from which the next leader continues.
 */
final class DataLossRecorder {
  private final AppliedState state;
  private final Proposer proposer;
  private final ShardState speculativeShard;
  private final BlockingExecutor readExecutor;
  private final BiConsumer<String, Runnable> maintainer;
  private Phase phase = Phase.STARTING;

  /** The hash below which all streams have had their maintenance applied. */
  private long sweptHash;

  private int pendingStreamCount;

  private enum Phase {
    /** The store may lack streams from before the loss. */
    STARTING,
    /** A write, a read or the maintenance of a page is in progress. */
    BUSY,
    READY
  }

  /** {@code maintainer} runs a stream's maintenance, and calls back once it is applied. */
  DataLossRecorder(
      AppliedState state,
      Proposer proposer,
      ShardState speculativeShard,
      BlockingExecutor readExecutor,
      BiConsumer<String, Runnable> maintainer) {
    this.state = state;
    this.proposer = proposer;
    this.speculativeShard = speculativeShard;
    this.readExecutor = readExecutor;
    this.maintainer = maintainer;
  }

  /** Logs the cluster's latest restore unless the shard has it. Must precede all operations. */
  void recordRestore(long wallClockMs) {
    ShardContext context = state.context;
    if (context.precedesRestore(speculativeShard)) {
      speculativeShard.recordDataLoss(context.loop.getRandom(), wallClockMs);
      logDataLoss(speculativeShard.getDataLoss().withRestoreId(context.getRestoreId()));
    }
    sweptHash = speculativeShard.getDataLoss().sweptHash();
  }

  /** Sweeps at most one page. Must not be called once the leader has proposed a split. */
  void runTick() {
    DataLoss loss = speculativeShard.getDataLoss();
    if (sweptHash >= state.route.endHash()) {
      // A split may also have ended the range below the sweep's position.
      sweptHash = StreamHash.END;
    }
    if (sweptHash > loss.sweptHash()) {
      logDataLoss(loss.withSweptHash(sweptHash));
    }
    if (sweptHash >= state.route.endHash() || phase == Phase.BUSY) {
      return;
    }
    boolean isStarting = phase == Phase.STARTING;
    phase = Phase.BUSY;
    if (isStarting) {
      state.whenWritten(() -> phase = Phase.READY);
      return;
    }
    ShardState shard = speculativeShard.copy();
    long fromHash = sweptHash;
    readExecutor.submit(
        () -> DataLossPage.read(state.context.store, state.route, shard, fromHash),
        this::maintainStreams);
  }

  private void maintainStreams(DataLossPage page) {
    // The extra count keeps a callback that runs inline from finishing the page.
    pendingStreamCount = page.streamNames().size() + 1;
    Runnable callback =
        () -> {
          if (--pendingStreamCount == 0) {
            sweptHash = page.endHash();
            phase = Phase.READY;
          }
        };
    page.streamNames().forEach(name -> maintainer.accept(name, callback));
    callback.run();
  }

  private void logDataLoss(DataLoss loss) {
    speculativeShard.setDataLoss(loss);
    proposer.addDataLossEntry(loss);
  }
}
