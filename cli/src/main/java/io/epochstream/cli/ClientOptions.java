package io.epochstream.cli;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.epochstream.bench.backend.Credentials;
import io.epochstream.client.EpochStreamClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ScanCursor;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The options and the output of every command that talks to a running cluster. */
final class ClientOptions {
  static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .addMixIn(Epoch.class, ArrayShape.class)
          .build();

  @JsonFormat(shape = JsonFormat.Shape.ARRAY)
  private interface ArrayShape {}

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec spec;

  @Option(
      names = "--url",
      description = "URLs of one or more nodes, separated by commas. Also EPOCHSTREAM_URL.",
      defaultValue = "${env:EPOCHSTREAM_URL:-http://127.0.0.1:4437}")
  String url = "";

  @Option(names = "--json", description = "Print one JSON object per line.")
  boolean json;

  @Mixin CredentialOptions credentialOptions = new CredentialOptions();

  EpochStreamClient createClient() {
    Credentials credentials = credentialOptions.getCredentials();
    return EpochStreamClient.builder()
        .url(url)
        .token(credentials.token())
        .tlsCaFile(credentials.tlsCaFile())
        .requestTimeout(Duration.ofSeconds(10))
        .build();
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

  /**
   * Prints {@code value} with {@code --json}, and otherwise {@code text} without control
   * characters.
   */
  void printResult(Object value, String text) {
    var output = requireNonNull(spec).commandLine().getOut();
    try {
      output.println(
          json
              ? MAPPER.writeValueAsString(value)
              : text.replaceAll("\\s", " ").replaceAll("\\p{Cc}", "?"));
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
    checkState(!output.checkError(), "standard output is closed");
  }
}
