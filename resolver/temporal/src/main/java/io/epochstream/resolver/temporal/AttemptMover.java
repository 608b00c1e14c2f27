package io.epochstream.resolver.temporal;

import static java.util.Objects.requireNonNull;

import io.epochstream.client.EpochStreamException;
import io.epochstream.client.Outcome;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.WorkflowStreamNames;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Moves a child's prepared attempt past a fork, which cannot wait for an outcome that may take as
 * long as the activity. Thread-safe. Calls block.
 *
 * <p>The attempt stays prepared, with its writer and reference, in at least one stream at all
 * times: its superseded source, then a holding stream, and after the seed the stream in which the
 * child continues. All resolvers send the same requests, so any of them can finish a move.
 */
record AttemptMover(Cluster cluster) {
  private static final String HOLDING_SUFFIX = StreamNames.getSideGeneration(".held");

  static boolean isHoldingStream(String stream) {
    return stream.endsWith(HOLDING_SUFFIX) && StreamNames.isGeneration(stream);
  }

  /** Returns whether {@code attempt} has a prepared copy, so that it may be withdrawn. */
  boolean holdAttempt(AttemptInfo attempt) {
    AttemptId id = attempt.id();
    if (!StreamNames.isGeneration(id.stream())
        || ChildProducer.fromProducer(id.producer()).isEmpty()) {
      return false;
    }
    try {
      // The attempts of one producer would fence each other.
      new CommitCopier(cluster, id.stream() + HOLDING_SUFFIX)
          .prepareCopy(attempt, createMovedProducer(id));
      return true;
    } catch (EpochStreamException e) {
      throwIfRetryable(e);
      return false;
    }
  }

  /** Its prefix and its last component, which identify the child and the activity, stay. */
  private static String createMovedProducer(AttemptId id) {
    String prefix = ChildProducer.fromProducer(id.producer()).orElseThrow().prefix();
    return prefix
        + "/moved-"
        + WorkflowStreamNames.hashText(id.writer())
        + id.producer().substring(prefix.length());
  }

  /** Call it after the seed of the successor of {@code source}. */
  void moveHeldAttempts(String source) {
    for (AttemptInfo held : cluster.listPreparedAttempts(source + HOLDING_SUFFIX)) {
      cluster.deliverOutcome(held, moveHeldAttempt(held));
    }
  }

  /** Returns {@code FAILED} once the holding stream no longer needs {@code held}. */
  Outcome moveHeldAttempt(AttemptInfo held) {
    String holder = held.id().stream();
    String name = holder.substring(0, holder.length() - HOLDING_SUFFIX.length());
    StreamInfo source = cluster.findStoredStream(name).orElse(null);
    // An unprepared copy may be in progress. Otherwise its timeout withdraws it.
    if (!held.prepared() || (source != null && !source.hasEnded())) {
      return Outcome.RUNNING;
    }
    if (source == null || hasCommittedOriginal(source, held.id())) {
      return Outcome.FAILED;
    }
    for (String target = name; ; ) {
      try {
        CommitCopier copier = new CommitCopier(cluster, target);
        copier.hideAttempt(copier.prepareCopy(held, held.id().producer()));
        return Outcome.FAILED;
      } catch (EpochStreamException e) {
        if (e.getRefusal().next() == null) {
          if (e.getCode() == ErrorCode.NOT_SEEDED) {
            return Outcome.RUNNING;
          }
          // After any final refusal, the copy has been decided, or the child's root has ended.
          throwIfRetryable(e);
          return Outcome.FAILED;
        }
        target = requireNonNull(e.getRefusal().next()).stream();
      }
    }
  }

  /** The worker's commit can precede the withdrawal of the original. */
  private boolean hasCommittedOriginal(StreamInfo source, AttemptId held) {
    AtomicBoolean isFound = new AtomicBoolean();
    cluster.forEachCommit(
        source,
        commit -> {
          Epoch epoch = commit.epoch();
          if (epoch.equals(held.epoch())
              && ChildProducer.fromProducer(commit.producer()).isPresent()
              && createMovedProducer(
                      new AttemptId(source.name(), commit.producer(), epoch, held.writer()))
                  .equals(held.producer())) {
            isFound.set(true);
          }
        });
    return isFound.get();
  }

  private static void throwIfRetryable(EpochStreamException e) {
    if (e.getCode().isRetryable()) {
      throw e;
    }
  }
}
