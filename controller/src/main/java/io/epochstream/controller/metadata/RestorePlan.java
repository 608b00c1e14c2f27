package io.epochstream.controller.metadata;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstream.protocol.NodeInfo;
import java.util.Comparator;
import java.util.List;

/**
 * The options of a restore that must be equal on all nodes.
 *
 * @param sourceClusterId the cluster that wrote the data directories
 * @param addressChanges stored in a canonical order, and without the unchanged addresses
 */
public record RestorePlan(String sourceClusterId, Kind kind, List<AddressChange> addressChanges) {
  /** What the operator knows about the data. */
  public enum Kind {
    /** The source cluster may have continued after the copy was taken. */
    BACKUP,
    /** The directories hold the final state of the source cluster, so no commit is lost. */
    MOVE
  }

  /** A node's advertised address in the source cluster and in the restored one. */
  public record AddressChange(HostAndPort oldAddress, HostAndPort newAddress) {
    @Override
    public String toString() {
      return oldAddress + "=" + newAddress;
    }
  }

  public RestorePlan {
    addressChanges =
        addressChanges.stream()
            .filter(change -> !change.oldAddress().equals(change.newAddress()))
            .sorted(Comparator.comparing(AddressChange::toString))
            .toList();
  }

  /** Returns {@code node}, a node of the source cluster, with its new address. */
  public NodeInfo relocateNode(NodeInfo node) {
    return addressChanges.stream()
        .filter(change -> change.oldAddress().equals(node.address()))
        .findFirst()
        .map(change -> new NodeInfo(node.id(), change.newAddress(), node.machine(), node.zone()))
        .orElse(node);
  }

  /**
   * Returns the records of {@code map} with the new addresses. Throws {@link
   * IllegalArgumentException} if two nodes would get one address.
   */
  public List<MetadataRecord> relocateRecords(ClusterMap map) {
    List<HostAndPort> newAddresses =
        map.getNodes().stream().map(node -> relocateNode(node.info()).address()).toList();
    // Under an earlier release, one address can already have two ids.
    checkArgument(
        newAddresses.stream().distinct().count()
            == map.getNodes().stream().map(node -> node.info().address()).distinct().count(),
        "--address would give two current or removed nodes the same address: %s",
        newAddresses);
    return map.listRecords().stream()
        .map(record -> record instanceof NodeRecord node ? relocateRecord(node) : record)
        .toList();
  }

  private NodeRecord relocateRecord(NodeRecord node) {
    NodeInfo relocated = relocateNode(node.info());
    return relocated.equals(node.info())
        ? node
        : node.withInfo(node.version().createOfflineSuccessor(), relocated);
  }

  /** Describes the plan in the terms of the command. */
  @Override
  public String toString() {
    return "data of cluster %s with --address %s%s"
        .formatted(sourceClusterId, addressChanges, kind == Kind.MOVE ? " and --move" : "");
  }
}
