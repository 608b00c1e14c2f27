package io.epochstream.storage.segment;

/** The position and the stored size of one block in a segment file. */
record BlockAddress(int segmentId, int offset, int sizeBytes) {}
