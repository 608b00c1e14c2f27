package io.epochstream.testsupport;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Has the effect of a reboot on the boot witnesses of real nodes. */
public final class BootWitnessFiles {
  private static final String LINK_SUFFIX = ".link";

  private BootWitnessFiles() {}

  /** Makes each node whose data directory is below {@code directory} start without a witness. */
  public static void deleteWitnesses(Path directory) throws IOException {
    if (!Files.isDirectory(Path.of("/proc/self"))) {
      return;
    }
    Path witnesses =
        Path.of("/dev/shm/epochstream-" + Files.getAttribute(Path.of("/proc/self"), "unix:uid"));
    if (!Files.isDirectory(witnesses)) {
      return;
    }
    Path realDirectory = directory.toRealPath();
    try (DirectoryStream<Path> links = Files.newDirectoryStream(witnesses, "*" + LINK_SUFFIX)) {
      for (Path link : links) {
        try {
          if (Files.readSymbolicLink(link).startsWith(realDirectory)) {
            Files.deleteIfExists(Path.of(link.toString().replace(LINK_SUFFIX, "")));
          }
        } catch (NoSuchFileException e) {
          // A node of another test has deleted this unused link.
        }
      }
    }
  }
}
