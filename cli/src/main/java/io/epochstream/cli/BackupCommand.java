package io.epochstream.cli;

import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.backup.BackupVerifier;
import io.epochstream.server.backup.ConcurrentTasks;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The commands that read a continuous backup. */
@Command(
    name = "backup",
    description = "Inspect a continuous backup.",
    subcommands = BackupCommand.Verify.class)
final class BackupCommand {
  private BackupCommand() {}

  /** Reads all objects of a backup. */
  @Command(
      name = "verify",
      description =
          "Read every object of a backup. Exit with 0 only if it is complete and every checksum holds.")
  static final class Verify implements Callable<Integer> {
    @Mixin OutputOptions output = new OutputOptions();

    @Parameters(paramLabel = "URL", description = "The value of the nodes' --object-store.")
    String url = "";

    @Override
    public Integer call() {
      ExecutorService threads = Executors.newFixedThreadPool(ConcurrentTasks.computeThreadCount());
      try (ObjectStore objects = ObjectStoreUrl.parse(url).openStore()) {
        BackupVerifier.Report report =
            new BackupVerifier(BackupStore.openExisting(objects), threads).verifyBackup();
        output.printResult(report, describeReport(report));
        if (!output.json) {
          report.problems().forEach(problem -> output.printResult(problem, "  " + problem));
        }
        return report.problems().isEmpty() ? 0 : 1;
      } finally {
        threads.shutdownNow();
      }
    }

    private static String describeReport(BackupVerifier.Report report) {
      String summary =
          report.problems().isEmpty()
              ? "is complete as of %s: %d shards in %d objects with %d bytes."
                  .formatted(
                      Instant.ofEpochMilli(report.timeMs()),
                      report.shardCount(),
                      report.objectCount(),
                      report.storedBytes())
              : "is incomplete or damaged:";
      return "The backup of cluster %s %s".formatted(report.clusterId(), summary);
    }
  }
}
