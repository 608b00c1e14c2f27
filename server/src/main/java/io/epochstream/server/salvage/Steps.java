package io.epochstream.server.salvage;

import io.epochstream.replication.group.ReplicatedStateMachine;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.BiConsumer;

/** Runs asynchronous steps one after another. */
public final class Steps {
  private static final long MAX_BACKLOG_BYTES = 1 << 20;
  private static final long BACKLOG_RETRY_NANOS = 1_000_000;

  private Steps() {}

  /** Passes each element to {@code step}, which runs its second argument when it has finished. */
  public static <T> void forEach(
      List<T> elements, BiConsumer<T, Runnable> step, Runnable callback) {
    if (elements.isEmpty()) {
      callback.run();
    } else {
      step.accept(
          elements.get(0), () -> forEach(elements.subList(1, elements.size()), step, callback));
    }
  }

  /** Runs {@code step} on {@code executor} until it returns false. */
  public static void repeat(BlockingExecutor executor, Callable<Boolean> step, Runnable callback) {
    executor.submit(
        step,
        hasMoreSteps -> {
          if (hasMoreSteps) {
            repeat(executor, step, callback);
          } else {
            callback.run();
          }
        });
  }

  /** Runs {@code callback} once {@code stateMachine} has applied most of its queued entries. */
  public static void awaitApplied(
      EventLoop loop, ReplicatedStateMachine stateMachine, Runnable callback) {
    if (stateMachine.getApplyBacklogBytes() > MAX_BACKLOG_BYTES) {
      loop.schedule(BACKLOG_RETRY_NANOS, () -> awaitApplied(loop, stateMachine, callback));
    } else {
      callback.run();
    }
  }
}
