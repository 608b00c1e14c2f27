package io.epochstream.replication.group;

import com.google.common.collect.Comparators;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Committed positions of one log, which identify its history after the entries are released.
 *
 * <p>The first leader after a start without a leader skips a random number of terms. A log that was
 * continued after an undeclared restore therefore has a <em>term jump</em> that the original lacks.
 * Terms never fall along one log, so the positions on both sides of that jump do not fit between
 * those of the original.
 *
 * @param positions by ascending index
 */
public record CommitHistory(List<LogPosition> positions) {
  public static final CommitHistory EMPTY = new CommitHistory(List.of());

  /** The smallest difference between the terms of consecutive entries that is a term jump. */
  public static final int MIN_TERM_JUMP = 64;

  /** Two positions for each of the latest 64 jumps. Each marker stores them. */
  private static final int MAX_POSITION_COUNT = 128;

  /** Returns whether no log can contain both histories, so that each has a commit of its own. */
  public boolean contradicts(CommitHistory other) {
    List<LogPosition> merged =
        Stream.concat(positions.stream(), other.positions.stream())
            .distinct()
            .sorted(Comparator.naturalOrder())
            .toList();
    return !Comparators.isInStrictOrder(merged, Comparator.comparingLong(LogPosition::index));
  }

  /** Returns the latest position, or the origin. A backup's JSON would include a public getter. */
  public LogPosition findLastPosition() {
    return positions.isEmpty() ? LogPosition.ORIGIN : positions.get(positions.size() - 1);
  }

  public CommitHistory append(List<LogPosition> later) {
    return new CommitHistory(Stream.concat(positions.stream(), later.stream()).toList());
  }

  /**
   * Returns the history of a log that continues to {@code next}. It drops the former last position
   * unless that is beside a term jump, so the caller passes both sides of each change of term.
   */
  public CommitHistory extendTo(LogPosition next) {
    int count = positions.size();
    LogPosition last = findLastPosition();
    if (count > 0 && next.index() <= last.index()) {
      return this;
    }
    boolean dropsLast =
        count > 1 && !isTermJump(positions.get(count - 2), last) && !isTermJump(last, next);
    return new CommitHistory(positions.subList(0, dropsLast ? count - 1 : count))
        .append(List.of(next))
        .truncate(next.index());
  }

  private static boolean isTermJump(LogPosition earlier, LogPosition later) {
    return later.term() - earlier.term() >= MIN_TERM_JUMP;
  }

  /** Returns the latest {@link #MAX_POSITION_COUNT} positions at or below {@code maxIndex}. */
  public CommitHistory truncate(long maxIndex) {
    List<LogPosition> kept =
        positions.stream().filter(position -> position.index() <= maxIndex).toList();
    return new CommitHistory(
        kept.subList(Math.max(0, kept.size() - MAX_POSITION_COUNT), kept.size()));
  }

  /** Writes each position as its difference from the previous one. */
  public void write(ByteBuf output) {
    Fields.writeVarLong(output, positions.size());
    LogPosition previous = LogPosition.ORIGIN;
    for (LogPosition position : positions) {
      Fields.writeVarLong(output, position.term() - previous.term());
      Fields.writeVarLong(output, position.index() - previous.index());
      previous = position;
    }
  }

  public static CommitHistory read(ByteBuf input) {
    List<LogPosition> positions = new ArrayList<>();
    LogPosition previous = LogPosition.ORIGIN;
    for (int remaining = Fields.readVarInt(input); remaining > 0; remaining--) {
      previous =
          new LogPosition(
              previous.term() + Fields.readVarLong(input),
              previous.index() + Fields.readVarLong(input));
      positions.add(previous);
    }
    return new CommitHistory(positions);
  }
}
