package io.epochstream.resolver;

import com.google.common.collect.Range;
import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.StreamNotFoundException;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.ResolverRequest;
import io.epochstream.protocol.ResolverRequest.Reason;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does what a {@link ResolverRequest} asks for. It retries nothing, because the leader repeats a
 * request for as long as a writer waits. All calls are on the client's loop.
 *
 * <p>A member takes the requests of its share at once. It takes another member's request once that
 * is repeated, so that a dead member delays no writer until its lease expires.
 */
final class RequestHandler {
  private static final Logger LOG = LoggerFactory.getLogger(Resolver.class);
  private static final int MAX_OWN_REQUESTS = 50_000;

  /** Keeps the members from repeating each other's work when all are behind. */
  private static final int MAX_FOREIGN_REQUESTS = 16;

  private static final long LOG_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final OutcomeSource source;
  private final Range<Long> ownHashes;
  private final RequestLane ownLane;
  private final RequestLane foreignLane;

  /**
   * The requests that arrived while an equal one was in progress, which may predate their cause.
   */
  private final Map<Key, Runnable> followUps = new HashMap<>();

  private long nextLogNanos;

  private record Key(Reason reason, Object subject) {}

  RequestHandler(
      OutcomeSource source,
      Range<Long> ownHashes,
      ScanRequests ownRequests,
      ScanRequests foreignRequests) {
    this.source = source;
    this.ownHashes = ownHashes;
    ownLane = new RequestLane(ownRequests, MAX_OWN_REQUESTS);
    foreignLane = new RequestLane(foreignRequests, MAX_FOREIGN_REQUESTS);
    nextLogNanos = ownRequests.loop.nanoTime();
  }

  void handleRequest(ResolverRequest request, long queueId) {
    boolean isOwn = ownHashes.contains(StreamHash.hashName(request.stream()));
    if ((!isOwn && request.repeatCount() == 0) || !belongsToSource(request)) {
      return;
    }
    RequestLane lane = isOwn ? ownLane : foreignLane;
    AttemptInfo attempt = request.attempt();
    Key key = new Key(request.reason(), attempt == null ? request.stream() : attempt.id());
    if (request.reason() == Reason.RUN_ENDED && lane.hasRequest(key)) {
      followUps.put(key, () -> handleRequest(request, queueId));
    } else {
      lane.offerRequest(
          key, request.repeatCount() > 0, () -> runRequest(lane, key, request, queueId));
    }
  }

  private void runRequest(RequestLane lane, Key key, ResolverRequest request, long queueId) {
    AttemptInfo attempt = request.attempt();
    CompletableFuture<?> result =
        attempt == null
            ? resolveStream(lane.requests, request)
            : resolveAttempt(lane.requests, request, attempt, queueId);
    var unused =
        result.whenComplete(
            (value, error) -> {
              lane.finishRequest(key);
              if (error != null) {
                logFailure(request, OutcomeDelivery.unwrapFailure(error));
              }
              Runnable followUp = followUps.remove(key);
              if (followUp != null) {
                followUp.run();
              }
            });
  }

  private boolean belongsToSource(ResolverRequest request) {
    if (!(source instanceof ResolverSource owner)) {
      return true;
    }
    AttemptInfo attempt = request.attempt();
    return attempt == null
        ? owner.mayOwnStream(request.stream(), request.reference())
        : owner.mayOwnAttempt(attempt);
  }

  private CompletableFuture<?> resolveAttempt(
      ScanRequests requests, ResolverRequest request, AttemptInfo attempt, long queueId) {
    CompletableFuture<Outcome> answer =
        requests.queryEngine(
            () ->
                source instanceof ResolverSource owner
                    ? owner.getRequestedOutcome(attempt, request.reason())
                    : source.getOutcome(attempt));
    return requests
        .delivery
        .deliverOutcome(attempt, answer)
        .thenCompose(
            outcome ->
                outcome == Outcome.RUNNING && request.reason() == Reason.PRECEDING
                    ? requests.admin.sendRequest(
                        new Query.ReportRunning(attempt.id(), queueId, request.lastAttemptNumber()),
                        Response.class)
                    : CompletableFuture.completedFuture(new Response.Done()));
  }

  private CompletableFuture<?> resolveStream(ScanRequests requests, ResolverRequest request) {
    if (!(source instanceof ResolverSource owner)) {
      return request.reason() == Reason.RUN_ENDED
          ? requests.closeIfWorkflowEnded(request.stream())
          : CompletableFuture.completedFuture(false);
    }
    if (request.reason() == Reason.NOT_SEEDED) {
      return requests.queryEngine(
          () -> {
            owner.seedGeneration(request.stream(), request.reference());
            return true;
          });
    }
    return requests
        .queryEngine(() -> owner.findStreamOfEndedRun(request.stream(), request.reference()))
        .thenCompose(
            stream ->
                stream
                    .map(requests::closeIfWorkflowEnded)
                    .orElse(CompletableFuture.completedFuture(false)));
  }

  private void logFailure(ResolverRequest request, Throwable cause) {
    long nowNanos = ownLane.requests.loop.nanoTime();
    if (!(cause instanceof StreamNotFoundException) && nowNanos - nextLogNanos >= 0) {
      nextLogNanos = nowNanos + LOG_INTERVAL_NANOS;
      LOG.warn(
          "The request {} for stream '{}' (reference '{}') failed: {}",
          request.reason(),
          request.stream(),
          request.reference(),
          cause.toString());
    }
  }
}
