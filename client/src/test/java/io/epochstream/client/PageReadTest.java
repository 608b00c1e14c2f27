package io.epochstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.tail.TailPosition;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class PageReadTest {
  private static final String STREAM = "chat";
  private static final Response REPLACED =
      new Response.Refused(
          ErrorCode.STREAM_REPLACED, "scripted", List.of(), createInfo(8, 5), null);

  private final List<Request> requests = new ArrayList<>();
  private final ArrayDeque<Consumer<Response>> callbacks = new ArrayDeque<>();
  private final List<Object> results = new ArrayList<>();
  private final PageRead read =
      new PageRead(
          (request, callback) -> {
            requests.add(request);
            callbacks.add(callback);
          },
          STREAM,
          10,
          results::add,
          results::add);

  private static StreamInfo createInfo(long incarnation, long nextOffset) {
    return new StreamInfo(
        STREAM, incarnation, "text/plain", 0, nextOffset, false, null, Expiry.NEVER, "", 0, 0);
  }

  @Test
  void lastRecordsFollowReplacementAfterDescription() {
    read.start(TailPosition.last(2));
    callbacks.remove().accept(new Response.Described(createInfo(7, 100)));
    callbacks.remove().accept(REPLACED);

    assertThat(results).isEmpty();
    assertThat(requests).endsWith(new Query.Read(STREAM, 8, 3, 1 << 20));
  }

  @Test
  void namedIncarnationReportsReplacement() {
    read.start(new TailPosition(7, 98));
    callbacks.remove().accept(REPLACED);

    assertThat(results).containsExactly(REPLACED);
  }
}
