package io.epochstream.temporal;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall;
import io.grpc.ForwardingClientCallListener;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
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
            arguments[0],
            plugin,
            arguments[2],
            new FaultInterceptor(Fault.valueOf(arguments[4]), new AtomicBoolean()));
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

  private record FaultInterceptor(Fault fault, AtomicBoolean signaled)
      implements ClientInterceptor {
    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(
        MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
      return new ForwardingClientCall.SimpleForwardingClientCall<>(next.newCall(method, options)) {
        private volatile boolean stamped;

        @Override
        public void sendMessage(Q request) {
          stamped =
              method.getFullMethodName().endsWith("TaskCompleted")
                  && request.toString().contains("epochstream1:");
          if (stamped && fault != Fault.KILL_AFTER_COMPLETION && !signaled.getAndSet(true)) {
            sendSignal(
                fault == Fault.KILL_BEFORE_COMPLETION ? "KILL" : "STOP",
                ProcessHandle.current().pid());
          }
          super.sendMessage(request);
        }

        @Override
        public void start(Listener<R> listener, Metadata headers) {
          super.start(
              new ForwardingClientCallListener.SimpleForwardingClientCallListener<R>(listener) {
                @Override
                public void onMessage(R response) {
                  if (stamped && fault == Fault.KILL_AFTER_COMPLETION) {
                    sendSignal("KILL", ProcessHandle.current().pid());
                  }
                  super.onMessage(response);
                }

                @Override
                public void onClose(Status status, Metadata trailers) {
                  super.onClose(status, trailers);
                  if (stamped && status.getCode() == Status.Code.NOT_FOUND) {
                    System.out.println(COMPLETION_REFUSED);
                  }
                }
              },
              headers);
        }
      };
    }
  }
}
