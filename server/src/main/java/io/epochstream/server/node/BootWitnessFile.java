package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import io.epochstream.replication.group.BootWitness;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Maps the memory of a node's {@link BootWitness} from a file in shared memory. The file starts
 * with a digest of its format version, the machine's boot id and the node's address, and is
 * replaced if any of them has changed. A symbolic link beside it names the parent of the data
 * directory, and both are deleted once that parent is gone.
 */
final class BootWitnessFile {
  static final Path SHARED_MEMORY = Path.of("/dev/shm");

  private static final Logger LOG = LoggerFactory.getLogger(BootWitnessFile.class);
  private static final int FORMAT_VERSION = 1;
  private static final String LINK_SUFFIX = ".link";
  private static final Set<PosixFilePermission> OWNER_ONLY =
      PosixFilePermissions.fromString("rwx------");

  private BootWitnessFile() {}

  /** Returns an empty witness if {@code sharedMemory} cannot hold the file. Blocks. */
  static BootWitness openWitness(
      Path sharedMemory, String machineBootId, NodeIdentity identity, Path dataDirectory) {
    try {
      Path directory = createPrivateDirectory(sharedMemory);
      Path file =
          directory.resolve(
              Hashing.sha256()
                  .hashString(identity.clusterId() + " " + identity.nodeId(), UTF_8)
                  .toString());
      byte[] digest =
          Hashing.sha256()
              .hashString(
                  FORMAT_VERSION + " " + machineBootId + " " + identity.node().address(), UTF_8)
              .asBytes();
      Path link = Path.of(file + LINK_SUFFIX);
      Path parent = dataDirectory.toRealPath().resolve("..").normalize();
      if (!Files.isSymbolicLink(link) || !Files.readSymbolicLink(link).equals(parent)) {
        Files.deleteIfExists(link);
        Files.createSymbolicLink(link, parent);
      }
      deleteUnusedFiles(directory);
      if (!hasDigest(file, digest)) {
        // A clone of this node may still use the old file. Writing all pages prevents a SIGBUS.
        Files.deleteIfExists(file);
        Files.write(file, Arrays.copyOf(digest, digest.length + BootWitness.MEMORY_BYTES));
      }
      try (FileChannel channel =
          FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        return new BootWitness(
            channel.map(FileChannel.MapMode.READ_WRITE, digest.length, BootWitness.MEMORY_BYTES));
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOG.info(
          "Cannot keep a boot witness in {}, so each restart waits for all unsuspended voters: {}",
          sharedMemory,
          e.toString());
      return BootWitness.createEmpty();
    }
  }

  private static Path createPrivateDirectory(Path sharedMemory) throws IOException {
    if (!Files.getFileStore(sharedMemory).type().equals("tmpfs")) {
      throw new IOException("the file system is not tmpfs");
    }
    Object userId = Files.getAttribute(Path.of("/proc/self"), "unix:uid");
    Path directory = sharedMemory.resolve("epochstream-" + userId);
    try {
      Files.createDirectory(directory, PosixFilePermissions.asFileAttribute(OWNER_ONLY));
    } catch (FileAlreadyExistsException e) {
      PosixFileAttributes attributes =
          Files.readAttributes(directory, PosixFileAttributes.class, NOFOLLOW_LINKS);
      if (!attributes.isDirectory()
          || !attributes.permissions().equals(OWNER_ONLY)
          || !Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS).equals(userId)) {
        throw new IOException(directory + " is not a private directory of user " + userId, e);
      }
    }
    return directory;
  }

  private static boolean hasDigest(Path file, byte[] digest) throws IOException {
    if (!Files.exists(file)) {
      return false;
    }
    byte[] contents = Files.readAllBytes(file);
    return contents.length == digest.length + BootWitness.MEMORY_BYTES
        && Arrays.equals(digest, Arrays.copyOf(contents, digest.length));
  }

  private static void deleteUnusedFiles(Path directory) throws IOException {
    try (DirectoryStream<Path> links = Files.newDirectoryStream(directory, "*" + LINK_SUFFIX)) {
      for (Path link : links) {
        if (Files.notExists(link)) {
          String name = link.toString();
          Files.deleteIfExists(Path.of(name.substring(0, name.length() - LINK_SUFFIX.length())));
          Files.deleteIfExists(link);
        }
      }
    }
  }
}
