package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.epochstream.core.Attempt;
import io.epochstream.core.ShardSettings;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Limits;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import io.epochstream.storage.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Pipelines random requests, sensible or not, for the generations of two names, under crashes,
 * elections, snapshots and a full cache. The log then defines each conversation without its
 * directory: it is the sequence of the commits that the log has applied.
 */
class RandomizedGenerationTest {
  private static final int REQUEST_COUNT = 1_500;
  private static final List<String> NAMES = List.of("a", "b");

  private final Set<String> usedStreams = new LinkedHashSet<>();
  private final List<RecordingSubscriber> subscribers = new ArrayList<>();
  private final List<ArrayDeque<Request>> scripts = new ArrayList<>();
  private final ConversationModel model = new ConversationModel();
  private TestShard shard;
  private long nextNumber;
  private final Multiset<Request> unansweredRequests = HashMultiset.create();

  /** One offset of a conversation. {@code text} is null for a fork. */
  private record Item(String stream, long incarnation, long offset, String text) {}

  private static final class ConversationModel extends LogModel {
    final Map<Long, List<Item>> itemsByIncarnation = new HashMap<>();
    private final List<Item> pendingItems = new ArrayList<>();

    @Override
    public void onAttemptCommitted(StreamState stream, Attempt attempt, long offset) {
      super.onAttemptCommitted(stream, attempt, offset);
      addItems(stream, offset, getStagedRecords(stream, attempt));
    }

    @Override
    public void onCommitAdded(
        StreamState stream, long attemptNumber, CommitInfo commit, RecordBatch records) {
      super.onCommitAdded(stream, attemptNumber, commit, records);
      if (StreamNames.isConversation(stream.getName()) && records.getRecordCount() > 0) {
        pendingItems.add(new Item(stream.getName(), 0, 0, null));
      } else if (!isListed(stream, commit)) {
        addItems(stream, commit.offset(), TestAttempt.toStrings(records));
      }
    }

    private boolean isListed(StreamState stream, CommitInfo commit) {
      StreamState conversation = streams.get(StreamNames.getConversation(stream.getName()));
      return conversation != null
          && commit.conversationOffset() >= 0
          && commit.conversationOffset() < getItems(conversation.getIncarnation()).size();
    }

    private void addItems(StreamState stream, long offset, List<String> texts) {
      for (int index = 0; index < texts.size() && stream.isInConversation(); index++) {
        pendingItems.add(
            new Item(stream.getName(), stream.getIncarnation(), offset + index, texts.get(index)));
      }
    }

    /** A conversation is created after its first commit, in the same group. */
    @Override
    void onGroupApplied() {
      for (Item item : pendingItems) {
        getItems(streams.get(StreamNames.getConversation(item.stream)).getIncarnation()).add(item);
      }
      pendingItems.clear();
      for (String name : NAMES) {
        StreamState conversation = streams.get(StreamNames.getConversation(name));
        List<StreamState> generations =
            streams.values().stream()
                .filter(stream -> StreamNames.getPlainName(stream.getName()).equals(name))
                .toList();
        assertThat(generations.stream().filter(StreamState::isInConversation).count())
            .isEqualTo(conversation == null ? 0 : conversation.getDirectory().generationCount());
        assertThat(generations.stream().filter(StreamState::isLinked).count())
            .isEqualTo(
                conversation == null || conversation.getDirectory().openSegment() == null ? 0 : 1);
      }
    }

    List<Item> getItems(long incarnation) {
      return incarnation == 0
          ? List.of()
          : itemsByIncarnation.computeIfAbsent(incarnation, key -> new ArrayList<>());
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("epochstream.shard.seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void everyReplicaServesTheConversationsThatTheLogDefines(long seed) {
    shard =
        new TestShard(
            3,
            ReplicaSettings.DEFAULT
                .withShardSettings(
                    new ShardSettings(
                        Limits.DEFAULT, 2_000, 3_000, 10, 2_000, 3_600_000, Expiry.UNSET))
                .withMemoryBudgetBytes(seed % 2 == 0 ? 1 << 20 : 64 << 20)
                .withFeedRetentionMs(20_000)
                .withWriteThresholds(1L << (8 + seed % 11), 500),
            seed);
    for (int index = 0; index < REQUEST_COUNT; index++) {
      if (seed % 2 == 0) {
        shard.fillCaches();
      }
      Request request = createRequest();
      unansweredRequests.add(request);
      shard.getLeader().replica.submit(request, response -> checkResponse(request, response));
      if (shard.random.nextInt(40) == 0) {
        subscribers.add(
            new RecordingSubscriber(shard, StreamNames.getConversation(pickName()), false));
      }
      for (int step = shard.random.nextInt(40); step > 0; step--) {
        shard.runStep();
      }
      shard.injectRandomFault();
      model.catchUp(shard.log);
    }
    shard.resumeDisks();
    shard.runUntilIdle();
    model.catchUp(shard.log);
    assertThat(unansweredRequests).isEmpty();
    subscribers.forEach(this::checkSubscriber);
    for (int index = 0; index < shard.nodes.size(); index++) {
      shard.electLeader(index);
      NAMES.forEach(this::checkWholeConversation);
    }
    checkThatDeletionLeavesNothing();
  }

  private String pickName() {
    return NAMES.get(shard.random.nextInt(NAMES.size()));
  }

  /** Returns one of a few generations, which change over time. */
  private String pickGeneration(String name) {
    String stream =
        StreamNames.pinGeneration(name, "g" + (nextNumber / 40 + shard.random.nextInt(4)));
    stream = shard.random.nextInt(20) == 0 ? StreamNames.getSideGeneration(stream) : stream;
    usedStreams.add(stream);
    return stream;
  }

  private Request createRequest() {
    String name = pickName();
    String generation = pickGeneration(name);
    String stream = shard.random.nextInt(3) == 0 ? name : generation;
    String other = pickGeneration(name);
    int choice = shard.random.nextInt(100);
    if (choice < 2) {
      return new Command.Close(stream, 0, "test");
    } else if (choice < 6) {
      return new Command.Delete(stream, 0);
    } else if (choice < 8) {
      return shard.random.nextInt(4) == 0
          ? new Command.Trim(StreamNames.getConversation(name), 0, shard.random.nextInt(30))
          : new Command.Trim(stream, 0, shard.random.nextInt(4));
    } else if (choice < 10) {
      return new Command.Create(
          stream,
          TestAttempt.CONTENT_TYPE,
          new Expiry(1_500, Expiry.UNSET),
          RecordBatch.EMPTY,
          false);
    } else if (choice < 12) {
      return new Command.Create(
          generation,
          TestAttempt.CONTENT_TYPE,
          Expiry.NEVER,
          RecordBatch.ofStrings("m" + nextNumber++),
          shard.random.nextBoolean());
    } else if (choice < 15) {
      return new Command.PlainAppend(
          generation,
          TestAttempt.CONTENT_TYPE,
          RecordBatch.ofStrings("p" + nextNumber++),
          false,
          null,
          null);
    } else if (choice < 17 && !other.equals(generation)) {
      return new Command.Supersede(generation, other);
    } else if (choice < 22) {
      return createSeed(name, generation);
    } else if (choice < 30) {
      return new Query.Read(
          StreamNames.getConversation(name),
          0,
          shard.random.nextInt(40),
          1 << shard.random.nextInt(14));
    } else if (choice < 36) {
      StreamState state = model.streams.get(generation);
      return new Query.Read(name, state == null ? 0 : state.getIncarnation(), 0, 1 << 10);
    }
    if (scripts.size() < 4) {
      TestAttempt attempt =
          new TestAttempt(generation, "producer-" + shard.random.nextInt(12), ++nextNumber, 1);
      String text = nextNumber + "x".repeat(shard.random.nextInt(40) == 0 ? 70_000 : 0);
      scripts.add(
          new ArrayDeque<>(
              List.of(
                  attempt.open(shard.nowMs, 0),
                  attempt.append(0, text, text + "'"),
                  attempt.prepare(2),
                  shard.random.nextInt(8) == 0 ? attempt.abort() : attempt.commit())));
    }
    Request request = scripts.get(shard.random.nextInt(scripts.size())).remove();
    scripts.removeIf(ArrayDeque::isEmpty);
    return request;
  }

  private Request createSeed(String name, String predecessor) {
    String stream = StreamNames.pinGeneration(name, "g" + (nextNumber / 40 + 4));
    usedStreams.add(stream);
    List<SeedRange> ranges = new ArrayList<>();
    for (String source : List.of(predecessor, pickGeneration(name))) {
      StreamState state = model.streams.get(source);
      if (state != null && state.exists()) {
        ranges.add(
            new SeedRange(
                source,
                state.getIncarnation(),
                0,
                shard.random.nextLong(state.getNextOffset() + 1)));
      }
    }
    return new Command.Seed(
        stream,
        predecessor,
        ranges,
        List.of("producer-1"),
        TestAttempt.CONTENT_TYPE,
        "",
        shard.random.nextInt(8) == 0 ? 0 : shard.nowMs);
  }

  private void checkResponse(Request request, Response response) {
    assertThat(unansweredRequests.remove(request)).as("the first response to %s", request).isTrue();
    model.catchUp(shard.log);
    if (response instanceof Response.ConversationPage page) {
      checkPage(((Query.Read) request).offset(), page);
    } else if (response instanceof Response.Records page) {
      assertThat(((Query.Read) request).incarnation()).isIn(0L, page.stream().incarnation());
      page.ranges()
          .forEach(
              range ->
                  model.checkRecords(page.stream().incarnation(), range.offset(), range.records()));
    }
  }

  private long checkPage(long startOffset, Response.ConversationPage page) {
    List<Item> items = model.getItems(page.stream().incarnation());
    long offset = startOffset;
    for (ConversationEntry entry : page.entries()) {
      assertThat(entry.offset()).isEqualTo(offset);
      List<Item> expected = items.subList((int) offset, (int) entry.getEndOffset());
      if (entry instanceof ConversationEntry.Fork) {
        assertThat(expected.get(0).text).isNull();
      } else {
        assertThat(expected)
            .extracting(item -> StreamNames.getGeneration(item.stream))
            .containsOnly(entry.generation());
      }
      if (entry instanceof ConversationEntry.Records records) {
        assertThat(TestAttempt.toStrings(records.records()))
            .isEqualTo(expected.stream().map(Item::text).toList());
      } else if (entry instanceof ConversationEntry.Omitted) {
        assertThat(expected)
            .allMatch(
                item ->
                    model.streams.get(item.stream).getIncarnation() != item.incarnation
                        || model.streams.get(item.stream).getFirstOffset() > item.offset);
      }
      offset = entry.getEndOffset();
    }
    return offset;
  }

  private void checkWholeConversation(String name) {
    String conversation = StreamNames.getConversation(name);
    long offset =
        shard.call(new Query.Describe(conversation)) instanceof Response.Described described
            ? described.stream().firstOffset()
            : 0;
    while (shard.call(new Query.Read(conversation, 0, offset, 2_000))
        instanceof Response.ConversationPage page) {
      model.catchUp(shard.log);
      offset = checkPage(offset, page);
      if (offset == model.getItems(page.stream().incarnation()).size()) {
        assertThat(page.stream().nextOffset()).isEqualTo(offset);
        return;
      }
      assertThat(page.entries()).isNotEmpty();
    }
    model.catchUp(shard.log);
    assertThat(model.streams.get(conversation).exists()).isFalse();
  }

  /**
   * Requires gapless offsets after each snapshot, up to the tail if the subscription is still live.
   */
  private void checkSubscriber(RecordingSubscriber subscriber) {
    long nextOffset = 0;
    for (StreamChange change : subscriber.changes) {
      if (change instanceof StreamChange.Committed committed) {
        assertThat(committed.offset()).isEqualTo(nextOffset);
        nextOffset += committed.recordCount();
      } else {
        StreamInfo stream = ((StreamChange.Snapshot) change).stream();
        nextOffset = stream == null ? 0 : stream.nextOffset();
      }
    }
    if (!subscriber.ended) {
      assertThat(nextOffset)
          .isEqualTo(model.getItems(model.streams.get(subscriber.stream).getIncarnation()).size());
    }
  }

  private void checkThatDeletionLeavesNothing() {
    // The fork of a deleted source has a continuation.
    model.streams.keySet().stream().filter(StreamNames::isContinuation).forEach(usedStreams::add);
    Iterables.concat(usedStreams, NAMES)
        .forEach(stream -> shard.call(new Command.Delete(stream, 0)));
    shard.runFor(15_000);
    shard.runFor(60_000);
    for (TestReplica node : shard.nodes) {
      assertThat(node.dumpRows(Table.CHUNKS)).isEmpty();
      assertThat(node.dumpRows(Table.STATE)).as("the shard row").hasSize(1);
      assertThat(node.replica.getCachedStreamCount()).isZero();
      assertThat(node.context.getPendingBytes()).isZero();
    }
  }
}
