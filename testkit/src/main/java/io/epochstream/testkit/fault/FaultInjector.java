package io.epochstream.testkit.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.NodeProcess;
import java.io.BufferedWriter;
import java.io.File;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Injects faults into the machines of a {@link LocalCluster} whose main class is {@link
 * FaultInjectingNode}. It affects only the cluster's own processes and files. Faults may overlap.
 * Thread-safe.
 */
public final class FaultInjector {
  private final LocalCluster cluster;
  private final List<Function<NodeProcess, NodeFaults>> activeFaults = new ArrayList<>();

  /** Counts, for each node, the faults that keep it suspended or stopped. */
  private final Multiset<NodeProcess> downNodes = HashMultiset.create();

  private final List<String> crashes = new ArrayList<>();

  /** An active fault. Closing it undoes the fault, without waiting for the recovery. */
  @FunctionalInterface
  public interface Fault extends AutoCloseable {
    @Override
    void close() throws IOException;
  }

  public FaultInjector(LocalCluster cluster) {
    this.cluster = cluster;
  }

  public List<String> getMachines() {
    return cluster.getNodes().stream().map(FaultInjector::getMachine).distinct().toList();
  }

  public List<NodeProcess> getNodesOf(Collection<String> machines) {
    return cluster.getNodes().stream().filter(node -> machines.contains(getMachine(node))).toList();
  }

  /** Returns a description of each exit of a node that no fault caused. */
  public synchronized List<String> getCrashes() {
    cluster.getNodes().forEach(this::detectCrash);
    return crashes.stream().distinct().toList();
  }

  public synchronized Fault pauseMachines(Collection<String> machines) throws IOException {
    List<NodeProcess> nodes = getNodesOf(machines);
    markDown(nodes);
    sendSignal("STOP", nodes);
    return () -> restoreNodes(nodes);
  }

  /**
   * Cuts the power. The processes are only suspended at first, so their sockets send no reset. At
   * the end they are killed, which loses their unsynced writes, and started again.
   */
  public Fault cutPower(Collection<String> machines, boolean erasesDisks) throws IOException {
    Fault pause = pauseMachines(machines);
    return () -> {
      for (NodeProcess node : getNodesOf(machines)) {
        node.kill();
        if (erasesDisks) {
          MoreFiles.deleteDirectoryContents(
              node.getDataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
      }
      pause.close();
    };
  }

  /** Stops the nodes of {@code machine} gracefully, and starts them again. */
  public void restartMachine(String machine) throws IOException {
    List<NodeProcess> nodes = getNodesOf(List.of(machine));
    markDown(nodes);
    nodes.forEach(NodeProcess::stop);
    restoreNodes(nodes);
  }

  /** Waits for the nodes of {@code machine}, which other faults may stop and start meanwhile. */
  public void waitUntilReady(String machine) {
    getNodesOf(List.of(machine))
        .forEach(node -> LocalCluster.waitUntilReady(node, () -> hasCrashed(node)));
  }

  private synchronized boolean hasCrashed(NodeProcess node) {
    return !downNodes.contains(node) && !node.isAlive();
  }

  public Fault slowDisks(Collection<String> machines, Duration syncDelay) {
    return addFault(machines, new NodeFaults(syncDelay.toNanos(), 0, Set.of(), Set.of()));
  }

  /** Blocks the shard loop of each node, while its other threads keep running. */
  public Fault blockShardLoops(Collection<String> machines) {
    return addFault(machines, NodeFaults.BLOCKED_SHARD_LOOP);
  }

  public Fault stepClocks(Collection<String> machines, long offsetMs) {
    return addFault(machines, new NodeFaults(0, offsetMs, Set.of(), Set.of()));
  }

  /**
   * Drops what each of {@code machines} sends to any other machine, and optionally what it
   * receives.
   */
  public Fault partitionMachines(Collection<String> machines, boolean dropsInbound) {
    BiPredicate<NodeProcess, NodeProcess> isBlocked =
        (source, destination) ->
            !getMachine(source).equals(getMachine(destination))
                && (machines.contains(getMachine(source))
                    || (dropsInbound && machines.contains(getMachine(destination))));
    return addFault(
        node ->
            new NodeFaults(
                0,
                0,
                findAddresses(peer -> isBlocked.test(node, peer)),
                findAddresses(peer -> isBlocked.test(peer, node))));
  }

  /** Returns whether {@link #evictPageCache} works here. It needs GNU {@code dd}. */
  public boolean canEvictPageCache() {
    try {
      return evictFile(cluster.getNodes().get(0).getLogFile().toFile());
    } catch (IOException e) {
      return false;
    }
  }

  /** Evicts the clean pages of all nodes' data files from the page cache. */
  public void evictPageCache() throws IOException {
    for (NodeProcess node : cluster.getNodes()) {
      for (File file :
          com.google.common.io.Files.fileTraverser()
              .breadthFirst(node.getDataDirectory().toFile())) {
        if (file.isFile() && !evictFile(file) && file.exists()) {
          throw new IOException("cannot evict " + file + " from the page cache");
        }
      }
    }
  }

  private static boolean evictFile(File file) throws IOException {
    return runCommand(List.of("dd", "if=" + file, "iflag=nocache", "count=0"));
  }

  private synchronized void markDown(List<NodeProcess> nodes) {
    nodes.forEach(this::detectCrash);
    downNodes.addAll(nodes);
  }

  private void detectCrash(NodeProcess node) {
    if (!node.isAlive() && !downNodes.contains(node)) {
      crashes.add(
          "node %d exited with code %d; see %s"
              .formatted(node.getInfo().id(), node.getProcess().exitValue(), node.getLogFile()));
    }
  }

  private synchronized void restoreNodes(List<NodeProcess> nodes) throws IOException {
    nodes.forEach(downNodes::remove);
    List<NodeProcess> restored = nodes.stream().filter(node -> !downNodes.contains(node)).toList();
    sendSignal("CONT", restored);
    restored.stream().filter(node -> !node.isAlive()).forEach(NodeProcess::start);
    publishFaults();
  }

  private Fault addFault(Collection<String> machines, NodeFaults faults) {
    return addFault(node -> machines.contains(getMachine(node)) ? faults : NodeFaults.NONE);
  }

  private synchronized Fault addFault(Function<NodeProcess, NodeFaults> fault) {
    activeFaults.add(fault);
    publishFaults();
    return () -> {
      synchronized (this) {
        activeFaults.remove(fault);
        publishFaults();
      }
    };
  }

  private void publishFaults() {
    for (NodeProcess node : cluster.getNodes()) {
      NodeFaults faults =
          activeFaults.stream()
              .map(fault -> fault.apply(node))
              .reduce(NodeFaults.NONE, NodeFaults::combineWith);
      try {
        BufferedWriter input = node.getProcess().outputWriter(UTF_8);
        input.write(FaultInjectingNode.MAPPER.valueToTree(faults) + "\n");
        input.flush();
      } catch (IOException e) {
        // The process has exited. It gets the faults when it is started again.
        detectCrash(node);
      }
    }
  }

  private Set<String> findAddresses(Predicate<NodeProcess> filter) {
    return cluster.getNodes().stream()
        .filter(filter)
        .map(node -> node.getInfo().address().toString())
        .collect(Collectors.toSet());
  }

  private static String getMachine(NodeProcess node) {
    return node.getInfo().machine();
  }

  /** Uses the shell's built-in {@code kill}, because the JDK can only terminate a process. */
  private static void sendSignal(String signal, List<NodeProcess> nodes) throws IOException {
    String pids =
        nodes.stream()
            .filter(NodeProcess::isAlive)
            .map(node -> " " + node.getProcess().pid())
            .collect(Collectors.joining());
    if (!pids.isEmpty() && !runCommand(List.of("sh", "-c", "kill -s " + signal + pids))) {
      throw new IOException("cannot send SIG" + signal + " to the processes" + pids);
    }
  }

  private static boolean runCommand(List<String> command) throws IOException {
    return new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start()
            .onExit()
            .join()
            .exitValue()
        == 0;
  }
}
