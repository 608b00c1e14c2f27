package io.epochstream.gateway.http.sse;

import com.google.common.base.Splitter;
import io.epochstream.gateway.http.connection.HttpExchange;
import io.epochstream.gateway.http.output.OutputBudget;
import io.epochstream.gateway.http.request.IncomingRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.zip.CRC32;
import java.util.zip.Deflater;

/**
 * One response body in the gzip format (RFC 1952). Each part is compressed alone and ends on a byte
 * boundary, so a client decodes it at once, and the responses of a loop share one {@link Deflater}.
 * A library's stream would keep 256 KiB of state for each idle reader.
 */
public final class GzipBody {
  /** A smaller part gains too little from compression. */
  public static final int MIN_COMPRESSED_BYTES = 1024;

  /** With the framing, the encoding of such a part fits {@link OutputBudget#MAX_WRITE_BYTES}. */
  static final int MAX_PART_BYTES = OutputBudget.MAX_WRITE_BYTES - 256;

  private static final byte[] HEADER = {0x1F, (byte) 0x8B, Deflater.DEFLATED, 0, 0, 0, 0, 0, 0, -1};
  private static final Pattern ACCEPTED_CODING =
      Pattern.compile("gzip(?!\\s*;\\s*q=0(\\.0*)?$)(\\s*;.*)?", Pattern.CASE_INSENSITIVE);

  private final Deflater deflater;
  private final CRC32 checksum = new CRC32();
  private long inputBytes;
  private boolean started;
  private boolean finished;

  private GzipBody(Deflater deflater) {
    this.deflater = deflater;
  }

  public static boolean isAccepted(IncomingRequest request) {
    return request.getHead().headers().getAll(HttpHeaderNames.ACCEPT_ENCODING).stream()
        .flatMap(Splitter.on(',').trimResults()::splitToStream)
        .anyMatch(ACCEPTED_CODING.asMatchPredicate());
  }

  /** Sets the response's headers. {@code deflater} must produce raw deflate data. */
  public static GzipBody begin(HttpExchange exchange, Deflater deflater) {
    exchange.getResponseHeaders().set(HttpHeaderNames.CONTENT_ENCODING, "gzip");
    return new GzipBody(deflater);
  }

  /** Returns the encoding of a whole body. */
  public byte[] encodeBody(byte[] body) {
    // The bound of zlib's deflateBound for any settings, and the framing.
    ByteBuffer output = ByteBuffer.allocate(body.length + body.length / 7 + 64);
    writePart(ByteBuffer.wrap(body), /* compresses= */ true, output);
    writeTrailer(output);
    return Arrays.copyOf(output.array(), output.position());
  }

  /** Consumes {@code input}. Unless it is compressed, it has at most {@link #MAX_PART_BYTES}. */
  void writePart(ByteBuffer input, boolean compresses, ByteBuffer output) {
    if (!started) {
      started = true;
      output.put(HEADER);
    }
    int byteCount = input.remaining();
    inputBytes += byteCount;
    checksum.update(input.duplicate());
    if (compresses && byteCount >= MIN_COMPRESSED_BYTES) {
      deflater.reset();
      deflater.setInput(input);
      deflater.deflate(output, Deflater.SYNC_FLUSH);
    } else if (byteCount > 0) {
      writeStoredBlockHeader(/* isLast= */ false, byteCount, output);
      output.put(input);
    }
  }

  void writeTrailer(ByteBuffer output) {
    finished = true;
    writeStoredBlockHeader(/* isLast= */ true, 0, output);
    output.putInt(Integer.reverseBytes((int) checksum.getValue()));
    output.putInt(Integer.reverseBytes((int) inputBytes));
  }

  boolean isFinished() {
    return finished;
  }

  private static void writeStoredBlockHeader(boolean isLast, int byteCount, ByteBuffer output) {
    short length = Short.reverseBytes((short) byteCount);
    output.put((byte) (isLast ? 1 : 0)).putShort(length).putShort((short) ~length);
  }
}
