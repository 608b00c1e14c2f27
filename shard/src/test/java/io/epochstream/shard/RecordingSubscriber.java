package io.epochstream.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.protocol.StreamChange;
import io.epochstream.runtime.Cancellable;
import io.epochstream.shard.request.RequestContext;
import io.epochstream.shard.state.ShardService;
import java.util.ArrayList;
import java.util.List;

/** Records what a subscription delivers. */
final class RecordingSubscriber implements ShardService.Subscriber {
  final List<StreamChange> changes = new ArrayList<>();
  final String stream;
  final boolean provisional;
  final Cancellable subscription;
  boolean ended;

  RecordingSubscriber(TestShard shard, String stream, boolean provisional) {
    this(shard.getLeader(), stream, provisional);
  }

  RecordingSubscriber(TestReplica node, String stream, boolean provisional) {
    this.stream = stream;
    this.provisional = provisional;
    subscription = node.replica.subscribe(stream, provisional, RequestContext.NON_OBSERVING, this);
  }

  @Override
  public void onChange(StreamChange change) {
    assertThat(ended).isFalse();
    changes.add(change);
  }

  @Override
  public void onNotLeader() {
    assertThat(ended).isFalse();
    ended = true;
  }
}
