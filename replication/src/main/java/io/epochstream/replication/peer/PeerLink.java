package io.epochstream.replication.peer;

import io.epochstream.protocol.Fields;
import io.epochstream.replication.peer.RollbackDetector.FrameCounts;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.EventLoop;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The connection to one peer, with its frame batching and heartbeats.
 *
 * <p>A <em>session</em> is a connection whose handshake has completed. Messages are delivered in
 * order and without loss within a session, and are dropped outside one. No session outlives a boot
 * of either node, so nothing from or for an earlier boot is delivered once a new one has connected.
 *
 * <p>A frame is whether the sender leads the recipient in some group, whether the recipient has
 * timed out at the sender, whether the sender is receiving a slow frame, the silence in ms that its
 * {@link LoopWatchdog} promises (0 if none), the sender's clock, the echo of the recipient's clock
 * plus the time it was held (0 if none), the sender's wall clock, its {@link FrameCounts}, and any
 * number of (group id, message) pairs. A heartbeat is a frame without messages.
 *
 * <p>Only the loss of a leader must be noticed without a request. Other nodes send slow heartbeats,
 * and one fast heartbeat after each message that they receive.
 */
public final class PeerLink {
  static final long HEARTBEAT_NANOS = 2 * FailureDetector.TICK_NANOS;
  private static final long SLOW_HEARTBEAT_NANOS = 1_000_000_000;

  /** The interval of a leader's empty appends to an idle follower. */
  public static final long KEEPALIVE_NANOS = 1_000_000_000L;

  /**
   * A node counts as a leader for this long after an append, which covers the keepalive interval.
   */
  private static final long LEADING_NANOS = 2 * KEEPALIVE_NANOS;

  /**
   * Covers the heartbeat with which a paused node answers a timeout report, and the peer's reply.
   */
  private static final long TIMEOUT_REPORT_GRACE_NANOS = 4 * HEARTBEAT_NANOS;

  /** A frame that has been arriving for this long delays the messages of all groups. */
  private static final long SLOW_FRAME_NANOS = 2 * HEARTBEAT_NANOS;

  /**
   * The {@link #congestionNanos} from which incomplete frames count as silence. Without this limit,
   * a leader with saturated links would never be replaced by a well-connected follower.
   */
  private static final long CONGESTION_LIMIT_NANOS = 1_000_000_000;

  private static final int MAX_BATCH_BYTES = 256 << 10;

  /** Leaders send no entries while more than this is waiting for the socket. */
  private static final long WRITABLE_LIMIT_BYTES = 4L << 20;

  /** The session ends when more than this is waiting for the socket. */
  private static final long MAX_PENDING_BYTES = 128L << 20;

  private final EventLoop loop;
  private final Connection connection;
  private final Handshake handshake;
  private final FailureDetector detector;
  private final RollbackDetector rollbackDetector;
  private final boolean peerRolledBack;
  private @Nullable ByteBuf frame;
  private long lastFrameNanos;
  private long remainingLeadingNanos;
  private boolean fastHeartbeatDue = true;
  private boolean receivedFrame;

  /** Whether the latest sent frame said that the peer has timed out. */
  private boolean sentTimeoutReport;

  /** Whether the latest received frame said that this node has timed out. */
  private boolean receivedTimeoutReport;

  /**
   * For how long {@link #receivedTimeoutReport} has been set, counted in ticks that the loop ran.
   */
  private long timeoutReportNanos;

  /** The peer's clock in its latest frame minus the local clock on arrival, or 0 before that. */
  private long clockOffsetNanos;

  private long roundTripSampleNanos = -1;

  /** The ticks since the first bytes of an incomplete frame arrived, as a duration, or -1. */
  private long incompleteFrameNanos = -1;

  /**
   * Rises in ticks with an incomplete frame and falls in other ticks, so it spans consecutive
   * frames. Its maximum of twice {@link #CONGESTION_LIMIT_NANOS} provides hysteresis.
   */
  private long congestionNanos;

  private boolean peerReceivesSlowFrame;

  /**
   * The time since bytes of the incomplete frame last arrived, counted in ticks that the loop ran.
   */
  private long sinceProgressNanos;

  /** The promise for later frames, which only the followers of this node get. */
  private long promisedSilenceNanos;

  /** Whether the latest sent frame had a promise, so that each tick needs a frame. */
  private boolean sentPromise;

  PeerLink(
      EventLoop loop,
      Connection connection,
      Handshake handshake,
      FailureDetector detector,
      RollbackDetector rollbackDetector) {
    this.loop = loop;
    this.connection = connection;
    this.handshake = handshake;
    this.detector = detector;
    this.rollbackDetector = rollbackDetector;
    peerRolledBack = rollbackDetector.isRolledBack(handshake.bootId(), handshake.frameCounts());
    lastFrameNanos = loop.nanoTime();
  }

  /** Returns whether the peer has forgotten earlier sessions, which voids its messages. */
  boolean isPeerRolledBack() {
    return peerRolledBack;
  }

  /** Returns whether the peer sent {@code other} before the handshake of this session. */
  boolean supersedes(Handshake other) {
    return handshake.bootId() == other.bootId() && handshake.sequence() > other.sequence();
  }

  /** Returns whether the peer has sent a frame, which proves that it received the handshake. */
  boolean hasReceivedFrame() {
    return receivedFrame;
  }

  /** Returns whether the peer keeps reporting that it receives no frames from this node. */
  boolean hasOutboundFailure() {
    return timeoutReportNanos > TIMEOUT_REPORT_GRACE_NANOS + detector.getRoundTripNanos();
  }

  /** Returns whether messages wait behind one frame, in either direction. */
  boolean isTransferringSlowFrame() {
    return peerReceivesSlowFrame || isReceivingSlowFrame();
  }

  private boolean isReceivingSlowFrame() {
    return incompleteFrameNanos >= SLOW_FRAME_NANOS && congestionNanos < CONGESTION_LIMIT_NANOS;
  }

  /** The sender awaits a reply to its incomplete frame, so heartbeats must stand in for it. */
  void recordFrameProgress() {
    if (peerRolledBack) {
      return;
    }
    incompleteFrameNanos = Math.max(incompleteFrameNanos, 0);
    sinceProgressNanos = 0;
    if (congestionNanos < CONGESTION_LIMIT_NANOS) {
      fastHeartbeatDue = true;
      detector.recordFrameProgress();
    }
  }

  boolean hasFrameProgressWithin(long durationNanos) {
    return incompleteFrameNanos >= 0 && sinceProgressNanos <= durationNanos;
  }

  boolean isWritable() {
    return connection.getPendingBytes() < WRITABLE_LIMIT_BYTES;
  }

  /** Adds {@code message} to a frame that is sent after the tasks already queued on the loop. */
  void send(int groupId, PeerMessage message) {
    if (frame == null) {
      frame = startFrame();
      loop.execute(this::flush);
    }
    if (message instanceof PeerMessage.Append) {
      remainingLeadingNanos = LEADING_NANOS;
      frame.setBoolean(frame.readerIndex(), true);
    }
    detector.expectReply();
    Fields.writeVarLong(frame, groupId);
    MessageCodec.write(frame, message);
    if (frame.readableBytes() >= MAX_BATCH_BYTES) {
      flush();
    }
  }

  /** Consumes the header of a frame, and records its wall clock and its round trip. */
  void readFrameHeader(ByteBuf input, PeerClock peerClock, PeerLatency latency) {
    long now = loop.nanoTime();
    boolean peerLeads = input.readBoolean();
    receivedTimeoutReport = input.readBoolean();
    peerReceivesSlowFrame = input.readBoolean();
    long peerPromiseNanos = TimeUnit.MILLISECONDS.toNanos(Fields.readVarInt(input));
    incompleteFrameNanos = -1;
    clockOffsetNanos = input.readLong() - now;
    long echoNanos = input.readLong();
    long wallClockMs = input.readLong();
    FrameCounts counts = FrameCounts.read(input);
    if (peerRolledBack) {
      // Unlike a delayed handshake, a frame proves that the old state is running.
      rollbackDetector.recordEndedBoot(handshake.bootId());
      return;
    }
    rollbackDetector.recordReceivedFrame(handshake.bootId(), counts);
    if (echoNanos != 0) {
      roundTripSampleNanos = now - echoNanos;
      peerClock.recordSample(wallClockMs, roundTripSampleNanos);
      latency.recordRoundTrip(roundTripSampleNanos);
    }
    receivedFrame = true;
    detector.recordFrame();
    detector.setHeartbeatInterval(peerLeads ? HEARTBEAT_NANOS : SLOW_HEARTBEAT_NANOS);
    detector.setPromisedSilence(peerPromiseNanos);
    fastHeartbeatDue |= input.isReadable();
  }

  void runTick(long watchdogPromiseNanos) {
    if (incompleteFrameNanos >= 0) {
      incompleteFrameNanos += FailureDetector.TICK_NANOS;
      sinceProgressNanos += FailureDetector.TICK_NANOS;
      congestionNanos =
          Math.min(congestionNanos + FailureDetector.TICK_NANOS, 2 * CONGESTION_LIMIT_NANOS);
    } else {
      congestionNanos = Math.max(congestionNanos - FailureDetector.TICK_NANOS, 0);
    }
    if (roundTripSampleNanos >= 0) {
      detector.recordRoundTrip(roundTripSampleNanos);
      roundTripSampleNanos = -1;
    }
    if (remainingLeadingNanos > 0) {
      remainingLeadingNanos -= FailureDetector.TICK_NANOS;
      fastHeartbeatDue = true;
    }
    timeoutReportNanos =
        receivedTimeoutReport ? timeoutReportNanos + FailureDetector.TICK_NANOS : 0;
    fastHeartbeatDue |= receivedTimeoutReport || sentTimeoutReport != detector.isTimedOut();
    long intervalNanos = fastHeartbeatDue ? HEARTBEAT_NANOS : SLOW_HEARTBEAT_NANOS;
    if (sentPromise) {
      intervalNanos = FailureDetector.TICK_NANOS;
    }
    promisedSilenceNanos = remainingLeadingNanos > 0 ? watchdogPromiseNanos : 0;
    if (loop.nanoTime() - lastFrameNanos >= intervalNanos - FailureDetector.TICK_NANOS / 2
        && frame == null) {
      connection.send(startFrame());
    }
  }

  void close() {
    flush();
    connection.close();
  }

  private ByteBuf startFrame() {
    long now = loop.nanoTime();
    lastFrameNanos = now;
    fastHeartbeatDue = false;
    sentTimeoutReport = detector.isTimedOut();
    ByteBuf header =
        connection
            .allocateFrame()
            .writeBoolean(remainingLeadingNanos > 0)
            .writeBoolean(sentTimeoutReport)
            .writeBoolean(isReceivingSlowFrame() && !detector.isTimedOut());
    sentPromise = promisedSilenceNanos > 0;
    Fields.writeVarLong(header, TimeUnit.NANOSECONDS.toMillis(promisedSilenceNanos));
    header
        .writeLong(now)
        .writeLong(clockOffsetNanos == 0 ? 0 : now + clockOffsetNanos)
        .writeLong(loop.currentTimeMillis());
    rollbackDetector.countSentFrame().write(header);
    return header;
  }

  private void flush() {
    ByteBuf completed = frame;
    if (completed != null) {
      frame = null;
      connection.send(completed);
      if (connection.getPendingBytes() > MAX_PENDING_BYTES) {
        connection.close();
      }
    }
  }
}
