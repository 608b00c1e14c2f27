package io.epochstream.controller.network;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.metadata.MetadataRecord;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage.Envelope;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One edge of the relay tree. Both ends first send the buckets in which their maps differ, and then
 * every change. Equal maps cost one checksum, which matters because the root keeps reconnecting.
 *
 * <p>Maps of diverged histories are never merged. Their nodes exchange a {@link HistorySummary} and
 * close the link.
 */
final class RelayLink implements ConnectionHandler {
  private static final int MAX_SILENT_TICKS = 4;
  private static final int MAX_HANDSHAKE_TICKS = 2;

  /** Delays a refusal until all the peer's descriptors, of which any may prevent it, can arrive. */
  private static final int REFUSAL_DELAY_TICKS = 2;

  /**
   * A link this far behind is closed. Its replacement sends only the latest version of each key.
   */
  private static final long MAX_PENDING_BYTES = 16L << 20;

  private final MetadataRelay relay;
  private final List<MetadataRecord> outbox = new ArrayList<>();
  private @Nullable Connection connection;
  private ControlMessage.@Nullable Synchronize peer;
  private boolean established;
  private long sentHistoryChecksum;

  /**
   * Whether changes are withheld until the peer's digest arrives. The first delta between maps with
   * different forced recoveries is then complete, and so reveals any divergence.
   */
  private boolean awaitsDigest;

  /** Whether the maps had the same forced recoveries, or a complete delta showed no divergence. */
  private boolean isHistoryVerified;

  /** Not null once the histories are known to have diverged. */
  private @Nullable HistorySummary sentSummary;

  /**
   * Whether the peer is stopped, and its map would stop this node too. An inbound link then stays
   * open until the handshake timeout, because a close would make the peer reconnect at once.
   */
  private boolean isPeerIgnored;

  private boolean isPeerStopped;
  private boolean hasSentStop;
  private boolean ignoredRecords;
  private boolean isRemovalLost;
  private boolean isPeerForced;
  private int conflictTicks;
  private boolean sentSinceTick;
  private int silentTicks;

  RelayLink(MetadataRelay relay) {
    this.relay = relay;
  }

  void start(Connection newConnection) {
    connection = newConnection;
    ControlMessage.Synchronize synchronize = relay.createSynchronize();
    sentHistoryChecksum = synchronize.historyChecksum();
    sendMessage(synchronize);
  }

  void enqueueRecord(MetadataRecord record) {
    if (established && !awaitsDigest) {
      outbox.add(record);
    }
  }

  void flushRecords() {
    if (!outbox.isEmpty()) {
      List<MetadataRecord> records = List.copyOf(outbox);
      outbox.clear();
      sendMessage(new ControlMessage.Delta(records));
    }
  }

  /** Follows the map, so that it stops no peer that could still join the other history. */
  void forwardStop() {
    ControlMessage.HistoryStopped stop = relay.findForwardedStop();
    if (stop != null && established && !awaitsDigest) {
      flushRecords();
      sendMessage(stop);
      hasSentStop = true;
    }
  }

  /** Counts ticks and not time, so that a pause of this node is no evidence against the other. */
  void runTick() {
    if (++silentTicks > (established ? MAX_SILENT_TICKS : MAX_HANDSHAKE_TICKS)) {
      onClose();
    } else if (ignoredRecords && !isPeerRemoved()) {
      // The peer has rejoined. The next link compares the maps again.
      onClose();
    } else if (isPeerForced && isPeerRemoved() && ++conflictTicks >= REFUSAL_DELAY_TICKS) {
      reportConflict();
    } else if (hasSentStop && relay.findStop() == null) {
      hasSentStop = false;
      sendMessage(new ControlMessage.HistoryResumed());
    } else if (established && !sentSinceTick) {
      sendKeepalive();
    }
    sentSinceTick = false;
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (established && !frame.isReadable()) {
      silentTicks = 0;
    } else if (connection != null && !isPeerIgnored) {
      handleMessage(Envelope.decodeFrame(frame).message());
    }
  }

  void handleMessage(ControlMessage message) {
    silentTicks = 0;
    if (!established && message instanceof ControlMessage.Synchronize synchronize) {
      handleSynchronize(synchronize);
    } else if (established && message instanceof ControlMessage.GetDigest) {
      sendMessage(new ControlMessage.Digest(relay.map.getDigest()));
    } else if (established && message instanceof ControlMessage.Digest digest) {
      outbox.addAll(relay.map.listDifferences(digest.digest()));
      if (awaitsDigest && outbox.isEmpty()) {
        sendMessage(new ControlMessage.Delta(List.of()));
      }
      awaitsDigest = false;
      flushRecords();
      forwardStop();
    } else if (established && message instanceof ControlMessage.Delta delta) {
      handleDelta(delta.records());
    } else if (established && message instanceof ControlMessage.HistoryConflict conflict) {
      reportConflict();
      relay.resolveConflict(requireNonNull(sentSummary), conflict.history());
      onClose();
    } else if (established && message instanceof ControlMessage.HistoryStopped stop) {
      isPeerStopped = true;
      if (isPeerAccepted()) {
        relay.handleStop(stop);
      }
    } else if (established && message instanceof ControlMessage.HistoryResumed) {
      isPeerStopped = false;
    } else {
      onClose();
    }
  }

  @Override
  public void onClose() {
    if (connection != null) {
      connection.close();
      connection = null;
      relay.onClosed(this);
    }
  }

  /** Returns whether the peer is a member of this node's history. */
  boolean isPeerAccepted() {
    return isHistoryVerified && sentSummary == null && !isPeerRemoved();
  }

  boolean isPeerStopped() {
    return isPeerStopped;
  }

  boolean hasIgnoredRecords() {
    return ignoredRecords;
  }

  private void handleSynchronize(ControlMessage.Synchronize synchronize) {
    if (synchronize.stop() != null && relay.canJoinContinuedHistory(synchronize.stop())) {
      isPeerIgnored = true;
      relay.avoidStoppedHistory(this, synchronize.nodeId());
      return;
    }
    established = true;
    peer = synchronize;
    boolean hasSameRecoveries = synchronize.historyChecksum() == sentHistoryChecksum;
    awaitsDigest = !hasSameRecoveries || relay.findForwardedStop() != null;
    if (hasSameRecoveries) {
      acceptHistory();
    }
    if (awaitsDigest || synchronize.checksum() != relay.map.computeChecksum()) {
      sendMessage(new ControlMessage.GetDigest());
    }
  }

  private void handleDelta(List<MetadataRecord> records) {
    if (sentSummary != null || records.stream().anyMatch(relay.map::hasDivergedFrom)) {
      reportConflict();
      return;
    }
    boolean isFirstContact = !isHistoryVerified;
    acceptHistory();
    detectLostRemoval(records);
    if (!isPeerRemoved()) {
      relay.mergeDelta(this, records, isFirstContact);
      return;
    }
    ignoredRecords = true;
    if (records.stream().anyMatch(relay::isUnknownLocalRemoval)) {
      // Each node has removed the other, so neither would ever merge the other's map.
      reportConflict();
    }
  }

  /** A link to another history must not become the upstream, because that divides the tree. */
  private void acceptHistory() {
    if (!isHistoryVerified) {
      isHistoryVerified = true;
      relay.onEstablished(this);
    }
  }

  private void reportConflict() {
    if (sentSummary == null) {
      sentSummary = relay.summarizeHistory();
      sendMessage(new ControlMessage.HistoryConflict(sentSummary));
    }
  }

  /** Accepts a removed peer if {@code records} prove that a forced recovery lost its removal. */
  private void detectLostRemoval(List<MetadataRecord> records) {
    int peerId = requireNonNull(peer).nodeId();
    for (MetadataRecord record : records) {
      if (isPeerRemoved()
          && record instanceof ShardDescriptor group
          && relay.isForcedToVoter(peerId, group)) {
        isPeerForced = true;
        if (relay.hasCommonVoter(group)) {
          isRemovalLost = true;
          ignoredRecords = false;
          // The peer answers with the records that this link has ignored.
          sendMessage(new ControlMessage.Digest(relay.map.getDigest()));
        }
      }
    }
  }

  private boolean isPeerRemoved() {
    return peer != null && !isRemovalLost && relay.isRemoved(peer);
  }

  /** An empty frame keeps the codec, and its compilation, out of an idle node's CPU time. */
  private void sendKeepalive() {
    if (connection != null && connection.getPendingBytes() <= MAX_PENDING_BYTES) {
      connection.send(connection.allocateFrame());
    }
  }

  private void sendMessage(ControlMessage message) {
    if (connection == null || connection.getPendingBytes() > MAX_PENDING_BYTES) {
      onClose();
    } else {
      sentSinceTick = true;
      new Envelope(relay.clusterId, message).sendTo(connection);
    }
  }
}
