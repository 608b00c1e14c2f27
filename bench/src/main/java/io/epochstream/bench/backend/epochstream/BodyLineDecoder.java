package io.epochstream.bench.backend.epochstream;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * Splits an HTTP/1.1 response body into lines. Netty's decoders do the same with about ten more
 * objects per connection, and each is a cache miss when connections receive a few events per
 * second.
 */
final class BodyLineDecoder {
  private static final int MAX_LINE_BYTES = 64 << 20;
  private static final byte[] NO_BYTES = {};

  /** Receives a line without its line feed. The array is reused after the call. */
  interface LineHandler {
    void handleLine(byte[] bytes, int start, int end) throws IOException;
  }

  private final boolean chunked;
  private final byte[] sharedBuffer;
  private final LineHandler handler;
  private byte[] partialLine = NO_BYTES;
  private int partialLength;
  private long remainingChunkBytes;
  private long nextChunkBytes;
  private boolean inChunkExtension;

  /** Creates a decoder that uses {@code sharedBuffer} only during {@link #decodeBytes}. */
  BodyLineDecoder(boolean chunked, byte[] sharedBuffer, LineHandler handler) {
    this.chunked = chunked;
    this.sharedBuffer = sharedBuffer;
    this.handler = handler;
  }

  void decodeBytes(ByteBuf input) throws IOException {
    while (input.isReadable()) {
      int length = Math.min(input.readableBytes(), sharedBuffer.length);
      input.readBytes(sharedBuffer, 0, length);
      if (chunked) {
        decodeChunks(length);
      } else {
        splitLines(0, length);
      }
    }
  }

  private void decodeChunks(int length) throws IOException {
    int index = 0;
    while (index < length) {
      if (remainingChunkBytes == 0) {
        decodeChunkHeader(sharedBuffer[index++]);
      } else {
        int byteCount = (int) Math.min(remainingChunkBytes, length - index);
        splitLines(index, index + byteCount);
        remainingChunkBytes -= byteCount;
        index += byteCount;
      }
    }
  }

  /** The line break after a chunk's data reads as the header of an empty chunk. */
  private void decodeChunkHeader(byte value) throws IOException {
    if (value == '\n') {
      remainingChunkBytes = nextChunkBytes;
      nextChunkBytes = 0;
      inChunkExtension = false;
    } else if (value == ';') {
      inChunkExtension = true;
    } else if (value != '\r' && !inChunkExtension) {
      if (!HexFormat.isHexDigit(value) || nextChunkBytes > Integer.MAX_VALUE) {
        throw new IOException("invalid chunk size at byte value " + value);
      }
      nextChunkBytes = 16 * nextChunkBytes + HexFormat.fromHexDigit(value);
    }
  }

  private void splitLines(int start, int end) throws IOException {
    int lineStart = start;
    for (int index = findLineFeed(start, end); index < end; index = findLineFeed(lineStart, end)) {
      if (partialLength == 0) {
        handler.handleLine(sharedBuffer, lineStart, index);
      } else {
        extendPartialLine(lineStart, index);
        handler.handleLine(partialLine, 0, partialLength);
        partialLine = NO_BYTES;
        partialLength = 0;
      }
      lineStart = index + 1;
    }
    extendPartialLine(lineStart, end);
  }

  private int findLineFeed(int start, int end) {
    return ByteRanges.findByte(sharedBuffer, start, end, (byte) '\n');
  }

  private void extendPartialLine(int start, int end) throws IOException {
    int length = partialLength + end - start;
    if (length > MAX_LINE_BYTES) {
      throw new IOException("a line exceeds " + MAX_LINE_BYTES + " bytes");
    }
    if (length > partialLine.length) {
      partialLine = Arrays.copyOf(partialLine, 2 * length);
    }
    System.arraycopy(sharedBuffer, start, partialLine, partialLength, end - start);
    partialLength = length;
  }
}
