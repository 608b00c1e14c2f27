package io.epochstream.client.tail;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Restarts the TTL for a reader that sends no {@code Query.Read}, which the leader renews. */
@InternalApi
public final class TtlRenewer {
  private TtlRenewer() {}

  /**
   * Passes the {@code response} of a query to {@code callback}. If it is an empty page or a
   * description of a stream with a TTL, the renewal commits first, and its refusal replaces {@code
   * response}.
   */
  public static void deliverAfterRenewal(
      BiConsumer<Request, Consumer<Response>> sender,
      Response response,
      Consumer<Response> callback) {
    StreamInfo stream = null;
    if (response instanceof Response.Records page) {
      stream = page.stream();
    } else if (response instanceof Response.Described described) {
      stream = described.stream();
    }
    if (stream == null || stream.expiry().ttlMs() == Expiry.UNSET) {
      callback.accept(response);
    } else {
      sender.accept(
          new Command.RenewTtl(stream.name()),
          renewal -> callback.accept(renewal instanceof Response.Refused ? renewal : response));
    }
  }
}
