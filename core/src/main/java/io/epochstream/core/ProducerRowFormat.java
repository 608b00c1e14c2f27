package io.epochstream.core;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readLength;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableList;
import io.epochstream.core.TaskFences.TaskId;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.Fields;
import io.epochstream.protocol.PlainProducer;
import io.netty.buffer.ByteBuf;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a producer row. The highest task and the highest offset have a fixed width, and
 * other tasks and offsets are stored as differences from them, so an idle row does not grow as runs
 * chain.
 */
final class ProducerRowFormat {
  private static final ImmutableList<Attempt.Phase> PHASES =
      ImmutableList.copyOf(Attempt.Phase.values());

  private ProducerRowFormat() {}

  static void writeProducer(ByteBuf output, ProducerState producer) {
    writeString(output, producer.getName());
    TaskId highestTask = producer.fences.highestTask;
    output.writeLong(highestTask.run()).writeLong(highestTask.task());
    writeVarLong(output, producer.fences.getWritableTaskCount());
    producer.fences.minAttempts.forEach(
        (task, minAttempt) -> {
          writeTask(output, task, highestTask);
          writeVarLong(output, minAttempt);
        });
    writeVarLong(output, producer.attempts.size());
    for (Attempt attempt : producer.attempts.values()) {
      writeAttempt(output, attempt);
    }
    writeOutcomes(output, producer.outcomes, highestTask);
    writePlainPosition(output, producer.plainPosition);
  }

  static ProducerState readProducer(ByteBuf input) {
    ProducerState producer = new ProducerState(readString(input));
    TaskId highestTask = new TaskId(input.readLong(), input.readLong());
    producer.fences.highestTask = highestTask;
    for (int count = readLength(input); count > 0; count--) {
      producer.fences.minAttempts.put(readTask(input, highestTask), readVarLong(input));
    }
    for (int count = readLength(input); count > 0; count--) {
      Attempt attempt = readAttempt(input, producer.getName());
      producer.attempts.put(attempt.getEpoch(), attempt);
    }
    producer.outcomes = readOutcomes(input, producer.getName(), highestTask);
    producer.plainPosition = readPlainPosition(input);
    producer.version = 1;
    producer.isCountedActive = producer.isActive();
    return producer;
  }

  private static void writeAttempt(ByteBuf output, Attempt attempt) {
    Attempt.Identity identity = attempt.identity;
    Fields.writeEpoch(output, identity.epoch());
    writeString(output, identity.writer());
    writeString(output, identity.reference());
    writeVarLong(output, identity.number());
    output
        .writeLong(identity.startedAtMs())
        .writeLong(identity.deadlineMs())
        .writeLong(attempt.lastWriteMs);
    output.writeByte(PHASES.indexOf(attempt.phase)).writeBoolean(attempt.closesStream);
    writeVarLong(output, attempt.recordCount);
    writeVarLong(output, attempt.stagedBytes);
  }

  private static Attempt readAttempt(ByteBuf input, String producer) {
    var identity =
        new Attempt.Identity(
            producer,
            Fields.readEpoch(input),
            readString(input),
            readString(input),
            readVarLong(input),
            input.readLong(),
            input.readLong());
    Attempt attempt = new Attempt(identity, input.readLong());
    attempt.phase = PHASES.get(input.readUnsignedByte());
    attempt.closesStream = readBoolean(input);
    attempt.recordCount = readVarLong(input);
    attempt.stagedBytes = readVarLong(input);
    return attempt;
  }

  private static void writeOutcomes(ByteBuf output, List<Outcome> outcomes, TaskId highestTask) {
    long endOffset = 0;
    for (Outcome outcome : outcomes) {
      endOffset = Math.max(endOffset, outcome.offset() + 1);
    }
    output.writeLong(endOffset);
    writeVarLong(output, outcomes.size());
    for (Outcome outcome : outcomes) {
      writeTask(output, TaskId.of(outcome.epoch()), highestTask);
      writeVarLong(output, outcome.epoch().attempt());
      writeVarLong(output, outcome.isCommitted() ? endOffset - outcome.offset() : 0);
      output.writeLong(outcome.writerHash());
      writeVarLong(output, outcome.recordCount());
    }
  }

  private static ImmutableList<Outcome> readOutcomes(
      ByteBuf input, String producer, TaskId highestTask) {
    long endOffset = input.readLong();
    ImmutableList.Builder<Outcome> outcomes = ImmutableList.builder();
    for (int count = readLength(input); count > 0; count--) {
      TaskId task = readTask(input, highestTask);
      Epoch epoch = new Epoch(task.run(), task.task(), readVarLong(input));
      long distance = readVarLong(input);
      long offset = distance == 0 ? Outcome.WITHDRAWN : endOffset - distance;
      outcomes.add(new Outcome(producer, epoch, input.readLong(), offset, readVarLong(input)));
    }
    return outcomes.build();
  }

  static void writePlainPosition(ByteBuf output, @Nullable PlainProducer position) {
    output.writeBoolean(position != null);
    if (position != null) {
      writeString(output, position.id());
      writeVarLong(output, position.epoch());
      writeVarLong(output, position.sequence());
    }
  }

  static @Nullable PlainProducer readPlainPosition(ByteBuf input) {
    return readBoolean(input)
        ? new PlainProducer(readString(input), readVarLong(input), readVarLong(input))
        : null;
  }

  private static void writeTask(ByteBuf output, TaskId task, TaskId base) {
    writeZigZag(output, task.run() - base.run());
    writeZigZag(output, task.task() - base.task());
  }

  private static TaskId readTask(ByteBuf input, TaskId base) {
    return new TaskId(base.run() + readZigZag(input), base.task() + readZigZag(input));
  }

  private static void writeZigZag(ByteBuf output, long value) {
    writeVarLong(output, (value << 1) ^ (value >> 63));
  }

  private static long readZigZag(ByteBuf input) {
    long encoded = readVarLong(input);
    return (encoded >>> 1) ^ -(encoded & 1);
  }
}
