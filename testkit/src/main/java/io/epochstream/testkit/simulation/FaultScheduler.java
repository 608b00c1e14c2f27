package io.epochstream.testkit.simulation;

import io.epochstream.replication.group.GroupStatus;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedNetwork;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Injects random, overlapping faults, and ends each after a random duration.
 *
 * <p>Each seed enables a different subset of the fault kinds, because a mix of all of them would
 * rarely repeat any one. The only restriction is the fault model: at most a minority of a shard's
 * replicas is between losing its state and recovering it, and a cluster is not founded with a
 * shared clock error.
 */
final class FaultScheduler {
  private static final long MIN_DURATION_NANOS = 10_000_000;
  private static final long MAX_DURATION_NANOS = 3_000_000_000L;
  private static final long MAX_CLOCK_STEP_MILLIS = Duration.ofDays(2).toMillis();

  private final SimulatedCluster cluster;
  private final @Nullable ExpiryWorkload expiry;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final List<String> hosts;
  private final List<FaultKind> enabledKinds = new ArrayList<>();
  private final Map<Integer, NodeStorage> backups = new HashMap<>();

  /** The actions that end the current faults. */
  private final List<Runnable> activeFaults = new ArrayList<>();

  private final long maxGapNanos;
  private boolean healed;

  FaultScheduler(SimulatedCluster cluster, ExpiryWorkload expiry) {
    this(cluster, expiry, List.of(FaultKind.values()));
  }

  /** Draws from {@code kinds}. Shared clock steps need {@code expiry}. */
  FaultScheduler(SimulatedCluster cluster, @Nullable ExpiryWorkload expiry, List<FaultKind> kinds) {
    this.expiry = expiry;
    this.cluster = cluster;
    scheduler = cluster.scheduler;
    random = scheduler.getRandom();
    hosts = cluster.getHosts();
    for (SimulatedNode node : cluster.nodes) {
      backups.put(node.getId(), node.getStorage().copy());
    }
    for (int i = random.nextInt(2, 12); i > 0; i--) {
      enabledKinds.add(scheduler.drawElement(kinds));
    }
    maxGapNanos = scheduler.drawLogUniform(200_000_000, 1_500_000_000);
  }

  /** Injects faults until {@link #healCluster}. */
  void scheduleFaults() {
    scheduler.schedule(
        random.nextLong(maxGapNanos),
        () -> {
          if (!healed) {
            injectFault(scheduler.drawElement(enabledKinds), drawTarget());
            SimulatedNode node = scheduler.drawElement(cluster.nodes);
            backups.put(node.getId(), node.getStorage().copy());
            scheduleFaults();
          }
        });
  }

  /** Ends all faults, and injects no more. */
  void healCluster() {
    cluster.trace.printEvent("healing all faults");
    healed = true;
    activeFaults.forEach(Runnable::run);
    activeFaults.clear();
  }

  /** Prefers leaders and recovering nodes, where faults are the most likely to expose a bug. */
  private SimulatedNode drawTarget() {
    GroupStatus.Role role =
        random.nextInt(4) == 0 ? GroupStatus.Role.RECOVERING : GroupStatus.Role.LEADER;
    List<SimulatedNode> preferred =
        cluster.nodes.stream().filter(node -> node.hasRole(role)).toList();
    return scheduler.drawElement(
        preferred.isEmpty() || random.nextBoolean() ? cluster.nodes : preferred);
  }

  private void injectFault(FaultKind kind, SimulatedNode node) {
    long durationNanos = scheduler.drawLogUniform(MIN_DURATION_NANOS, MAX_DURATION_NANOS);
    cluster.trace.printEvent(
        "FAULT " + kind + " on " + node.getHost() + " for " + durationNanos / 1_000_000 + " ms");
    Runnable undo = startFault(kind, node);
    if (undo != null) {
      cluster.trace.countEvent("fault: " + kind, 1);
      activeFaults.add(undo);
      scheduler.schedule(
          durationNanos,
          () -> {
            if (activeFaults.remove(undo)) {
              undo.run();
            }
          });
    }
  }

  /** Returns the action that ends the fault, or null if the fault model forbids it now. */
  private @Nullable Runnable startFault(FaultKind kind, SimulatedNode node) {
    SimulatedProcess process = node.getProcess();
    MemoryDisk disk = node.getStorage().disk();
    return switch (kind) {
      case KILL -> {
        node.kill();
        yield node::start;
      }
      case GRACEFUL_RESTART -> {
        node.shutDown();
        yield () -> {
          if (process.isAlive()) {
            node.kill();
          }
          node.start();
        };
      }
      case POWER_LOSS -> cutPower(node, List.of(node));
      case CLUSTER_POWER_LOSS -> cutPower(node, cluster.nodes);
      case OLD_DISK -> replaceStorage(node, drawOldStorage(node));
      case EMPTY_DISK -> replaceStorage(node, NodeStorage.createEmpty());
      case CORRUPT_DISK -> replaceStorage(node, node.getStorage().copyWithCorruptLog(random));
      case STALLED_DISK -> setTemporarily(process::setDiskStalled, true, false);
      case FULL_DISK -> setTemporarily(disk::setFreeBytes, 0L, MemoryDisk.DEFAULT_FREE_BYTES);
      case PAUSE -> setTemporarily(process::setPaused, true, false);
      case CPU_STARVATION ->
          setTemporarily(
              process::setCpuDelayNanos, scheduler.drawLogUniform(20_000_000, 400_000_000), 0L);
      case CLOCK_STEP -> setTemporarily(node::setClockOffsetMillis, drawClockOffsetMillis(), 0L);
      case SHARED_CLOCK_STEP -> stepSharedClock(node, /* restarts= */ false);
      case RESTART_WITH_WRONG_CLOCKS -> stepSharedClock(node, /* restarts= */ true);
      case PARTITION -> degradeLinks(findCrossingLinks(drawSide(node), true, true), 1, 0);
      case ONE_WAY_PARTITION -> {
        boolean outbound = random.nextBoolean();
        yield degradeLinks(findCrossingLinks(drawSide(node), outbound, !outbound), 1, 0);
      }
      case LINK_FAILURE -> {
        String peerHost =
            scheduler
                .drawElement(cluster.nodes.stream().filter(peer -> !peer.equals(node)).toList())
                .getHost();
        cluster.trace.printEvent("the fault affects the links with " + peerHost);
        yield degradeLinks(
            List.of(
                cluster.network.getLink(node.getHost(), peerHost),
                cluster.network.getLink(peerHost, node.getHost())),
            1,
            0);
      }
      case PACKET_LOSS ->
          degradeLinks(
              findCrossingLinks(List.of(node.getHost()), true, true), random.nextDouble(0.3), 0);
      case PACKET_DELAY ->
          degradeLinks(
              findCrossingLinks(List.of(node.getHost()), true, true),
              0,
              scheduler.drawLogUniform(5_000_000, 500_000_000));
      case CONNECTION_RESET -> {
        cluster.network.resetConnections(node.getHost(), random.nextDouble(0.2, 1));
        yield () -> {};
      }
    };
  }

  private static <T> Runnable setTemporarily(Consumer<T> setter, T faultyValue, T normalValue) {
    setter.accept(faultyValue);
    return () -> setter.accept(normalValue);
  }

  private long drawClockOffsetMillis() {
    return scheduler.drawLogUniform(10, MAX_CLOCK_STEP_MILLIS) * (random.nextBoolean() ? 1 : -1);
  }

  private @Nullable Runnable stepSharedClock(SimulatedNode target, boolean restarts) {
    if (expiry == null || !expiry.hasReachedAllShards()) {
      cluster.trace.printEvent("skipped, because a shard could be founded with wrong clocks");
      return null;
    }
    List<SimulatedNode> nodes =
        cluster.nodes.stream()
            .filter(node -> node.equals(target) || random.nextInt(3) > 0)
            .toList();
    Runnable undo =
        setTemporarily(
            offsetMillis -> {
              nodes.forEach(node -> node.setClockOffsetMillis(offsetMillis));
              expiry.setWorkerClockOffsetMillis(offsetMillis);
            },
            drawClockOffsetMillis(),
            0L);
    if (restarts) {
      for (SimulatedNode node : nodes) {
        node.kill();
        node.start();
      }
    }
    return undo;
  }

  private Runnable cutPower(SimulatedNode trigger, List<SimulatedNode> nodes) {
    Runnable powerLoss =
        () -> {
          cluster.trace.printEvent("the power fails");
          nodes.forEach(SimulatedNode::cutPower);
        };
    if (random.nextBoolean()) {
      powerLoss.run();
    } else {
      trigger.interruptNextSync(powerLoss);
    }
    return () -> {
      trigger.getStorage().disk().setSyncListener(() -> {});
      nodes.forEach(SimulatedNode::start);
    };
  }

  private NodeStorage drawOldStorage(SimulatedNode node) {
    NodeStorage old = backups.getOrDefault(node.getId(), NodeStorage.createEmpty());
    return switch (random.nextInt(6)) {
      case 0 -> old.copyWithStoreOf(node.getStorage());
      case 1 -> node.getStorage().copyWithStoreOf(old);
      default -> old.copy();
    };
  }

  private @Nullable Runnable replaceStorage(SimulatedNode node, NodeStorage replacement) {
    long otherLossCount =
        cluster.nodes.stream().filter(other -> !other.equals(node) && other.hasLostState()).count();
    if (otherLossCount >= cluster.settings.replicationFactor() / 2) {
      cluster.trace.printEvent("skipped, because a majority could lose its state");
      return null;
    }
    node.replaceStorage(replacement);
    return node::start;
  }

  private List<String> drawSide(SimulatedNode node) {
    return hosts.stream()
        .filter(host -> host.equals(node.getHost()) || random.nextInt(4) == 0)
        .toList();
  }

  private List<SimulatedNetwork.Link> findCrossingLinks(
      List<String> side, boolean outbound, boolean inbound) {
    cluster.trace.printEvent(
        "the fault affects the links "
            + (outbound && inbound ? "of " : outbound ? "from " : "to ")
            + side);
    List<SimulatedNetwork.Link> links = new ArrayList<>();
    for (String inside : side) {
      for (String outside : hosts) {
        if (outbound && !side.contains(outside)) {
          links.add(cluster.network.getLink(inside, outside));
        }
        if (inbound && !side.contains(outside)) {
          links.add(cluster.network.getLink(outside, inside));
        }
      }
    }
    return links;
  }

  private static Runnable degradeLinks(
      List<SimulatedNetwork.Link> links, double lossProbability, long extraDelayNanos) {
    links.forEach(link -> link.setConditions(lossProbability, extraDelayNanos));
    return () -> links.forEach(link -> link.setConditions(0, 0));
  }
}
