package io.epochstream.controller.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The format of a cluster id. Every node knows that id, so it also carries the two facts that a
 * restore must give to all nodes, including those that join later.
 *
 * <p>A founding draws a UUID. A restore yields {@code BASE.NONCE.RESTORE}, where {@code NONCE} is
 * random, and the other parts are those of {@link #getBaseId} and {@link #getRestoreId}.
 */
public final class ClusterIds {
  private static final char SEPARATOR = '.';
  private static final int RESTORED_PART_COUNT = 3;

  private ClusterIds() {}

  /** Returns the part that names the cluster in access tokens. */
  public static String getBaseId(String clusterId) {
    return splitId(clusterId).get(0);
  }

  /** Returns a random id of the latest restore that may have lost commits, or 0. */
  public static long getRestoreId(String clusterId) {
    List<String> parts = splitId(clusterId);
    return parts.size() == RESTORED_PART_COUNT ? HexFormat.fromHexDigitsToLong(parts.get(2)) : 0;
  }

  /**
   * Returns the base id after {@code plan}. A cluster at other addresses may run beside the
   * original, whose tokens it must refuse.
   */
  public static String deriveBaseId(RestorePlan plan) {
    String baseId = getBaseId(plan.sourceClusterId());
    return plan.addressChanges().isEmpty()
        ? baseId
        : UUID.nameUUIDFromBytes((baseId + plan.addressChanges()).getBytes(UTF_8)).toString();
  }

  /** A move keeps the restore id, because some shards may have yet to log that restore. */
  public static String createRestoredId(RestorePlan plan, RandomGenerator random) {
    long restoreId =
        switch (plan.kind()) {
          case BACKUP -> random.nextLong(1, Long.MAX_VALUE);
          case MOVE -> getRestoreId(plan.sourceClusterId());
        };
    return deriveBaseId(plan)
        + SEPARATOR
        + Long.toHexString(random.nextLong())
        + SEPARATOR
        + Long.toHexString(restoreId);
  }

  private static List<String> splitId(String clusterId) {
    return Splitter.on(SEPARATOR).splitToList(clusterId);
  }
}
