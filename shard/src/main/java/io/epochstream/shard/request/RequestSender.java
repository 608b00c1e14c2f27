package io.epochstream.shard.request;

import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import java.util.function.Consumer;

/**
 * Sends a request to the leader or follower that serves a routed request. It acts on exactly the
 * stream that it names.
 */
@FunctionalInterface
public interface RequestSender {
  void send(Request request, Consumer<Response> callback);
}
