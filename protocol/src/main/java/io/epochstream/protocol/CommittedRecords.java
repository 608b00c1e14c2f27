package io.epochstream.protocol;

/**
 * Consecutive committed records of one attempt. A plain append has an empty producer and epoch [0,
 * 0, 0].
 *
 * @param hasRollbacks whether the attempt had a rollback, so that a reader's provisional copy of it
 *     need not be a prefix of its committed records
 * @param committedAtMs as in {@link CommitInfo}
 */
public record CommittedRecords(
    long offset,
    String producer,
    Epoch epoch,
    RecordBatch records,
    boolean hasRollbacks,
    long committedAtMs) {
  public CommittedRecords(long offset, String producer, Epoch epoch, RecordBatch records) {
    this(offset, producer, epoch, records, /* hasRollbacks= */ false, /* committedAtMs= */ 0);
  }
}
