package io.epochstream.bench.measure;

/** The counts that a run keeps for its measured period. */
public enum Counter {
  ACKNOWLEDGED_APPENDS,
  SCHEDULED_STEPS,
  /** Steps that found no free slot at their arrival. */
  POSTPONED_STEPS,
  RECORDS_SCHEDULED_TO_COMMIT,
  RECORDS_COMMITTED,
  RECORDS_DELIVERED,
  READER_CONNECTS,
  /** Reader connections that failed, were closed by the server, or went silent. */
  READER_CONNECTION_FAILURES,
  /** Reader connects that a server redirected to a replica of the stream. */
  READER_REDIRECTS,
  /** The size of the records handed to a client, without duplicates and replays. */
  PAYLOAD_BYTES_APPENDED,
  READER_KEEP_ALIVES
}
