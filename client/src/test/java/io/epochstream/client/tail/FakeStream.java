package io.epochstream.client.tail;

import static com.google.common.base.Preconditions.checkState;

import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.CommittedRecords;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One stream behind a {@link ClusterChannel}, with its loop. Changes arrive in order, while
 * requests are executed and answered in a seeded random order, so a read may be older or newer than
 * the feed.
 */
final class FakeStream implements ClusterChannel, EventLoop {
  static final String NAME = "chat";
  private static final String PRODUCER = AttemptId.DEFAULT_PRODUCER;
  private static final int PAGE_RECORD_COUNT = 3;

  private record Subscription(
      boolean provisional, Subscriber subscriber, ArrayDeque<StreamChange> changes) {}

  final List<String> committed = new ArrayList<>();
  final Map<Epoch, List<String>> visible = new LinkedHashMap<>();
  final Map<Epoch, List<String>> hidden = new LinkedHashMap<>();
  final Set<Epoch> withdrawnEpochs = new HashSet<>();

  /** By epoch, the remaining records before each rollback. */
  final Map<Epoch, List<List<String>>> earlierRecords = new HashMap<>();

  /** By epoch, the remaining records, also once the attempt is decided. */
  final Map<Epoch, List<String>> latestRecords = new HashMap<>();

  final List<Request> requests = new ArrayList<>();
  private final List<Epoch> committedEpochs = new ArrayList<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private final List<Runnable> tasks = new ArrayList<>();
  private final RandomGenerator random;
  private long incarnation;
  private boolean exists;
  private @Nullable String endReason;
  int firstOffset;
  boolean omitsFirstSnapshot;
  boolean holdsFirstSubscription;

  FakeStream(long seed) {
    random = new SplittableRandom(seed);
  }

  void createStream() {
    exists = true;
    incarnation++;
    subscriptions.forEach(this::addSnapshot);
  }

  void deleteStream() {
    exists = false;
    committed.clear();
    committedEpochs.clear();
    visible.clear();
    subscriptions.forEach(this::addSnapshot);
  }

  void stageRecords(Epoch epoch, int count) {
    List<String> records = visible.computeIfAbsent(epoch, unused -> new ArrayList<>());
    latestRecords.put(epoch, records);
    int sequence = records.size();
    for (int i = 0; i < count; i++) {
      records.add(epoch + "/" + records.size() + "'".repeat(getRollbackCount(epoch)));
    }
    publishChange(
        true,
        new StreamChange.Staged(PRODUCER, epoch, sequence, createBatch(records, sequence, count)));
  }

  /** Withdraws a random subset of a visible attempt's records. */
  void rollBack(Epoch epoch) {
    earlierRecords
        .computeIfAbsent(epoch, unused -> new ArrayList<>())
        .add(List.copyOf(visible.get(epoch)));
    visible.get(epoch).removeIf(record -> random.nextInt(3) == 0);
    publishChange(true, new StreamChange.RolledBack(describeAttempt(epoch)));
  }

  int getRollbackCount(Epoch epoch) {
    return earlierRecords.getOrDefault(epoch, List.of()).size();
  }

  private StreamChange.StagedAttempt describeAttempt(Epoch epoch) {
    return new StreamChange.StagedAttempt(
        PRODUCER, epoch, visible.get(epoch).size(), getRollbackCount(epoch));
  }

  /** Hides an attempt, which may still commit. */
  void withdrawAttempt(Epoch epoch) {
    withdrawnEpochs.add(epoch);
    hidden.put(epoch, visible.remove(epoch));
    publishChange(true, new StreamChange.Withdrawn(PRODUCER, epoch));
  }

  void commitAttempt(Epoch epoch) {
    List<String> records =
        visible.containsKey(epoch) ? visible.remove(epoch) : hidden.remove(epoch);
    RecordBatch batch = random.nextBoolean() ? createBatch(records, 0, records.size()) : null;
    publishChange(
        false,
        new StreamChange.Committed(PRODUCER, epoch, committed.size(), records.size(), batch));
    committed.addAll(records);
    records.forEach(record -> committedEpochs.add(epoch));
  }

  /** Commits one record, which its change carries. */
  void appendRecord(Epoch epoch, String record) {
    publishChange(
        false,
        new StreamChange.Committed(
            PRODUCER, epoch, committed.size(), 1, RecordBatch.ofStrings(record)));
    committed.add(record);
    committedEpochs.add(epoch);
  }

  void endStream() {
    List.copyOf(visible.keySet()).forEach(this::withdrawAttempt);
    endReason = "completed";
    publishChange(false, new StreamChange.Ended(committed.size(), endReason));
  }

  /** Loses the undelivered changes, and resubscribes. */
  void failOver() {
    for (Subscription subscription : subscriptions) {
      subscription.changes().clear();
      addSnapshot(subscription);
    }
  }

  void failSubscriptions() {
    List.copyOf(subscriptions)
        .forEach(
            s ->
                s.subscriber().onFailure(new Response.Refused(ErrorCode.UNAVAILABLE, "no leader")));
  }

  int getSubscriptionCount() {
    return subscriptions.size();
  }

  /** Runs one task or delivers one change, and returns whether there was one. */
  boolean runStep() {
    List<Subscription> ready =
        subscriptions.stream()
            .skip(holdsFirstSubscription ? 1 : 0)
            .filter(s -> !s.changes().isEmpty())
            .toList();
    if (tasks.isEmpty() && ready.isEmpty()) {
      return false;
    }
    int index = random.nextInt(tasks.size() + ready.size());
    if (index < tasks.size()) {
      tasks.remove(index).run();
    } else {
      Subscription subscription = ready.get(index - tasks.size());
      subscription.subscriber().onChange(subscription.changes().remove());
    }
    return true;
  }

  void runUntilIdle() {
    for (int stepCount = 0; runStep(); stepCount++) {
      checkState(stepCount < 100_000, "the cursors are still busy after %s steps", stepCount);
    }
  }

  @Override
  public void send(Request request, Consumer<Response> callback) {
    requests.add(request);
    execute(
        () -> {
          Response response = answerRequest(request);
          execute(() -> callback.accept(response));
        });
  }

  private Response answerRequest(Request request) {
    if (request instanceof Query.DescribeAwaited awaited) {
      long deletedIncarnation = exists ? incarnation - 1 : incarnation;
      if (deletedIncarnation > awaited.maxDeletedIncarnation()) {
        return new Response.Refused(
            exists ? ErrorCode.STREAM_REPLACED : ErrorCode.STREAM_NOT_FOUND, "missed");
      }
      return exists ? new Response.Described(getInfo()) : new Response.Absent(deletedIncarnation);
    }
    if (!exists) {
      return new Response.Refused(ErrorCode.STREAM_NOT_FOUND, "absent");
    }
    if (request instanceof Query.ReadStaged read) {
      List<String> records = visible.getOrDefault(read.epoch(), hidden.get(read.epoch()));
      return records == null
          ? new Response.Refused(ErrorCode.NOT_OPEN, "decided")
          : new Response.StagedRecords(
              createBatch(records, (int) read.sequence(), PAGE_RECORD_COUNT),
              getRollbackCount(read.epoch()));
    }
    if (request instanceof Query.Read read) {
      List<CommittedRecords> ranges = new ArrayList<>();
      for (int i = (int) read.offset();
          i < committed.size() && ranges.size() < PAGE_RECORD_COUNT;
          i++) {
        ranges.add(
            new CommittedRecords(
                i,
                PRODUCER,
                committedEpochs.get(i),
                createBatch(committed, i, 1),
                getRollbackCount(committedEpochs.get(i)) > 0,
                /* committedAtMs= */ 0));
      }
      Response refusal = new TailPosition(read.incarnation(), read.offset()).findRefusal(getInfo());
      return refusal != null ? refusal : new Response.Records(getInfo(), ranges);
    }
    return new Response.Described(getInfo());
  }

  @Override
  public Cancellable subscribe(String stream, boolean provisional, Subscriber subscriber) {
    Subscription subscription = new Subscription(provisional, subscriber, new ArrayDeque<>());
    subscriptions.add(subscription);
    if (!omitsFirstSnapshot) {
      addSnapshot(subscription);
    }
    return () -> subscriptions.remove(subscription);
  }

  private void addSnapshot(Subscription subscription) {
    List<StreamChange.StagedAttempt> attempts = new ArrayList<>();
    if (subscription.provisional()) {
      visible.keySet().forEach(epoch -> attempts.add(describeAttempt(epoch)));
    }
    subscription
        .changes()
        .add(
            new StreamChange.Snapshot(
                exists ? getInfo() : null, attempts, exists ? incarnation - 1 : 0));
  }

  private void publishChange(boolean provisionalOnly, StreamChange change) {
    subscriptions.stream()
        .filter(s -> s.provisional() || !provisionalOnly)
        .forEach(s -> s.changes().add(change));
  }

  private StreamInfo getInfo() {
    return new StreamInfo(
        NAME,
        incarnation,
        "text/plain",
        firstOffset,
        committed.size(),
        endReason != null,
        endReason,
        Expiry.NEVER,
        "",
        visible.size(),
        0);
  }

  private static RecordBatch createBatch(List<String> records, int fromIndex, int maxCount) {
    return RecordBatch.ofStrings(
        records.stream().skip(fromIndex).limit(maxCount).toArray(String[]::new));
  }

  @Override
  public void close() {
    subscriptions.clear();
  }

  @Override
  public void execute(Runnable task) {
    tasks.add(task);
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public long nanoTime() {
    return 0;
  }

  @Override
  public long currentTimeMillis() {
    return 0;
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }
}
