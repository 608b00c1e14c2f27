package io.epochstream.controller.network;

import io.epochstream.controller.metadata.MetadataRecord;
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
 */
final class RelayLink implements ConnectionHandler {
  private static final int MAX_SILENT_TICKS = 4;
  private static final int MAX_HANDSHAKE_TICKS = 2;

  /**
   * A link this far behind is closed. Its replacement sends only the latest version of each key.
   */
  private static final long MAX_PENDING_BYTES = 16L << 20;

  private final MetadataRelay relay;
  private final List<MetadataRecord> outbox = new ArrayList<>();
  private @Nullable Connection connection;

  private boolean established;

  private boolean sentSinceTick;
  private int silentTicks;

  RelayLink(MetadataRelay relay) {
    this.relay = relay;
  }

  void start(Connection newConnection) {
    connection = newConnection;
    sendMessage(new ControlMessage.Synchronize(relay.map.computeChecksum()));
  }

  void enqueueRecord(MetadataRecord record) {
    if (established) {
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

  /** Counts ticks and not time, so that a pause of this node is no evidence against the other. */
  void runTick() {
    if (++silentTicks > (established ? MAX_SILENT_TICKS : MAX_HANDSHAKE_TICKS)) {
      onClose();
    } else if (established && !sentSinceTick) {
      sendKeepalive();
    }
    sentSinceTick = false;
  }

  @Override
  public void onFrame(ByteBuf frame) {
    if (established && !frame.isReadable()) {
      silentTicks = 0;
    } else if (connection != null) {
      handleMessage(Envelope.decodeFrame(frame).message());
    }
  }

  void handleMessage(ControlMessage message) {
    silentTicks = 0;
    if (!established && message instanceof ControlMessage.Synchronize synchronize) {
      established = true;
      relay.onEstablished(this);
      if (synchronize.checksum() != relay.map.computeChecksum()) {
        sendMessage(new ControlMessage.GetDigest());
      }
    } else if (established && message instanceof ControlMessage.GetDigest) {
      sendMessage(new ControlMessage.Digest(relay.map.getDigest()));
    } else if (established && message instanceof ControlMessage.Digest digest) {
      outbox.addAll(relay.map.listDifferences(digest.digest()));
      flushRecords();
    } else if (established && message instanceof ControlMessage.Delta delta) {
      relay.mergeDelta(this, delta.records());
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
