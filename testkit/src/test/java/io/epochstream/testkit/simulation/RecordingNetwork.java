package io.epochstream.testkit.simulation;

import com.google.common.net.HostAndPort;
import io.epochstream.runtime.Connection;
import io.epochstream.runtime.ConnectionHandler;
import io.epochstream.runtime.Network;
import io.epochstream.runtime.Service;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;

/** Records the frames of a client, so that a test can deliver all of them a second time. */
final class RecordingNetwork implements Network {
  private record Recording(HostAndPort address, Service service, List<byte[]> frames) {}

  private final Network delegate;
  private final List<Recording> recordings = new ArrayList<>();

  RecordingNetwork(Network delegate) {
    this.delegate = delegate;
  }

  @Override
  public Connection connect(HostAndPort address, Service service, ConnectionHandler handler) {
    Recording recording = new Recording(address, service, new ArrayList<>());
    recordings.add(recording);
    Connection connection = delegate.connect(address, service, handler);
    return new Connection() {
      @Override
      public ByteBuf allocateFrame() {
        return connection.allocateFrame();
      }

      @Override
      public void send(ByteBuf frame) {
        recording.frames().add(ByteBufUtil.getBytes(frame));
        connection.send(frame);
      }

      @Override
      public long getPendingBytes() {
        return connection.getPendingBytes();
      }

      @Override
      public void close() {
        connection.close();
      }
    };
  }

  /** Sends the frames of each recorded connection on a new one, and ignores the responses. */
  void replayConnections() {
    ConnectionHandler handler =
        new ConnectionHandler() {
          @Override
          public void onFrame(ByteBuf frame) {}

          @Override
          public void onClose() {}
        };
    for (Recording recording : recordings) {
      Connection connection = delegate.connect(recording.address(), recording.service(), handler);
      recording
          .frames()
          .forEach(frame -> connection.send(connection.allocateFrame().writeBytes(frame)));
    }
  }
}
