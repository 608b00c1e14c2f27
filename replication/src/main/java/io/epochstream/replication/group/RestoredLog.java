package io.epochstream.replication.group;

/**
 * What one replica of a declared restore proves about the source cluster's commits. It is recorded
 * before the replica copies or commits any entry.
 *
 * @param end the last entry, or the origin if the replica had voted or followed in a later term. An
 *     entry is committed once a majority has stored it within its own term
 * @param provenIndex an index that the replica's files alone prove to be committed
 */
public record RestoredLog(LogPosition end, long provenIndex) {}
