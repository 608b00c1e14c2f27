package io.epochstream.protocol;

/** The bounds past which a request is refused with {@link ErrorCode#LIMIT_EXCEEDED}. */
public record Limits(
    int maxNameBytes,
    int maxRecordBytes,
    int maxRequestBytes,
    long maxStagedBytesPerAttempt,
    int maxConcurrentTasks,
    int maxPreparedAttemptsPerTask,
    int maxActiveProducers,
    int maxStreamsPerEventsConnection) {
  public static final Limits DEFAULT =
      new Limits(1024, 4 << 20, 16 << 20, 1L << 30, 4096, 512, 65_536, 100);

  private static final long MIN_REFERENCE_LIMIT_BYTES = 64 << 10;

  @InternalApi
  public Limits withMaxNameBytes(int byteCount) {
    return new Limits(
        byteCount,
        maxRecordBytes,
        maxRequestBytes,
        maxStagedBytesPerAttempt,
        maxConcurrentTasks,
        maxPreparedAttemptsPerTask,
        maxActiveProducers,
        maxStreamsPerEventsConnection);
  }

  /** A reference holds several of an engine's identifiers, which can be longer than a name. */
  public long getMaxReferenceBytes() {
    return Math.max(MIN_REFERENCE_LIMIT_BYTES, 4L * maxNameBytes);
  }
}
