package io.epochstream.client.tail;

import io.epochstream.protocol.InternalApi;

/**
 * The provisional records of one attempt that a consumer holds: the first {@code recordCount} of
 * those that remained after {@code rollbackCount} rollbacks.
 */
@InternalApi
public record HeldRecords(long recordCount, int rollbackCount) {}
