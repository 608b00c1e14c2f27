package io.epochstream.testkit.simulation;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochstream.client.cluster.ClusterChannel.Subscriber;
import io.epochstream.client.cluster.TailReader;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamChange;
import io.epochstream.protocol.StreamHash;
import io.epochstream.runtime.Cancellable;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tells a {@link WaitChecker} what each subscription waits for: its first snapshot, and then every
 * commit that a writer has seen acknowledged.
 */
final class TailWaits {
  private final WaitChecker checker;
  private final SetMultimap<String, Tail> tailsByStream = LinkedHashMultimap.create();

  private record TailOffset(String stream, long nextOffset) {}

  TailWaits(WaitChecker checker) {
    this.checker = checker;
  }

  /** Calls {@code starter} with a subscriber that is timed, and forwards to {@code subscriber}. */
  Cancellable timeSubscription(
      SimulatedProcess process,
      String stream,
      Subscriber subscriber,
      Function<Subscriber, Cancellable> starter) {
    Tail tail = new Tail(process, stream, subscriber);
    tailsByStream.put(stream, tail);
    tail.expectOffset(0);
    Cancellable subscription = starter.apply(tail);
    return () -> {
      tail.endWaits();
      subscription.cancel();
    };
  }

  void recordCommit(String stream, long nextOffset) {
    tailsByStream.get(stream).forEach(tail -> tail.expectOffset(nextOffset));
  }

  private final class Tail implements Subscriber {
    private final SimulatedProcess process;
    private final String stream;
    private final Subscriber subscriber;
    private final NavigableMap<Long, Cancellable> waitsByOffset = new TreeMap<>();
    private long reachedOffset = -1;

    Tail(SimulatedProcess process, String stream, Subscriber subscriber) {
      this.process = process;
      this.stream = stream;
      this.subscriber = subscriber;
    }

    @Override
    public void onChange(StreamChange change) {
      if (change instanceof StreamChange.Snapshot snapshot) {
        recordOffset(snapshot.stream() == null ? 0 : snapshot.stream().nextOffset());
      } else if (change instanceof StreamChange.Committed committed) {
        recordOffset(committed.offset() + committed.recordCount());
      }
      subscriber.onChange(change);
    }

    @Override
    public @Nullable TailReader getReader() {
      return subscriber.getReader();
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      endWaits();
      subscriber.onFailure(refusal);
    }

    void expectOffset(long nextOffset) {
      if (nextOffset > reachedOffset) {
        waitsByOffset.computeIfAbsent(
            nextOffset,
            offset ->
                checker.startWait(
                    process, StreamHash.hashName(stream), new TailOffset(stream, offset)));
      }
    }

    void endWaits() {
      recordOffset(Long.MAX_VALUE);
      tailsByStream.remove(stream, this);
    }

    private void recordOffset(long nextOffset) {
      reachedOffset = Math.max(reachedOffset, nextOffset);
      Map<Long, Cancellable> ended = waitsByOffset.headMap(reachedOffset, true);
      ended.values().forEach(Cancellable::cancel);
      ended.clear();
    }
  }
}
