package io.epochstream.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Properties;
import org.rocksdb.AbstractNativeReference;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.Cache;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.IndexType;
import org.rocksdb.LRUCache;
import org.rocksdb.RocksDB;

/**
 * The tuning of a {@link RocksDbStore}, and the owner of the native objects that express it.
 *
 * <p>A fifth of the memory budget is the block cache, which also holds indexes and filters, and has
 * the page cache behind it. The rest is memtables. Both are allocated on demand, so an idle store
 * uses little of either.
 */
final class RocksDbOptions implements AutoCloseable {
  private static final int MEMTABLES_PER_TABLE = 2;
  private static final double MEMTABLE_FILTER_RATIO = 0.02;

  /** Checkpoints flush small files, and each compaction of them rewrites the whole next level. */
  private static final int STATE_FLUSHES_PER_COMPACTION = 6;

  private final ArrayDeque<AbstractNativeReference> nativeObjects = new ArrayDeque<>();
  final DBOptions database;

  /** In the order of {@link Table}'s constants. */
  final List<ColumnFamilyDescriptor> columnFamilies;

  /** The size of the Bloom filter in a memtable of {@link Table#STATE}. No flush writes it. */
  final long memtableFilterBytes;

  RocksDbOptions(RocksDbStore.Settings settings) {
    database =
        addNativeObject(new DBOptions())
            .setCreateIfMissing(true)
            .setCreateMissingColumnFamilies(true)
            // Without RocksDB's WAL, only an atomic flush keeps the tables at the same write.
            .setAtomicFlush(true)
            // One thread writes, and its inserts can then reuse the previous search path.
            .setAllowConcurrentMemtableWrite(false)
            .setMaxBackgroundJobs(4)
            .setMaxOpenFiles(settings.maxOpenFileCount())
            .setMaxFileOpeningThreads(2)
            // Incremental writeback keeps a flush from delaying the write-ahead log's fsync.
            .setBytesPerSync(1 << 20)
            .setAllowFAllocate(false)
            .setAvoidUnnecessaryBlockingIO(true)
            .setMaxManifestFileSize(64 << 20)
            .setMaxLogFileSize(4 << 20)
            .setKeepLogFileNum(3);
    Cache cache = addNativeObject(new LRUCache(settings.memoryBytes() / 5, -1, false, 0.5));
    // The rows of the chunk table are short locations, and are only scanned. Few are
    // overwritten, so universal compaction, which copies them less often, wastes little space.
    long memtableBytes = settings.memoryBytes() / 5 * 4 / MEMTABLES_PER_TABLE;
    ColumnFamilyOptions chunks =
        createFamilyOptions(memtableBytes / 4)
            .setCompactionStyle(CompactionStyle.UNIVERSAL)
            .setTableFormatConfig(createTableConfig(cache));
    ColumnFamilyOptions state =
        createFamilyOptions(memtableBytes * 3 / 4)
            .setLevel0FileNumCompactionTrigger(STATE_FLUSHES_PER_COMPACTION)
            .setMemtableWholeKeyFiltering(true)
            .setMemtablePrefixBloomSizeRatio(MEMTABLE_FILTER_RATIO)
            .setTableFormatConfig(
                createTableConfig(cache)
                    .setFilterPolicy(addNativeObject(new BloomFilter(10)))
                    .setPartitionFilters(true));
    memtableFilterBytes = (long) (state.writeBufferSize() * MEMTABLE_FILTER_RATIO);
    columnFamilies =
        List.of(
            new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, state),
            new ColumnFamilyDescriptor("chunks".getBytes(UTF_8), chunks));
  }

  private ColumnFamilyOptions createFamilyOptions(long memtableBytes) {
    // Otherwise the blocks of deleted files fill the cache, however small the store is. The option
    // has no Java setter.
    Properties properties = new Properties();
    properties.setProperty("uncache_aggressiveness", "100000");
    return addNativeObject(ColumnFamilyOptions.getColumnFamilyOptionsFromProps(properties))
        .setCompressionType(CompressionType.NO_COMPRESSION)
        .setWriteBufferSize(memtableBytes)
        .setMaxWriteBufferNumber(MEMTABLES_PER_TABLE)
        .setLevelCompactionDynamicLevelBytes(true);
  }

  private static BlockBasedTableConfig createTableConfig(Cache cache) {
    return new BlockBasedTableConfig()
        .setBlockCache(cache)
        .setBlockSize(4 << 10)
        .setIndexType(IndexType.kTwoLevelIndexSearch)
        .setCacheIndexAndFilterBlocks(true)
        .setCacheIndexAndFilterBlocksWithHighPriority(true)
        .setPinL0FilterAndIndexBlocksInCache(true);
  }

  /** Closes {@code object} together with these options. */
  <T extends AbstractNativeReference> T addNativeObject(T object) {
    nativeObjects.push(object);
    return object;
  }

  @Override
  public void close() {
    nativeObjects.forEach(AbstractNativeReference::close);
  }
}
