package io.epochstream.shard.store;

import com.google.common.primitives.Bytes;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing. The read executor adds the stored rows, then the shard loop replaces the
 * items of the streams that the store may not have had in full.
 *
 * <p>Items are ordered by row key and, within a row, by a suffix. A cursor's position is the rest
 * of the key in hexadecimal, a dot and that suffix, so positions compare as the items do.
 */
public final class ListingScan<T> {
  /** Bounds the work for one page when few rows match. */
  private static final int MAX_SCANNED_ROWS = 16_384;

  /**
   * The same bound for a sweep, which repeats forever and asks for as many items as it can check.
   */
  private static final int MAX_SWEPT_ROWS_PER_ITEM = 64;

  /**
   * A page that reaches {@link #maxScannedRows} ends at a multiple of this many hashes. A row's key
   * or hash would reveal the name of a stream that the caller may not list.
   */
  private static final long HASH_BUCKET_SIZE = 1 << 16;

  private static final int MAX_PAGE_ITEMS = 1024;

  /** Each archived name takes one read of the object store. */
  private static final int MAX_ARCHIVED_NAMES = 128;

  private static final HexFormat HEX = HexFormat.of();
  private static final Comparator<ScanCursor> ORDER =
      Comparator.comparingLong(ScanCursor::hash).thenComparing(ScanCursor::position);

  private final KeyRange range;
  private final ShardRoute route;
  private final ScanCursor start;
  private final int limit;
  private final int maxScannedRows;
  private final boolean endsListing;
  private final Source<T> source;

  private final TreeMap<ScanCursor, T> items = new TreeMap<>(ORDER);
  private int scannedRowCount;

  /** The position of the first item that is not part of this page, once one is known. */
  private @Nullable ScanCursor end;

  /** Extracts the matching items of one kind of listing. */
  interface Source<T> {
    RowKind getRowKind();

    void addStreamItems(long hash, StreamState stream, ListingScan<T> scan);

    void addRowItems(byte[] key, byte[] value, ListingScan<T> scan);

    /** Returns whether the archived name {@code plainName} can have items. */
    default boolean coversArchivedName(String plainName) {
      return false;
    }

    String getStreamName(T item);

    /** Returns whether the listing searches all streams for idle, open ones. */
    default boolean isSweep() {
      return false;
    }

    Response createPage(List<T> items, @Nullable ScanCursor next);
  }

  ListingScan(ShardRoute route, ScanCursor start, int limit, Source<T> source) {
    this(route, start, limit, source, /* endsListing= */ route.endHash() == StreamHash.END);
  }

  /** Returns a page of a listing that has only the items with {@code hash}. */
  static <T> ListingScan<T> ofHash(
      ShardRoute route, long hash, ScanCursor cursor, int limit, Source<T> source) {
    return new ListingScan<>(
        new ShardRoute(route.id(), hash, hash + 1, route.replicaNodeIds()),
        cursor.hash() == hash ? cursor : new ScanCursor(hash, ""),
        limit,
        source,
        /* endsListing= */ true);
  }

  private ListingScan(
      ShardRoute route, ScanCursor start, int limit, Source<T> source, boolean endsListing) {
    this.endsListing = endsListing;
    this.route = route;
    this.start = start;
    this.limit = Math.max(1, Math.min(limit, MAX_PAGE_ITEMS));
    this.source = source;
    maxScannedRows =
        source.isSweep()
            ? Math.min(MAX_SCANNED_ROWS, this.limit * MAX_SWEPT_ROWS_PER_ITEM)
            : MAX_SCANNED_ROWS;
    String position = start.position();
    byte[] suffix = HEX.parseHex(position, 0, Math.max(0, position.indexOf('.')));
    RowKind kind = source.getRowKind();
    this.range =
        kind.getShardRange(route).startAt(Bytes.concat(kind.createKey(start.hash()), suffix));
  }

  /** Returns whether {@code cursor} has the format that pages return. */
  public static boolean isValidCursor(ScanCursor cursor) {
    String position = cursor.position();
    int keyLength = position.indexOf('.');
    return position.isEmpty()
        || (keyLength % 2 == 0
            && position.chars().limit(keyLength).allMatch(HexFormat::isHexDigit));
  }

  /** Returns whether a stream with {@code hash} may have items on this page. */
  public boolean coversHash(long hash) {
    return hash >= start.hash() && (end == null || hash <= end.hash());
  }

  /** Lists {@code stream} from memory, in place of its earlier items. */
  public void replaceStream(long hash, StreamState stream) {
    if (!items.isEmpty()) {
      items
          .subMap(new ScanCursor(hash, ""), new ScanCursor(hash + 1, ""))
          .values()
          .removeIf(item -> source.getStreamName(item).equals(stream.getName()));
    }
    source.addStreamItems(hash, stream, this);
  }

  /** Adds a stream of a name whose stub {@link #readRows} has returned. */
  public void addArchivedStream(StreamState stream) {
    source.addStreamItems(StreamHash.hashName(stream.getName()), stream, this);
  }

  /** Adds the stored items, and returns the stubs of the names that may have more. Blocks. */
  public List<NameStub> readRows(KeyValueStore store) {
    List<NameStub> stubs = new ArrayList<>();
    try (KeyValueStore.Snapshot snapshot = store.openSnapshot()) {
      addStartStub(snapshot, stubs);
      range.scan(
          snapshot,
          (key, value) -> {
            if (end != null && ORDER.compare(toCursor(key, ""), end) >= 0) {
              return false;
            }
            countScannedRow(RowKind.getHash(key) / HASH_BUCKET_SIZE);
            NameStub stub =
                source.getRowKind() == RowKind.STREAM ? RowCodec.decodeStub(value) : null;
            if (stub == null) {
              source.addRowItems(key, value, this);
            } else if (source.coversArchivedName(RowKind.getName(key, 0))) {
              if (stubs.size() < Math.min(limit + 1, MAX_ARCHIVED_NAMES)) {
                stubs.add(stub);
              } else {
                end = toCursor(key, "");
              }
            }
            return true;
          });
    }
    return stubs;
  }

  /** A page that starts among the generations of a name starts after that name's stub. */
  private void addStartStub(KeyValueReader reader, List<NameStub> stubs) {
    String name = source.getRowKind() == RowKind.STREAM ? RowKind.getName(range.fromKey(), 0) : "";
    String plainName = StreamNames.getPlainName(name);
    if (!plainName.equals(name) && source.coversArchivedName(plainName)) {
      byte[] row = reader.get(Table.STATE, RowKind.STREAM.createNamedKey(plainName, start.hash()));
      Optional.ofNullable(row).map(RowCodec::decodeStub).ifPresent(stubs::add);
    }
  }

  /**
   * Skips the first bucket, so that the page's end reveals no row's order relative to the cursor.
   */
  private void countScannedRow(long bucket) {
    long endHash = (bucket + 1) * HASH_BUCKET_SIZE;
    if (bucket > start.hash() / HASH_BUCKET_SIZE
        && ++scannedRowCount >= maxScannedRows
        && end == null
        && endHash < route.endHash()) {
      end = new ScanCursor(endHash, "."); // An empty position marks the start of a shard.
    }
  }

  public Response createPage() {
    if (end != null) {
      return source.createPage(List.copyOf(items.headMap(end).values()), end);
    }
    ScanCursor next = endsListing ? null : new ScanCursor(route.endHash(), "");
    return source.createPage(List.copyOf(items.values()), next);
  }

  void addItem(byte[] key, String suffix, T item) {
    ScanCursor cursor = toCursor(key, suffix);
    if (ORDER.compare(cursor, start) >= 0 && (end == null || ORDER.compare(cursor, end) < 0)) {
      items.put(cursor, item);
      if (items.size() > limit) {
        end = items.pollLastEntry().getKey();
      }
    }
  }

  private static ScanCursor toCursor(byte[] key, String suffix) {
    return new ScanCursor(
        RowKind.getHash(key), HEX.formatHex(key, RowKind.PREFIX_BYTES, key.length) + "." + suffix);
  }
}
