package io.epochstream.core;

import static io.epochstream.core.Commands.JSON;
import static io.epochstream.core.Commands.STREAM;
import static io.epochstream.core.Commands.createId;
import static io.epochstream.core.Commands.withProducer;
import static io.epochstream.core.Commands.withWriter;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.SequenceRanges;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;

/**
 * Generates commands that mostly make progress, mixed with resends, zombies, second writers and
 * wrong counts.
 */
final class CommandGenerator {
  private final Random random;
  private final List<AttemptId> usedIds = new ArrayList<>();
  private long run;
  private long task;
  private long recordNumber;

  private Command.Rollback lastRollback;

  CommandGenerator(Random random) {
    this.random = random;
  }

  /** Returns a rollback of any of an attempt's sequences, or the previous rollback again. */
  Command generateRollback(StreamState stream) {
    if (lastRollback == null || random.nextInt(4) > 0) {
      AttemptId id = chooseId(stream, /* isNew= */ false);
      Attempt attempt = stream.findAttempt(id.producer(), id.epoch());
      long sequence =
          attempt == null || random.nextInt(5) == 0
              ? random.nextInt(1, 6)
              : Math.max(1, attempt.getNextSequence());
      SequenceRanges.Builder sequences = new SequenceRanges.Builder();
      long requiredSequence = random.nextLong(sequence);
      LongStream.range(0, sequence)
          .filter(index -> index == requiredSequence || random.nextInt(3) == 0)
          .forEach(index -> sequences.addRange(index, index + 1));
      lastRollback = new Command.Rollback(id, sequence, sequences.build());
    }
    return lastRollback;
  }

  /** Returns an attempt command, a close or a delete. {@code stream} only biases the choice. */
  Command generateCommand(StreamState stream, long nowMs) {
    if (random.nextInt(stream.hasEnded() ? 6 : 300) == 0) {
      return new Command.Delete(STREAM, 0);
    } else if (random.nextInt(200) == 0) {
      return new Command.Close(STREAM, 0, "operator");
    }
    int choice = random.nextInt(20);
    AttemptId id = chooseId(stream, choice < 5 || choice == 19);
    Attempt attempt = stream.findAttempt(id.producer(), id.epoch());
    long count =
        attempt == null || random.nextInt(5) == 0 ? random.nextInt(4) : attempt.getNextSequence();
    long startedAtMs = nowMs + 500L * random.nextInt(-2, 12);
    if (choice < 6) {
      List<Long> concurrentTasks =
          LongStream.range(Math.max(0, id.epoch().task() - 4), id.epoch().task())
              .filter(other -> random.nextInt(4) > 0)
              .boxed()
              .toList();
      return new Command.Open(
          id,
          startedAtMs,
          concurrentTasks,
          500L * random.nextInt(1, 12),
          JSON,
          "run-" + id.epoch().run());
    } else if (choice < 11) {
      return new Command.Append(id, count, generateRecords());
    } else if (choice < 15) {
      return new Command.Prepare(id, count, random.nextInt(40) == 0);
    }
    return choice < 18
        ? new Command.Commit(id)
        : new Command.Abort(id, random.nextBoolean() ? 0 : startedAtMs);
  }

  /** Returns a command that is outside the attempt protocol. */
  Command generatePlainCommand(long nowMs) {
    String contentType = random.nextInt(10) == 0 ? "text/plain" : JSON;
    boolean close = random.nextInt(20) == 0;
    return switch (random.nextInt(6)) {
      case 0 ->
          new Command.Create(
              STREAM,
              contentType,
              random.nextBoolean()
                  ? new Expiry(1500, Expiry.UNSET)
                  : new Expiry(Expiry.UNSET, nowMs + 5000),
              generateRecords(),
              close);
      case 1 -> new Command.Trim(STREAM, random.nextInt(2), random.nextInt(10));
      case 2 -> new Command.RenewTtl(STREAM);
      case 3 ->
          new Command.PlainAppend(
              STREAM, contentType, generateRecords(), close, "s" + random.nextInt(10), null);
      default ->
          new Command.PlainAppend(
              STREAM,
              contentType,
              generateRecords(),
              close,
              null,
              new PlainProducer(chooseProducer(), random.nextInt(2), random.nextInt(2)));
    };
  }

  private AttemptId chooseId(StreamState stream, boolean isNew) {
    if (isNew || usedIds.isEmpty()) {
      if (random.nextInt(25) == 0) {
        run++;
        task = 0;
      }
      task += random.nextInt(4) == 0 ? 1 : 0;
      AttemptId id =
          withProducer(
              createId(run, task + random.nextInt(3), random.nextInt(4)), chooseProducer());
      usedIds.add(id);
      return id;
    }
    List<Attempt> undecided = stream.listAttempts();
    AttemptId id =
        undecided.isEmpty() || random.nextInt(4) == 0
            ? usedIds.get(random.nextInt(usedIds.size()))
            : undecided.get(random.nextInt(undecided.size())).getInfo(STREAM, 0).id();
    return random.nextInt(20) == 0 ? withWriter(id, "second") : id;
  }

  private String chooseProducer() {
    return random.nextInt(4) > 0 ? AttemptId.DEFAULT_PRODUCER : "child-" + random.nextInt(3);
  }

  private RecordBatch generateRecords() {
    String[] records = new String[random.nextInt(1, 4)];
    Arrays.setAll(records, index -> Long.toString(recordNumber++));
    return RecordBatch.ofStrings(records);
  }
}
