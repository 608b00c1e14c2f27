package io.epochstream.storage;

import com.github.luben.zstd.util.Native;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads the native libraries of RocksDB and Zstandard without leaking files.
 *
 * <p>By default RocksDB extracts the library under a random temporary name and deletes it at JVM
 * exit, so every killed process leaves a copy. This class extracts it to a fixed path, which the
 * next start reuses, and unlinks it as soon as it is mapped.
 */
final class NativeLibraries {
  private static final Logger LOG = LoggerFactory.getLogger(NativeLibraries.class);
  private static boolean loaded;

  private NativeLibraries() {}

  static synchronized void loadLibraries(Path storeDirectory) {
    if (loaded) {
      return;
    }
    try {
      try {
        extractAndLoad(Files.createDirectories(storeDirectory.resolve("native")));
      } catch (UnsatisfiedLinkError e) {
        LOG.debug("{} may be mounted noexec; using the temporary directory", storeDirectory, e);
        extractAndLoad(Files.createTempDirectory("epochstream-rocksdb"));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("cannot extract the native libraries: " + e, e);
    }
    RocksDB.loadLibrary();
    loaded = true;
  }

  private static void extractAndLoad(Path directory) throws IOException {
    try {
      NativeLibraryLoader.getInstance().loadLibrary(directory.toString());
      Native.load(directory.toFile());
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
