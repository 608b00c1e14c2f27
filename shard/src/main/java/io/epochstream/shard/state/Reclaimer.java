package io.epochstream.shard.state;

import io.epochstream.protocol.ShardRoute;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.shard.store.ReclaimPass;
import io.epochstream.shard.store.RowEraser;
import io.epochstream.storage.KeyValueStore;

/** Runs a shard's {@link ReclaimPass}es on the write executor, one step at a time. */
final class Reclaimer {
  private final KeyValueStore store;
  private final ShardRoute route;
  private final BlockingExecutor writeExecutor;
  private final Runnable deadlineListener;
  private boolean running;
  private boolean passRequested;
  private boolean erasing;

  /** {@code deadlineListener} runs after a pass that added rows to the deadline index. */
  Reclaimer(
      KeyValueStore store,
      ShardRoute route,
      BlockingExecutor writeExecutor,
      Runnable deadlineListener) {
    this.deadlineListener = deadlineListener;
    this.store = store;
    this.route = route;
    this.writeExecutor = writeExecutor;
  }

  /** Reclaims all garbage that is in the store now. */
  void requestPass() {
    passRequested = running;
    if (!running) {
      running = true;
      runStep(new ReclaimPass(store, route));
    }
  }

  /** Rewrites the stored rows that contain a trim point, unless an earlier call still does. */
  void eraseTrimmedRecords() {
    if (!erasing) {
      runErasureStep(new RowEraser.TrimPass(store, route));
    }
  }

  private void runErasureStep(RowEraser.TrimPass pass) {
    erasing = true;
    writeExecutor.submit(
        pass::runStep,
        hasMoreSteps -> {
          erasing = false;
          if (hasMoreSteps) {
            runErasureStep(pass);
          }
        });
  }

  private void runStep(ReclaimPass pass) {
    writeExecutor.submit(
        pass::runStep,
        hasMoreSteps -> {
          running = hasMoreSteps;
          if (hasMoreSteps) {
            runStep(pass);
            return;
          }
          if (pass.hasAddedDeadlines()) {
            deadlineListener.run();
          }
          if (passRequested) {
            requestPass();
          }
        });
  }
}
