package io.epochstream.resolver.temporal;

import io.epochstream.client.Outcome;
import io.epochstream.client.OutcomeDelivery;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.AttemptInfo;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ConversationEntry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Redirection;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.ScanCursor;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The blocking, interruptible form of the requests to the cluster. Thread-safe. */
record Cluster(StreamAdmin admin) {
  private static final int ATTEMPT_PAGE_SIZE = 1000;

  /**
   * What is stored under a name. {@code info} is null if the stream is absent or deleted. {@code
   * next} and {@code redirection} outlive a delete.
   */
  record Entry(
      @Nullable StreamInfo info,
      boolean wasDeleted,
      @Nullable String next,
      @Nullable Redirection redirection) {
    /** Returns whether nothing is known of the name, so that a seed or a redirect takes effect. */
    boolean isUnused() {
      return info == null && !wasDeleted;
    }
  }

  static <T> T awaitResult(CompletableFuture<T> request) {
    try {
      return request.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new CancellationException("interrupted while waiting for the cluster");
    } catch (ExecutionException e) {
      throw e.getCause() != null
              && OutcomeDelivery.unwrapFailure(e.getCause()) instanceof RuntimeException cause
          ? cause
          : new IllegalStateException(e);
    }
  }

  Entry describeName(String name) {
    Response response = describeAwaited(name);
    if (response instanceof Response.Absent absent) {
      return new Entry(null, absent.deletedIncarnation() != 0, absent.next(), absent.redirection());
    }
    StreamInfo stream = ((Response.Described) response).stream();
    return new Entry(stream, /* wasDeleted= */ false, stream.next(), stream.redirection());
  }

  /** A plain name selects its alias, unless a stream is stored under it. */
  Optional<StreamInfo> findStream(String name) {
    return Optional.ofNullable(describeName(name).info());
  }

  /** Like {@link #findStream}, but never follows an alias. */
  Optional<StreamInfo> findStoredStream(String name) {
    return findStream(name)
        .filter(stream -> StreamNames.isPlain(stream.name()) == StreamNames.isPlain(name));
  }

  /** Returns the successor of the stream or tombstone that is stored under {@code name}. */
  Optional<String> findNext(String name) {
    return StreamNames.isPlain(name)
        ? findStoredStream(name).map(StreamInfo::next)
        : Optional.ofNullable(describeName(name).next());
  }

  /** Returns the reference that was registered for an absent generation, or an empty one. */
  String getRegisteredReference(String generation) {
    return describeAwaited(generation) instanceof Response.Absent absent ? absent.reference() : "";
  }

  void registerGeneration(String generation, String reference) {
    awaitResult(
        admin.sendRequest(new Command.Register(generation, reference), Response.Done.class));
  }

  private Response describeAwaited(String name) {
    return awaitResult(
        admin.sendRequest(
            new Query.DescribeAwaited(name, Query.DescribeAwaited.ANY), Response.class));
  }

  void forEachCommit(StreamInfo stream, Consumer<CommitInfo> action) {
    long offset = stream.firstOffset();
    while (offset < stream.nextOffset()) {
      List<CommitInfo> commits =
          awaitResult(admin.listCommits(stream.name(), stream.incarnation(), offset)).commits();
      if (commits.isEmpty()) {
        return;
      }
      commits.forEach(action);
      offset = commits.get(commits.size() - 1).getEndOffset();
    }
  }

  /**
   * Returns the generation in which {@code commit} of {@code stream} was first committed, or empty
   * if the conversation does not have it.
   */
  Optional<String> findOriginalGeneration(StreamInfo stream, CommitInfo commit) {
    String conversation = StreamNames.getConversation(StreamNames.getPlainName(stream.name()));
    long offset = commit.conversationOffset();
    if (offset == CommitInfo.NO_OFFSET
        || findStream(conversation).filter(found -> found.firstOffset() <= offset).isEmpty()) {
      return Optional.empty();
    }
    var read = new Query.Read(conversation, StreamAdmin.ANY_INCARNATION, offset, /* maxBytes= */ 1);
    return awaitResult(admin.sendRequest(read, Response.ConversationPage.class)).entries().stream()
        .findFirst()
        .map(ConversationEntry::generation);
  }

  void deliverOutcome(AttemptInfo attempt, Outcome outcome) {
    awaitResult(OutcomeDelivery.sendOutcome(admin, attempt, outcome));
  }

  List<AttemptInfo> listPreparedAttempts(String stream) {
    List<AttemptInfo> attempts = new ArrayList<>();
    long hash = StreamHash.hashName(stream);
    ScanCursor cursor = new ScanCursor(hash, "");
    while (cursor != null && cursor.hash() == hash) {
      var query =
          new Query.ListAttempts(
              cursor,
              /* includeOpen= */ false,
              /* includePrepared= */ true,
              /* minIdleMs= */ 0,
              ATTEMPT_PAGE_SIZE,
              stream,
              /* isPrefix= */ false);
      Response.AttemptPage page = awaitResult(admin.sendRequest(query, Response.AttemptPage.class));
      page.attempts().stream()
          .filter(attempt -> attempt.id().stream().equals(stream))
          .forEach(attempts::add);
      cursor = page.next();
    }
    return attempts;
  }
}
