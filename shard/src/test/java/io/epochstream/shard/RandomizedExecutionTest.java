package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.RetentionAction;
import io.epochstream.protocol.RetentionPolicy;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.state.ReplicaSettings;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs executions of one name through forks, trims and deletes, and compares them with a model that
 * remembers what was trimmed. It checks three invariants.
 *
 * <ul>
 *   <li>State and requests apply only to their own execution and incarnation.
 *   <li>A deletion removes records, but never changes what survives a fork.
 *   <li>Two commits are one attempt exactly if a seed has divided them.
 * </ul>
 */
class RandomizedExecutionTest {
  private static final String NAME = "chat";
  private static final String CONVERSATION = StreamNames.getConversation(NAME);
  private static final String MESSAGES = StreamNames.pinGeneration(NAME, "messages");

  private TestShard shard;
  private Random random;
  private int nextNumber;

  /** The running execution's generations, in the order of their forks. */
  private final List<Generation> chain = new ArrayList<>();

  /** The existing streams of no running execution. */
  private final Set<String> otherStreams = new HashSet<>();

  private boolean hasEarlierExecution;

  /** What a live reader of the conversation shows of the running execution, by offset. */
  private final TreeMap<Long, String> shownLabels = new TreeMap<>();

  /** A fork may add these again at new offsets, which no trimmed commit refers to. */
  private final Set<String> discardedLabels = new HashSet<>();

  private long readOffset;

  /** The records of one attempt or plain append. */
  private record Write(String label, List<String> records) {
    long getSizeBytes() {
      return RecordBatch.ofStrings(records.toArray(String[]::new)).getSizeBytes();
    }
  }

  /** {@code trimmed} and {@code retained} are what the generation would have without trims. */
  private static final class Generation {
    final String stream;
    final List<Write> trimmed = new ArrayList<>();
    final List<Write> retained = new ArrayList<>();
    boolean isDeleted;

    Generation(String stream) {
      this.stream = stream;
    }

    void trimWrites(int count) {
      trimmed.addAll(retained.subList(0, count));
      retained.subList(0, count).clear();
    }

    /** Returns the fork that keeps the writes before the retained one at {@code index}. */
    Generation createFork(String fork, int index) {
      Generation result = new Generation(fork);
      if (index >= 0 && !isDeleted) {
        result.trimmed.addAll(trimmed);
        result.retained.addAll(retained.subList(0, index));
      }
      return result;
    }
  }

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("epochstream.shard.seeds", 30));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("listSeeds")
  void generationsAndTheirConversationMatchTheModel(long seed) {
    shard = new TestShard(2, ReplicaSettings.DEFAULT, seed);
    random = shard.random;
    recreateMessages();
    // Keeps the conversation in existence.
    shard.execute(createStream(addOtherStream(StreamNames.pinGeneration(NAME, "question"))));
    startExecution();
    checkHead();
    for (int step = 0; step < 40; step++) {
      switch (random.nextInt(14)) {
        case 0, 1, 2 -> forkExecution();
        case 3 -> trimGeneration(pickGeneration());
        case 4 -> deletePredecessor();
        case 5 -> recreateMessages();
        case 6 -> finishExecution();
        case 7 -> restartLeader();
        default -> writeAttempt();
      }
      checkHead();
    }
  }

  private void restartLeader() {
    shard.writeCheckpoints();
    shard.crashNode(shard.leaderIndex);
    shard.runUntilIdle();
  }

  private String addOtherStream(String stream) {
    otherStreams.add(stream);
    return stream;
  }

  private static Command createStream(String stream) {
    return new Command.Create(
        stream, TestAttempt.CONTENT_TYPE, Expiry.NEVER, RecordBatch.EMPTY, false);
  }

  /** A plain producer starts at sequence 0 in each incarnation. */
  private void recreateMessages() {
    if (otherStreams.contains(MESSAGES)) {
      shard.execute(new Command.Delete(MESSAGES, 0));
    }
    shard.execute(createStream(addOtherStream(MESSAGES)));
    List<String> producers = List.of("a", AttemptId.DEFAULT_PRODUCER, "b");
    for (String producer : producers) {
      Command append =
          new Command.PlainAppend(
              MESSAGES,
              TestAttempt.CONTENT_TYPE,
              RecordBatch.ofStrings(producer),
              false,
              null,
              new PlainProducer(producer, random.nextInt(2), 0));
      shard.execute(append);
      if (random.nextInt(4) == 0) {
        restartLeader();
      }
      shard.execute(append);
    }
    assertThat(shard.readStream(MESSAGES, 1024)).isEqualTo(producers);
  }

  private String createName() {
    shard.advanceClocks(1);
    return StreamNames.pinGeneration(NAME, "run-" + nextNumber++);
  }

  private Generation getHead() {
    return Iterables.getLast(chain);
  }

  private Generation pickGeneration() {
    List<Generation> existing = chain.stream().filter(generation -> !generation.isDeleted).toList();
    return existing.get(random.nextInt(existing.size()));
  }

  /** The first run writes, gets a large plain append, or is retried before its first write. */
  private void startExecution() {
    chain.clear();
    shownLabels.clear();
    chain.add(new Generation(createName()));
    String first = getHead().stream;
    int choice = random.nextInt(3);
    if (choice == 0) {
      chain.add(new Generation(createName()));
      shard.execute(new Command.Supersede(first, getHead().stream));
      shard.execute(createSeed(getHead().stream, first, List.of()));
    } else if (choice == 1) {
      RecordBatch records = RecordBatch.ofStrings(addWrite(/* isLarge= */ true));
      shard.execute(
          new Command.Create(first, TestAttempt.CONTENT_TYPE, Expiry.NEVER, records, false));
    }
    writeAttempt();
  }

  /** A seed divides most large writes, at random records. */
  private String[] addWrite(boolean isLarge) {
    String label = "write-" + nextNumber++;
    String[] records =
        Stream.generate(() -> label + " " + "x".repeat(isLarge ? random.nextInt(300_000) : 0))
            .limit(random.nextInt(1, 8))
            .toArray(String[]::new);
    getHead().retained.add(new Write(label, List.of(records)));
    return records;
  }

  private void writeAttempt() {
    String[] records = addWrite(random.nextInt(3) == 0);
    TestAttempt attempt = new TestAttempt(getHead().stream, nextNumber, 1);
    shard.execute(
        attempt.open(shard.nowMs, 0),
        attempt.append(0, records),
        attempt.prepare(records.length),
        attempt.commit());
  }

  private Command createSeed(String stream, String predecessor, List<SeedRange> ranges) {
    return new Command.Seed(
        stream, predecessor, ranges, List.of(), TestAttempt.CONTENT_TYPE, "", shard.nowMs);
  }

  /** Returns the offset of the retained write at {@code index}. */
  private long getOffset(Generation generation, int index) {
    return shard.describeStream(generation.stream).firstOffset()
        + listRecords(generation.retained.subList(0, index)).size();
  }

  private static List<String> listRecords(List<Write> writes) {
    return writes.stream().flatMap(write -> write.records.stream()).toList();
  }

  private static List<String> listLabels(List<Write> writes) {
    return Lists.transform(writes, Write::label);
  }

  private void trimGeneration(Generation generation) {
    int count = random.nextInt(generation.retained.size() + 1);
    shard.execute(new Command.Trim(generation.stream, 0, getOffset(generation, count)));
    generation.trimWrites(count);
  }

  private void deletePredecessor() {
    Generation generation = pickGeneration();
    if (generation != getHead()) {
      deleteGeneration(generation);
    }
  }

  private void deleteGeneration(Generation generation) {
    shard.execute(new Command.Delete(generation.stream, 0));
    generation.isDeleted = true;
  }

  /** As a resolver does, supersedes the head, and copies from any generation of the chain. */
  private void forkExecution() {
    Generation source = pickGeneration();
    Generation replaced = getHead();
    String fork = createName();
    shard.execute(new Command.Supersede(replaced.stream, fork));
    checkCleanupIsRefused();
    if (source != replaced && random.nextInt(4) == 0) {
      deleteGeneration(replaced);
    }
    int keptCount = random.nextInt(source.retained.size() + 1);
    SeedRange range =
        new SeedRange(
            source.stream,
            shard.describeStream(source.stream).incarnation(),
            getOffset(source, 0),
            getOffset(source, keptCount));
    int trimmedCount = random.nextInt(source.retained.size() + 1);
    Command removal =
        switch (random.nextInt(4)) {
          case 0 -> new Command.Delete(source.stream, 0);
          case 1 -> new Command.Trim(source.stream, 0, getOffset(source, 0));
          default -> new Command.Trim(source.stream, 0, getOffset(source, trimmedCount));
        };
    boolean trimsWrites =
        removal instanceof Command.Trim trim && trim.offset() > range.fromOffset();

    List<Response> seeded =
        shard.submit(createSeed(fork, source.stream, keptCount == 0 ? List.of() : List.of(range)));
    for (int count = random.nextInt(1 << random.nextInt(9)); count > 0; count--) {
      shard.runStep();
    }
    List<Response> removed = shard.submitSequentially(removal);
    shard.runUntilIdle();
    assertThat(removed)
        .singleElement()
        .isInstanceOfAny(Response.Done.class, Response.Described.class);
    assertThat(seeded).containsExactly(new Response.Done());

    // The removal takes effect after the whole seed, or before it.
    Generation head = source.createFork(fork, keptCount == 0 ? -1 : keptCount);
    List<Write> survivors =
        List.copyOf(Lists.newArrayList(Iterables.concat(head.trimmed, head.retained)));
    source.isDeleted = removal instanceof Command.Delete;
    source.trimWrites(trimsWrites ? trimmedCount : 0);
    if (!shard.readStream(fork, 1 << 20).equals(listRecords(head.retained))) {
      int index = keptCount - (trimsWrites ? trimmedCount : 0);
      head = source.createFork(fork, index);
      if (index < 0
          && keptCount > 0
          && shard.describeStream(fork).firstOffset() == range.toOffset()) {
        // The trim has waited for the seed, and has then removed all copies.
        head.trimmed.addAll(survivors);
      }
    }
    boolean lacksSurvivors = source.isDeleted && keptCount > 0 && head.retained.isEmpty();
    assertThat(shard.describeStream(fork).endReason())
        .isEqualTo(lacksSurvivors ? StreamInfo.REASON_DATA_LOST : null);
    if (lacksSurvivors) {
      chain.add(head);
      chain.add(new Generation(shard.describeStream(fork).next()));
      writeAttempt();
      checkHead();
      finishExecution();
      return;
    }
    chain.add(head);
    List<String> expectedLabels = new ArrayList<>(listLabels(head.trimmed));
    expectedLabels.retainAll(shownLabels.values());
    expectedLabels.removeAll(discardedLabels);
    readConversation();
    assertThat(shownLabels.values()).as("trimmed survivors").containsAll(expectedLabels);
  }

  private void checkCleanupIsRefused() {
    if (hasEarlierExecution) {
      assertThat(shard.getErrorCode(new Command.Delete(NAME, 0)))
          .isEqualTo(ErrorCode.STREAM_CONFLICT);
    }
  }

  /** A delete by plain name removes exactly the generations of the ended execution. */
  private void finishExecution() {
    String side = StreamNames.getSideGeneration(getHead().stream);
    shard.execute(new TestAttempt(side, "child", 1, 1).writeAll("discarded child"));
    shard.execute(new Command.Close(getHead().stream, 0, "completed"));
    if (random.nextBoolean()) {
      shard.execute(
          new Command.Delete(
              NAME, random.nextBoolean() ? 0 : shard.describeStream(NAME).incarnation()));
    } else {
      otherStreams.add(side);
      chain.stream()
          .filter(generation -> !generation.isDeleted)
          .forEach(generation -> otherStreams.add(generation.stream));
    }
    assertThat(shard.listStreams(CONVERSATION, 100)).hasSameElementsAs(otherStreams);
    hasEarlierExecution = true;
    startExecution();
  }

  private void readConversation() {
    while (readOffset < shard.describeStream(CONVERSATION).nextOffset()) {
      var page =
          (Response.ConversationPage)
              shard.call(new Query.Read(CONVERSATION, 0, readOffset, 1 << 20));
      for (ConversationEntry entry : page.entries()) {
        if (entry instanceof ConversationEntry.Fork fork) {
          for (OffsetRange range : fork.discarded()) {
            Map<Long, String> discarded = shownLabels.subMap(range.fromOffset(), range.toOffset());
            discardedLabels.addAll(discarded.values());
            discarded.clear();
          }
        } else if (entry instanceof ConversationEntry.Records records
            && entry.generation().startsWith("run-")) {
          long offset = entry.offset();
          for (String record : TestAttempt.toStrings(records.records())) {
            shownLabels.put(offset++, record.substring(0, record.indexOf(' ')));
          }
        }
        readOffset = entry.getEndOffset();
      }
    }
  }

  private void checkHead() {
    Generation head = getHead();
    assertThat(shard.describeStream(NAME).name()).isEqualTo(head.stream);
    assertThat(shard.describeStream(NAME).closed()).isFalse();
    assertThat(shard.readStream(NAME, 1 << 20).equals(listRecords(head.retained)))
        .as("%s has exactly %s", head.stream, listLabels(head.retained))
        .isTrue();
    checkCleanupIsRefused();
    readConversation();
    Multiset<String> shown = HashMultiset.create(shownLabels.values());
    head.retained.forEach(
        write ->
            assertThat(shown.setCount(write.label, 0))
                .as("records of %s", write.label)
                .isEqualTo(write.records.size()));
    head.trimmed.forEach(
        write ->
            assertThat(shown.setCount(write.label, 0))
                .as("records of %s", write.label)
                .isIn(0, write.records.size()));
    assertThat(shown).as("discarded records in the conversation").isEmpty();
    checkBoundaries(head);
  }

  private void checkBoundaries(Generation head) {
    List<Long> offsets =
        IntStream.range(0, head.retained.size()).mapToObj(index -> getOffset(head, index)).toList();
    List<CommitInfo> commits =
        ((Response.CommitPage) shard.call(new Query.ListCommits(head.stream, 0, 0))).commits();
    assertThat(
            IntStream.range(0, commits.size())
                .filter(
                    index ->
                        index == 0 || !commits.get(index).isSameAttempt(commits.get(index - 1)))
                .mapToObj(index -> commits.get(index).offset()))
        .as("offsets of the attempts")
        .isEqualTo(offsets);

    long maxBytes = random.nextInt(1, 1 << random.nextInt(4, 22));
    int index = Math.max(0, offsets.size() - 1);
    while (index > 0
        && head.retained.stream().skip(index - 1).mapToLong(Write::getSizeBytes).sum()
            <= maxBytes) {
      index--;
    }
    var preview =
        (Response.RetentionPage)
            shard.call(
                new Query.PreviewRetention(
                    ScanCursor.START,
                    RetentionPolicy.parsePolicies(List.of("size=" + maxBytes + "B:prefix="))));
    assertThat(
            preview.actions().stream()
                .filter(action -> action.stream().equals(head.stream))
                .map(RetentionAction::toOffset))
        .as("trim point for %s bytes", maxBytes)
        .isEqualTo(index == 0 ? List.of() : List.of(offsets.get(index)));
  }
}
