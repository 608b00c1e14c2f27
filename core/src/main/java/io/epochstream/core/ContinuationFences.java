package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes the fences of a stream and its continuations act as one. Each stream stores only the fences
 * that its own commands have raised, and an epoch is fenced if any of them fences it. It changes
 * nothing. The lookup must also load the row of the command's producer.
 */
public final class ContinuationFences {
  private final ShardState shard;
  private final StreamStateMachine machine;

  ContinuationFences(ShardState shard, StreamStateMachine machine) {
    this.shard = shard;
    this.machine = machine;
  }

  /** Returns whether {@code command} depends on the fences of other streams than its own. */
  public static boolean isInvolved(@Nullable Command command, StreamState stream) {
    return command instanceof Command.Commit
        ? stream.isContinuation() || stream.hasContinuation()
        : (command instanceof Command.Open || command instanceof Command.Prepare)
            && stream.isContinuation();
  }

  /** Returns whether {@code streams} has all that {@code command} needs, or else starts a load. */
  static boolean loadStreams(@Nullable Command command, StreamState stream, StreamLookup streams) {
    return !isInvolved(command, stream)
        || (findChain(StreamNames.getOriginal(stream.getName()), stream.getName(), streams) != null
            && (!(command instanceof Command.Commit)
                || findChain(stream.getName(), null, streams) != null));
  }

  /**
   * Returns the stream {@code first} and its continuations, up to but excluding {@code end}. The
   * result is null while one loads.
   */
  private static @Nullable List<StreamState> findChain(
      String first, @Nullable String end, StreamLookup streams) {
    List<StreamState> chain = new ArrayList<>();
    for (String name = first; name != null && !name.equals(end); ) {
      StreamState stream = streams.findStream(name);
      if (stream == null) {
        return null;
      }
      chain.add(stream);
      name = stream.hasContinuation() ? stream.getNext() : null;
    }
    return chain;
  }

  private static List<StreamState> listEarlierStreams(StreamState stream, StreamLookup streams) {
    String name = stream.getName();
    return requireNonNull(findChain(StreamNames.getOriginal(name), name, streams));
  }

  /** Also returns the predecessor whose close after the latest loss is still due. */
  private List<StreamState> listPredecessors(StreamState stream, StreamLookup streams) {
    List<StreamState> predecessors = listEarlierStreams(stream, streams);
    predecessors.removeIf(
        earlier ->
            !earlier.hasContinuation()
                && !(shard.mayLackCommits(earlier)
                    && stream
                        .getName()
                        .equals(shard.getDataLoss().getContinuation(earlier.getName()))));
    return predecessors;
  }

  /** Refuses an open of {@code stream} that one of its predecessors fences. */
  @Nullable Refused checkOpen(Command.Open open, StreamState stream, StreamLookup streams) {
    AttemptId id = open.attempt();
    if (stream.findAttempt(id) != null) {
      return null;
    }
    // The tombstone of a plain name keeps only its threshold.
    for (StreamState earlier : listEarlierStreams(stream, streams)) {
      if (machine.isStartFenced(earlier, open.startedAtMs())) {
        return Refusals.refuseAttempt(
            ErrorCode.FENCED,
            id,
            "may belong to a deleted stream: the threshold of '%s' refuses startedAtMs %d"
                .formatted(earlier.getName(), open.startedAtMs()));
      }
    }
    for (StreamState predecessor : listPredecessors(stream, streams)) {
      ProducerState producer = predecessor.producers.get(id.producer());
      if (!producer.getFences().isAboveFence(id.epoch())) {
        return Refusals.refuseFenced(id, producer);
      }
    }
    return null;
  }

  /** Refuses the prepare of {@code id} while a superseded task of a predecessor is in doubt. */
  @Nullable Refused checkPrepare(AttemptId id, StreamState stream, StreamLookup streams) {
    Attempt attempt = stream.findAttempt(id);
    if (attempt == null || attempt.isPrepared()) {
      return null;
    }
    List<StreamState> chain = listPredecessors(stream, streams);
    chain.add(stream);
    List<AttemptInfo> inDoubt = new ArrayList<>();
    for (StreamState predecessor : chain.subList(0, chain.size() - 1)) {
      for (Attempt other : predecessor.producers.get(id.producer()).getAttempts()) {
        if (other.isPrepared() && isTaskFinished(id.producer(), other.getEpoch(), chain)) {
          inDoubt.add(other.getInfo(predecessor.getName(), shard.getTimeMs()));
        }
      }
    }
    return inDoubt.isEmpty() ? null : Refusals.refuseInDoubt(id, inDoubt);
  }

  private static boolean isTaskFinished(String producer, Epoch epoch, List<StreamState> chain) {
    return chain.stream()
        .map(stream -> stream.producers.get(producer).getFences())
        .anyMatch(fences -> !fences.isTaskWritable(epoch) && !fences.isAboveFence(epoch));
  }

  /**
   * Returns the aborts of the attempts that the task of {@code committed} has in the predecessors
   * and continuations of {@code stream}.
   */
  List<Command.Abort> listSiblingAborts(
      AttemptId committed, StreamState stream, StreamLookup streams) {
    List<StreamState> others = listPredecessors(stream, streams);
    List<StreamState> later = requireNonNull(findChain(stream.getName(), null, streams));
    others.addAll(later.subList(1, later.size()));
    List<Command.Abort> aborts = new ArrayList<>();
    for (StreamState other : others) {
      for (Attempt sibling :
          other.producers.get(committed.producer()).listTaskAttempts(committed.epoch())) {
        aborts.add(new Command.Abort(sibling.getId(other.getName()), sibling.startedAtMs));
      }
    }
    return aborts;
  }

  /**
   * Returns {@code abort} for the continuation of {@code stream} if its attempt can open only
   * there, and otherwise null.
   */
  Command.@Nullable Abort findForwardedAbort(Command.Abort abort, StreamState stream) {
    AttemptId id = abort.attempt();
    if (!stream.hasContinuation()
        || !stream.producers.get(id.producer()).getFences().isAboveFence(id.epoch())
        || (abort.startedAtMs() != 0 && machine.isStartFenced(stream, abort.startedAtMs()))) {
      return null;
    }
    return new Command.Abort(
        new AttemptId(requireNonNull(stream.getNext()), id.producer(), id.epoch(), id.writer()),
        abort.startedAtMs(),
        abort.contentType());
  }
}
