package io.epochstream.core;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the state that a batch of commands will need into the CPU's cache.
 *
 * <p>A command follows a chain of references, and waits for memory at each. The chains of different
 * commands are independent, so this class follows them one level at a time, and the CPU overlaps
 * the loads of a level. That works only in short loops that do not branch on what they load. Each
 * loop reads fields at both ends of an object, which may span cache lines. Nothing is modified, so
 * a missing field costs time but changes no result. See journal/shard-loop.md.
 */
public final class StatePrefetcher {
  private final List<StreamState> appendStreams = new ArrayList<>();
  private final List<Attempt> appendAttempts = new ArrayList<>();
  private final List<StreamState> streams = new ArrayList<>();
  private final List<ProducerState> owners = new ArrayList<>();
  private final List<Attempt> attempts = new ArrayList<>();

  /** Adds what {@link StreamStateMachine#tryAppend} needs. */
  public void addAppend(StreamState stream, Attempt attempt) {
    appendStreams.add(stream);
    appendAttempts.add(attempt);
  }

  /** Adds what any command of the stream's owner, or the encoding of its rows, needs. */
  public void addStream(StreamState stream) {
    streams.add(stream);
  }

  /**
   * Loads and forgets all that was added. The caller must store the result in a field, so that the
   * compiler keeps the reads.
   */
  public long loadState() {
    long sum =
        loadStreams(appendStreams)
            + loadAttempts(appendAttempts)
            + loadStreams(streams)
            + loadHeaders()
            + loadOwners()
            + loadOwnerArrays()
            + loadOwnerAttempts()
            + loadEpochs();
    appendStreams.clear();
    appendAttempts.clear();
    streams.clear();
    owners.clear();
    attempts.clear();
    return sum;
  }

  /** Returns a value that depends on the field that held {@code reference}, not on its object. */
  public static int readReference(@Nullable Object reference) {
    return reference == null ? 0 : 1;
  }

  private static long loadStreams(List<StreamState> states) {
    long sum = 0;
    for (StreamState stream : states) {
      sum += stream.lastWriteMs + readReference(stream.header);
    }
    return sum;
  }

  private static long loadAttempts(List<Attempt> undecided) {
    long sum = 0;
    for (Attempt attempt : undecided) {
      sum += attempt.recordCount + readReference(attempt.phase);
    }
    return sum;
  }

  private long loadHeaders() {
    long sum = 0;
    for (StreamState stream : streams) {
      StreamHeader header = stream.header;
      sum +=
          header.incarnation
              + header.attemptDeadlineMs
              + readReference(header.finalOutcomes)
              + stream.producers.getActiveCount();
    }
    return sum;
  }

  private long loadOwners() {
    for (StreamState stream : streams) {
      ProducerState owner = stream.producers.findOwner();
      if (owner != null) {
        owners.add(owner);
      }
    }
    long sum = 0;
    for (ProducerState owner : owners) {
      sum += owner.version + readReference(owner.outcomeHistory);
    }
    return sum;
  }

  private long loadOwnerArrays() {
    long sum = 0;
    for (ProducerState owner : owners) {
      sum += owner.fenceEntries.length + owner.attempts.length + owner.outcomeHistory.length;
    }
    return sum;
  }

  private long loadOwnerAttempts() {
    for (ProducerState owner : owners) {
      if (owner.isActive()) {
        attempts.add(owner.attempts[owner.attempts.length - 1]);
      }
    }
    return loadAttempts(attempts);
  }

  private long loadEpochs() {
    long sum = 0;
    for (Attempt attempt : attempts) {
      sum += attempt.getEpoch().task();
    }
    return sum;
  }
}
