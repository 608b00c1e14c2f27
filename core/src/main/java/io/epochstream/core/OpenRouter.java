package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an open may run on the stream that it names, must wait for a seed, or belongs in
 * another stream. It changes nothing. For a superseded stream, the lookup must also load the row of
 * the open's producer.
 */
public final class OpenRouter {
  /**
   * Bounds the loads of one open. A writer passes a longer chain of successors in several opens.
   */
  private static final int MAX_CHAIN_LENGTH = 16;

  private OpenRouter() {}

  /**
   * Returns whether {@code streams} has all that {@link #findRefusal} needs. Otherwise a load has
   * started.
   */
  public static boolean loadStreams(StreamState stream, SeedPolicy seed, StreamLookup streams) {
    if (stream.getNext() != null) {
      return findChain(stream, streams) != null;
    }
    return seed != SeedPolicy.IF_PLAIN
        || !stream.isUnused()
        || streams.findStream(StreamNames.getPlainName(stream.getName())) != null;
  }

  /** Returns the refusal of an open of {@code id}, or null if the stream's own fences decide. */
  public static @Nullable Refused findRefusal(
      AttemptId id, SeedPolicy seed, StreamState stream, StreamLookup streams) {
    if (stream.header.seedPlan != null) {
      return Refusals.refuseSeeding(stream);
    }
    if (stream.getNext() != null) {
      // The resend of a prepared attempt's pipeline must succeed.
      return stream.findAttempt(id) != null ? null : refuseSuperseded(id, stream, streams);
    }
    return stream.isUnused() && requiresSeed(seed, stream, streams) ? refuseUnseeded(stream) : null;
  }

  /** Returns whether {@code command} aborts an attempt whose open a fork may redirect. */
  static boolean mayForwardAbort(@Nullable Command command, StreamState stream) {
    return command instanceof Command.Abort abort
        && SuccessorChain.hasSuccessor(stream)
        && !endsChain(stream)
        && !abort.attempt().producer().equals(AttemptId.DEFAULT_PRODUCER);
  }

  /**
   * Returns {@code abort} for the last successor of {@code stream} if its attempt can open only
   * after a redirect, and otherwise null.
   */
  static Command.@Nullable Abort findForwardedAbort(
      Command.Abort abort, StreamState stream, StreamLookup streams) {
    AttemptId id = abort.attempt();
    List<StreamState> chain =
        requireNonNull(SuccessorChain.findChain(stream, streams, successor -> false));
    StreamState last = chain.get(chain.size() - 1);
    boolean isDecided =
        !stream.producers.get(id.producer()).getFences().isAboveFence(id.epoch())
            || stream.header.finalOutcomes.stream()
                .anyMatch(
                    outcome ->
                        outcome.producer().equals(id.producer())
                            && outcome.epoch().equals(id.epoch()));
    // The abort goes where the open would. A continuation has no prefixes, and once it has ended,
    // only its side generation accepts an open.
    String target =
        (last.isContinuation() ? last.isClosed() || last.isRetired() : !last.isUnused())
                && !last.header.lineage.continuesProducer(id.producer())
                // The side generation may itself lead to the last stream.
                && !StreamNames.isSideGeneration(stream.getName())
            ? StreamNames.getSideGeneration(last.getName())
            : last.getName();
    return isDecided || last.getNext() != null
        ? null
        : new Command.Abort(
            new AttemptId(target, id.producer(), id.epoch(), id.writer()),
            abort.startedAtMs(),
            abort.contentType());
  }

  private static boolean requiresSeed(SeedPolicy seed, StreamState stream, StreamLookup streams) {
    if (seed != SeedPolicy.IF_PLAIN) {
      return seed == SeedPolicy.REQUIRED;
    }
    StreamState plain = streams.getStream(StreamNames.getPlainName(stream.getName()));
    return plain.exists() ? !plain.header.reference.isEmpty() : plain.header.startThreshold.isSet();
  }

  private static Refused refuseSuperseded(AttemptId id, StreamState stream, StreamLookup streams) {
    Redirection redirection = stream.header.lineage.redirection();
    if (redirection != null) {
      return redirectAttempt(id, requireNonNull(stream.getNext()), redirection);
    }
    if (stream.hasContinuation()) {
      ProducerState producer = stream.producers.get(id.producer());
      return producer.getFences().isAboveFence(id.epoch())
          ? refuseWithContinuation(id, stream)
          : Refusals.refuseFenced(id, producer);
    }
    if (id.producer().equals(AttemptId.DEFAULT_PRODUCER)) {
      return Refusals.refuseAttempt(
          ErrorCode.FENCED, id, "is fenced: '" + stream.getNext() + "' has superseded its stream");
    }
    List<StreamState> chain = requireNonNull(findChain(stream, streams));
    StreamState last = chain.get(chain.size() - 1);
    // A seed copies no fences, so those of the streams that the producer has written before still
    // count.
    for (StreamState earlier : chain.subList(0, chain.size() - 1)) {
      ProducerState producer = earlier.producers.get(id.producer());
      if (!producer.getFences().isAboveFence(id.epoch())) {
        return Refusals.refuseFenced(id, producer);
      }
      // A stream under a plain name that had ended before its supersede has only these.
      if (earlier.header.finalOutcomes.stream().anyMatch(outcome -> isCommitOfTask(outcome, id))) {
        return Refusals.refuseAttempt(ErrorCode.FENCED, id, "is fenced: its task has committed");
      }
    }
    if (last.isUnused() || last.header.seedPlan != null) {
      return refuseUnseeded(last);
    }
    boolean continues =
        (last.getNext() != null && !last.hasContinuation())
            || last.header.lineage.continuesProducer(id.producer());
    // An abort is forwarded to the last stream, even if the open goes to its side generation.
    ProducerState producer = last.producers.get(id.producer());
    if (!continues && !producer.getFences().isAboveFence(id.epoch())) {
      return Refusals.refuseFenced(id, producer);
    }
    String target = continues ? last.getName() : StreamNames.getSideGeneration(last.getName());
    return refuseWithTarget(id, new AttemptId(target, id.producer(), id.epoch(), id.writer()));
  }

  /**
   * Returns {@code stream}, and then its successors, each superseded one after its side generation.
   * The result is null while one loads. A redirected stream ends the chain, because its target may
   * be on another shard. So does one with a continuation, which needs no seed.
   */
  private static @Nullable List<StreamState> findChain(StreamState stream, StreamLookup streams) {
    List<StreamState> chain = new ArrayList<>(List.of(stream));
    String next = endsChain(stream) ? null : stream.getNext();
    for (int length = 1; next != null; length++) {
      StreamState successor = streams.findStream(next);
      if (successor == null) {
        return null;
      }
      if (successor.getNext() != null && !successor.hasContinuation()) {
        StreamState side = streams.findStream(StreamNames.getSideGeneration(successor.getName()));
        if (side == null) {
          return null;
        }
        chain.add(side);
      }
      chain.add(successor);
      next = endsChain(successor) || length == MAX_CHAIN_LENGTH ? null : successor.getNext();
    }
    return chain;
  }

  private static boolean isCommitOfTask(AttemptDecision outcome, AttemptId id) {
    return outcome.isCommitted()
        && outcome.producer().equals(id.producer())
        && outcome.epoch().isSameTask(id.epoch());
  }

  private static boolean endsChain(StreamState stream) {
    return stream.isRedirected() || stream.hasContinuation();
  }

  private static Refused redirectAttempt(AttemptId id, String target, Redirection redirection) {
    if (!id.producer().equals(AttemptId.DEFAULT_PRODUCER)) {
      return refuseWithTarget(
          id,
          new AttemptId(
              target, redirection.producerPrefix() + id.producer(), id.epoch(), id.writer()));
    }
    long run = id.epoch().run() + redirection.runOffset();
    return run > Epoch.MAX_COMPONENT
        ? Refusals.refuseAttempt(
            ErrorCode.INVALID_REQUEST,
            id,
            "would have the run " + run + " in '" + target + "', above " + Epoch.MAX_COMPONENT)
        : refuseWithTarget(
            id,
            new AttemptId(
                target,
                redirection.ownerProducer(),
                new Epoch(run, id.epoch().task(), id.epoch().attempt()),
                id.writer()));
  }

  static Refused refuseWithContinuation(AttemptId id, StreamState stream) {
    return refuseWithTarget(
        id,
        new AttemptId(requireNonNull(stream.getNext()), id.producer(), id.epoch(), id.writer()));
  }

  private static Refused refuseWithTarget(AttemptId id, AttemptId target) {
    Refused refusal =
        Refusals.refuseAttempt(
            ErrorCode.SUPERSEDED, id, "must be opened on the stream '" + target.stream() + "'");
    return new Refused(refusal.code(), refusal.detail(), List.of(), null, null, target);
  }

  static Refused refuseUnseeded(StreamState stream) {
    return Refusals.refuseStream(
        ErrorCode.NOT_SEEDED,
        stream,
        "waits for its seed; check that a resolver ('epochstream resolver') is running");
  }
}
