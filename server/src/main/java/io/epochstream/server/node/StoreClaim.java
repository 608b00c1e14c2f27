package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.server.backup.BackupStore;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FullDisk;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A starting node's check of its object store. */
final class StoreClaim {
  /** Has the cluster id and the URL of the last store that this node found to be its cluster's. */
  private static final String FILE_NAME = "object-store";

  private static final long TIMEOUT_SECONDS = 2;

  private StoreClaim() {}

  /**
   * Returns whether the cluster is known to have written to {@code url}, and throws if another one
   * owns it. A store that fails or is slow must not prevent a start, so each uploader repeats the
   * claim.
   */
  static boolean claimStore(String url, String clusterId, Disk disk) {
    boolean isUsed = Arrays.equals(disk.readFile(FILE_NAME), encodeContents(url, clusterId));
    ObjectStore objects = ObjectStoreUrl.parse(url).openStore(isUsed);
    String conflict =
        CompletableFuture.supplyAsync(
                () -> {
                  try (objects) {
                    return new BackupStore(objects, clusterId).tryClaimStore().orElse("");
                  }
                },
                task ->
                    new DefaultThreadFactory("object-store-owner", true).newThread(task).start())
            .exceptionally(failure -> null)
            .completeOnTimeout(null, TIMEOUT_SECONDS, TimeUnit.SECONDS)
            .join();
    if (conflict == null) {
      return isUsed;
    }
    checkState(conflict.isEmpty(), conflict);
    if (!isUsed) {
      recordStore(url, clusterId, disk);
    }
    return true;
  }

  private static byte[] encodeContents(String url, String clusterId) {
    return (clusterId + " " + url).getBytes(UTF_8);
  }

  /** From now on, an absent or empty directory at {@code url} counts as unavailable. */
  static void recordStore(String url, String clusterId, Disk disk) {
    try {
      disk.replaceFile(FILE_NAME, encodeContents(url, clusterId));
    } catch (UncheckedIOException e) {
      // On a full disk, the next start writes the file.
      if (!FullDisk.isCauseOf(e)) {
        throw e;
      }
    }
  }
}
