package io.epochstream.shard.store;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochstream.core.RowCodec;
import io.epochstream.core.StreamState;
import io.epochstream.core.tier.Extent;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.StreamNames;
import io.epochstream.storage.KeyValueReader;
import io.epochstream.storage.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The stored names of a range of hashes, in hash order.
 *
 * @param endHash the exclusive end of that range
 */
public record NamePage(List<Name> names, long endHash) {
  private static final int MAX_ROWS = 1024;

  /** A plain name, with all stream rows that belong to it. */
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

  /** Reads a page of {@code [fromHash, toHash)} from the snapshot {@code reader}. Blocks. */
  public static NamePage read(KeyValueReader reader, long fromHash, long toHash) {
    List<KeyRange.Row> rows = new ArrayList<>();
    long[] endHash = {toHash};
    reader.scan(
        Table.STATE,
        RowKind.STREAM.createKey(fromHash),
        RowKind.STREAM.createKey(toHash),
        (key, value) -> {
          if (RowKind.getHash(key) >= endHash[0]) {
            return false;
          }
          if (rows.add(new KeyRange.Row(key, value)) && rows.size() == MAX_ROWS) {
            endHash[0] = RowKind.getHash(key) + 1;
          }
          return true;
        });
    ListMultimap<StreamId, Extent> extents = readExtents(reader, fromHash, endHash[0]);
    Map<String, Name> names = new LinkedHashMap<>();
    for (KeyRange.Row row : rows) {
      long hash = RowKind.getHash(row.key());
      StreamState state = RowCodec.decodeStream(RowKind.getName(row.key(), 0), row.value());
      StreamId id = new StreamId(hash, state.getStorageIncarnation());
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
    return new NamePage(List.copyOf(names.values()), endHash[0]);
  }

  private static ListMultimap<StreamId, Extent> readExtents(
      KeyValueReader reader, long fromHash, long toHash) {
    ListMultimap<StreamId, Extent> extents = ArrayListMultimap.create();
    reader.scan(
        Table.STATE,
        RowKind.EXTENT.createKey(fromHash),
        RowKind.EXTENT.createKey(toHash),
        (key, value) ->
            extents.put(
                new StreamId(RowKind.getHash(key), RowKind.getNumber(key, 0)),
                ExtentRows.decodeExtent(value)));
    return extents;
  }
}
