package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the generations and the conversation of one name must hold. A write enters the model before
 * it is sent, so readers may lag but never lead.
 */
final class NameModel {
  final String name;
  final List<Generation> generations = new ArrayList<>();

  /** By conversation offset, a {@link StoredRecord} or a {@link ConversationEntry.Fork}. */
  private final List<Object> conversation = new ArrayList<>();

  /** One incarnation of a generation. A trimmed offset that a seed skipped has a null record. */
  static final class Generation {
    final String stream;
    final List<@Nullable StoredRecord> records = new ArrayList<>();

    /** The survivors that were trimmed before its seed, which the conversation still has. */
    final List<StoredRecord> trimmedRecords = new ArrayList<>();

    /** The records of its deleted incarnations, which a fork discards. */
    final List<StoredRecord> deletedRecords = new ArrayList<>();

    long firstOffset;
    boolean isDeleted;
    @Nullable Generation fork;

    Generation(String stream) {
      this.stream = stream;
    }

    List<String> listTexts(long fromOffset) {
      return records.stream().skip(fromOffset).map(record -> requireNonNull(record).text).toList();
    }
  }

  /**
   * A record, with the generation and offset at which it first committed. Its copies share this
   * object.
   */
  record StoredRecord(
      String text,
      String producer,
      Generation origin,
      long originOffset,
      long conversationOffset) {}

  NameModel(String name) {
    this.name = name;
  }

  Generation addGeneration(String stream) {
    Generation generation = new Generation(stream);
    generations.add(generation);
    return generation;
  }

  int getConversationSize() {
    return conversation.size();
  }

  void addRecord(Generation generation, String producer, String text) {
    StoredRecord record =
        new StoredRecord(
            text, producer, generation, generation.records.size(), conversation.size());
    generation.records.add(record);
    if (!StreamNames.isSideGeneration(generation.stream)) {
      conversation.add(record);
    }
  }

  /**
   * Returns the fork {@code stream} of {@code source}, which keeps the retained records that {@code
   * survives} accepts. Without {@code keepsTrimmedRecords}, it discards the trimmed ones, and
   * starts at offset 0.
   */
  Generation addFork(
      Generation source,
      String stream,
      boolean keepsTrimmedRecords,
      Predicate<StoredRecord> survives) {
    Generation fork = addGeneration(stream);
    source.fork = fork;
    fork.firstOffset = keepsTrimmedRecords ? source.firstOffset : 0;
    fork.records.addAll(Collections.nCopies((int) fork.firstOffset, null));
    List<StoredRecord> discardedRecords = new ArrayList<>(source.deletedRecords);
    (keepsTrimmedRecords ? fork.trimmedRecords : discardedRecords).addAll(source.trimmedRecords);
    for (int offset = 0; offset < source.records.size(); offset++) {
      StoredRecord record = source.records.get(offset);
      if (record == null) {
        continue;
      }
      if (offset < source.firstOffset) {
        (keepsTrimmedRecords ? fork.trimmedRecords : discardedRecords).add(record);
      } else if (survives.test(record)) {
        fork.records.add(record);
      } else {
        discardedRecords.add(record);
      }
    }
    RangeSet<Long> discarded = TreeRangeSet.create();
    for (StoredRecord record : discardedRecords) {
      discarded.add(Range.closedOpen(record.conversationOffset, record.conversationOffset + 1));
    }
    conversation.add(
        new ConversationEntry.Fork(
            conversation.size(),
            StreamNames.getGeneration(source.stream),
            StreamNames.getGeneration(stream),
            discarded.asRanges().stream()
                .map(range -> new OffsetRange(range.lowerEndpoint(), range.upperEndpoint()))
                .toList()));
    return fork;
  }

  /**
   * Throws unless {@code entry} is right at its offset.
   *
   * @param isCurrent whether the entry was read after every trim and delete of the model had taken
   *     effect
   */
  void checkEntry(ConversationEntry entry, boolean isCurrent) {
    checkState(
        entry.getEndOffset() <= conversation.size(),
        "violation: %s has %s, beyond the %s written offsets",
        name,
        entry,
        conversation.size());
    List<String> texts =
        entry instanceof ConversationEntry.Records records ? toTexts(records.records()) : List.of();
    for (long offset = entry.offset(); offset < entry.getEndOffset(); offset++) {
      Object expected = conversation.get((int) offset);
      boolean matches = expected.equals(entry);
      if (expected instanceof StoredRecord record
          && entry.generation().equals(StreamNames.getGeneration(record.origin.stream))) {
        boolean isTrimmed = record.originOffset < record.origin.firstOffset;
        boolean isDropped = record.origin.isDeleted ? !hasCopy(record) : isTrimmed;
        // A trim may have hidden the record until the delete.
        boolean mayBeOmitted = isDropped || (record.origin.isDeleted && isTrimmed && !isCurrent);
        matches =
            entry instanceof ConversationEntry.Records records
                ? !(isDropped && isCurrent)
                    && records.producer().equals(record.producer)
                    && texts.get((int) (offset - entry.offset())).equals(record.text)
                : mayBeOmitted && entry instanceof ConversationEntry.Omitted;
      }
      checkState(
          matches,
          "violation: the conversation %s has %s %s at offset %s, expected %s",
          name,
          entry,
          texts,
          offset,
          expected);
    }
  }

  /** Only the first generation of an execution is ever deleted, so its fork exists. */
  private static boolean hasCopy(StoredRecord record) {
    Generation fork = record.origin.fork;
    return fork != null && fork.records.indexOf(record) >= fork.firstOffset;
  }

  static List<String> toTexts(RecordBatch records) {
    return records.toList().stream().map(record -> new String(record, UTF_8)).toList();
  }
}
