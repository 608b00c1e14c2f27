package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDB;

/**
 * Detects that RocksDB's manifest is missing or truncated. RocksDB would take that for a new
 * database or an interrupted write, and delete the tables that the manifest no longer names.
 */
final class ManifestCheck {
  /**
   * Holds the name of a manifest, a space, a size at which that manifest was durable, and a
   * checksum.
   */
  private static final String FILE_NAME = "manifest.end";

  private static final String MANIFEST_PREFIX = "MANIFEST-";
  private static final String CHECKSUM_PREFIX = " crc32c=";

  private ManifestCheck() {}

  /** Throws {@link CorruptStorageException} if opening the database could delete live tables. */
  static void checkManifest(Path directory) {
    Disk disk = new FileDisk(directory);
    List<String> fileNames = disk.listFiles();
    if (fileNames.stream().noneMatch(name -> name.endsWith(".sst"))) {
      return;
    }
    String manifestName = readText(disk, "CURRENT");
    if (!fileNames.contains(manifestName)) {
      throw new CorruptStorageException(
          "store " + directory + " lacks its CURRENT or MANIFEST file");
    }
    Long expectedBytes = parseSize(readText(disk, FILE_NAME), manifestName);
    try (DiskFile manifest = disk.openFile(manifestName)) {
      if (expectedBytes != null && manifest.getSize() < expectedBytes) {
        throw new CorruptStorageException(
            "%s has %d bytes, expected at least %d"
                .formatted(directory.resolve(manifestName), manifest.getSize(), expectedBytes));
      }
    }
  }

  /** Records the durable size of the manifest. Calls for one directory must not overlap. */
  static void saveManifestSize(Path directory, RocksDB.LiveFiles liveFiles) {
    for (String file : liveFiles.files) {
      String name = Path.of(file).getFileName().toString();
      if (name.startsWith(MANIFEST_PREFIX)) {
        new FileDisk(directory)
            .replaceFile(
                FILE_NAME, appendChecksum(name + " " + liveFiles.manifestFileSize).getBytes(UTF_8));
      }
    }
  }

  /** Returns null unless {@code text} is intact and describes {@code manifestName}. */
  private static @Nullable Long parseSize(String text, String manifestName) {
    // Releases up to 0.2.0 wrote no checksum.
    int checksumIndex = text.indexOf(CHECKSUM_PREFIX);
    String fields = checksumIndex < 0 ? text : text.substring(0, checksumIndex);
    boolean isIntact = checksumIndex < 0 || text.equals(appendChecksum(fields));
    return isIntact && fields.startsWith(manifestName + " ")
        ? Longs.tryParse(fields.substring(manifestName.length() + 1))
        : null;
  }

  private static String appendChecksum(String fields) {
    return fields + CHECKSUM_PREFIX + Hashing.crc32c().hashString(fields, UTF_8);
  }

  private static String readText(Disk disk, String name) {
    byte[] contents = disk.readFile(name);
    return contents == null ? "" : new String(contents, UTF_8).strip();
  }
}
