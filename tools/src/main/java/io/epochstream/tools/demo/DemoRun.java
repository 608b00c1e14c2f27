package io.epochstream.tools.demo;

import com.google.common.primitives.Longs;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.cluster.ShardLeaders;
import io.epochstream.testkit.history.History;
import io.epochstream.testkit.history.HistoryEvent;
import io.epochstream.testkit.scenario.AgentScenario;
import io.epochstream.testkit.scenario.ScenarioResult;
import io.epochstream.testkit.scenario.ScenarioThread;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Plays the demo's scenes on a running cluster, beside background agents. Blocks its caller. */
final class DemoRun {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int BACKGROUND_AGENT_COUNT = 10;
  private static final long BACKGROUND_SEED = 1;

  /** The length of one pass through all scenes, in word gaps. */
  private static final int TOTAL_WORD_GAPS = 125;

  private static final int SCENE_PAUSE_WORD_GAPS = 3;
  private static final int KILL_DELAY_WORD_GAPS = 4;
  private static final long MIN_WORD_GAP_MS = 20;
  private static final long MAX_WORD_GAP_MS = 150;

  private final LocalCluster cluster;
  private final ScenarioThread thread;
  private final History history;
  private final DemoTerminal terminal;
  private final Duration duration;
  private final long wordGapMs;
  private int sceneCount;

  DemoRun(
      LocalCluster cluster,
      ScenarioThread thread,
      History history,
      DemoTerminal terminal,
      Duration duration) {
    this.cluster = cluster;
    this.thread = thread;
    this.history = history;
    this.terminal = terminal;
    this.duration = duration;
    wordGapMs =
        Longs.constrainToRange(
            duration.toMillis() / TOTAL_WORD_GAPS, MIN_WORD_GAP_MS, MAX_WORD_GAP_MS);
  }

  ScenarioResult playScenes(Duration visibilityLimit) throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    NodeProcess gateway =
        findOtherNode(
            ShardLeaders.findLeader(cluster, DemoAgent.STREAM).orElse(cluster.getNodes().get(0)));
    terminal.printLine("Follow the stream in a browser:");
    terminal.printLine("  " + gateway.getUrl() + "/#stream=" + DemoAgent.STREAM + "&field=t");
    terminal.printLine("or with curl -N:");
    terminal.printLine(
        "  " + gateway.getUrl() + "/v1/events?stream=" + DemoAgent.STREAM + "&view=provisional");
    terminal.printLine(
        BACKGROUND_AGENT_COUNT + " more agents run in the background, with random faults.");
    terminal.printLine("Each answer below starts with its epoch: [run, task, attempt].");

    DemoAgent agent =
        thread.awaitResult(
            TIMEOUT, result -> result.accept(new DemoAgent(thread, history, terminal, wordGapMs)));
    AgentScenario background =
        thread.awaitResult(
            TIMEOUT,
            result ->
                result.accept(
                    AgentScenario.start(
                        thread.getLoop(),
                        thread::createChannel,
                        history,
                        BACKGROUND_SEED,
                        BACKGROUND_AGENT_COUNT)));
    for (DemoScene scene : DemoScene.values()) {
      playScene(agent, scene, gateway);
      if (sceneCount == 1) {
        // The first scene is the warm-up, in which the nodes load their classes.
        thread
            .getLoop()
            .execute(
                () -> history.add(new HistoryEvent.VisibilityLimitSet(visibilityLimit.toNanos())));
      }
    }
    List<DemoScene> repeatedScenes =
        Arrays.stream(DemoScene.values()).filter(scene -> scene != DemoScene.NODE_KILL).toList();
    for (int i = 0; wordGapMs == MAX_WORD_GAP_MS && System.nanoTime() - deadlineNanos < 0; i++) {
      playScene(agent, repeatedScenes.get(i % repeatedScenes.size()), gateway);
    }

    printHeading("The workflow ends and closes its stream.");
    thread.<Boolean>awaitResult(
        TIMEOUT.multipliedBy(2), result -> agent.finish(TIMEOUT, () -> result.accept(true)));
    terminal.printHeading("Checking what all writers and readers saw against the engine's history");
    return thread.awaitResult(
        TIMEOUT.multipliedBy(4), result -> background.stop(TIMEOUT.toNanos(), result));
  }

  private void playScene(DemoAgent agent, DemoScene scene, NodeProcess gateway)
      throws IOException, InterruptedException {
    printHeading(scene.heading);
    Runnable nodeFault = scene == DemoScene.NODE_KILL ? createNodeKill(gateway) : () -> {};
    thread.<Boolean>awaitResult(
        TIMEOUT,
        result -> {
          agent.playScene(scene, () -> result.accept(true));
          thread
              .getLoop()
              .schedule(TimeUnit.MILLISECONDS.toNanos(KILL_DELAY_WORD_GAPS * wordGapMs), nodeFault);
        });
    Thread.sleep(SCENE_PAUSE_WORD_GAPS * wordGapMs);
  }

  /**
   * Returns an action that kills the stream's leader, or a follower if the leader serves the
   * printed URL.
   */
  private Runnable createNodeKill(NodeProcess gateway) throws IOException {
    Optional<NodeProcess> leader =
        ShardLeaders.findLeader(cluster, DemoAgent.STREAM).filter(node -> !node.equals(gateway));
    NodeProcess target = leader.orElse(findOtherNode(gateway));
    return () -> {
      target.getProcess().destroyForcibly();
      terminal.printNote(
          "kill -9 %d: node %d, %s"
              .formatted(
                  target.getProcess().pid(),
                  target.getInfo().id(),
                  leader.isPresent() ? "the stream's leader" : "a replica of the stream"));
    };
  }

  private NodeProcess findOtherNode(NodeProcess excluded) {
    return cluster.getNodes().stream()
        .filter(node -> !node.equals(excluded))
        .findFirst()
        .orElseThrow();
  }

  private void printHeading(String text) {
    terminal.printHeading(++sceneCount + ". " + text);
  }
}
