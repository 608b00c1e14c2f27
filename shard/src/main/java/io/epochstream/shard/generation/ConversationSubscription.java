package io.epochstream.shard.generation;

import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.state.ShardService;
import java.util.List;

/**
 * Completes the snapshots of a conversation, whose row lacks its open segment. The commits that
 * precede a completed snapshot are part of it, and so are dropped.
 */
public final class ConversationSubscription implements ShardService.Subscriber, Cancellable {
  private enum Phase {
    ABSENT,
    LOADING,
    FOLLOWING,
    CLOSED
  }

  private final AppliedState state;
  private final String name;
  private final ShardService.Subscriber subscriber;
  private Cancellable rowSubscription = () -> {};
  private Phase phase = Phase.ABSENT;

  public ConversationSubscription(
      AppliedState state, String name, ShardService.Subscriber subscriber) {
    this.state = state;
    this.name = name;
    this.subscriber = subscriber;
  }

  /** Returns this, which then also cancels {@code subscription}. */
  public Cancellable attach(Cancellable subscription) {
    rowSubscription = subscription;
    return this;
  }

  @Override
  public void onChange(StreamChange change) {
    if (!(change instanceof StreamChange.Snapshot snapshot)) {
      if (phase == Phase.FOLLOWING) {
        subscriber.onChange(change);
      }
    } else if (snapshot.stream() == null) {
      phase = Phase.ABSENT;
      subscriber.onChange(change);
    } else {
      phase = Phase.LOADING;
      // In a new task, because a command may be running.
      state.context.loop.execute(
          () -> state.loader.runWhenLoaded(this::trySendSnapshot, this::endIfLoading));
    }
  }

  private void endIfLoading() {
    if (phase == Phase.LOADING) {
      cancel();
      subscriber.onNotLeader();
    }
  }

  private boolean trySendSnapshot(StreamLookup streams) {
    if (phase != Phase.LOADING) {
      return true;
    }
    StreamState conversation = streams.findStream(name);
    StreamInfo info =
        conversation == null
            ? null
            : ConversationReader.findInfo(conversation, streams, state.clock.getTimeMs());
    if (conversation == null || info == null) {
      return false;
    }
    phase = Phase.FOLLOWING;
    subscriber.onChange(
        new StreamChange.Snapshot(info, List.of(), conversation.getDeletedIncarnation()));
    return true;
  }

  @Override
  public void onNotLeader() {
    phase = Phase.CLOSED;
    subscriber.onNotLeader();
  }

  @Override
  public void onRefused(Response.Refused refusal) {
    phase = Phase.CLOSED;
    subscriber.onRefused(refusal);
  }

  @Override
  public void cancel() {
    phase = Phase.CLOSED;
    rowSubscription.cancel();
  }
}
