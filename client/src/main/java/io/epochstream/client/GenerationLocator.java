package io.epochstream.client;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.SeedPolicy;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Finds the stream that an open of {@code generation} would write to, and creates no stream. If
 * that depends on the resolver, it wakes one and reports {@link ErrorCode#NOT_SEEDED}. A generation
 * that was deleted after its close is {@link ErrorCode#FENCED}.
 */
@InternalApi
public record GenerationLocator(
    BiConsumer<Request, Consumer<Response>> sender,
    String generation,
    SeedPolicy seed,
    String reference,
    Consumer<String> onLocated,
    Consumer<Response.Refused> onRefused) {
  public void start() {
    describeStream(generation, this::onGenerationDescribed);
  }

  private void onGenerationDescribed(Response response) {
    if (response instanceof Response.Described described) {
      StreamInfo stream = described.stream();
      String next = stream.next();
      onLocated.accept(stream.redirection() != null && next != null ? next : generation);
    } else if (response instanceof Response.Absent absent && absent.redirection() != null) {
      onLocated.accept(requireNonNull(absent.next()));
    } else if (wasDeleted(response)) {
      // The leader refuses this unless the generation's workflow may still write.
      sendRequest(createSeedRequest(), notified -> onLocated.accept(generation));
    } else if (seed == SeedPolicy.NONE) {
      registerGeneration();
    } else if (seed == SeedPolicy.REQUIRED) {
      requestSeed();
    } else {
      describeStream(StreamNames.getPlainName(generation), this::onPlainNameDescribed);
    }
  }

  private void onPlainNameDescribed(Response response) {
    if (response instanceof Response.Described described
        ? StreamNames.isPlain(described.stream().name())
            && !described.stream().reference().isEmpty()
        : wasDeleted(response)) {
      requestSeed();
    } else {
      registerGeneration();
    }
  }

  /** A lookup needs only the grant {@code read}, so it ignores a refusal. */
  private void registerGeneration() {
    sender.accept(
        new Command.Register(generation, reference), response -> onLocated.accept(generation));
  }

  private static boolean wasDeleted(Response response) {
    return ((Response.Absent) response).deletedIncarnation() != 0;
  }

  private void requestSeed() {
    sendRequest(
        createSeedRequest(),
        response ->
            onRefused.accept(
                new Response.Refused(
                    ErrorCode.NOT_SEEDED,
                    "stream \"%s\" has not been seeded%s"
                        .formatted(
                            generation,
                            ResolverRequest.describeWait(
                                ((Response.Notified) response).isResolverConnected())))));
  }

  private Request createSeedRequest() {
    return new Query.NotifyResolver(ResolverRequest.Reason.NOT_SEEDED, generation, reference, null);
  }

  private void describeStream(String name, Consumer<Response> onSuccess) {
    sendRequest(new Query.DescribeAwaited(name, Query.DescribeAwaited.ANY), onSuccess);
  }

  private void sendRequest(Request request, Consumer<Response> onSuccess) {
    sender.accept(
        request,
        response -> {
          if (response instanceof Response.Refused refusal) {
            onRefused.accept(refusal);
          } else {
            onSuccess.accept(response);
          }
        });
  }
}
