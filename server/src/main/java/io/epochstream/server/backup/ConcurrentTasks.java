package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.primitives.Ints;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Runs one blocking task per shard or object, with a bounded number of results in memory. A task
 * must not start further tasks.
 */
public final class ConcurrentTasks {
  private static final int MAX_PENDING_TASKS = 256;

  /** A task holds an object of 8 MiB in up to three forms. */
  private static final long HEAP_BYTES_PER_THREAD = 64 << 20;

  private static final int MIN_THREAD_COUNT = 2;

  /** The S3 client has 50 connections. */
  private static final int MAX_THREAD_COUNT = 48;

  private ConcurrentTasks() {}

  /** Returns the number of threads for a command that has the heap to itself. */
  public static int computeThreadCount() {
    return Ints.constrainToRange(
        Ints.saturatedCast(Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_THREAD),
        MIN_THREAD_COUNT,
        MAX_THREAD_COUNT);
  }

  /**
   * Passes the results to {@code consumer} on this thread, in the order of {@code inputs}. Throws
   * the first exception of a task, and then starts no other. Blocks.
   */
  static <T, R> void runInOrder(
      Executor executor, Iterable<T> inputs, Function<T, R> task, Consumer<R> consumer) {
    ArrayDeque<CompletableFuture<R>> pending = new ArrayDeque<>();
    try {
      for (Iterator<T> remaining = inputs.iterator(); remaining.hasNext(); ) {
        T input = remaining.next();
        pending.add(CompletableFuture.supplyAsync(() -> task.apply(input), executor));
        while (pending.size() >= MAX_PENDING_TASKS
            || (!pending.isEmpty() && pending.element().isDone())) {
          consumer.accept(pending.remove().join());
        }
      }
      while (!pending.isEmpty()) {
        consumer.accept(pending.remove().join());
      }
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    } finally {
      pending.forEach(future -> future.cancel(false));
    }
  }

  /** Like {@link #runInOrder}, for tasks without a result. */
  static <T> void runAll(Executor executor, Iterable<T> inputs, Consumer<T> task) {
    runInOrder(
        executor,
        inputs,
        input -> {
          task.accept(input);
          return true;
        },
        unused -> {});
  }
}
