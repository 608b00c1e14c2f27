package io.epochstream.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.ShardState;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.storage.KeyValueReader;
import java.util.ArrayList;
import java.util.List;

/**
 * The stored streams of one hash range that {@linkplain ShardState#mayLackCommits may lack
 * commits}.
 *
 * @param endHash the exclusive end of that range
 */
public record DataLossPage(List<String> streamNames, long endHash) {
  private static final int MAX_STREAMS = 512;
  private static final int MAX_SCANNED_ROWS = 16_384;

  /** Reads the page that starts at {@code fromHash}. Blocks. */
  public static DataLossPage read(
      KeyValueReader reader, ShardRoute route, ShardState shard, long fromHash) {
    var page =
        new Object() {
          final List<String> names = new ArrayList<>();
          int rowCount;
          long endHash = route.endHash();
        };
    RowKind.STREAM
        .getShardRange(route)
        .startAt(RowKind.STREAM.createKey(Math.max(fromHash, route.startHash())))
        .scan(
            reader,
            (key, value) -> {
              long hash = RowKind.getHash(key);
              if (hash >= page.endHash) {
                return false;
              }
              String name = RowKind.getName(key, 0);
              if (shard.mayLackCommits(RowCodec.decodeStream(name, value))) {
                page.names.add(name);
              }
              if (++page.rowCount >= MAX_SCANNED_ROWS || page.names.size() >= MAX_STREAMS) {
                page.endHash = hash + 1;
              }
              return true;
            });
    return new DataLossPage(page.names, page.endHash);
  }
}
