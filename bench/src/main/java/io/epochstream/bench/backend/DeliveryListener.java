package io.epochstream.bench.backend;

import io.epochstream.protocol.Epoch;
import java.net.URI;
import org.jspecify.annotations.Nullable;

/** Receives what a server sends on one reader connection. */
public interface DeliveryListener {
  void onRecords(long offset, String producer, Epoch epoch, DeliveredRecords records);

  void onProvisional(String producer, Epoch epoch, long sequence, DeliveredRecords records);

  void onCommit(String producer, Epoch epoch, long offset, long recordCount);

  void onWithdraw(String producer, Epoch epoch);

  void onReset();

  /** The server has delivered everything up to {@code tailOffset}, its tail at the connect. */
  void onCaughtUp(long tailOffset);

  void onKeepAlive();

  void onEnd(long offset);

  /** The connection failed, went silent or was closed by the server. A resume may succeed. */
  void onDisconnect();

  /**
   * The connection continues on {@code hedgeServer}, whose result came before the first server's.
   */
  void onHedgeSelected(URI hedgeServer);

  /** The server has closed the connection, which continues on {@code target}, or on it if null. */
  void onMove(@Nullable URI target);

  /** The server names {@code replica} as the one to connect to. The connection is closed. */
  void onRedirect(URI replica);

  /** The server no longer has the requested position. The connection is closed. */
  void onPositionGone(String detail);

  /** The server sent something that its interface does not allow. The connection is closed. */
  void onProtocolError(String detail);
}
