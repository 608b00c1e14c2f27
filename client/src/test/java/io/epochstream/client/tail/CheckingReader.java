package io.epochstream.client.tail;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * Applies events as a browser would, checks each against the earlier ones, and resumes after an
 * outage.
 */
final class CheckingReader implements TailListener {
  final List<TailEvent> events = new ArrayList<>();
  final List<String> committed = new ArrayList<>();
  final Map<Epoch, List<String>> provisional = new HashMap<>();
  final TailView view;
  private TailHub hub;
  private final Set<Epoch> decidedEpochs = new HashSet<>();

  /** Whether at most one of two attempts may be shown, because the later one replaces the other. */
  BiPredicate<Epoch, Epoch> isExclusive = Epoch::isSameTask;

  /** Whether an attempt has had a rollback, after which its withdrawal is not final. */
  Predicate<Epoch> hasRollbacks = epoch -> false;

  /** Runs after each provisional event, with all records that the reader holds of its attempt. */
  BiConsumer<TailEvent.Provisional, List<String>> provisionalCheck = (event, records) -> {};

  /** If set, each reconnect changes to the other hub, whose feed may lag. */
  TailHub otherHub;

  private final Map<Epoch, Integer> seenRollbackCounts = new HashMap<>();
  TailCursor cursor;
  Response.Refused failure;
  long startOffset = -1;
  boolean pausesAfterEvent;
  boolean ended;
  private int reconnectCount;

  CheckingReader(TailHub hub, TailView view, TailPosition start) {
    this.hub = hub;
    this.view = view;
    this.cursor = hub.openCursor(FakeStream.NAME, view, start, this);
  }

  void reconnect() {
    cursor.cancel();
    if (otherHub != null) {
      TailHub previousHub = hub;
      hub = otherHub;
      otherHub = previousHub;
    }
    if (!ended) {
      cursor =
          hub.resumeCursor(
              FakeStream.NAME,
              view,
              cursor.getPosition(),
              reconnectCount++ % 4 == 3 ? null : cursor.getProvisionalCounts(),
              cursor.getMaxDeletedIncarnation(),
              this);
    }
  }

  @Override
  public void onStart(StreamInfo stream) {
    if (startOffset < 0) {
      startOffset = cursor.getPosition().offset();
    }
  }

  @Override
  public void onEvent(TailEvent event) {
    assertThat(ended).as("%s follows the end marker", event).isFalse();
    events.add(event);
    long nextOffset = startOffset + committed.size();
    if (event instanceof TailEvent.Records records) {
      assertThat(records.offset()).isEqualTo(nextOffset);
      decideAttempt(records.epoch());
      checkReplacedAttemptsDropped(records.epoch());
      committed.addAll(decodeRecords(records.records()));
    } else if (event instanceof TailEvent.Provisional staged) {
      assertThat(view).isEqualTo(TailView.PROVISIONAL);
      assertThat(decidedEpochs).doesNotContain(staged.epoch());
      List<String> records =
          provisional.computeIfAbsent(staged.epoch(), unused -> new ArrayList<>());
      assertThat(provisional.keySet())
          .filteredOn(shown -> isExclusive.test(shown, staged.epoch()))
          .as("shown attempts of one task")
          .hasSize(1);
      assertThat(staged.sequence()).isEqualTo(records.size());
      records.addAll(decodeRecords(staged.records()));
      assertThat(seenRollbackCounts.merge(staged.epoch(), staged.rollbackCount(), Math::max))
          .as("the highest rollback count that the reader has seen")
          .isEqualTo(staged.rollbackCount());
      provisionalCheck.accept(staged, records);
    } else if (event instanceof TailEvent.Commit commit) {
      assertThat(commit.offset()).isEqualTo(nextOffset);
      assertThat(provisional.get(commit.epoch())).hasSize((int) commit.recordCount());
      committed.addAll(decideAttempt(commit.epoch()));
      checkReplacedAttemptsDropped(commit.epoch());
    } else if (event instanceof TailEvent.Withdraw withdraw) {
      Epoch epoch = withdraw.epoch();
      assertThat(hasRollbacks.test(epoch) ? provisional.remove(epoch) : decideAttempt(epoch))
          .isNotEmpty();
    } else if (event instanceof TailEvent.Reset) {
      provisional.clear();
    } else if (event instanceof TailEvent.End end) {
      assertThat(end.offset()).isEqualTo(nextOffset);
      assertThat(provisional).isEmpty();
      ended = true;
    }
    assertThat(cursor.getPosition().offset()).isEqualTo(startOffset + committed.size());
    if (pausesAfterEvent) {
      cursor.pause();
    }
  }

  @Override
  public void onFailure(Response.Refused refusal) {
    if (refusal.code().isRetryable()) {
      reconnect();
    } else {
      failure = refusal;
    }
  }

  private void checkReplacedAttemptsDropped(Epoch committedEpoch) {
    assertThat(provisional.keySet())
        .as("attempts that are shown with the committed %s", committedEpoch)
        .noneMatch(shown -> isExclusive.test(shown, committedEpoch));
  }

  private List<String> decideAttempt(Epoch epoch) {
    decidedEpochs.add(epoch);
    return provisional.remove(epoch);
  }

  private static List<String> decodeRecords(RecordBatch records) {
    return records.toList().stream().map(record -> new String(record, UTF_8)).toList();
  }
}
