package io.epochstream.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.testkit.history.Payloads;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.SplittableRandom;

/** Random printable text followed by constant padding. */
record RandomTextSource(Sampler recordBytes, double randomShare) implements RecordSource {
  /**
   * Printable ASCII without JSON's quotes, escapes and brackets, repeated so that any byte is an
   * index.
   */
  private static final byte[] CHARACTERS =
      " !#$%&'()*+,-./0123456789:;<=>?@ABCDEFGHIJKLMNOPQRSTUVWXYZ^_`abcdefghijklmnopqrstuvwxyz|~"
          .repeat(3)
          .getBytes(UTF_8);

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  @Override
  public byte[] createText(long writer, int sequence) {
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3(writer + sequence));
    int sizeBytes = (int) Math.round(recordBytes.sample(random));
    byte[] text = new byte[Math.max(0, sizeBytes - Payloads.getOverheadBytes(sequence))];
    int randomBytes = (int) Math.min(text.length, Math.round(sizeBytes * randomShare));
    for (int start = 0; start < randomBytes; start += Long.BYTES) {
      long characters = drawCharacters(random.nextLong());
      if (start + Long.BYTES <= text.length) {
        LONG_VIEW.set(text, start, characters);
      } else {
        for (int i = start; i < text.length; i++, characters >>>= Byte.SIZE) {
          text[i] = (byte) characters;
        }
      }
    }
    Arrays.fill(text, randomBytes, text.length, (byte) '.');
    return text;
  }

  /** Maps each byte of {@code bits} to a character. */
  private static long drawCharacters(long bits) {
    long characters = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Byte.SIZE) {
      characters |= (long) CHARACTERS[(int) (bits >>> shift) & 0xFF] << shift;
    }
    return characters;
  }
}
