package io.epochstream.server.migration;

import io.epochstream.storage.Disk;

/**
 * Release 0.3.0 wrote this file when another history of the cluster had stopped the node. Both
 * histories have the same ids, so such a node starts no replica and talks to no peer.
 */
public final class StoppedHistoryFile {
  static final String FILE_NAME = "history.stopped";
  public static final String PROBLEM =
      "another history of the cluster has stopped this node. To join that history, start the node with an empty data directory. To keep this one, run 'epochstream cluster restore' on all its nodes";

  private StoppedHistoryFile() {}

  public static boolean existsOn(Disk disk) {
    return disk.listFiles().contains(FILE_NAME);
  }

  /** A restore selects the directory's history. Blocks. */
  public static void deleteFrom(Disk disk) {
    disk.deleteFileIfExists(FILE_NAME);
    disk.deleteFileIfExists("history.resumed");
  }
}
