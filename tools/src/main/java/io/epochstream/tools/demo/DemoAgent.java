package io.epochstream.tools.demo;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Response;
import io.epochstream.resolver.ResolverOptions;
import io.epochstream.runtime.EventLoop;
import io.epochstream.testkit.engine.EngineListener;
import io.epochstream.testkit.engine.EngineOptions;
import io.epochstream.testkit.engine.FaultRates;
import io.epochstream.testkit.engine.Sampler;
import io.epochstream.testkit.engine.Workflow;
import io.epochstream.testkit.engine.WorkflowEngine;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.scenario.RecordedReader;
import io.epochstream.testkit.scenario.ScenarioThread;
import java.time.Duration;

/**
 * The workflow whose stream the demo shows, with its provisional reader. Use it on the scenario's
 * loop.
 */
final class DemoAgent implements EngineListener {
  static final String STREAM = "chat/demo";

  private static final int WORKER_COUNT = 3;
  private static final int TASK_TIMEOUT_WORD_GAPS = 6;
  private static final int ZOMBIE_PAUSE_WORD_GAPS = 18;

  private final EventLoop loop;
  private final DemoTerminal terminal;
  private final long wordGapMs;
  private final WorkflowEngine engine;
  private final Workflow workflow;
  private final ClusterChannel readerChannel;
  private final RecordedReader reader;
  private boolean deliveryPending;
  private boolean refusalPending;
  private Runnable onSceneEnd = () -> {};

  DemoAgent(ScenarioThread thread, History history, DemoTerminal terminal, long wordGapMs) {
    this.terminal = terminal;
    this.wordGapMs = wordGapMs;
    loop = thread.getLoop();
    long taskTimeoutMs = TASK_TIMEOUT_WORD_GAPS * wordGapMs;
    FaultRates faults =
        new FaultRates(
            0, 0, 0, Sampler.ofConstant((double) ZOMBIE_PAUSE_WORD_GAPS * wordGapMs), 0, 0, 0);
    ResolverOptions resolver =
        ResolverOptions.DEFAULT
            .withIdleThreshold(Duration.ofMillis(taskTimeoutMs))
            .withPollInterval(Duration.ofMillis(100));
    EngineOptions options =
        new EngineOptions(
            0, WORKER_COUNT, taskTimeoutMs, wordGapMs, Long.MAX_VALUE, faults, resolver);
    engine = new WorkflowEngine(loop, thread::createChannel, options, history, this);
    workflow = engine.startWorkflow(STREAM);
    readerChannel = thread.createChannel();
    reader =
        new RecordedReader(
            loop,
            new TailHub(loop, readerChannel),
            history,
            STREAM,
            TailView.PROVISIONAL,
            TailPosition.START,
            this::onEvent);
  }

  /**
   * Runs {@code onEnd} once the reader has the committed answer, and the scene's zombie has been
   * refused.
   */
  void playScene(DemoScene scene, Runnable onEnd) {
    onSceneEnd = onEnd;
    deliveryPending = true;
    refusalPending = scene == DemoScene.ZOMBIE;
    engine.runScript(workflow, scene.createScripts((double) wordGapMs), loop.nanoTime());
  }

  /** Closes the stream, waits for the end marker, reads the stream back and closes all clients. */
  void finish(Duration timeout, Runnable onEnd) {
    onSceneEnd =
        () ->
            engine.readBack(
                timeout.toNanos(),
                () -> {
                  reader.finish();
                  readerChannel.close();
                  engine.close();
                  onEnd.run();
                });
    engine.closeWorkflow(workflow, loop.nanoTime());
  }

  private void onEvent(TailEvent event) {
    terminal.showEvent(event);
    if (event instanceof TailEvent.Commit
        || event instanceof TailEvent.Records
        || event instanceof TailEvent.End) {
      deliveryPending = !reader.isComplete();
      endSceneIfDone();
    }
  }

  @Override
  public void onWriteRefused(AttemptId attempt, Response.Refused refusal) {
    terminal.printNote(
        "a write of attempt %s was refused: %s".formatted(attempt.epoch(), refusal.code()));
    if (refusalPending) {
      refusalPending = false;
      endSceneIfDone();
    }
  }

  private void endSceneIfDone() {
    if (!deliveryPending && !refusalPending) {
      onSceneEnd.run();
    }
  }
}
