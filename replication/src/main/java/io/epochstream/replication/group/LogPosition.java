package io.epochstream.replication.group;

/** Identifies a log entry. The order is Raft's "at least as up to date": term, then index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
  public static final LogPosition ORIGIN = new LogPosition(0, 0);

  @Override
  public int compareTo(LogPosition other) {
    return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
  }

  public boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }

  /** Returns whether a log that ends here can contain {@code other}. */
  public boolean mayFollow(LogPosition other) {
    return term >= other.term && index >= other.index;
  }
}
