package io.epochstream.storage.segment;

/** The position and the stored size of one block in a segment file. */
record BlockAddress(int segmentId, int offset, int sizeBytes) {
  /** Returns a number that rises in the order in which blocks are written. */
  long getOrdinal() {
    return (long) segmentId << Integer.SIZE | offset;
  }
}
