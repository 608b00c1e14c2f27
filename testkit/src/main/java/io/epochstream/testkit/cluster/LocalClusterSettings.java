package io.epochstream.testkit.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.server.node.ChildNode;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntFunction;

/**
 * The shape of a {@link LocalCluster}.
 *
 * @param gatewayCount how many of the nodes, from the last, start drained and so hold no replica
 * @param firstPort the port of node 1, which the other nodes follow; 0 selects free ports
 * @param mainClass a class that accepts the options of the {@code server} command
 * @param commandPrefix maps a machine's index, from 0, to the words that precede {@code java}
 */
public record LocalClusterSettings(
    Path dataDirectory,
    int nodeCount,
    int machineCount,
    int gatewayCount,
    int replicationFactor,
    int firstPort,
    String mainClass,
    IntFunction<List<String>> commandPrefix,
    List<String> jvmOptions,
    List<String> serverOptions) {
  /** Returns the settings for three nodes on three machines, on free ports. */
  public static LocalClusterSettings of(Path dataDirectory) {
    return new LocalClusterSettings(
        dataDirectory.toAbsolutePath().normalize(),
        3,
        3,
        0,
        3,
        0,
        ChildNode.class.getName(),
        machineIndex -> List.of(),
        List.of(),
        List.of());
  }

  public LocalClusterSettings withTopology(int nodeCount, int machineCount, int replicationFactor) {
    checkArgument(
        machineCount >= 1 && machineCount <= nodeCount,
        "the machine count is %s, but must be between 1 and the node count, %s",
        machineCount,
        nodeCount);
    return new LocalClusterSettings(
        dataDirectory,
        nodeCount,
        machineCount,
        gatewayCount,
        replicationFactor,
        firstPort,
        mainClass,
        commandPrefix,
        jvmOptions,
        serverOptions);
  }

  public LocalClusterSettings withGatewayCount(int gatewayCount) {
    checkArgument(
        gatewayCount >= 0 && gatewayCount <= nodeCount - machineCount,
        "gatewayCount %s must leave each of %s machines one of the %s nodes",
        gatewayCount,
        machineCount,
        nodeCount);
    return new LocalClusterSettings(
        dataDirectory,
        nodeCount,
        machineCount,
        gatewayCount,
        replicationFactor,
        firstPort,
        mainClass,
        commandPrefix,
        jvmOptions,
        serverOptions);
  }

  public LocalClusterSettings withFirstPort(int firstPort) {
    return new LocalClusterSettings(
        dataDirectory,
        nodeCount,
        machineCount,
        gatewayCount,
        replicationFactor,
        firstPort,
        mainClass,
        commandPrefix,
        jvmOptions,
        serverOptions);
  }

  public LocalClusterSettings withLauncher(
      String mainClass, IntFunction<List<String>> commandPrefix) {
    return new LocalClusterSettings(
        dataDirectory,
        nodeCount,
        machineCount,
        gatewayCount,
        replicationFactor,
        firstPort,
        mainClass,
        commandPrefix,
        jvmOptions,
        serverOptions);
  }

  public LocalClusterSettings withOptions(List<String> jvmOptions, List<String> serverOptions) {
    return new LocalClusterSettings(
        dataDirectory,
        nodeCount,
        machineCount,
        gatewayCount,
        replicationFactor,
        firstPort,
        mainClass,
        commandPrefix,
        jvmOptions,
        serverOptions);
  }
}
