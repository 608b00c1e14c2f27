package io.epochstream.shard.generation;

import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import java.util.function.Consumer;

/** Visits the existing generations of a plain name, one page at a time. It needs the leader. */
record GenerationScan(RequestSender sender, String plainName, Consumer<Response> onFailure) {
  private static final int PAGE_SIZE = 1024;

  void visitGenerations(Consumer<StreamInfo> visitor, Runnable onEnd) {
    visitPage(new ScanCursor(StreamHash.hashName(plainName), ""), visitor, onEnd);
  }

  private void visitPage(ScanCursor cursor, Consumer<StreamInfo> visitor, Runnable onEnd) {
    sender.send(
        new Query.ListStreams(
            cursor,
            StreamNames.getConversation(plainName),
            /* includeClosed= */ true,
            0,
            PAGE_SIZE),
        response -> {
          if (!(response instanceof Response.StreamPage page)) {
            onFailure.accept(response);
            return;
          }
          page.streams().forEach(visitor);
          ScanCursor next = page.next();
          if (next == null) {
            onEnd.run();
          } else {
            visitPage(next, visitor, onEnd);
          }
        });
  }
}
