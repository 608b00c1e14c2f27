package io.epochstream.storage;

import com.google.common.collect.ImmutableList;
import com.google.common.io.MoreFiles;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Returns a {@link RocksDbStore} with damaged table files to its last flush before them, from which
 * a log can continue. That is possible until a compaction has merged those files with older ones.
 */
public final class IndexRollback {
  private IndexRollback() {}

  /**
   * Returns whether {@code directory} now holds an earlier state. It must be a closed copy, because
   * it is unusable otherwise. Blocks.
   */
  public static boolean dropDamagedFlushes(Path directory) {
    Disk disk = new FileDisk(directory);
    NativeLibraries.loadLibraries(directory);
    try (RocksDbOptions options = new RocksDbOptions(RocksDbStore.Settings.DEFAULT)) {
      ManifestCheck.checkManifest(directory);
      options.database.setParanoidChecks(false).setSkipStatsUpdateOnDbOpen(true);
      List<LiveFileMetaData> files =
          listFiles(
              RocksDB.openReadOnly(
                  options.database,
                  directory.toString(),
                  options.columnFamilies,
                  new ArrayList<>()));
      long firstSequence = findFirstDroppedSequence(directory, files);
      if (firstSequence == Long.MAX_VALUE) {
        return false;
      }
      files.stream()
          .filter(file -> file.largestSeqno() >= firstSequence)
          .forEach(file -> disk.deleteFileIfExists(getName(file)));
      options.database.setParanoidChecks(true).setBestEffortsRecovery(true);
      options.columnFamilies.forEach(family -> family.getOptions().setDisableAutoCompactions(true));
      List<LiveFileMetaData> kept =
          listFiles(
              RocksDB.open(
                  options.database,
                  directory.toString(),
                  options.columnFamilies,
                  new ArrayList<>()));
      disk.deleteFileIfExists(CorruptionMarker.FILE_NAME);
      return isPrefix(kept, files);
    } catch (RocksDBException | CorruptStorageException e) {
      return false;
    }
  }

  /**
   * Returns the highest sequence number before all damaged files that divides no file, or {@link
   * Long#MAX_VALUE} without damage.
   */
  private static long findFirstDroppedSequence(Path directory, List<LiveFileMetaData> files) {
    long sequence = Long.MAX_VALUE;
    for (LiveFileMetaData file :
        ImmutableList.sortedCopyOf(
            Comparator.comparingLong(LiveFileMetaData::largestSeqno).reversed(), files)) {
      if (file.largestSeqno() >= sequence || !isIntact(directory.resolve(getName(file)))) {
        sequence = Math.min(sequence, file.smallestSeqno());
      }
    }
    return sequence;
  }

  /**
   * Returns whether each write in {@code kept} precedes each write in the rest of {@code files}.
   * RocksDB can otherwise leave its column families at different flushes. A compaction may zero the
   * sequence numbers, so the names, which rise, are compared too.
   */
  private static boolean isPrefix(List<LiveFileMetaData> kept, List<LiveFileMetaData> files) {
    Set<String> keptNames = kept.stream().map(IndexRollback::getName).collect(Collectors.toSet());
    long lastSequence = kept.stream().mapToLong(LiveFileMetaData::largestSeqno).max().orElse(0);
    long lastNumber = kept.stream().mapToLong(IndexRollback::parseNumber).max().orElse(0);
    return !kept.isEmpty()
        && files.stream()
            .allMatch(
                file ->
                    keptNames.contains(getName(file))
                        || (file.smallestSeqno() > lastSequence && parseNumber(file) > lastNumber));
  }

  /** Also closes {@code database}. */
  private static List<LiveFileMetaData> listFiles(RocksDB database) {
    try (database) {
      return database.getLiveFilesMetaData();
    }
  }

  private static String getName(LiveFileMetaData file) {
    return Path.of(file.fileName()).getFileName().toString();
  }

  private static long parseNumber(LiveFileMetaData file) {
    return Long.parseLong(MoreFiles.getNameWithoutExtension(Path.of(file.fileName())));
  }

  private static boolean isIntact(Path file) {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
      return true;
    } catch (RocksDBException e) {
      return false;
    }
  }
}
