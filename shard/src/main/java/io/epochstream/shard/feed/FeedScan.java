package io.epochstream.shard.feed;

import io.epochstream.protocol.FeedEntry;
import io.epochstream.protocol.FeedPosition;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.SequencedFeedEntry;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.wire.FeedCodec;
import io.epochstream.shard.store.FeedRows;
import java.util.ArrayList;
import java.util.List;

/** Selects the entries of one {@link Query.ReadFeed} from consecutive entries of a log. */
public final class FeedScan implements FeedRows.EntryVisitor {
  private static final int MAX_SCANNED_ENTRIES = 4096;
  private static final int MAX_PAGE_BYTES = 128 << 10;

  private final Query.ReadFeed query;
  private final long endSequence;
  private final long endHash;
  private final List<SequencedFeedEntry> entries = new ArrayList<>();
  private long nextSequence;
  private int sizeBytes;

  /** {@code endSequence} must be above the query's position. {@code route} is the log's shard. */
  public FeedScan(Query.ReadFeed query, long endSequence, ShardRoute route) {
    this.query = query;
    FeedPosition position = query.position();
    // The log also has the entries of the hashes that a split has taken away. Those have their own
    // query.
    endHash =
        route.containsHash(position.startHash())
            ? Math.min(position.endHash(), route.endHash())
            : position.endHash();
    nextSequence = query.position().sequence();
    this.endSequence = Math.min(endSequence, nextSequence + MAX_SCANNED_ENTRIES);
  }

  @Override
  public boolean visitEntry(FeedEntry entry) {
    if (entry.stream().startsWith(query.prefix()) && isInRange(entry.stream())) {
      entries.add(new SequencedFeedEntry(nextSequence, entry));
      sizeBytes += FeedCodec.estimateBytes(entry);
    }
    return ++nextSequence < endSequence
        && entries.size() < query.limit()
        && sizeBytes < MAX_PAGE_BYTES;
  }

  private boolean isInRange(String stream) {
    long hash = StreamHash.hashName(stream);
    return hash >= query.position().startHash() && hash < endHash;
  }

  public List<SequencedFeedEntry> getEntries() {
    return entries;
  }

  public long getNextSequence() {
    return nextSequence;
  }
}
