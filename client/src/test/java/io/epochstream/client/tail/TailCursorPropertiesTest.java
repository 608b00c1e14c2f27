package io.epochstream.client.tail;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.epochstream.protocol.Epoch;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class TailCursorPropertiesTest {
  @Property(tries = 1000, seed = "1", shrinking = ShrinkingMode.OFF)
  void readersConvergeThroughPausesReconnectsAndFailovers(@ForAll long seed) {
    checkConvergence(seed, /* hasRollbacks= */ false);
  }

  @Property(tries = 1000, seed = "2", shrinking = ShrinkingMode.OFF)
  void readersNeverMixRecordsFromBeforeAndAfterARollback(@ForAll long seed) {
    checkConvergence(seed, /* hasRollbacks= */ true);
  }

  @Property(tries = 50, seed = "3", shrinking = ShrinkingMode.OFF)
  void readerThatResumesOnALaggingFeedGetsNoRolledBackRecord(@ForAll long seed) {
    FakeStream stream = new FakeStream(seed);
    stream.createStream();
    TailHub laggingHub = new TailHub(stream, stream);
    CheckingReader idleReader =
        new CheckingReader(laggingHub, TailView.PROVISIONAL, TailPosition.START);
    idleReader.cursor.pause();
    stream.runUntilIdle();
    stream.holdsFirstSubscription = true;
    Epoch epoch = new Epoch(0, 1, 1);
    stream.stageRecords(epoch, 20);
    stream.rollBack(epoch);
    CheckingReader reader =
        new CheckingReader(new TailHub(stream, stream), TailView.PROVISIONAL, TailPosition.START);
    // The fourth reconnect states no provisional position.
    for (int index = 0; index < 4; index++) {
      stream.runUntilIdle();
      reader.otherHub = index == 3 ? laggingHub : null;
      reader.reconnect();
    }
    stream.runUntilIdle();

    stream.holdsFirstSubscription = false;
    stream.runUntilIdle();

    assertThat(reader.provisional).isEqualTo(stream.visible);
  }

  private static void checkConvergence(long seed, boolean hasRollbacks) {
    FakeStream stream = new FakeStream(seed);
    RandomGenerator random = stream.getRandom();
    TailHub hub = new TailHub(stream, stream);
    TailHub otherHub = hasRollbacks ? new TailHub(stream, stream) : null;
    List<CheckingReader> readers = new ArrayList<>();
    Epoch[] runningEpochs = {new Epoch(0, 0, 0), new Epoch(0, 1, 0), new Epoch(0, 2, 0)};
    int creationStep = random.nextInt(10);
    int maxDeliveriesPerStep = random.nextInt(2, 12);

    for (int step = 0; step < 120; step++) {
      if (step == creationStep) {
        stream.createStream();
      } else if (hasRollbacks && random.nextInt(6) == 0 && !stream.visible.isEmpty()) {
        stream.rollBack(
            Iterables.get(stream.visible.keySet(), random.nextInt(stream.visible.size())));
      } else if (step > creationStep) {
        changeStream(stream, runningEpochs);
      }
      if (step % 20 == 0) {
        TailView view = random.nextInt(3) == 0 ? TailView.COMMITTED : TailView.PROVISIONAL;
        CheckingReader reader =
            new CheckingReader(
                hub, view, random.nextBoolean() ? TailPosition.START : TailPosition.NOW);
        // The tasks in one element of runningEpochs are sequential, and the others concurrent.
        reader.isExclusive =
            (first, second) -> (first.task() - second.task()) % runningEpochs.length == 0;
        reader.hasRollbacks = epoch -> stream.getRollbackCount(epoch) > 0;
        reader.provisionalCheck = (event, records) -> checkPrefix(stream, event, records);
        reader.otherHub = otherHub;
        readers.add(reader);
      }
      injectFault(stream, readers.get(random.nextInt(readers.size())));
      for (int i = random.nextInt(maxDeliveriesPerStep); i > 0; i--) {
        stream.runStep();
      }
    }
    boolean ended = random.nextBoolean();
    if (ended) {
      stream.endStream();
      injectFault(stream, readers.get(0));
    }
    for (CheckingReader reader : readers) {
      reader.pausesAfterEvent = false;
      reader.cursor.resume();
    }
    stream.runUntilIdle();

    for (CheckingReader reader : readers) {
      assertThat(reader.failure).isNull();
      assertThat(reader.committed)
          .isEqualTo(stream.committed.subList((int) reader.startOffset, stream.committed.size()));
      assertThat(reader.provisional)
          .isEqualTo(
              reader.view == TailView.PROVISIONAL
                  ? Maps.filterValues(stream.visible, records -> !records.isEmpty())
                  : Map.of());
      assertThat(reader.events).hasAtLeastOneElementOfType(TailEvent.CaughtUp.class);
      assertThat(reader.events)
          .filteredOn(TailEvent.Withdraw.class::isInstance)
          .map(event -> ((TailEvent.Withdraw) event).epoch())
          .allMatch(
              epoch ->
                  stream.withdrawnEpochs.contains(epoch) || stream.getRollbackCount(epoch) > 0);
      assertThat(reader.ended).isEqualTo(ended);
      reader.cursor.cancel();
    }
    assertThat(stream.getSubscriptionCount()).isZero();
  }

  private static void checkPrefix(
      FakeStream stream, TailEvent.Provisional event, List<String> heldRecords) {
    Epoch epoch = event.epoch();
    List<String> expected =
        event.rollbackCount() < stream.getRollbackCount(epoch)
            ? stream.earlierRecords.get(epoch).get(event.rollbackCount())
            : stream.latestRecords.get(epoch);
    assertThat(heldRecords).isEqualTo(expected.subList(0, heldRecords.size()));
  }

  private static void changeStream(FakeStream stream, Epoch[] runningEpochs) {
    int index = stream.getRandom().nextInt(runningEpochs.length);
    Epoch epoch = runningEpochs[index];
    int choice = stream.getRandom().nextInt(10);
    if (choice < 7 || !stream.visible.containsKey(epoch)) {
      stream.stageRecords(epoch, stream.getRandom().nextInt(1, 4));
    } else if (choice == 7) {
      stream.withdrawAttempt(epoch);
      boolean isSuperseded = stream.getRandom().nextInt(3) == 0;
      runningEpochs[index] =
          isSuperseded
              ? new Epoch(0, epoch.task() + runningEpochs.length, 0)
              : new Epoch(0, epoch.task(), epoch.attempt() + 1);
    } else {
      boolean hiddenPredecessorWins = choice == 8 && epoch.attempt() > 0;
      if (hiddenPredecessorWins) {
        stream.withdrawAttempt(epoch);
      }
      stream.commitAttempt(hiddenPredecessorWins ? new Epoch(0, epoch.task(), 0) : epoch);
      stream.hidden.keySet().removeIf(epoch::isSameTask);
      runningEpochs[index] = new Epoch(0, epoch.task() + runningEpochs.length, 0);
    }
  }

  private static void injectFault(FakeStream stream, CheckingReader reader) {
    switch (stream.getRandom().nextInt(30)) {
      case 0, 1 -> stream.failOver();
      case 2 -> stream.failSubscriptions();
      case 3 -> reader.reconnect();
      case 4, 5, 6, 7 -> reader.cursor.pause();
      case 8, 9 -> reader.pausesAfterEvent = !reader.pausesAfterEvent;
      default -> reader.cursor.resume();
    }
  }
}
