package io.epochstream.shard;

import io.epochstream.protocol.Command;
import org.jspecify.annotations.Nullable;

/**
 * A request that waits for the rows of {@code command}, or only for the stream if that is null.
 */
record BlockedRequest(
    @Nullable Command command, RequestContext context, PendingRequests.Reply reply, Runnable action) {}
