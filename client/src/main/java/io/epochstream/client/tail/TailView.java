package io.epochstream.client.tail;

/** Which records a cursor delivers. */
public enum TailView {
  /** Committed records only. Every resume gives the identical sequence. */
  COMMITTED,
  /** Also staged records, and the commit or withdrawal of each attempt that had any delivered. */
  PROVISIONAL
}
