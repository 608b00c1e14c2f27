package io.epochstream.audit;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One producer's chain of runs, with the engine's decisions. Tasks run one at a time, with random
 * failed attempts, zombies, duplicate appends, lost commits and replays.
 *
 * <p>The current attempt's operations must succeed. Replies to all other operations are only
 * recorded, for {@link TranscriptChecker}.
 */
final class Workflow {
  private final HttpApi api;
  private final Transcript transcript;
  private final String stream;
  private final String producer;
  private final Random random;
  private final List<AttemptClient> failedAttempts = new ArrayList<>();
  private final Map<Attempt, List<String>> stagedRecords = new HashMap<>();
  private final List<AttemptClient> completedAttempts = new ArrayList<>();
  private @Nullable AttemptClient attemptWithLostCommit;
  private int run;
  private int task;

  Workflow(HttpApi api, Transcript transcript, String stream, String producer) {
    this.api = api;
    this.transcript = transcript;
    this.stream = stream;
    this.producer = producer;
    this.random = new Random((stream + producer).hashCode());
  }

  void runUntil(BooleanSupplier isStopped) {
    while (!isStopped.getAsBoolean()) {
      if (random.nextInt(8) == 0) {
        run++;
        task = 0;
      }
      task += 1 + random.nextInt(3);
      runTask();
      if (random.nextInt(4) == 0) {
        replayAttempt(chooseAttempt(completedAttempts));
      }
    }
    deliverLostCommit();
  }

  private void runTask() {
    AttemptClient client = startAttempt(1);
    while (random.nextInt(3) == 0) {
      AttemptClient predecessor = client;
      failAttempt(predecessor);
      client = startAttempt(predecessor.attempt().number() + 1);
      resumeZombie(predecessor);
      resumeZombie(chooseAttempt(failedAttempts));
    }
    prepareAttempt(client);
    transcript.completedAttempts.add(client.attempt());
    completedAttempts.add(client);
    if (random.nextInt(6) == 0) {
      attemptWithLostCommit = client;
    } else {
      int offset = client.commit().requireSuccess().getField("offset").asInt();
      readFrom(Math.max(0, offset - random.nextInt(20)));
    }
  }

  private AttemptClient startAttempt(int number) {
    Attempt attempt =
        new Attempt(stream, producer, run, task, number, UUID.randomUUID().toString());
    AttemptClient client = new AttemptClient(api, transcript, attempt);
    client.open().requireSuccess();
    List<String> records = new ArrayList<>();
    for (int appendCount = 1 + random.nextInt(3); appendCount > 0; appendCount--) {
      // A first sequence below records.size() resends acknowledged records.
      int firstSequence = random.nextInt(records.size() + 1);
      for (int recordCount = 1 + random.nextInt(4); recordCount > 0; recordCount--) {
        records.add(
            "%s %s %s #%d %s"
                .formatted(
                    stream,
                    producer,
                    attempt.getEpoch(),
                    records.size(),
                    "x".repeat(random.nextInt(300))));
      }
      client.append(firstSequence, records.subList(firstSequence, records.size())).requireSuccess();
    }
    stagedRecords.put(attempt, records);
    return client;
  }

  /** The worker fails before or after {@code prepare}, and may or may not send {@code abort}. */
  private void failAttempt(AttemptClient client) {
    if (random.nextBoolean()) {
      prepareAttempt(client);
    }
    if (random.nextInt(3) == 0) {
      client.abort().requireSuccess();
    }
    failedAttempts.add(client);
  }

  private void prepareAttempt(AttemptClient client) {
    Reply reply = client.prepare(getRecords(client).size());
    if (reply.getResult().equals("409 IN_DOUBT")) {
      deliverLostCommit();
      reply = client.prepare(getRecords(client).size());
    }
    reply.requireSuccess();
  }

  private void deliverLostCommit() {
    if (attemptWithLostCommit != null) {
      attemptWithLostCommit.commit().requireSuccess();
      attemptWithLostCommit = null;
    }
  }

  private void resumeZombie(AttemptClient zombie) {
    if (random.nextBoolean()) {
      zombie.open();
    }
    zombie.append(getRecords(zombie).size(), List.of(AuditCluster.createRefusedPayload()));
    zombie.prepare(getRecords(zombie).size());
  }

  private void replayAttempt(AttemptClient original) {
    AttemptClient replay =
        random.nextBoolean()
            ? original
            : new AttemptClient(api, transcript, original.attempt().withWriter("replay"));
    replay.open();
    replay.append(0, getRecords(original));
    replay.prepare(getRecords(original).size());
    if (replay.commit().getResult().equals(Reply.OK)) {
      Attempt retry = original.attempt().withNumber(original.attempt().number() + 1);
      new AttemptClient(api, transcript, retry).open();
    }
  }

  private void readFrom(int offset) {
    String token = api.createOffsetToken(stream, offset);
    long sentNanos = System.nanoTime();
    transcript.reads.add(
        new Transcript.Read(
            offset, Transcript.abbreviateRecords(api.readRecords(stream, token)), sentNanos));
  }

  private List<String> getRecords(AttemptClient client) {
    return requireNonNull(stagedRecords.get(client.attempt()));
  }

  private AttemptClient chooseAttempt(List<AttemptClient> attempts) {
    return attempts.get(random.nextInt(attempts.size()));
  }
}
