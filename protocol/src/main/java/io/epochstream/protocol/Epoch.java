package io.epochstream.protocol;

/** The position of an attempt in its run chain. Components compare left to right. */
public record Epoch(long run, long task, long attempt) implements Comparable<Epoch> {
  /** The largest component: the largest integer that JavaScript represents exactly. */
  public static final long MAX_COMPONENT = (1L << 53) - 1;

  public Epoch {
    if (((run | task | attempt) & ~MAX_COMPONENT) != 0) {
      throw new IllegalArgumentException(
          "epoch components must be between 0 and %d: [%d, %d, %d]"
              .formatted(MAX_COMPONENT, run, task, attempt));
    }
  }

  public boolean isSameTask(Epoch other) {
    return run == other.run && task == other.task;
  }

  @Override
  public int compareTo(Epoch other) {
    if (run != other.run) {
      return Long.compare(run, other.run);
    }
    return task != other.task
        ? Long.compare(task, other.task)
        : Long.compare(attempt, other.attempt);
  }

  @Override
  public String toString() {
    return "[" + run + ", " + task + ", " + attempt + "]";
  }
}
