package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochstream.server.backup.ConcurrentTasks;
import io.epochstream.server.backup.RestorePlanner;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that the commands which found a cluster from a backup share. */
public final class RestoreOptions {
  @Option(
      names = "--until",
      paramLabel = "TIME",
      description =
          "Restore the state at this time, such as 2027-01-31T12:00:00Z or milliseconds since 1970. Default: the latest.")
  @Nullable String until;

  @Option(
      names = "--no-verify",
      description =
          "Only list the objects that the restore needs, instead of reading them first. An altered one then keeps its shard down.")
  boolean skipsVerification;

  /** Throws if an option is given without {@code urlOption}, whose value is {@code url}. */
  public void checkValues(String urlOption, @Nullable String url) {
    checkArgument(url != null || until == null, "--until needs %s", urlOption);
    checkArgument(url != null || !skipsVerification, "--no-verify needs %s", urlOption);
    var unused = parseUntilMs();
  }

  private long parseUntilMs() {
    try {
      return until == null
          ? Long.MAX_VALUE
          : until.matches("\\d{1,15}")
              ? Long.parseLong(until)
              : OffsetDateTime.parse(until).toInstant().toEpochMilli();
    } catch (DateTimeParseException | ArithmeticException e) {
      throw new IllegalArgumentException(
          "--until is %s, but must be a time such as 2027-01-31T12:00:00Z, or milliseconds since 1970"
              .formatted(until),
          e);
    }
  }

  /** Calls {@link RestorePlanner#planRestore}, and prints the restore's effects. */
  public RestoredState planRestore(String url) {
    ExecutorService threads = Executors.newFixedThreadPool(ConcurrentTasks.computeThreadCount());
    try (ObjectStore objects = ObjectStoreUrl.parse(url).openStore()) {
      RestorePlanner.Plan plan =
          RestorePlanner.planRestore(
              objects,
              url,
              previousUrl -> ObjectStoreUrl.parse(previousUrl).openStore(),
              parseUntilMs(),
              /* readsObjects= */ !skipsVerification,
              threads);
      System.out.printf(
          "Restoring %d shards of cluster %s, as of %s or later. Streams that were open end with data-lost, and later deletes and trims may be undone. The workflow engine must not be older than %s.%n",
          plan.sources().size(),
          plan.clusterId(),
          Instant.ofEpochMilli(plan.timeMs()),
          Instant.ofEpochMilli(plan.latestTimeMs()));
      if (until != null && plan.timeMs() < parseUntilMs()) {
        System.err.println(
            "warning: the backup of at least one shard ends before --until " + until);
      }
      plan.warnings().forEach(warning -> System.err.println("warning: " + warning));
      return new RestoredState(plan.sources(), plan.highestNameLimit());
    } finally {
      threads.shutdownNow();
    }
  }
}
