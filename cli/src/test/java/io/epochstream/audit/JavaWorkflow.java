package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.EpochStreamException;
import io.epochstream.client.FencedException;
import io.epochstream.client.Outcome;
import io.epochstream.client.UnavailableException;
import io.epochstream.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;

/**
 * One producer's chain of runs, written with Java clients. Tasks run in groups of up to three
 * parallel tasks, with failed attempts, zombies and lost outcomes. Successors and the resolver
 * deliver the lost outcomes.
 *
 * <p>The current attempt may fail only with {@link UnavailableException}, and is then retried.
 */
final class JavaWorkflow {
  /** Above the 64 KiB of a chunk and the 128 KiB of a log entry. */
  private static final int MAX_RANDOM_BYTES = 120_000;

  private final JavaWorkers workers;
  private final HttpApi api;
  private final Transcript transcript;
  private final String stream;
  private final String producer;
  private final Random random;

  JavaWorkflow(
      JavaWorkers workers, HttpApi api, Transcript transcript, String stream, String producer) {
    this.workers = workers;
    this.api = api;
    this.transcript = transcript;
    this.stream = stream;
    this.producer = producer;
    this.random = new Random((stream + producer).hashCode());
  }

  /** Returns the number of runs. Parallel tasks run on {@code executor}. */
  int runUntil(BooleanSupplier isStopped, ExecutorService executor) throws Exception {
    int run = 0;
    for (; !isStopped.getAsBoolean(); run++) {
      for (int firstTask = 1; firstTask < 20 && !isStopped.getAsBoolean(); firstTask += 3) {
        runParallelTasks(run, firstTask, 1 + random.nextInt(3), executor);
      }
    }
    return run;
  }

  private void runParallelTasks(int run, int firstTask, int taskCount, ExecutorService executor)
      throws Exception {
    // The engine knows the outcomes of the Java producers only.
    List<Attempt> completed =
        transcript.completedAttempts.stream()
            .filter(attempt -> attempt.producer().startsWith(StreamLoad.JAVA_PRODUCER_PREFIX))
            .toList();
    List<Attempt> predecessors =
        List.copyOf(completed.subList(Math.max(0, completed.size() - 6), completed.size()));
    List<Callable<Attempt>> tasks = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      int task = firstTask + index;
      tasks.add(() -> runTask(run, task, LongStream.range(firstTask, task).boxed().toList()));
    }
    for (Future<Attempt> task : executor.invokeAll(tasks)) {
      transcript.predecessors.put(task.get(), predecessors);
    }
  }

  /** Returns the attempt that completed. */
  private Attempt runTask(int run, int task, List<Long> concurrentTasks)
      throws InterruptedException {
    List<JavaAttempt> zombies = new ArrayList<>();
    for (int number = 1; ; number++) {
      Attempt attempt =
          new Attempt(stream, producer, run, task, number, UUID.randomUUID().toString());
      JavaAttempt writer =
          new JavaAttempt(workers.chooseClient(random), transcript, attempt, concurrentTasks);
      boolean isCompleted = tryCompleteAttempt(writer, zombies);
      if (isCompleted) {
        // The outcome is known before another producer can depend on the attempt.
        workers.recordOutcome(attempt, Outcome.COMPLETED);
        transcript.completedAttempts.add(attempt);
        if (random.nextInt(4) != 0) {
          sendOutcome(writer::commit);
        }
        return attempt;
      }
      workers.recordOutcome(attempt, Outcome.FAILED);
      if (!zombies.contains(writer) && random.nextBoolean()) {
        sendOutcome(writer::abort);
      }
    }
  }

  private boolean tryCompleteAttempt(JavaAttempt writer, List<JavaAttempt> zombies)
      throws InterruptedException {
    try {
      for (int index = 0, count = 1 + random.nextInt(12); index < count; index++) {
        writer.appendRecord(createRecord(writer.getAttempt(), index));
        Thread.sleep(random.nextInt(3) * 30L);
      }
      if (!zombies.isEmpty()) {
        writer.flush();
        zombies.forEach(JavaWorkflow::resumeZombie);
        zombies.clear();
      }
      if (random.nextInt(5) < 2) {
        zombies.add(writer);
        return false;
      }
      writer.prepare();
      if (random.nextInt(10) == 0) {
        transcript.listings.add(
            new Transcript.Listing(
                writer.getAttempt(), System.nanoTime(), api.listWriters("state=prepared", stream)));
      }
      return random.nextInt(4) != 0;
    } catch (UnavailableException e) {
      return false;
    }
  }

  /** One record in 16 is large and incompressible. */
  private String createRecord(Attempt attempt, int sequence) {
    byte[] padding = new byte[random.nextInt(16) == 0 ? random.nextInt(MAX_RANDOM_BYTES) : 6];
    random.nextBytes(padding);
    return "%s #%d %s".formatted(attempt, sequence, Base64.getEncoder().encodeToString(padding));
  }

  /** An acknowledgement enters the transcript, where the checker finds it. */
  private static void resumeZombie(JavaAttempt zombie) {
    try {
      zombie.appendRecord(AuditCluster.createRefusedPayload());
      zombie.flush();
    } catch (EpochStreamException e) {
      assertThat(e).isInstanceOfAny(FencedException.class, UnavailableException.class);
    }
  }

  /** An outcome that cannot be sent is lost, and another client may have delivered it already. */
  static void sendOutcome(Runnable outcome) {
    try {
      outcome.run();
    } catch (EpochStreamException e) {
      if (!(e instanceof UnavailableException) && e.getCode() != ErrorCode.ALREADY_RESOLVED) {
        throw e;
      }
    }
  }
}
