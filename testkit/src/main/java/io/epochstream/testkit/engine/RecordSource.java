package io.epochstream.testkit.engine;

import io.epochstream.testkit.history.Payloads;

/** The output of a step's code. It is a pure function, so a replay produces the same records. */
@FunctionalInterface
public interface RecordSource {
  /** Returns one record's text, as UTF-8 that needs no JSON escapes. */
  byte[] createText(long writer, int sequence);

  default byte[] createRecord(long writer, int sequence) {
    return Payloads.encodeRecord(writer, sequence, createText(writer, sequence));
  }

  /**
   * Returns records of {@code recordBytes} each, of which {@code randomShare} is random printable
   * text. A record is never smaller than {@link Payloads#getOverheadBytes}.
   */
  static RecordSource ofRandomText(Sampler recordBytes, double randomShare) {
    return new RandomTextSource(recordBytes, randomShare);
  }
}
