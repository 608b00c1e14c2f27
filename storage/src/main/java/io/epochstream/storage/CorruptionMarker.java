package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.UncheckedIOException;

/**
 * A file that records damage to a store. Most damage shows only when a block is read, and the
 * marker lets the next start report it instead of running into it again.
 */
public final class CorruptionMarker {
  public static final String FILE_NAME = "CORRUPT";

  private CorruptionMarker() {}

  /** Throws {@link CorruptStorageException} if {@code disk} has a marker. */
  public static void checkAbsent(Disk disk) {
    byte[] marker = disk.readFile(FILE_NAME);
    if (marker != null) {
      throw new CorruptStorageException(new String(marker, UTF_8));
    }
  }

  /** Writes the marker if the disk allows it, and returns {@code exception}. */
  public static CorruptStorageException recordCorruption(
      Disk disk, CorruptStorageException exception) {
    try {
      disk.replaceFile(FILE_NAME, String.valueOf(exception.getMessage()).getBytes(UTF_8));
    } catch (UncheckedIOException e) {
      exception.addSuppressed(e);
    }
    return exception;
  }
}
