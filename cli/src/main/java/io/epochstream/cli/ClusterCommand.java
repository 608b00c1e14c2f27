package io.epochstream.cli;

import picocli.CommandLine.Command;

/** Administers the cluster. */
@Command(
    name = "cluster",
    description = "Create and administer a cluster.",
    subcommands = ClusterInitCommand.class)
final class ClusterCommand {}
