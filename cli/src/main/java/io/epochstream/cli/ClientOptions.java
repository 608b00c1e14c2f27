package io.epochstream.cli;

import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.ScanCursor;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;

/** The options of every command that talks to a running cluster. */
final class ClientOptions extends OutputOptions {
  @Mixin ConnectionOptions connection = new ConnectionOptions();

  EpochStreamClient createClient() {
    return connection.createClientBuilder().build();
  }

  /** Runs one administrative request and returns its result. */
  <T> T callAdmin(Function<StreamAdmin, CompletableFuture<T>> request) {
    try (EpochStreamClient client = createClient()) {
      return request.apply(client.getAdmin()).join();
    }
  }

  /**
   * Passes each page of a listing to {@code visitor}, which returns the next page's cursor or null.
   */
  <P> void forEachPage(
      BiFunction<StreamAdmin, ScanCursor, CompletableFuture<P>> request,
      Function<P, @Nullable ScanCursor> visitor) {
    try (EpochStreamClient client = createClient()) {
      ScanCursor cursor = ScanCursor.START;
      while (cursor != null) {
        cursor = visitor.apply(request.apply(client.getAdmin(), cursor).join());
      }
    }
  }
}
