package io.epochstream.core;

import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Lower bounds on the wall clock offsets that have dated a shard's commits. They turn an age in
 * shard time into a commit time, whether or not any clock was right. See journal/commit-ages.md.
 *
 * @param steps ascending in both fields, and below the current offset
 */
record ClockOffsetHistory(List<Step> steps) {
  static final ClockOffsetHistory EMPTY = new ClockOffsetHistory(List.of());

  private static final int MAX_STEP_COUNT = 16;

  /**
   * No commit up to the shard time {@code endMs}, and after the previous step, has a lower offset
   * than {@code offsetMs}.
   */
  record Step(long endMs, long offsetMs) {}

  /** Records that the offset changes from {@code oldOffsetMs} at the shard time {@code nowMs}. */
  ClockOffsetHistory withChange(long nowMs, long oldOffsetMs, long newOffsetMs) {
    List<Step> result = new ArrayList<>(steps);
    result.add(new Step(nowMs, oldOffsetMs));
    result.removeIf(step -> step.offsetMs() >= newOffsetMs);
    if (result.size() > MAX_STEP_COUNT) {
      int index =
          IntStream.range(0, MAX_STEP_COUNT)
              .boxed()
              .min(
                  Comparator.comparingDouble(
                      first -> computeMergeCost(result.get(first), result.get(first + 1), nowMs)))
              .orElseThrow();
      Step later = result.remove(index + 1);
      result.set(index, new Step(later.endMs(), result.get(index).offsetMs()));
    }
    return new ClockOffsetHistory(List.copyOf(result));
  }

  /** Returns the delay that a merge adds, relative to the shortest age that it affects. */
  private static double computeMergeCost(Step earlier, Step later, long nowMs) {
    return (double) (later.offsetMs() - earlier.offsetMs()) / (nowMs - later.endMs() + 1);
  }

  /** Returns a lower bound on the offsets from the shard time {@code sinceMs} on. */
  long getLowestOffsetMs(long sinceMs, long currentOffsetMs) {
    return steps.stream()
        .filter(step -> step.endMs() >= sinceMs)
        .mapToLong(Step::offsetMs)
        .findFirst()
        .orElse(currentOffsetMs);
  }

  void writeTo(ByteBuf output) {
    writeList(
        output,
        steps,
        (buffer, step) -> {
          writeVarLong(buffer, step.endMs());
          Fields.writeZigZag(buffer, step.offsetMs());
        });
  }

  static ClockOffsetHistory readFrom(ByteBuf input) {
    return new ClockOffsetHistory(
        readList(input, buffer -> new Step(readVarLong(buffer), Fields.readZigZag(buffer))));
  }
}
