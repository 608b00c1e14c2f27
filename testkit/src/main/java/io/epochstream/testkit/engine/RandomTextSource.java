package io.epochstream.testkit.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochstream.testkit.history.Payloads;
import it.unimi.dsi.fastutil.HashCommon;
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

  @Override
  public byte[] createText(long writer, int sequence) {
    SplittableRandom random = new SplittableRandom(HashCommon.murmurHash3(writer + sequence));
    int sizeBytes = (int) Math.round(recordBytes.sample(random));
    byte[] text = new byte[Math.max(0, sizeBytes - Payloads.getOverheadBytes(sequence))];
    int randomBytes = (int) Math.min(text.length, Math.round(sizeBytes * randomShare));
    long bits = 0;
    for (int i = 0; i < randomBytes; i++) {
      bits = i % Long.BYTES == 0 ? random.nextLong() : bits >>> Byte.SIZE;
      text[i] = CHARACTERS[(int) bits & 0xFF];
    }
    Arrays.fill(text, randomBytes, text.length, (byte) '.');
    return text;
  }
}
