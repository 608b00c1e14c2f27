package io.epochstream.temporal;

import io.grpc.ClientInterceptor;
import io.grpc.Status;
import io.temporal.workflow.Workflow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** A worker process that sends itself a signal at the completion of a task with output. */
final class FaultyWorker {
  static final Duration TASK_TIMEOUT = Duration.ofSeconds(3);
  static final String COMPLETION_REFUSED = "completion refused";

  enum TaskKind {
    WORKFLOW,
    ACTIVITY
  }

  enum Fault {
    KILL_BEFORE_COMPLETION,
    KILL_AFTER_COMPLETION,
    PAUSE_BEFORE_COMPLETION
  }

  private FaultyWorker() {}

  /** The arguments are the Temporal target, cluster URL, task queue, task kind and fault. */
  public static void main(String[] arguments) throws IOException {
    var plugin =
        EpochStreamPlugin.builder(arguments[1]).resolverOptions(TestWorker.IDLE_RESOLVER).build();
    TestWorker worker =
        new TestWorker(
            arguments[0], plugin, arguments[2], createInterceptors(Fault.valueOf(arguments[4])));
    addScripts(worker, TaskKind.valueOf(arguments[3]), "faulty");
    worker.start();
    // The test process closes stdin when it exits.
    System.in.readAllBytes();
    System.exit(0);
  }

  static void addScripts(TestWorker worker, TaskKind kind, String record) {
    worker.addScript("activity", () -> EpochStream.write(record));
    worker.addScript("signal", () -> EpochStream.write("successor"));
    worker.addScript(
        "main",
        () -> {
          switch (kind) {
            case WORKFLOW -> EpochStream.write(record);
            case ACTIVITY -> TestWorker.runActivity("activity", TASK_TIMEOUT);
          }
          // Moves the stamp beyond the first pages of the reversed history.
          IntStream.range(0, 100).forEach(index -> Workflow.sideEffect(Integer.class, () -> index));
          Workflow.await(() -> false);
        });
  }

  static void sendSignal(String signal, long pid) {
    try {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().onExit().join();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static ClientInterceptor[] createInterceptors(Fault fault) {
    long pid = ProcessHandle.current().pid();
    AtomicBoolean signaled = new AtomicBoolean();
    return new ClientInterceptor[] {
      TestInterceptors.rewriteRequests(
          Object.class,
          request -> {
            if (isStamped(request)
                && fault != Fault.KILL_AFTER_COMPLETION
                && !signaled.getAndSet(true)) {
              sendSignal(fault == Fault.KILL_BEFORE_COMPLETION ? "KILL" : "STOP", pid);
            }
            return request;
          }),
      TestInterceptors.interceptReplies(
          (request, response) -> {
            if (isStamped(request) && fault == Fault.KILL_AFTER_COMPLETION) {
              sendSignal("KILL", pid);
            }
            return response;
          },
          (request, status) -> {
            if (isStamped(request) && status.getCode() == Status.Code.NOT_FOUND) {
              System.out.println(COMPLETION_REFUSED);
            }
          })
    };
  }

  private static boolean isStamped(Object request) {
    return String.valueOf(request).contains("epochstream1:");
  }
}
