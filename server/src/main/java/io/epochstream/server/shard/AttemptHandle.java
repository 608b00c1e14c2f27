package io.epochstream.server.shard;

/**
 * Identifies the requests of one attempt to its leader. A caller creates one handle per attempt, on
 * any thread, and submits it with commands that share one {@code AttemptId} instance.
 */
public final class AttemptHandle {}
