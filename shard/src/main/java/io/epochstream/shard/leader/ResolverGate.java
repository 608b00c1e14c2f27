package io.epochstream.shard.leader;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.epochstream.core.Attempt;
import io.epochstream.core.Continuations;
import io.epochstream.core.ConversationOrder;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.ResolverRequest.Reason;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Finds the writers that have to wait for a resolver, and queues what they wait for. */
final class ResolverGate {
  /**
   * A writer commits within about this time, so the engine is not asked about a younger attempt.
   */
  private static final long MIN_PRECEDING_IDLE_MS = 50;

  /** Below the 3 s for which the first copy of a command is valid. */
  private static final long MAX_MESSAGE_WAIT_MS = 2_000;

  private final ResolverQueue queue;
  private final LongSupplier lastAttemptNumber;

  /**
   * A message's wait for prepared attempts.
   *
   * @param number see {@link ResolverQueue#allocateMessageNumber}
   * @param lastAttemptNumber the shard's latest open at the message's arrival
   * @param deadlineMs the shard time from which the message gets its refusal
   */
  record MessageWait(long number, long lastAttemptNumber, long deadlineMs) {}

  ResolverGate(ResolverQueue queue, LongSupplier lastAttemptNumber) {
    this.queue = queue;
    this.lastAttemptNumber = lastAttemptNumber;
  }

  /**
   * Refuses an {@link Command.Prepare#ordered} prepare while an attempt of another producer or
   * generation may have completed before this one opened. Such an attempt was prepared before the
   * open, and no resolver has found it running since.
   */
  @Nullable Refused checkOrder(
      Command command, StreamState stream, StreamLookup streams, long nowMs) {
    if (!(command instanceof Command.Prepare prepare) || !prepare.ordered()) {
      return null;
    }
    boolean followsAliases = ConversationOrder.isInvolved(prepare, stream);
    if (stream.getActiveProducerCount() < 2 && !stream.isContinuation() && !followsAliases) {
      return null;
    }
    AttemptId id = prepare.attempt();
    Attempt attempt = stream.findAttempt(id);
    if (attempt == null || attempt.isPrepared()) {
      return null;
    }
    List<StreamState> aliases = followsAliases ? getOtherAliases(stream, streams) : List.of();
    AttemptInfo oldest =
        announcePrecedingAttempts(
            Iterables.concat(
                aliases, Continuations.getPredecessors(stream, streams), List.of(stream)),
            (owner, other) ->
                (!other.getProducer().equals(id.producer()) || aliases.contains(owner))
                    && other.mayBePreparedBeforeOpenOf(attempt)
                    && !queue.wasRunningAfter(other.getId(owner.getName()), attempt.getNumber()),
            nowMs);
    if (oldest == null) {
      return null;
    }
    String detail =
        "attempt %s on stream \"%s\" cannot prepare while attempt %s of producer \"%s\" may have completed before it"
            .formatted(id.epoch(), id.stream(), oldest.id().epoch(), oldest.id().producer());
    return nameResolver(new Refused(ErrorCode.IN_DOUBT, detail, List.of(oldest), null, null));
  }

  /**
   * Refuses a message to {@code stream} while an attempt of another generation may have completed
   * before it arrived. {@code wait} is null at the arrival.
   */
  @Nullable Refused checkMessage(
      StreamState stream, @Nullable MessageWait wait, StreamLookup streams, long nowMs) {
    AttemptInfo oldest =
        announcePrecedingAttempts(
            getOtherAliases(stream, streams),
            (owner, other) ->
                wait == null
                    || (other.getNumber() <= wait.lastAttemptNumber()
                        && !queue.wasRunningAfterMessage(
                            other.getId(owner.getName()), wait.number())),
            nowMs);
    if (oldest == null) {
      return null;
    }
    String detail =
        "%sof generation \"%s\" may have completed, and must precede this message in the conversation"
            .formatted(
                Refused.STREAM_OVERLOAD_PREFIX, StreamNames.getGeneration(oldest.id().stream()));
    return nameResolver(new Refused(ErrorCode.OVERLOADED, detail));
  }

  /** Starts the wait of a message that has arrived now. */
  MessageWait startMessageWait(long nowMs) {
    long lastNumber = lastAttemptNumber.getAsLong();
    return new MessageWait(
        queue.allocateMessageNumber(lastNumber), lastNumber, nowMs + MAX_MESSAGE_WAIT_MS);
  }

  private static List<StreamState> getOtherAliases(StreamState stream, StreamLookup streams) {
    return requireNonNull(ConversationOrder.findOtherAliases(stream, streams));
  }

  /** Returns the first prepared attempt of {@code owners} that {@code mayPrecede}, or null. */
  private @Nullable AttemptInfo announcePrecedingAttempts(
      Iterable<StreamState> owners, BiPredicate<StreamState, Attempt> mayPrecede, long nowMs) {
    AttemptInfo oldest = null;
    for (StreamState owner : owners) {
      for (Attempt other : owner.listPreparedAttempts()) {
        if (mayPrecede.test(owner, other)) {
          AttemptInfo info = other.getInfo(owner.getName(), nowMs);
          oldest = oldest == null ? info : oldest;
          if (info.idleMs() >= MIN_PRECEDING_IDLE_MS) {
            queue.announceAttempt(Reason.PRECEDING, info, lastAttemptNumber.getAsLong());
          }
        }
      }
    }
    return oldest;
  }

  /** Wakes the resolvers if only they can end {@code refusal}, and returns what the writer gets. */
  Refused announceRefusal(Command command, Refused refusal) {
    if (refusal.code() == ErrorCode.IN_DOUBT) {
      for (AttemptInfo attempt : refusal.prepared()) {
        queue.announceAttempt(Reason.SUPERSEDED, attempt, lastAttemptNumber.getAsLong());
      }
      return nameResolver(refusal);
    }
    if (refusal.code() == ErrorCode.NOT_SEEDED && command instanceof Command.Open open) {
      queue.announceStream(Reason.NOT_SEEDED, open.stream(), open.reference());
      return nameResolver(refusal);
    }
    return refusal;
  }

  private Refused nameResolver(Refused refusal) {
    return new Refused(
        refusal.code(),
        refusal.detail() + ResolverRequest.describeWait(queue.isResolverConnected()),
        refusal.prepared(),
        refusal.stream(),
        refusal.producer());
  }

  /** An attempt that is already decided needs no resolver, and a deleted generation no seed. */
  Response notifyResolver(Query.NotifyResolver query, StreamState stream, long nowMs) {
    AttemptId id = query.attempt();
    if (query.reason() == Reason.NOT_SEEDED && stream.getDeletedIncarnation() != 0) {
      if (stream.isRetired()) {
        return new Refused(
            ErrorCode.FENCED, "stream \"%s\" has ended and was deleted".formatted(query.stream()));
      }
    } else if (id == null) {
      queue.announceStream(query.reason(), query.stream(), query.reference());
    } else {
      Attempt attempt = stream.findAttempt(id);
      if (attempt != null && attempt.getWriter().equals(id.writer())) {
        queue.announceAttempt(
            query.reason(), attempt.getInfo(id.stream(), nowMs), lastAttemptNumber.getAsLong());
      }
    }
    return new Response.Notified(queue.isResolverConnected());
  }
}
