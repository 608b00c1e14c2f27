package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;

/**
 * The node that a log or a store belongs to. Each of their files carries the owner's
 * <em>stamp</em>, so that a file of another node or cluster is never read as this node's.
 *
 * @param previousStamp a stamp that is also accepted, and is replaced when its file is opened
 */
public record StorageOwner(long stamp, long previousStamp) {
  /** The stamp of every file that release 0.1.0 wrote. */
  public static final long NO_STAMP = 0;

  public static StorageOwner of(String clusterId, int nodeId) {
    long stamp = Hashing.sha256().hashString(clusterId + "/" + nodeId, UTF_8).asLong();
    return new StorageOwner(stamp, stamp);
  }

  public boolean acceptsStamp(long storedStamp) {
    return storedStamp == stamp || storedStamp == previousStamp;
  }

  /** Throws {@link ForeignStampException} if {@code partName} has another owner's stamp. */
  public void checkStamp(String partName, long storedStamp) {
    if (!acceptsStamp(storedStamp)) {
      throw new ForeignStampException(partName);
    }
  }

  /** A file has a stamp that its owner does not accept. */
  public static final class ForeignStampException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    private ForeignStampException(String partName) {
      super(
          partName
              + " was not written by the cluster and node that node.json names. Restore the whole data directory from one backup of this node, or start the node with an empty --data-dir and --join");
    }
  }
}
