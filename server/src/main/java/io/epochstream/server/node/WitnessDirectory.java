package io.epochstream.server.node;

import static io.epochstream.server.option.OptionPaths.checkWritableDirectory;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.epochstream.storage.FileDisk;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.wal.LogWitness;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URLEncoder;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a node's {@link LogWitness}. There is one file for each advertised address. */
final class WitnessDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(WitnessDirectory.class);
  private static final Path SHARED_MEMORY = Path.of("/dev/shm");
  private static final Path OWN_PROCESS = Path.of("/proc/self");

  private WitnessDirectory() {}

  /**
   * Opens the witness in {@code directory}, or in shared memory if that is null. It names the
   * current cluster, so a declared restore ignores the position of the source cluster. Blocks.
   */
  static LogWitness openWitness(@Nullable Path directory, NodeIdentity identity) {
    if (directory != null) {
      checkWritableDirectory("--witness-dir", directory);
      return openFile(directory, identity);
    }
    try {
      return openFile(createPrivateDirectory(), identity);
    } catch (IOException | UncheckedIOException | UnsupportedOperationException e) {
      LOG.info("Set --witness-dir to detect a return to a volume snapshot: {}", e.toString());
      return LogWitness.NONE;
    }
  }

  private static LogWitness openFile(Path directory, NodeIdentity identity) {
    return LogWitness.open(
        new FileDisk(directory),
        URLEncoder.encode(identity.node().address().toString(), UTF_8) + ".witness",
        StorageOwner.of(identity.clusterId(), identity.nodeId()));
  }

  /** Every user can write to shared memory, and could plant a link or a position there. */
  private static Path createPrivateDirectory() throws IOException {
    Object userId = Files.getAttribute(OWN_PROCESS, "unix:uid");
    Path directory = SHARED_MEMORY.resolve("epochstream-" + userId);
    try {
      Files.createDirectory(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    } catch (FileAlreadyExistsException e) {
      if (!Files.isDirectory(directory, NOFOLLOW_LINKS)
          || !Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(userId)) {
        throw new IOException(directory + " is not a directory of user " + userId, e);
      }
    }
    return directory;
  }
}
