package io.epochstream.shard.generation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the copies that a fork has of a deleted generation's records in the conversation. */
final class ForkCopies {
  private final RequestSender sender;
  private final Consumer<Response> onFailure;
  private final ArrayDeque<Location> unlistedStreams = new ArrayDeque<>();
  private final RangeMap<Long, Location> locations = TreeRangeMap.create();

  /**
   * The stream with the id {@code generation} and the storage incarnation {@code incarnation}.
   *
   * @param shift a record's offset in that stream minus its offset in the conversation
   */
  record Location(String generation, long incarnation, long shift) {}

  ForkCopies(RequestSender sender, Consumer<Response> onFailure) {
    this.sender = sender;
    this.onFailure = onFailure;
  }

  /**
   * Selects the first existing fork in {@code chain}, and its continuations. A later fork adds the
   * records that this one lacks at new offsets.
   */
  void selectFork(List<StreamState> chain) {
    String deleted = StreamNames.getOriginal(chain.get(0).getName());
    String fork = null;
    for (StreamState stream : chain) {
      String original = StreamNames.getOriginal(stream.getName());
      if (stream.isInConversation()
          && !original.equals(deleted)
          && (fork == null || fork.equals(original))) {
        fork = original;
        unlistedStreams.add(
            new Location(
                StreamNames.getGeneration(stream.getName()), stream.getStorageIncarnation(), 0));
      }
    }
  }

  /** Lists the fork's commits, and keeps the copies of the conversation's {@code offsets}. */
  void listCopies(String conversation, Range<Long> offsets, Runnable onEnd) {
    listPage(conversation, offsets, 0, onEnd);
  }

  private void listPage(String conversation, Range<Long> offsets, long offset, Runnable onEnd) {
    Location stream = unlistedStreams.peek();
    if (stream == null) {
      onEnd.run();
      return;
    }
    sender.send(
        new Query.ListCommits(conversation + stream.generation(), 0, offset),
        response -> {
          long nextOffset = 0;
          if (response instanceof Response.CommitPage page) {
            for (CommitInfo commit : page.commits()) {
              addCopy(stream, commit, offsets);
              nextOffset =
                  commit.getEndOffset() < page.stream().nextOffset() ? commit.getEndOffset() : 0;
            }
          } else if (!SeedCopier.isDeleted(response)) {
            onFailure.accept(response);
            return;
          }
          if (nextOffset == 0) {
            unlistedStreams.remove();
          }
          listPage(conversation, offsets, nextOffset, onEnd);
        });
  }

  private void addCopy(Location stream, CommitInfo commit, Range<Long> offsets) {
    long offset = commit.conversationOffset();
    if (offset != CommitInfo.NO_OFFSET && offsets.contains(offset)) {
      locations.putCoalescing(
          Range.closedOpen(offset, offset + commit.recordCount()),
          new Location(stream.generation(), stream.incarnation(), commit.offset() - offset));
    }
  }

  /** Returns the first run of copies that ends after the conversation's {@code offset}, or null. */
  Map.@Nullable Entry<Range<Long>, Location> findRun(long offset) {
    return locations.subRangeMap(Range.atLeast(offset)).asMapOfRanges().keySet().stream()
        .findFirst()
        .map(range -> locations.getEntry(range.lowerEndpoint()))
        .orElse(null);
  }
}
