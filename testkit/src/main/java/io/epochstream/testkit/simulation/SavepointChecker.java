package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.client.tail.TailEvent;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Checks the readers of one stream against what its writers appended and rolled back. It knows
 * records only by their text, and no sequence or range.
 */
final class SavepointChecker {
  /** By attempt, the remaining records after each number of rollbacks. */
  private final Map<Epoch, List<List<String>>> versionsByEpoch = new HashMap<>();

  private final List<String> completedRecords = new ArrayList<>();

  void addRecord(Epoch epoch, String record) {
    getRemainingRecords(epoch).add(record);
  }

  /** Counts a rollback, unless no remaining record is {@code isWithdrawn}. */
  void withdrawRecords(Epoch epoch, Predicate<String> isWithdrawn) {
    List<String> records = new ArrayList<>(getRemainingRecords(epoch));
    if (records.removeIf(isWithdrawn)) {
      getVersions(epoch).add(records);
    }
  }

  /** Returns the number of records that the attempt must commit. */
  int completeAttempt(Epoch epoch) {
    completedRecords.addAll(getRemainingRecords(epoch));
    return getRemainingRecords(epoch).size();
  }

  private List<String> getRemainingRecords(Epoch epoch) {
    List<List<String>> versions = getVersions(epoch);
    return versions.get(versions.size() - 1);
  }

  private List<List<String>> getVersions(Epoch epoch) {
    return versionsByEpoch.computeIfAbsent(
        epoch, unused -> new ArrayList<>(List.of(new ArrayList<>())));
  }

  Reader createReader() {
    return new Reader();
  }

  /** What one reader shows, across all its reconnects. */
  final class Reader {
    private final Map<Epoch, List<String>> provisionalRecords = new HashMap<>();
    private final Map<Epoch, Integer> seenRollbackCounts = new HashMap<>();
    private int committedCount;

    void checkEvent(TailEvent event) {
      if (event instanceof TailEvent.Provisional staged) {
        checkProvisional(staged);
      } else if (event instanceof TailEvent.Records records) {
        provisionalRecords.remove(records.epoch());
        checkCommitted(records.offset(), decodeRecords(records.records()));
      } else if (event instanceof TailEvent.Commit commit) {
        List<String> held = provisionalRecords.remove(commit.epoch());
        checkState(
            held != null && held.size() == commit.recordCount(),
            "violation: a reader that holds %s got %s",
            held,
            commit);
        checkCommitted(commit.offset(), held);
      } else if (event instanceof TailEvent.Withdraw withdraw) {
        provisionalRecords.remove(withdraw.epoch());
      } else if (event instanceof TailEvent.Reset) {
        provisionalRecords.clear();
      }
    }

    private void checkProvisional(TailEvent.Provisional event) {
      int seenCount = seenRollbackCounts.merge(event.epoch(), event.rollbackCount(), Math::max);
      checkState(
          seenCount == event.rollbackCount(),
          "violation: a reader that had seen %s rollbacks got %s",
          seenCount,
          event);
      List<String> held =
          provisionalRecords.computeIfAbsent(event.epoch(), unused -> new ArrayList<>());
      checkState(
          event.sequence() == held.size(), "violation: a reader that holds %s got %s", held, event);
      held.addAll(decodeRecords(event.records()));
      List<String> expected = getVersions(event.epoch()).get(event.rollbackCount());
      checkState(
          hasRecordsAt(expected, 0, held),
          "violation: a reader shows %s after %s rollbacks, expected a prefix of %s",
          held,
          event.rollbackCount(),
          expected);
    }

    private void checkCommitted(long offset, List<String> records) {
      checkState(
          offset == committedCount && hasRecordsAt(completedRecords, committedCount, records),
          "violation: a reader at offset %s got %s at offset %s, but the completed records are %s",
          committedCount,
          records,
          offset,
          completedRecords);
      committedCount += records.size();
    }

    boolean showsRemainingRecords(Epoch epoch) {
      return provisionalRecords.getOrDefault(epoch, List.of()).equals(getRemainingRecords(epoch));
    }

    boolean showsOnlyCompletedRecords() {
      return provisionalRecords.isEmpty() && committedCount == completedRecords.size();
    }
  }

  private static boolean hasRecordsAt(List<String> all, int index, List<String> records) {
    return index + records.size() <= all.size()
        && all.subList(index, index + records.size()).equals(records);
  }

  private static List<String> decodeRecords(RecordBatch records) {
    return records.toList().stream().map(record -> new String(record, UTF_8)).toList();
  }
}
