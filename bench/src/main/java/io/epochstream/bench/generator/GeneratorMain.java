package io.epochstream.bench.generator;

import static io.epochstream.bench.measure.Json.MAPPER;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.util.concurrent.Futures;
import io.epochstream.bench.measure.Timeline;
import io.epochstream.bench.reader.Readers;
import io.epochstream.runtime.netty.NettyEventLoop;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.LoggerFactory;

/**
 * A generator process. It reads a {@link GeneratorPlan} and then {@link GeneratorCommand}s from
 * standard input, one JSON value per line, and exits when that input ends.
 */
public final class GeneratorMain {
  /** A shorter warm-up leaves most compilation to the measured period. */
  private static final double MIN_COMPILING_WARMUP_SECONDS = 5;

  private GeneratorMain() {}

  private record PartitionThread(NettyEventLoop loop, Future<Partition> partition) {
    static PartitionThread start(GeneratorPlan plan, int index) {
      NettyEventLoop loop =
          new NettyEventLoop("partition-" + index, GeneratorMain::exitWithFailure);
      return new PartitionThread(
          loop, Futures.submit(() -> new Partition(plan, index, loop), loop));
    }

    void execute(Consumer<Partition> task) {
      loop.execute(() -> task.accept(Futures.getUnchecked(partition)));
    }

    Future<GeneratorStatus> requestStatus() {
      return Futures.submit(() -> partition.get().takeStatus(), loop);
    }
  }

  public static void main(String[] arguments) throws IOException {
    PrintStream replies = System.out;
    System.setOut(System.err);
    BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    GeneratorPlan plan = MAPPER.readValue(input.readLine(), GeneratorPlan.class);
    List<PartitionThread> threads =
        plan.partitionIndexes().stream().map(index -> PartitionThread.start(plan, index)).toList();
    for (String line = input.readLine(); line != null; line = input.readLine()) {
      GeneratorCommand command = MAPPER.readValue(line, GeneratorCommand.class);
      if (command instanceof GeneratorCommand.StartLoad start) {
        long nanos = WallClock.toNanoTime(start.warmupEpochMicros());
        threads.forEach(thread -> thread.execute(partition -> partition.startLoad(nanos)));
        schedulePriorityChange(plan, nanos);
      } else if (command instanceof GeneratorCommand.MarkOutage outage) {
        threads.forEach(
            thread -> thread.execute(partition -> markOutage(partition.getReaders(), outage)));
      } else {
        List<Future<GeneratorStatus>> statuses =
            threads.stream().map(PartitionThread::requestStatus).toList();
        replies.write(
            MAPPER.writeValueAsBytes(
                GeneratorStatus.mergeAll(statuses.stream().map(Futures::getUnchecked).toList())));
        replies.println();
        replies.flush();
      }
    }
  }

  /**
   * Waits for half of the warm-up, because uncompiled partitions would starve the compiler. So
   * would more partitions than CPUs, and a starved collector thread delays safepoints.
   */
  private static void schedulePriorityChange(GeneratorPlan plan, long warmupStartNanos) {
    double warmupSeconds = plan.workload().warmupSeconds();
    if (warmupSeconds >= MIN_COMPILING_WARMUP_SECONDS
        && plan.partitionIndexes().size() <= Runtime.getRuntime().availableProcessors()) {
      long delayNanos =
          warmupStartNanos + Timeline.secondsToNanos(warmupSeconds / 2) - System.nanoTime();
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS)
          .execute(JvmThreads::lowerPriority);
    }
  }

  private static void markOutage(Readers readers, GeneratorCommand.MarkOutage outage) {
    if (outage.started()) {
      readers.onOutageStarted(outage.servers(), WallClock.toNanoTime(outage.epochMicros()));
    } else {
      readers.onOutageEnded(outage.servers());
    }
  }

  private static void exitWithFailure(Throwable failure) {
    LoggerFactory.getLogger(GeneratorMain.class)
        .error("A partition of the generator failed", failure);
    Runtime.getRuntime().halt(1);
  }
}
