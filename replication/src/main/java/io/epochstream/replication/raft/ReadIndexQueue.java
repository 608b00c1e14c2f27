package io.epochstream.replication.raft;

import io.epochstream.replication.peer.PeerMessage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * The reads that wait on a follower until it has every entry that was committed before they began.
 *
 * <p>One request to the leader is outstanding at a time, for all reads that began before its nonce
 * was drawn. Any leader's reply with that nonce is therefore recent enough, so the request is
 * simply repeated until one arrives.
 */
public final class ReadIndexQueue {
  private record Batch(long commitIndex, List<Runnable> callbacks) {}

  private final NodeContext node;
  private final LongConsumer requestSender;
  private final ArrayDeque<Batch> answeredBatches = new ArrayDeque<>();
  private List<Runnable> unrequestedCallbacks = new ArrayList<>();
  private List<Runnable> requestedCallbacks = List.of();
  private long nonce;
  private int ticksSinceRequest;

  /** {@code requestSender} sends a request with the given nonce to the leader, if one is known. */
  ReadIndexQueue(NodeContext node, LongConsumer requestSender) {
    this.node = node;
    this.requestSender = requestSender;
  }

  public void addRead(Runnable callback) {
    if (unrequestedCallbacks.isEmpty()) {
      node.wal().whenBatchDue(this::startRequest);
    }
    unrequestedCallbacks.add(callback);
  }

  void handleReply(PeerMessage.ReadIndexReply reply) {
    if (reply.nonce() == nonce && !requestedCallbacks.isEmpty()) {
      answeredBatches.add(new Batch(reply.commitIndex(), requestedCallbacks));
      requestedCallbacks = List.of();
      if (!unrequestedCallbacks.isEmpty()) {
        node.wal().whenBatchDue(this::startRequest);
      }
    }
  }

  /** Runs the reads that need no entry above {@code appliedIndex}. */
  public void releaseReads(long appliedIndex) {
    while (!answeredBatches.isEmpty() && answeredBatches.element().commitIndex() <= appliedIndex) {
      answeredBatches.remove().callbacks().forEach(Runnable::run);
    }
  }

  /** Drops the reads that have no read index yet, which a leader never receives. */
  void discardUnansweredReads() {
    unrequestedCallbacks.clear();
    requestedCallbacks = List.of();
  }

  void runTick() {
    if (!requestedCallbacks.isEmpty() && ++ticksSinceRequest > 1) {
      requestSender.accept(nonce);
    }
  }

  private void startRequest() {
    if (requestedCallbacks.isEmpty() && !unrequestedCallbacks.isEmpty()) {
      requestedCallbacks = unrequestedCallbacks;
      unrequestedCallbacks = new ArrayList<>();
      nonce = node.loop().getRandom().nextLong();
      ticksSinceRequest = 0;
      requestSender.accept(nonce);
    }
  }
}
