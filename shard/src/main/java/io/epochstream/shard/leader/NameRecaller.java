package io.epochstream.shard.leader;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.NameStub;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.BlockedRequest;
import io.epochstream.shard.state.CachedStream;
import io.epochstream.shard.state.PendingRequests;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.tier.BlockFetcher;
import io.epochstream.shard.tier.StateBlock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows of archived names back, for one term of leadership. The rows travel through the
 * log, so no replica needs the object store to apply an entry.
 */
final class NameRecaller {
  private final AppliedState state;
  private final Leader leader;

  /** By plain name, the callbacks of each running recall. */
  private final Map<String, List<Consumer<@Nullable Response>>> recalls = new HashMap<>();

  /** The streams whose blocked requests wait for a recall. */
  private final Set<CachedStream> waitingStreams = new HashSet<>();

  /** By waiting stream, what its blocked requests have reserved. */
  private final Map<CachedStream, BlockFetcher.Reservation> reservations = new HashMap<>();

  /** Has each waiting stream once per blocked request. */
  private final Multiset<CachedStream> waitingRequests = HashMultiset.create();

  private boolean closed;

  /** The plain names that requests have recalled since {@link #pollRequestedNames}. */
  private Set<String> requestedNames = new HashSet<>();

  NameRecaller(AppliedState state, Leader leader) {
    this.state = state;
    this.leader = leader;
  }

  /**
   * Returns whether the name of {@code stream}, which has no row, is not archived. Otherwise the
   * stream's blocked requests are resumed or refused later.
   */
  boolean requireLocalName(CachedStream stream) {
    String plainName = StreamNames.getPlainName(stream.name);
    if (StreamNames.isGeneration(stream.name)) {
      // A create needs this row next, so it loads together with the plain name's.
      state.cache.getStream(StreamNames.getConversation(plainName), null);
    }
    if (!state.loader.tryRun(
        CachedStream::getState,
        streams -> streams.findStream(plainName) != null,
        () -> leader.resumeRequests(stream))) {
      return false;
    }
    CachedStream plain = requireNonNull(state.cache.findStream(plainName));
    if (requireNonNullElse(plain.speculativeState, plain.getState()).getStub() == null) {
      return true;
    }
    if (waitingStreams.add(stream)) {
      requestedNames.add(plainName);
      // The caller may be iterating over the blocked requests.
      state.context.loop.execute(() -> refuseExcessRequests(stream));
      recallName(
          plainName,
          refusal -> {
            waitingStreams.remove(stream);
            waitingRequests.setCount(stream, 0);
            Optional.ofNullable(reservations.remove(stream))
                .ifPresent(BlockFetcher.Reservation::releaseBytes);
            if (refusal == null) {
              leader.resumeRequests(stream);
            } else {
              leader.refuseRequests(stream, refusal);
            }
          });
    }
    return false;
  }

  /** Returns null, or the refusal of a {@code request} that must not wait for a recall. */
  @Nullable Response reserveWaitingRequest(
      CachedStream stream, Request request, RequestContext requestContext) {
    BlockFetcher.Reservation reservation = reservations.get(stream);
    if (reservation == null) {
      return null;
    }
    Response refusal =
        reservation.reserveBytes(requestContext.getCostBytes(request), request instanceof Command);
    if (refusal == null) {
      waitingRequests.add(stream);
    }
    return refusal;
  }

  /** Applies {@link #reserveWaitingRequest} to the requests that were blocked before the recall. */
  private void refuseExcessRequests(CachedStream stream) {
    if (closed
        || !waitingStreams.contains(stream)
        || reservations.putIfAbsent(stream, state.context.getBlockFetcher().new Reservation())
            != null
        || stream.blockedRequests == null) {
      return;
    }
    List<Runnable> replies = new ArrayList<>();
    for (Iterator<BlockedRequest> requests = stream.blockedRequests.iterator();
        requests.hasNext(); ) {
      BlockedRequest blocked = requests.next();
      PendingRequests.Reply reply = blocked.reply();
      Response refusal = reserveWaitingRequest(stream, reply.getRequest(), blocked.context());
      if (refusal != null) {
        requests.remove();
        replies.add(() -> reply.send(refusal));
      }
    }
    replies.forEach(Runnable::run);
  }

  int getWaitingRequestCount() {
    return waitingRequests.size();
  }

  void close() {
    closed = true;
    reservations.values().forEach(BlockFetcher.Reservation::releaseBytes);
    reservations.clear();
  }

  Set<String> pollRequestedNames() {
    Set<String> names = requestedNames;
    requestedNames = new HashSet<>();
    return names;
  }

  /**
   * Recalls {@code plainName} if it is archived. In a later task, {@code callback} gets null, or
   * the refusal if the object store fails. It may be dropped once the leadership has ended.
   */
  void recallName(String plainName, Consumer<@Nullable Response> callback) {
    List<Consumer<@Nullable Response>> callbacks =
        recalls.computeIfAbsent(plainName, name -> new ArrayList<>(1));
    callbacks.add(callback);
    if (callbacks.size() == 1) {
      state.context.loop.execute(
          () ->
              leader.whenLoaded(
                  List.of(plainName),
                  streams -> fetchRows(plainName, streams.getStream(plainName).getStub())));
    }
  }

  private void fetchRows(String plainName, @Nullable NameStub stub) {
    if (stub == null) {
      finishRecall(plainName, null);
      return;
    }
    state.context.fetchBlock(
        stub.block(),
        block -> proposeRows(plainName, stub, ((StateBlock) block).streams()),
        refusal -> finishRecall(plainName, refusal));
  }

  private void proposeRows(String plainName, NameStub stub, List<StreamUpdate.Recall> rows) {
    leader.whenLoaded(
        Lists.transform(rows, StreamUpdate::stream),
        streams -> {
          checkState(
              stub.equals(streams.getStream(plainName).getStub()),
              "the stub of %s changed during its recall",
              plainName);
          leader.proposeUpdates(rows);
          state.context.counters.addCount(ShardCounters.Counter.RECALLED_NAMES, 1);
          finishRecall(plainName, null);
        });
  }

  private void finishRecall(String plainName, @Nullable Response refusal) {
    requireNonNull(recalls.remove(plainName)).forEach(callback -> callback.accept(refusal));
  }
}
