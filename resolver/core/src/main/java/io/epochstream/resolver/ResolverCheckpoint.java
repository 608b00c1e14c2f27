package io.epochstream.resolver;

import com.google.common.primitives.Longs;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A number that is stored as the last record of a stream. */
record ResolverCheckpoint(StreamAdmin admin, String stream) {
  private static final String CONTENT_TYPE = "text/plain";
  private static final Expiry EXPIRY = new Expiry(TimeUnit.DAYS.toMillis(30), Expiry.UNSET);

  CompletableFuture<Optional<Long>> readValue() {
    return admin
        .findStream(stream)
        .thenApply(info -> info.map(StreamInfo::nextOffset).orElse(0L))
        .thenCompose(
            nextOffset ->
                nextOffset == 0
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : readRecord(nextOffset - 1));
  }

  private CompletableFuture<Optional<Long>> readRecord(long offset) {
    return admin
        .sendRequest(
            new Query.Read(stream, StreamAdmin.ANY_INCARNATION, offset, 0), Response.Records.class)
        .thenApply(
            page ->
                new String(page.ranges().get(0).records().toList().get(0), StandardCharsets.UTF_8))
        .thenApply(text -> Optional.ofNullable(Longs.tryParse(text)));
  }

  CompletableFuture<StreamInfo> writeValue(long value) {
    RecordBatch record = RecordBatch.ofStrings(Long.toString(value));
    Command create =
        new Command.Create(stream, CONTENT_TYPE, EXPIRY, RecordBatch.EMPTY, /* close= */ false);
    Command append =
        new Command.PlainAppend(stream, CONTENT_TYPE, record, /* close= */ false, null, null);
    return admin
        .sendRequest(create, Response.Written.class)
        .thenCompose(created -> admin.sendRequest(append, Response.Written.class))
        .thenApply(Response.Written::stream)
        .thenCompose(info -> admin.trimStream(stream, info.incarnation(), info.nextOffset() - 1));
  }
}
