package io.epochstream.controller.network;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.Network;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * The clusters that the nodes of a {@code --join} list belong to.
 *
 * @param addressesByClusterId the nodes that belong to a cluster
 * @param unreachableAddresses the nodes that did not answer, and so may belong to one
 */
public record SeedQueryResult(
    SortedMap<String, List<HostAndPort>> addressesByClusterId,
    List<HostAndPort> unreachableAddresses) {
  /** Asks all {@code addresses} at once, and passes the result to {@code callback} on the loop. */
  public static void querySeeds(
      EventLoop loop,
      Network network,
      List<HostAndPort> addresses,
      Consumer<SeedQueryResult> callback) {
    SeedQueryResult queryResult = new SeedQueryResult(new TreeMap<>(), new ArrayList<>());
    if (addresses.isEmpty()) {
      callback.accept(queryResult);
    }
    List<HostAndPort> pendingAddresses = new ArrayList<>(addresses);
    ControlClient client = new ControlClient(loop, network, "");
    for (HostAndPort address : addresses) {
      client.sendRequest(
          address,
          new ControlMessage.Identify(),
          reply -> {
            queryResult.addReply(address, reply);
            pendingAddresses.remove(address);
            if (pendingAddresses.isEmpty()) {
              callback.accept(queryResult);
            }
          });
    }
  }

  /** Returns whether every node has answered that it belongs to no cluster. */
  public boolean permitsFounding() {
    return addressesByClusterId.isEmpty() && unreachableAddresses.isEmpty();
  }

  public String describeUnreachableSeeds() {
    return unreachableAddresses
        + " did not answer, and may belong to an existing cluster; start those nodes, or remove them from --join";
  }

  private void addReply(HostAndPort address, ControlMessage reply) {
    if (!(reply instanceof ControlMessage.Identified identified)) {
      unreachableAddresses.add(address);
    } else if (!identified.clusterId().isEmpty()) {
      addressesByClusterId
          .computeIfAbsent(identified.clusterId(), unused -> new ArrayList<>())
          .add(address);
    }
  }
}
