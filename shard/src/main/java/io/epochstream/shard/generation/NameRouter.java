package io.epochstream.shard.generation;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import io.epochstream.core.AliasHistory;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamStateMachine;
import io.epochstream.core.SuccessorChain;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Command.IncarnationCommand;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import io.epochstream.shard.store.StreamId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves one request whose name may not be that of the stream that answers it: a plain name, which
 * can be an alias, or a conversation. It also starts the seeds, which take several steps.
 *
 * <p>A request for a plain name first goes to the stream stored under that name. If that is absent
 * or has another incarnation, the answer has passed a read barrier, so the applied directory is
 * current enough to choose the generation.
 */
public final class NameRouter {
  private final AppliedState state;
  private final RequestSender sender;
  private final Consumer<Response> callback;

  public NameRouter(AppliedState state, RequestSender sender, Consumer<Response> callback) {
    this.state = state;
    this.sender = sender;
    this.callback = callback;
  }

  public static boolean isRouted(Request request) {
    if (request instanceof Command.AttemptCommand) {
      return false;
    }
    if (request instanceof Command command) {
      return command instanceof Command.Seed
          || command instanceof Command.Supersede
          || findCloseReason(command) != null
          || (command instanceof IncarnationCommand
              && !(command instanceof Command.Create)
              && !StreamNames.isGeneration(command.stream()));
    }
    return isRead(request) && !StreamNames.isGeneration(((Query.StreamQuery) request).stream());
  }

  private static boolean isRead(Request request) {
    return request instanceof Query.Read
        || request instanceof Query.Describe
        || request instanceof Query.DescribeAwaited
        || request instanceof Query.ReadStaged
        || request instanceof Query.ListCommits;
  }

  /** Returns the reason with which {@code request} closes its stream, or null if it does not. */
  private static @Nullable String findCloseReason(Request request) {
    if (request instanceof Command.Close close) {
      return close.reason();
    }
    return request instanceof Command.PlainAppend append && append.close()
        ? StreamStateMachine.REASON_CLOSED
        : null;
  }

  public void route(Request request) {
    String reason = findCloseReason(request);
    // A lost outcome concerns one attempt, and does not end the workflow.
    if (reason != null && !reason.equals(StreamInfo.REASON_OUTCOME_LOST)) {
      new NameRouter(state, sender, response -> finishClose(reason, response)).routeByName(request);
    } else {
      routeByName(request);
    }
  }

  private void finishClose(String reason, Response response) {
    StreamInfo stream = null;
    if (response instanceof Response.Described described) {
      stream = described.stream();
    } else if (response instanceof Response.Written written) {
      stream = written.stream();
    }
    if (stream != null && stream.hasContinuation()) {
      closeContinuation(stream, reason, response);
    } else {
      callback.accept(response);
    }
  }

  /**
   * Passes a close on to the stream in which the writers continue after a data loss, and answers
   * {@code response} unless that fails. If they never wrote there, it is created, but does not take
   * the alias from the stream that shows the gap.
   */
  public void closeContinuation(StreamInfo stream, String reason, Response response) {
    String next = requireNonNull(stream.next());
    Consumer<Response> onClosed =
        result ->
            callback.accept(
                result instanceof Response.Described || SeedCopier.isDeleted(result)
                    ? response
                    : result);
    Command.Seed seed =
        new Command.Seed(
            next,
            /* predecessor= */ "",
            List.of(),
            List.of(),
            stream.contentType(),
            stream.reference(),
            /* startedAtMs= */ 0);
    new SeedPlanner(
            state,
            sender,
            seed,
            result -> {
              if (result instanceof Response.Done) {
                new NameRouter(state, sender, onClosed)
                    .route(new Command.Close(next, IncarnationCommand.ANY, reason));
              } else {
                callback.accept(result);
              }
            })
        .start();
  }

  private void routeByName(Request request) {
    if (findCloseReason(request) != null && StreamNames.isGeneration(getStream(request))) {
      sender.send(request, callback);
    } else if (request instanceof Command.Seed seed) {
      new SeedPlanner(state, sender, seed, callback).start();
    } else if (request instanceof Command.Supersede supersede) {
      supersedeAfterSeed(supersede);
    } else if (request instanceof Command.Trim trim && StreamNames.isConversation(trim.stream())) {
      trimConversation(trim);
    } else if (request instanceof Query.StreamQuery query
        && StreamNames.isConversation(query.stream())) {
      new ConversationReader(state, sender, query, callback).start();
    } else {
      sender.send(request, response -> onPlainResponse(request, response));
    }
  }

  /** The resolver that began the stream's seed may have died. */
  private void supersedeAfterSeed(Command.Supersede command) {
    sender.send(
        command,
        response -> {
          if (response instanceof Refused refusal && refusal.code() == ErrorCode.NOT_SEEDED) {
            new SeedCopier(
                    state,
                    sender,
                    command.stream(),
                    result -> {
                      if (result instanceof Response.Done) {
                        sender.send(command, callback);
                      } else {
                        callback.accept(result);
                      }
                    })
                .copyNextPage();
          } else {
            callback.accept(response);
          }
        });
  }

  /**
   * The conversation's row lacks its tail, so a description checks the offset and gives the reply.
   */
  private void trimConversation(Command.Trim trim) {
    Query.Describe describe = new Query.Describe(trim.stream());
    new ConversationReader(
            state,
            sender,
            describe,
            response -> {
              if (!(response instanceof Response.Described described)) {
                callback.accept(response);
                return;
              }
              StreamInfo info = described.stream();
              boolean isCurrent =
                  trim.incarnation() == IncarnationCommand.ANY
                      || trim.incarnation() == info.incarnation();
              if (!isCurrent || trim.offset() > info.nextOffset()) {
                callback.accept(
                    ConversationReader.refusePosition(info, trim.incarnation(), trim.offset()));
                return;
              }
              sender.send(
                  new Command.Trim(trim.stream(), info.incarnation(), trim.offset()),
                  result -> {
                    if (result instanceof Response.Described) {
                      new ConversationReader(state, sender, describe, callback).start();
                    } else {
                      callback.accept(result);
                    }
                  });
            })
        .start();
  }

  private void onPlainResponse(Request request, Response response) {
    long incarnation = getIncarnation(request);
    if (request instanceof Query.DescribeAwaited query) {
      if (response instanceof Response.Absent absent) {
        routeAwaited(query, absent);
      } else {
        callback.accept(response);
      }
    } else if (response instanceof Refused refusal
        && (refusal.code() == ErrorCode.STREAM_NOT_FOUND
            || refusal.code() == ErrorCode.STREAM_REPLACED)) {
      routeToGeneration(
          request, incarnation, /* hasPlainStream= */ refusal.stream() != null, response);
    } else if (response instanceof Response.Described described
        && incarnation != 0
        && incarnation != described.stream().incarnation()) {
      routeToGeneration(request, incarnation, /* hasPlainStream= */ true, response);
    } else {
      callback.accept(response);
    }
  }

  /**
   * Sends {@code request} to the generation with {@code incarnation}, or else to the alias, or else
   * answers {@code plainResponse}.
   */
  private void routeToGeneration(
      Request request, long incarnation, boolean hasPlainStream, Response plainResponse) {
    if (hasPlainStream && incarnation == 0) {
      callback.accept(plainResponse);
      return;
    }
    String conversationName = StreamNames.getConversation(getStream(request));
    runWhenLoaded(
        streams -> {
          StreamState conversation = streams.findStream(conversationName);
          String aliasName = conversation == null ? null : conversation.findAliasName();
          StreamState alias = aliasName == null ? null : streams.findStream(aliasName);
          if (conversation == null || (aliasName != null && alias == null)) {
            return false;
          }
          Runnable fallback = () -> callback.accept(plainResponse);
          if (alias != null && alias.exists()) {
            List<StreamState> chain =
                isCleanup(request) || isLookup(request)
                    ? SuccessorChain.findChain(alias, streams, successor -> false)
                    : List.of(alias);
            if (chain == null) {
              return false;
            }
            StreamState fork =
                chain.stream().filter(NameRouter::isSeeding).findFirst().orElse(null);
            if (fork != null && isLookup(request)) {
              describeAfterSeed(request, fork.getName(), plainResponse);
              return true;
            }
            // An execution also runs while its next generation awaits a seed or a first write.
            StreamState last = chain.get(chain.size() - 1);
            boolean isLaterExecution =
                conversation.getDirectory().aliases().replacesExecution()
                    && (last.isUnused() || (last.exists() && !last.isClosed()));
            List<String> names = chain.stream().map(StreamState::getName).toList();
            long aliasIncarnation = alias.getIncarnation();
            Runnable sendToAlias =
                () -> sendToAlias(request, names, aliasIncarnation, isLaterExecution);
            if (incarnation == alias.getIncarnation()) {
              sendToAlias.run();
              return true;
            }
            fallback = hasPlainStream ? fallback : sendToAlias;
          }
          if (incarnation != 0 && conversation.exists()) {
            routeByIncarnation(request, incarnation, fallback);
          } else {
            fallback.run();
          }
          return true;
        });
  }

  private static boolean isLookup(Request request) {
    return request instanceof Query.Describe describe && describe.incarnation() == 0;
  }

  private static boolean isSeeding(StreamState stream) {
    return stream.getSeedPlan() != null;
  }

  /** A cleanup with the description of a source would miss the copies in {@code fork}. */
  private void describeAfterSeed(Request request, String fork, Response plainResponse) {
    sender.send(
        new Query.Describe(fork),
        response -> {
          if (response instanceof Response.Described || SeedCopier.isDeleted(response)) {
            routeToGeneration(
                request, /* incarnation= */ 0, /* hasPlainStream= */ false, plainResponse);
          } else {
            callback.accept(response);
          }
        });
  }

  private void routeByIncarnation(Request request, long incarnation, Runnable fallback) {
    Consumer<Optional<String>> onName =
        name ->
            name.filter(pinned -> StreamNames.getPlainName(pinned).equals(getStream(request)))
                .ifPresentOrElse(
                    pinned ->
                        sendToGeneration(
                            request, List.of(pinned), incarnation, /* isAlias= */ false),
                    () -> routeByVisibleIncarnation(request, incarnation, fallback));
    String unwritten = state.writer.findUnwrittenGeneration(incarnation);
    if (unwritten != null) {
      onName.accept(Optional.of(unwritten));
    } else {
      state.loader.readGenerationName(
          new StreamId(request.getRoutingHash(), incarnation), onName, this::sendNotLeader);
    }
  }

  /** The index lacks the incarnations that a data loss has given to existing generations. */
  private void routeByVisibleIncarnation(Request request, long incarnation, Runnable fallback) {
    if (state.shard.getDataLoss().lastSkippedIncarnation() == 0) {
      fallback.run();
      return;
    }
    List<String> matches = new ArrayList<>(1);
    new GenerationScan(sender, getStream(request), callback)
        .visitGenerations(
            generation -> {
              if (generation.incarnation() == incarnation) {
                matches.add(generation.name());
              }
            },
            () -> {
              if (matches.isEmpty()) {
                fallback.run();
              } else {
                sendToGeneration(request, matches, incarnation, /* isAlias= */ false);
              }
            });
  }

  /** Sends {@code request} to the first stream of {@code chain}, which has {@code incarnation}. */
  private void sendToGeneration(
      Request request, List<String> chain, long incarnation, boolean isAlias) {
    if (request instanceof Command.Delete delete
        && (delete.incarnation() == IncarnationCommand.ANY
            || delete.incarnation() == incarnation)) {
      new ExecutionDeleter(
              state,
              sender,
              new Command.Delete(chain.get(0), incarnation),
              chain,
              isAlias,
              callback)
          .start();
    } else if (chain.size() > 1
        && getIncarnation(request) != incarnation
        && (request instanceof Command.Trim || request instanceof Command.Delete)) {
      sender.send(
          withStream(request, chain.get(0)),
          response -> {
            if (response instanceof Refused) {
              followMovedAlias(request, chain, response);
            } else {
              callback.accept(response);
            }
          });
    } else {
      sender.send(withStream(request, chain.get(0)), callback);
    }
  }

  /** If a lookup of the incarnation has waited for a seed, the name now means the fork. */
  private void followMovedAlias(Request request, List<String> chain, Response response) {
    runWhenLoaded(
        streams -> {
          StreamState conversation =
              streams.findStream(StreamNames.getConversation(getStream(request)));
          if (conversation == null) {
            return false;
          }
          if (chain.indexOf(Strings.nullToEmpty(conversation.findAliasName())) > 0) {
            routeToGeneration(request, /* incarnation= */ 0, /* hasPlainStream= */ false, response);
          } else {
            callback.accept(response);
          }
          return true;
        });
  }

  private static boolean isCleanup(Request request) {
    return request instanceof Command
        && !(request instanceof Command.PlainAppend append && !append.close());
  }

  /** A cleanup that was meant for an earlier execution must not end a running one. */
  private void sendToAlias(
      Request request, List<String> chain, long incarnation, boolean isLaterExecution) {
    long selectedIncarnation = getIncarnation(request);
    if (isCleanup(request)
        && isLaterExecution
        && (selectedIncarnation == 0 || selectedIncarnation == incarnation)) {
      callback.accept(
          new Refused(
              ErrorCode.STREAM_CONFLICT,
              "stream \"%s\" is an alias of the open generation \"%s\", which has replaced an earlier execution's; name the generation to close, trim or delete it"
                  .formatted(
                      getStream(request), StreamNames.getGeneration(chain.get(chain.size() - 1)))));
    } else {
      sendToGeneration(request, chain, incarnation, /* isAlias= */ true);
    }
  }

  /** A reader that has waited gets the first generation that became the alias meanwhile. */
  private void routeAwaited(Query.DescribeAwaited query, Response.Absent plainResponse) {
    String conversationName = StreamNames.getConversation(query.stream());
    runWhenLoaded(
        streams -> {
          StreamState conversation = streams.findStream(conversationName);
          if (conversation == null) {
            return false;
          }
          AliasHistory aliases = conversation.getDirectory().aliases();
          long seenIncarnation = query.maxDeletedIncarnation();
          Optional<AliasHistory.Target> missed =
              aliases.targets().stream()
                  .filter(target -> target.incarnation() > seenIncarnation)
                  .findFirst();
          Response absent =
              new Response.Absent(
                  Math.max(plainResponse.deletedIncarnation(), aliases.getMaxIncarnation()));
          String alias = conversation.findAliasName();
          if (aliases.droppedIncarnation() > seenIncarnation) {
            callback.accept(
                new Refused(
                    ErrorCode.STREAM_REPLACED,
                    "stream \"%s\" has had too many generations since the reader began to wait"
                        .formatted(query.stream())));
          } else if (missed.isPresent()) {
            sender.send(
                new Query.DescribeAwaited(
                    conversationName + missed.get().generation(), missed.get().incarnation() - 1),
                response ->
                    callback.accept(response instanceof Response.Absent ? absent : response));
          } else if (alias != null) {
            sender.send(
                new Query.DescribeAwaited(alias, Query.DescribeAwaited.ANY),
                response ->
                    callback.accept(response instanceof Response.Absent ? absent : response));
          } else {
            callback.accept(absent);
          }
          return true;
        });
  }

  private void runWhenLoaded(Predicate<StreamLookup> task) {
    state.loader.runWhenLoaded(task, this::sendNotLeader);
  }

  private void sendNotLeader() {
    callback.accept(new Response.NotLeader(false));
  }

  private static String getStream(Request request) {
    return request instanceof Command command
        ? command.stream()
        : ((Query.StreamQuery) request).stream();
  }

  /** Returns the incarnation that {@code request} selects, or 0 if it selects none. */
  private static long getIncarnation(Request request) {
    if (request instanceof IncarnationCommand command) {
      return command.incarnation() == IncarnationCommand.UNKNOWN ? 0 : command.incarnation();
    }
    if (request instanceof Query.Read read) {
      return read.incarnation();
    }
    if (request instanceof Query.ReadStaged read) {
      return read.incarnation();
    }
    if (request instanceof Query.ListCommits list) {
      return list.incarnation();
    }
    return request instanceof Query.Describe describe ? describe.incarnation() : 0;
  }

  private static Request withStream(Request request, String stream) {
    if (request instanceof Query.Read read) {
      return new Query.Read(
          stream, read.incarnation(), read.offset(), read.maxBytes(), read.live());
    } else if (request instanceof Query.ReadStaged read) {
      return new Query.ReadStaged(
          stream,
          read.incarnation(),
          read.producer(),
          read.epoch(),
          read.sequence(),
          read.maxBytes());
    } else if (request instanceof Query.ListCommits list) {
      return new Query.ListCommits(stream, list.incarnation(), list.offset());
    } else if (request instanceof Command.Close close) {
      return new Command.Close(stream, close.incarnation(), close.reason());
    } else if (request instanceof Command.Trim trim) {
      return new Command.Trim(stream, trim.incarnation(), trim.offset());
    } else if (request instanceof Command.Delete delete) {
      return new Command.Delete(stream, delete.incarnation());
    } else if (request instanceof Command.PlainAppend append) {
      return new Command.PlainAppend(
          stream,
          append.incarnation(),
          append.contentType(),
          append.records(),
          append.close(),
          append.streamSequence(),
          append.producer());
    }
    return new Query.Describe(stream, ((Query.Describe) request).incarnation());
  }
}
