package io.epochstream.server.node;

import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.Enlistment;
import io.epochstream.protocol.MalformedDataException;
import io.epochstream.storage.Disk;

/** Keeps a node's {@link Enlistment} until the node has its identity. All methods block. */
public final class EnlistmentFile implements Enlistment {
  private static final String FILE_NAME = "cluster.enlisted";

  private final Disk disk;
  private final Runnable storeListener;
  private String clusterId;

  /** {@code storeListener} runs before each write. A damaged file counts as a missing one. */
  public EnlistmentFile(Disk disk, Runnable storeListener) {
    this.disk = disk;
    this.storeListener = storeListener;
    clusterId = readClusterId(disk);
  }

  static String readClusterId(Disk disk) {
    byte[] contents = disk.readFile(FILE_NAME);
    try {
      return contents == null ? "" : MetadataCodec.decodeValue(contents, String.class);
    } catch (MalformedDataException e) {
      return "";
    }
  }

  static void deleteFrom(Disk disk) {
    disk.deleteFileIfExists(FILE_NAME);
  }

  @Override
  public String getClusterId() {
    return clusterId;
  }

  @Override
  public void storeClusterId(String proposedId) {
    storeListener.run();
    disk.replaceFile(FILE_NAME, MetadataCodec.encodeValue(proposedId));
    clusterId = proposedId;
  }
}
