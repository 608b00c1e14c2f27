package io.epochstream.shard.state;

import io.epochstream.protocol.Command;
import io.epochstream.shard.request.RequestContext;
import org.jspecify.annotations.Nullable;

/** A request that waits for the rows of {@code command}, or only for the stream if that is null. */
public record BlockedRequest(
    @Nullable Command command,
    RequestContext context,
    PendingRequests.Reply reply,
    Runnable action) {}
