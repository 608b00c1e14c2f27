package io.epochstream.cli;

import com.google.common.base.Splitter;
import com.google.common.net.HostAndPort;
import io.epochstream.controller.metadata.ClusterIds;
import io.epochstream.controller.metadata.RestorePlan;
import io.epochstream.controller.metadata.RestorePlan.AddressChange;
import io.epochstream.protocol.NodeInfo;
import io.epochstream.server.node.RestoreRequest;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** Marks one data directory as part of a restore, which founds a cluster with a new id. */
@Command(
    name = "restore",
    description =
        "Mark an extracted backup or a volume snapshot of a stopped node. Run it on every node, with the same --address and --move. The marked nodes found a cluster with a new id when all have started.")
final class ClusterRestoreCommand implements Callable<Integer> {
  @Option(names = "--data-dir", description = "Directory with the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(
      names = "--address",
      split = ",",
      paramLabel = "OLD=NEW",
      converter = AddressChangeConverter.class,
      description = "A node's advertised HOST:PORT, and its replacement.")
  List<AddressChange> addressChanges = new ArrayList<>();

  @Option(
      names = "--lost-nodes",
      split = ",",
      paramLabel = "ID",
      description = "Members without a backup, for which the restore must not wait.")
  List<Integer> lostNodeIds = new ArrayList<>();

  @Option(
      names = "--move",
      description =
          "Declare that the cluster has not run since these files were written, and never will. Streams then stay open.")
  boolean isMove;

  static final class AddressChangeConverter implements ITypeConverter<AddressChange> {
    @Override
    public AddressChange convert(String value) {
      try {
        List<HostAndPort> addresses =
            Splitter.on('=').splitToStream(value).map(HostAndPort::fromString).toList();
        if (addresses.size() == 2
            && addresses.stream().allMatch(AddressChangeConverter::isComplete)) {
          return new AddressChange(addresses.get(0), addresses.get(1));
        }
      } catch (IllegalArgumentException e) {
        throw new TypeConversionException(describeSyntax(value) + ": " + e.getMessage());
      }
      throw new TypeConversionException(describeSyntax(value));
    }

    private static boolean isComplete(HostAndPort address) {
      return !address.getHost().isEmpty() && address.getPortOrDefault(0) > 0;
    }

    private static String describeSyntax(String value) {
      return "'" + value + "' is not HOST:PORT=HOST:PORT";
    }
  }

  @Override
  public Integer call() throws IOException {
    RestoreRequest request =
        RestoreRequest.markDirectory(
            dataDirectory,
            isMove ? RestorePlan.Kind.MOVE : RestorePlan.Kind.BACKUP,
            addressChanges,
            lostNodeIds);
    NodeInfo node = request.readNode(new FileDisk(dataDirectory));
    System.out.printf(
        "Marked %s as node %d. Start it with --advertise=%s --machine=%s; the cluster forms once all marked nodes run.%n",
        dataDirectory, node.id(), node.address(), node.machine());
    if (!isMove) {
      System.out.println(
          "Writes after the backup are lost, and deletes and trims after it are undone: repeat those. Open streams end with the reason 'data-lost'.");
    }
    if (!request.plan().addressChanges().isEmpty()) {
      System.out.printf(
          "The default token audience becomes epochstream:%s.%n",
          ClusterIds.deriveBaseId(request.plan()));
    }
    return 0;
  }
}
