package io.epochstream.bench.measure;

import io.epochstream.bench.backend.SilentChannel;
import io.epochstream.bench.workload.WorkloadOverrides;
import io.epochstream.bench.workload.WorkloadParser;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.testkit.engine.AttemptFault;
import io.epochstream.testkit.engine.AttemptSchedule;
import io.epochstream.testkit.engine.AttemptScript;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.StepProfile;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Runs attempts against a store that never answers. */
public final class AttemptSchedules {
  private AttemptSchedules() {}

  /** Returns a recorder whose measured period starts now. */
  public static Recorder createRecorder() {
    Recorder recorder = new Recorder();
    recorder.setTimeline(
        new Timeline(
            WorkloadParser.parseFile(
                Path.of("src/test/resources/small.toml"),
                new WorkloadOverrides(null, 0.0, 1000.0, 1)),
            System.nanoTime()));
    return recorder;
  }

  /**
   * Returns the schedule of an attempt with two records, once its completion or withdrawal is due.
   */
  public static AttemptSchedule scheduleAttempt(AttemptFault fault) {
    CompletableFuture<AttemptSchedule> due = new CompletableFuture<>();
    EngineListener listener =
        new EngineListener() {
          @Override
          public void onCompletionDue(AttemptSchedule attempt) {
            due.complete(attempt);
          }

          @Override
          public void onWithdrawalDue(AttemptSchedule attempt) {
            due.complete(attempt);
          }
        };
    try (NettyEventLoop loop = new NettyEventLoop("test", due::completeExceptionally)) {
      loop.execute(
          () -> {
            WorkflowEngine engine =
                new WorkflowEngine(
                    loop,
                    SilentChannel::new,
                    new EngineOptions(1, 1, 60_000, 60_000, 0, FaultRates.NONE),
                    History.create(loop::nanoTime),
                    listener);
            StepProfile profile = StepProfile.ofFixed(2, 1, (writer, sequence) -> new byte[0]);
            engine.runScript(
                engine.startWorkflow("stream"),
                List.of(new AttemptScript(profile, fault, 0.9)),
                loop.nanoTime());
          });
      return due.join();
    }
  }
}
