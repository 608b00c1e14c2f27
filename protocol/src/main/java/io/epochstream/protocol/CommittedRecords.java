package io.epochstream.protocol;

/**
 * Consecutive committed records of one attempt. A plain append has an empty producer and epoch [0,
 * 0, 0].
 */
public record CommittedRecords(long offset, String producer, Epoch epoch, RecordBatch records) {}
