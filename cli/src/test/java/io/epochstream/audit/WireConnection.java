package io.epochstream.audit;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;

/** A blocking client of the documented wire protocol that shares no code with the product. */
final class WireConnection implements AutoCloseable {
  private static final int HELLO = 1;
  private static final int VERSION = 3;
  private static final int MAX_DELAY_MS = 25;

  private final Socket socket;
  private final DataInputStream input;

  WireConnection(URI url, String token, Duration timeout) throws IOException {
    socket = new Socket(url.getHost(), url.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) timeout.toMillis());
    input = new DataInputStream(socket.getInputStream());
    socket.getOutputStream().write(new byte[] {(byte) 0xE5, 0x53, 1, 1});
    sendFrame(List.of(HELLO, VERSION, VERSION, token, MAX_DELAY_MS));
  }

  /** Each of {@code fields} is a byte, a varint, a string, or a list of such fields. */
  void sendFrame(List<?> fields) throws IOException {
    ByteArrayOutputStream body = new ByteArrayOutputStream();
    writeField(body, fields);
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(4 + body.size())
                .putInt(body.size())
                .put(body.toByteArray())
                .array());
  }

  private static void writeField(ByteArrayOutputStream output, Object field) {
    if (field instanceof List<?> fields) {
      fields.forEach(item -> writeField(output, item));
    } else if (field instanceof Byte rawByte) {
      output.write(rawByte);
    } else if (field instanceof String text) {
      writeField(output, text.getBytes(UTF_8).length);
      output.writeBytes(text.getBytes(UTF_8));
    } else {
      long value = ((Number) field).longValue();
      for (; value >= 0x80; value >>= 7) {
        output.write((int) value | 0x80);
      }
      output.write((int) value);
    }
  }

  byte[] readFrame() throws IOException {
    return input.readNBytes(input.readInt());
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
