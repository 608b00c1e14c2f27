package io.epochstream.controller.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import io.epochstream.protocol.Feature;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The format of a cluster id. Every node knows that id, so it also carries the facts that a restore
 * must give to all nodes, including those that join later.
 *
 * <p>A founding draws a UUID. A restore yields {@code BASE.NONCE.RESTORE}, where {@code NONCE} is
 * random, and the other parts are those of {@link #getBaseId} and {@link #getRestoreId}. After a
 * move, {@code NONCE} may continue with {@code _} and {@link #getFeedId}, with {@code _} for each
 * dot.
 */
public final class ClusterIds {
  private static final char SEPARATOR = '.';
  private static final char NONCE_SEPARATOR = '_';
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

  /** Returns the id that feed cursors depend on: the cluster's before any moves that kept them. */
  public static String getFeedId(String clusterId) {
    List<String> parts = splitId(clusterId);
    int index = parts.size() == RESTORED_PART_COUNT ? parts.get(1).indexOf(NONCE_SEPARATOR) : -1;
    return index < 0
        ? clusterId
        : parts.get(1).substring(index + 1).replace(NONCE_SEPARATOR, SEPARATOR);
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
  public static String createRestoredId(
      RestorePlan plan, int featureLevel, RandomGenerator random) {
    long restoreId =
        switch (plan.kind()) {
          case BACKUP -> random.nextLong(1, Long.MAX_VALUE);
          case MOVE -> getRestoreId(plan.sourceClusterId());
        };
    String feedSuffix =
        plan.kind() == RestorePlan.Kind.MOVE && Feature.MOVED_FEED_CURSORS.isEnabledAt(featureLevel)
            ? NONCE_SEPARATOR
                + getFeedId(plan.sourceClusterId()).replace(SEPARATOR, NONCE_SEPARATOR)
            : "";
    return deriveBaseId(plan)
        + SEPARATOR
        + Long.toHexString(random.nextLong())
        + feedSuffix
        + SEPARATOR
        + Long.toHexString(restoreId);
  }

  private static List<String> splitId(String clusterId) {
    return Splitter.on(SEPARATOR).splitToList(clusterId);
  }
}
