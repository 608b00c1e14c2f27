package io.epochstream.shard.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamNames;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive stored names, in hash order. All generations of a name share its hash, so a hash with
 * more than {@link #MAX_ROWS} rows has pages of its own.
 *
 * @param end where the next page starts
 * @param isPartial whether the names may have further rows on other pages
 */
public record NamePage(List<Name> names, Position end, boolean isPartial) {
  private static final int MAX_ROWS = 1024;

  /**
   * The position after the row of {@code lastStream}, or before all rows of {@code hash} if that is
   * empty.
   */
  public record Position(long hash, String lastStream) {
    public static Position ofHash(long hash) {
      return new Position(hash, "");
    }
  }

  /** A plain name, with the page's stream rows that belong to it. */
  public record Name(long hash, String plainName, List<Member> members) {
    /** Returns null unless the name is archived. */
    public @Nullable NameStub findStub() {
      return members.get(0).state().getStub();
    }
  }

  /** A stream or a tombstone, with its untrimmed extents in offset order. */
  public record Member(StreamState state, StreamId id, List<Extent> extents) {
    /** Returns the first offset whose record is neither trimmed nor offloaded. */
    public long getLocalOffset() {
      return Math.max(
          state.getFirstOffset(),
          extents.isEmpty() ? 0 : extents.get(extents.size() - 1).endOffset());
    }

    public boolean hasLocalRecords() {
      return state.exists() && getLocalOffset() < state.getNextOffset();
    }
  }

  /**
   * Reads a page from {@code start} up to {@code toHash} from the snapshot {@code reader}. Blocks.
   */
  public static NamePage read(KeyValueReader reader, Position start, long toHash) {
    boolean continuesHash = !start.lastStream().isEmpty();
    long maxHash = continuesHash ? start.hash() + 1 : toHash;
    List<KeyRange.Row> rows = new ArrayList<>();
    reader.scan(
        Table.STATE,
        RowKind.STREAM.createNamedKey(continuesHash ? start.lastStream() + '\0' : "", start.hash()),
        RowKind.STREAM.createKey(maxHash),
        (key, value) -> rows.add(new KeyRange.Row(key, value)) && rows.size() <= MAX_ROWS);
    Position end = Position.ofHash(maxHash);
    if (rows.size() > MAX_ROWS) {
      long hash = RowKind.getHash(rows.remove(MAX_ROWS).key());
      if (RowKind.getHash(rows.get(0).key()) == hash) {
        end = new Position(hash, RowKind.getName(rows.get(rows.size() - 1).key(), 0));
      } else {
        rows.removeIf(row -> RowKind.getHash(row.key()) == hash);
        end = Position.ofHash(hash);
      }
    }
    boolean isPartial = continuesHash || !end.lastStream().isEmpty();
    ListMultimap<StreamId, Extent> extents = ArrayListMultimap.create();
    if (!isPartial) {
      readExtents(
          reader,
          new KeyRange(
              Table.STATE,
              RowKind.EXTENT.createKey(start.hash()),
              RowKind.EXTENT.createKey(end.hash())),
          extents);
    }
    Map<String, Name> names = new LinkedHashMap<>();
    for (KeyRange.Row row : rows) {
      long hash = RowKind.getHash(row.key());
      StreamState state = RowCodec.decodeStream(RowKind.getName(row.key(), 0), row.value());
      StreamId id = new StreamId(hash, state.getStorageIncarnation());
      if (isPartial && state.exists()) {
        readExtents(reader, RowKind.EXTENT.getStreamRange(id), extents);
      }
      List<Extent> untrimmed =
          extents.get(id).stream()
              .filter(extent -> extent.endOffset() > state.getFirstOffset())
              .toList();
      names
          .computeIfAbsent(
              StreamNames.getPlainName(state.getName()),
              name -> new Name(hash, name, new ArrayList<>(1)))
          .members()
          .add(new Member(state, id, untrimmed));
    }
    return new NamePage(List.copyOf(names.values()), end, isPartial);
  }

  /** Reads the row of one stream, which may be absent. Blocks. */
  public static StreamState readStream(KeyValueReader reader, String stream) {
    return RowCodec.decodeStream(
        stream,
        reader.get(
            Table.STATE, RowKind.STREAM.createNamedKey(stream, StreamHash.hashName(stream))));
  }

  private static void readExtents(
      KeyValueReader reader, KeyRange range, ListMultimap<StreamId, Extent> extents) {
    range.scan(
        reader,
        (key, value) ->
            extents.put(
                new StreamId(RowKind.getHash(key), RowKind.getNumber(key, 0)),
                ExtentRows.decodeExtent(value)));
  }
}
