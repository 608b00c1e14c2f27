package io.epochstream.core;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state that a batch of commands will need into the CPU's cache.
 *
 * <p>A command follows a chain of references, and waits for memory at each. The chains of different
 * commands are independent, so this class follows them one level at a time, and the CPU overlaps
 * the loads of a level. That works only in short loops that do not branch on what they load, so
 * they run over typed arrays: a list would add a cast and a call per element. Each loop reads
 * fields at both ends of an object, which may span cache lines. Nothing is modified, so a missing
 * field costs time but changes no result. See journal/shard-loop.md.
 */
public final class StatePrefetcher {
  /**
   * The number of commands whose objects fit the CPU's cache and TLB together. More are ignored.
   */
  public static final int BATCH_SIZE = 256;

  private final StreamState[] appendStreams = new StreamState[BATCH_SIZE];
  private final StreamState[] streams = new StreamState[BATCH_SIZE];
  private final StreamState[] historyStreams = new StreamState[BATCH_SIZE];
  private final Attempt[] attempts = new Attempt[BATCH_SIZE];
  private int appendCount;
  private int streamCount;
  private int historyCount;

  /** Adds what {@link StreamStateMachine#tryAppend} needs. */
  public void addAppend(StreamState stream, Attempt attempt) {
    if (appendCount < BATCH_SIZE) {
      appendStreams[appendCount] = stream;
      attempts[appendCount++] = attempt;
    }
  }

  /**
   * Adds what a command of the stream's owner needs. An outcome, a speculative copy and the
   * encoding of rows also need the history.
   */
  public void addStream(StreamState stream, boolean needsHistory) {
    if (streamCount < BATCH_SIZE) {
      streams[streamCount++] = stream;
      historyStreams[historyCount] = stream;
      historyCount += needsHistory ? 1 : 0;
    }
  }

  /**
   * Loads and forgets all that was added. The caller must store the result in a field, so that the
   * compiler keeps the reads.
   */
  public long loadState() {
    long sum =
        loadStreams(streams, streamCount)
            + loadStreams(appendStreams, appendCount)
            + loadAttempts(appendCount)
            + loadHeaders()
            + loadOwners()
            + loadOwnerArrays()
            + loadHistoryStarts()
            + loadOwnerAttempts()
            + loadHistoryEnds();
    Arrays.fill(appendStreams, 0, appendCount, null);
    Arrays.fill(streams, 0, streamCount, null);
    Arrays.fill(historyStreams, 0, streamCount, null);
    Arrays.fill(attempts, 0, Math.max(appendCount, streamCount), null);
    appendCount = 0;
    streamCount = 0;
    historyCount = 0;
    return sum;
  }

  /** Returns a value that depends on the field that held {@code reference}, not on its object. */
  public static int readReference(@Nullable Object reference) {
    return reference == null ? 0 : 1;
  }

  private static long loadStreams(StreamState[] states, int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      StreamState stream = states[i];
      sum += stream.lastWriteMs + stream.getChangeCount() + readReference(stream.speculative);
    }
    return sum;
  }

  private long loadAttempts(int count) {
    long sum = 0;
    for (int i = 0; i < count; i++) {
      Attempt attempt = attempts[i];
      sum += attempt.getNumber() + attempt.nextSequence + readReference(attempt.phase);
    }
    return sum;
  }

  private long loadHeaders() {
    long sum = 0;
    for (int i = 0; i < streamCount; i++) {
      StreamHeader header = streams[i].header;
      ProducerTable producers = streams[i].producers;
      sum +=
          header.incarnation
              + header.attemptDeadlineMs
              + readReference(header.finalOutcomes)
              + producers.getActiveCount()
              + readReference(producers.findOwner());
    }
    return sum;
  }

  private long loadOwners() {
    long sum = 0;
    for (int i = 0; i < streamCount; i++) {
      ProducerState owner = streams[i].producers.findOwner();
      sum +=
          owner == null
              ? 0
              : owner.version + (owner.isOwner() ? 1 : 0) + readReference(owner.outcomeHistory);
    }
    return sum;
  }

  private long loadOwnerArrays() {
    long sum = 0;
    for (int i = 0; i < streamCount; i++) {
      ProducerState owner = streams[i].producers.findOwner();
      sum += owner == null ? 0 : owner.fenceEntries.length + owner.attempts.length;
    }
    return sum;
  }

  private long loadOwnerAttempts() {
    int count = 0;
    for (int i = 0; i < streamCount; i++) {
      ProducerState owner = streams[i].producers.findOwner();
      if (owner != null && owner.isActive()) {
        attempts[count++] = owner.attempts[owner.attempts.length - 1];
      }
    }
    long sum = loadAttempts(count);
    for (int i = 0; i < count; i++) {
      sum += attempts[i].getEpoch().run() + attempts[i].getEpoch().attempt();
    }
    return sum;
  }

  private long loadHistoryStarts() {
    long sum = 0;
    for (int i = 0; i < historyCount; i++) {
      sum += getHistory(historyStreams[i]).length;
    }
    return sum;
  }

  private long loadHistoryEnds() {
    long sum = 0;
    for (int i = 0; i < historyCount; i++) {
      byte[] history = getHistory(historyStreams[i]);
      sum += history.length == 0 ? 0 : history[history.length / 2] + history[history.length - 1];
    }
    return sum;
  }

  private static byte[] getHistory(StreamState stream) {
    ProducerState owner = stream.producers.findOwner();
    return owner == null ? OutcomeHistory.EMPTY : owner.outcomeHistory;
  }
}
