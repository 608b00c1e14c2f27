package io.epochstream.cli;

import com.google.common.base.CharMatcher;
import io.epochstream.server.node.DirectorySalvage;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Rebuilds one damaged data directory from its intact parts. */
@Command(
    name = "salvage",
    description =
        "Rebuild a stopped node's damaged log and store from their intact parts, when no peer has a complete copy. The damaged files are kept.")
final class ClusterSalvageCommand implements Callable<Integer> {
  @Option(names = "--data-dir", description = "Directory with the node's data.")
  Path dataDirectory = Path.of("epochstream-data");

  @Option(
      names = "--peer-dir",
      description =
          "Data directory of another stopped node, or a copy of it, whose log fills the gaps in this one. Repeatable.")
  List<Path> peerDirectories = new ArrayList<>();

  @Option(
      names = "--keep-damaged-shards",
      description =
          "Keep a shard that has lost stored records, if no peer has an intact copy of it.")
  boolean keepsDamagedShards;

  @Option(
      names = "--accept-data-loss",
      description = "Install the result. Without this option, only report it.")
  boolean acceptsDataLoss;

  @Override
  public Integer call() throws IOException {
    DirectorySalvage.salvageDirectory(
        new DirectorySalvage.Request(
            dataDirectory, peerDirectories, keepsDamagedShards, acceptsDataLoss),
        line -> System.out.println(CharMatcher.javaIsoControl().replaceFrom(line, '?')));
    System.out.println(
        acceptsDataLoss
            ? "Installed. Salvage every damaged node before starting any of them."
            : "Nothing was changed. Repeat with --accept-data-loss to install this result.");
    return 0;
  }
}
