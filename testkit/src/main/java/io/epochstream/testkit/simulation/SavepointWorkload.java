package io.epochstream.testkit.simulation;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.AsyncAttemptWriter;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.AttemptListener;
import io.epochstream.client.AttemptSpec;
import io.epochstream.client.EpochStreamException;
import io.epochstream.client.Outcome;
import io.epochstream.client.Savepoint;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailCursor;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SequenceRanges;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;

/**
 * Runs tasks on one stream whose attempts interleave nested savepoints and roll some back. A second
 * connection sends late copies of their writes, some attempts continue as zombies, and readers
 * reconnect with their provisional position. {@link SavepointChecker} judges the readers.
 */
final class SavepointWorkload {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofHours(1);
  private static final long MAX_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(30);
  private static final long MAX_COPY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  private final String stream;
  private final Trace trace;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final AsyncClient client;
  private final ClusterChannel copyChannel;
  private final SavepointChecker checker = new SavepointChecker();
  private final List<Reader> readers = new ArrayList<>();
  private final List<TailHub> hubs;
  private boolean stopping;
  private boolean stopped;

  SavepointWorkload(SimulatedCluster cluster, SimulatedClient machine, String stream) {
    this.stream = stream;
    trace = cluster.trace;
    loop = machine.loop;
    random = loop.getRandom();
    client = new AsyncClient(loop, machine.openChannel(), attempt -> Outcome.UNKNOWN);
    copyChannel = machine.openChannel();
    hubs =
        List.of(
            new TailHub(loop, machine.openChannel()),
            new TailHub(loop, new GatewayChannel(cluster, loop)));
    loop.execute(
        () -> {
          readers.add(new Reader(TailView.PROVISIONAL));
          readers.add(new Reader(TailView.PROVISIONAL));
          readers.add(new Reader(TailView.COMMITTED));
          startAttempt(new Epoch(1, 0, 1));
        });
  }

  /** Stops once the current task has committed, and a new reader has read the whole stream. */
  void requestStop() {
    stopping = true;
  }

  boolean isStopped() {
    return stopped;
  }

  private void startAttempt(Epoch epoch) {
    new Execution(epoch).writeNext();
  }

  private void finishTask(long task) {
    if (!stopping) {
      startAttempt(new Epoch(1, task + 1, 1));
      return;
    }
    readers.add(new Reader(TailView.COMMITTED));
    waitUntil(
        () -> readers.stream().allMatch(reader -> reader.state.showsOnlyCompletedRecords()),
        () -> {
          stopped = true;
          readers.forEach(reader -> reader.cursor.cancel());
        });
  }

  private void scheduleSoon(Runnable task) {
    loop.schedule(random.nextLong(MAX_GAP_NANOS), task);
  }

  private void waitUntil(BooleanSupplier condition, Runnable continuation) {
    if (condition.getAsBoolean()) {
      continuation.run();
    } else {
      scheduleSoon(() -> waitUntil(condition, continuation));
    }
  }

  /** A savepoint's path is a prefix of the paths of those in it, and of their records. */
  private record Scope(String path, Savepoint savepoint) {}

  private final class Execution implements Savepoint.Target, AttemptListener {
    private final Epoch epoch;
    private final AsyncAttemptWriter writer;
    private final List<Scope> scopes = new ArrayList<>();
    private int remainingStepCount = random.nextInt(1, 50);
    private int nameCount;
    private boolean isRetried;
    private boolean hasFailed;

    Execution(Epoch epoch) {
      this.epoch = epoch;
      writer =
          client.openAttempt(
              AttemptSpec.builder(stream, epoch, loop.currentTimeMillis())
                  .contentType("text/plain")
                  .timeout(ATTEMPT_TIMEOUT)
                  .singleProducer(true)
                  .build(),
              this);
      scopes.add(new Scope(epoch.task() + "." + epoch.attempt() + "/", new Savepoint(this)));
    }

    void writeNext() {
      if (hasFailed) {
        return;
      }
      if (remainingStepCount-- == 0) {
        boolean awaitsReaders = random.nextBoolean();
        waitUntil(() -> isRetried || !awaitsReaders || isShownByReaders(), this::prepare);
        return;
      }
      int index = random.nextInt(scopes.size());
      Scope scope = scopes.get(index);
      String name = scope.path() + nameCount++;
      int choice = random.nextInt(100);
      if (choice < 18) {
        scopes.add(new Scope(name + "/", scope.savepoint().createSavepoint()));
      } else if (choice < 36 && index > 0) {
        checker.withdrawRecords(epoch, record -> record.startsWith(scope.path()));
        scopes.removeIf(other -> other.path().startsWith(scope.path()));
        scope.savepoint().rollBack();
      } else if (choice == 99) {
        trace.countEvent("savepoints: a zombie", 1);
        retryTask();
      } else {
        checker.addRecord(epoch, name);
        scope.savepoint().append(name);
      }
      scheduleSoon(this::writeNext);
    }

    private boolean isShownByReaders() {
      return readers.stream()
          .allMatch(
              reader ->
                  reader.view == TailView.COMMITTED || reader.state.showsRemainingRecords(epoch));
    }

    @Override
    public long appendRecords(RecordBatch records) {
      long sequence = writer.getRecordCount();
      checkState(writer.tryAppend(records), "the client's buffer is full");
      scheduleCopy(new Command.Append(writer.getId(), sequence, records));
      return sequence;
    }

    @Override
    public void withdrawRecords(SequenceRanges sequences) {
      trace.countEvent("savepoints: a rollback", 1);
      scheduleCopy(new Command.Rollback(writer.getId(), writer.getRecordCount(), sequences));
      writer.rollBack(sequences);
    }

    private void scheduleCopy(Command command) {
      if (random.nextInt(4) == 0) {
        loop.schedule(
            random.nextLong(MAX_COPY_DELAY_NANOS), () -> copyChannel.send(command, response -> {}));
      }
    }

    private void prepare() {
      var unused = writer.prepare(false).thenRun(() -> loop.execute(this::complete));
    }

    private void complete() {
      if (!isRetried) {
        sendCommit(checker.completeAttempt(epoch));
      }
    }

    private void sendCommit(int expectedCount) {
      client.send(
          new Command.Commit(writer.getId()),
          response -> {
            if (response instanceof Response.Refused refusal && refusal.code().isRetryable()) {
              scheduleSoon(() -> sendCommit(expectedCount));
              return;
            }
            checkState(
                response instanceof Response.Committed committed
                    && committed.recordCount() == expectedCount,
                "violation: the commit of %s with %s remaining records got %s",
                epoch,
                expectedCount,
                response);
            finishTask(epoch.task());
          });
    }

    @Override
    public void onFailure(EpochStreamException failure) {
      hasFailed = true;
      // A node with a wrong clock refuses the start time.
      checkState(
          isRetried
              || failure.getCode().isRetryable()
              || failure.getRefusal().detail().contains("startedAtMs"),
          "violation: the only writer of %s got %s",
          epoch,
          failure.getRefusal());
      retryTask();
    }

    private void retryTask() {
      if (!isRetried) {
        isRetried = true;
        scheduleSoon(() -> startAttempt(new Epoch(1, epoch.task(), epoch.attempt() + 1)));
      }
    }
  }

  private final class Reader implements TailListener {
    final TailView view;
    final SavepointChecker.Reader state = checker.createReader();
    TailCursor cursor;

    Reader(TailView view) {
      this.view = view;
      cursor = pickHub().openCursor(stream, view, TailPosition.START, this);
    }

    private TailHub pickHub() {
      return hubs.get(random.nextInt(hubs.size()));
    }

    @Override
    public void onEvent(TailEvent event) {
      state.checkEvent(event);
      int choice = random.nextInt(40);
      if (choice == 0) {
        reconnect();
      } else if (choice == 1) {
        cursor.pause();
        loop.schedule(random.nextLong(MAX_COPY_DELAY_NANOS), cursor::resume);
      }
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      checkState(refusal.code().isRetryable(), "violation: a reader got %s", refusal);
      reconnect();
    }

    private void reconnect() {
      cursor.cancel();
      loop.schedule(random.nextLong(MAX_COPY_DELAY_NANOS), this::resumeCursor);
    }

    private void resumeCursor() {
      if (!stopped) {
        cursor =
            pickHub()
                .resumeCursor(
                    stream,
                    view,
                    cursor.getPosition(),
                    random.nextInt(4) == 0 ? null : cursor.getProvisionalCounts(),
                    cursor.getMaxDeletedIncarnation(),
                    this);
      }
    }
  }
}
