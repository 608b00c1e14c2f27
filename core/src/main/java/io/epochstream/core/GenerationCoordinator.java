package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Runs, on the leader, the commands that involve several streams of one name.
 *
 * <p>The command itself changes only its own stream. The coordinator compares that stream before
 * and after, and derives the {@link StreamUpdate}s that keep the name's alias and conversation in
 * step. The log has all of them in one group, which a replica applies at once.
 *
 * <p>A generation that has committed last is <em>linked</em>: its own row says where its records
 * are in the conversation. Its later opens, appends and commits therefore involve no other stream.
 * See journal/generations.md.
 */
public final class GenerationCoordinator {
  private final ShardState shard;
  private final StreamStateMachine machine;
  private final ForkRetention forkRetention;
  private final ContinuationFences continuationFences;

  /**
   * One operation of a group: {@code command} on the stream {@code stream}, or its maintenance if
   * that is null.
   */
  public record Step(String stream, @Nullable Command command) {}

  /**
   * A command's response, and the operations that have changed the speculative state.
   *
   * @param steps in log order. Empty after a refusal or a duplicate
   */
  public record Result(Response response, List<Step> steps) {}

  /** {@code machine} runs on the speculative {@code shard}, and has no effects. */
  public GenerationCoordinator(ShardState shard, StreamStateMachine machine) {
    this.shard = shard;
    this.machine = machine;
    forkRetention = new ForkRetention(shard);
    continuationFences = new ContinuationFences(shard, machine);
  }

  /**
   * Returns whether {@code command}, or due maintenance if that is null, must run through {@link
   * #execute}.
   */
  public static boolean isInvolved(@Nullable Command command, StreamState stream) {
    if (ContinuationFences.isInvolved(command, stream)
        || SeedSources.removesRecords(command, stream)
        || OpenRouter.mayForwardAbort(command, stream)) {
      return true;
    }
    if (command instanceof Command.Open open) {
      return stream.getNext() != null
          || stream.header.seedPlan != null
          || (stream.isGeneration() && mayChangeDirectory(open, stream));
    }
    if (command == null
        && (stream.getNext() != null
            || (stream.exists() && StreamNames.isConversation(stream.getName())))) {
      return true;
    }
    return stream.isGeneration()
        ? mayChangeDirectory(command, stream)
        : command instanceof Command.Create && !stream.exists();
  }

  private static boolean mayChangeDirectory(@Nullable Command command, StreamState stream) {
    if (command instanceof Command.Open) {
      return !stream.exists() || stream.header.lineage.startedAtMs() == 0;
    }
    if (command instanceof Command.Commit || command instanceof Command.PlainAppend) {
      return !stream.isLinked() && stream.isInConversation();
    }
    if (command == null) {
      return stream.exists();
    }
    if (createsPlaceholder(command, stream)) {
      return true;
    }
    return command instanceof Command.Create
        || command instanceof Command.Delete
        || command instanceof StreamUpdate;
  }

  /**
   * Returns whether {@code streams} has all that {@link #execute} needs. Otherwise loads have
   * started.
   */
  public static boolean loadStreams(
      @Nullable Command command, StreamState stream, StreamLookup streams) {
    if (!ContinuationFences.loadStreams(command, stream, streams)
        || !SeedSources.loadStreams(command, stream, streams)) {
      return false;
    }
    if (command instanceof Command.Open open && stream.getNext() != null) {
      return OpenRouter.loadStreams(stream, open.seed(), streams);
    }
    if (OpenRouter.mayForwardAbort(command, stream)
        && SuccessorChain.findChain(stream, streams, successor -> false) == null) {
      return false;
    }
    if (command == null && !ForkRetention.loadStreams(stream, streams)) {
      return false;
    }
    String plainName = StreamNames.getPlainName(stream.getName());
    // Both loads start before either is awaited.
    boolean hasPlain =
        !(mayBecomeAlias(command, stream)
                || createsMessage(command, stream)
                || createsPlaceholder(command, stream))
            || streams.findStream(plainName) != null;
    StreamState conversation = streams.findStream(StreamNames.getConversation(plainName));
    if (conversation == null) {
      return false;
    }
    NameDirectory.Position segment = conversation.getDirectory().openSegment();
    String alias = needsAlias(command, stream) ? conversation.findAliasName() : null;
    boolean hasSegment =
        segment == null
            || StreamNames.isPlain(stream.getName())
            || streams.findStream(StreamNames.pinGeneration(plainName, segment.generation()))
                != null;
    boolean hasAliasChain =
        !mayContinueExecution(command, stream) || findAliasChain(conversation, streams) != null;
    return (alias == null || streams.findStream(alias) != null)
        && hasSegment
        && hasPlain
        && hasAliasChain;
  }

  /** Returns whether {@code command} may create or complete a successor of the alias. */
  private static boolean mayContinueExecution(@Nullable Command command, StreamState stream) {
    return command instanceof StreamUpdate.BeginSeed
        || (command instanceof Command.Create && stream.isGeneration() && stream.isUnused())
        || stream.header.seedPlan != null
        || stream.isContinuation();
  }

  /** Returns the alias and its successors, which are one execution, or null while one loads. */
  private static @Nullable List<StreamState> findAliasChain(
      StreamState conversation, StreamLookup streams) {
    String name = conversation.findAliasName();
    if (name == null) {
      return List.of();
    }
    StreamState alias = streams.findStream(name);
    return alias == null ? null : SuccessorChain.findChain(alias, streams, successor -> false);
  }

  private static boolean mayBecomeAlias(@Nullable Command command, StreamState stream) {
    return !stream.exists()
        && (command instanceof Command.Open || command instanceof StreamUpdate.BeginSeed);
  }

  /** Returns whether {@code command} may create a generation that has no expiry of its own. */
  private static boolean createsMessage(@Nullable Command command, StreamState stream) {
    return stream.isGeneration()
        && !stream.exists()
        && command instanceof Command.Create create
        && create.expiry().equals(Expiry.NEVER);
  }

  private static boolean createsPlaceholder(@Nullable Command command, StreamState stream) {
    return command instanceof Command.Supersede && stream.isGeneration() && stream.isUnused();
  }

  private static boolean needsAlias(@Nullable Command command, StreamState stream) {
    return StreamNames.isPlain(stream.getName()) || (command == null && !stream.exists());
  }

  /**
   * Runs {@code command}, or due maintenance if that is null. {@link #loadStreams} must have just
   * succeeded.
   */
  public Result execute(
      @Nullable Command command, StreamState stream, StreamLookup streams, long nowMs) {
    shard.advanceTime(nowMs);
    if (StreamNames.isConversation(stream.getName()) && shard.mayLackCommits(stream)) {
      return new Result(StreamStateMachine.DONE, markDataLoss(stream, streams));
    }
    Response response = findResponseWithoutChange(command, stream, streams);
    if (response != null) {
      return new Result(response, List.of());
    }
    if (command instanceof Command.Commit commit && ContinuationFences.isInvolved(commit, stream)) {
      return executeChainCommit(commit, stream, streams);
    }
    StreamUpdate postponement =
        command == null ? forkRetention.findPostponement(stream, streams) : null;
    if (postponement == null) {
      return executeOnStream(command, stream, streams);
    }
    List<Step> steps = new ArrayList<>(executeStep(postponement, stream).steps());
    // A fixed expiry may still be due.
    steps.addAll(executeOnStream(null, stream, streams).steps());
    return new Result(StreamStateMachine.DONE, steps);
  }

  /** Also withdraws the task's attempts in the stream's predecessors and continuations. */
  private Result executeChainCommit(
      Command.Commit commit, StreamState stream, StreamLookup streams) {
    Result result =
        mayChangeDirectory(commit, stream)
            ? executeOnStream(commit, stream, streams)
            : executeStep(commit, stream);
    if (result.steps().isEmpty()) {
      return result;
    }
    List<Step> steps = new ArrayList<>(result.steps());
    for (Command abort : continuationFences.listSiblingAborts(commit.attempt(), stream, streams)) {
      steps.addAll(executeStep(abort, streams.getStream(abort.stream())).steps());
    }
    return new Result(result.response(), steps);
  }

  /** Returns the command that the leader must submit in place of {@code command}, or null. */
  public @Nullable Command findForwardedCommand(
      Command command, StreamState stream, StreamLookup streams) {
    if (!(command instanceof Command.Abort abort)) {
      return null;
    }
    return OpenRouter.mayForwardAbort(abort, stream)
        ? OpenRouter.findForwardedAbort(abort, stream, streams)
        : continuationFences.findForwardedAbort(abort, stream);
  }

  private Result executeOnStream(
      @Nullable Command command, StreamState stream, StreamLookup streams) {
    if (!stream.isGeneration()
        || command instanceof Command.Trim
        || command instanceof Command.Abort
        || (command == null && !stream.exists())
        || (command instanceof Command.Open && stream.getNext() != null)) {
      return executeStep(command, stream);
    }
    StreamState conversation = streams.getStream(StreamNames.getConversation(stream.getName()));
    Result result = executeOnGeneration(command, stream, conversation, streams);
    return stream.isContinuation() && result.response() instanceof Response.Opened opened
        ? new Result(
            Continuations.extendOpenReply(opened, stream, streams, shard.getTimeMs()),
            result.steps())
        : result;
  }

  /**
   * Applies a {@link DataLoss} to the conversation that {@code command} could change, unless it has
   * that loss. Must run between {@link #loadStreams} and {@link #execute}.
   */
  public List<Step> prepareConversation(
      @Nullable Command command, StreamState stream, StreamLookup streams, long nowMs) {
    if (!stream.isGeneration() || (command instanceof Command.Open && stream.getNext() != null)) {
      return List.of();
    }
    shard.advanceTime(nowMs);
    StreamState conversation = streams.getStream(StreamNames.getConversation(stream.getName()));
    return shard.mayLackCommits(conversation) ? markDataLoss(conversation, streams) : List.of();
  }

  /** Ends the open segment with a notice, so that no reader passes the gap unaware. */
  private List<Step> markDataLoss(StreamState conversation, StreamLookup streams) {
    List<Step> steps = new ArrayList<>(executeStep(null, conversation).steps());
    NameDirectory directory = conversation.getDirectory();
    NameDirectory.Position segment = directory.openSegment();
    long recordCount = 0;
    if (segment != null) {
      StreamState owner = streams.getStream(conversation.getName() + segment.generation());
      recordCount = segment.countRecords(owner);
      if (owner.isLinked()) {
        StreamUpdate link = new StreamUpdate.Link(owner.getName(), StreamHeader.NOT_LINKED);
        steps.addAll(executeStep(link, owner).steps());
      }
    }
    StreamUpdate update =
        new StreamUpdate.SetDirectory(
            conversation.getName(),
            conversation.header.contentType,
            new NameDirectory(
                directory.generationCount(), directory.aliases(), directory.expiry(), null),
            recordCount,
            ForkNotice.DATA_LOST);
    steps.addAll(executeStep(update, conversation).steps());
    return steps;
  }

  private @Nullable Response findResponseWithoutChange(
      @Nullable Command command, StreamState stream, StreamLookup streams) {
    if (command instanceof Command.Open open) {
      Response refusal = continuationFences.checkOpen(open, stream, streams);
      if (refusal == null) {
        refusal = OpenRouter.findRefusal(open.attempt(), open.seed(), stream, streams);
      }
      if (refusal != null || stream.exists() || !stream.isGeneration()) {
        return refusal;
      }
      StreamState plain = findAdoptableStream(stream, streams);
      return plain == null || plain.header.matchesContentType(open.contentType())
          ? null
          : Refusals.refuseContentType(plain, open.contentType());
    }
    if (command instanceof StreamUpdate.BeginSeed seed) {
      return stream.isUnused() ? SeedSources.checkPlan(seed, streams) : null;
    }
    if (command instanceof Command.Prepare prepare) {
      return continuationFences.checkPrepare(prepare.attempt(), stream, streams);
    }
    if (command instanceof Command.Create && stream.isGeneration() && stream.isUnused()) {
      return awaitsSeed(stream, streams) ? OpenRouter.refuseUnseeded(stream) : null;
    }
    StreamState alias = findComparedAlias(command, stream, streams);
    return alias != null && command instanceof Command.Create create
        ? PlainWrites.compareConfiguration(create, alias, shard.getTimeMs())
        : null;
  }

  /**
   * Returns the alias that answers a create of its plain name, because a new plain stream would
   * hide it. Otherwise returns null. {@link #loadStreams} must have just succeeded.
   */
  public static @Nullable StreamState findComparedAlias(
      @Nullable Command command, StreamState stream, StreamLookup streams) {
    return command instanceof Command.Create && !stream.isGeneration()
        ? findAlias(streams.getStream(StreamNames.getConversation(stream.getName())), streams)
        : null;
  }

  /** A seed copies nothing into a generation that exists. */
  private boolean awaitsSeed(StreamState stream, StreamLookup streams) {
    List<StreamState> chain =
        requireNonNull(
            findAliasChain(
                streams.getStream(StreamNames.getConversation(stream.getName())), streams));
    return chain.size() > 1
        && chain.get(chain.size() - 1).getName().equals(stream.getName())
        && ForkRetention.awaitsSeed(
            chain.get(chain.size() - 2),
            stream,
            shard.getTimeMs(),
            shard.getSettings().tombstoneGraceMs());
  }

  private static @Nullable StreamState findAlias(StreamState conversation, StreamLookup streams) {
    String name = conversation.findAliasName();
    StreamState alias = name == null ? null : streams.getStream(name);
    return alias != null && alias.exists() ? alias : null;
  }

  /**
   * Returns the plain stream if a create has only configured it in advance, for the absent {@code
   * generation}. A data loss does not change that, except for the plain stream's own continuation.
   */
  private static @Nullable StreamState findAdoptableStream(
      StreamState generation, StreamLookup streams) {
    StreamState plain = streams.getStream(StreamNames.getPlainName(generation.getName()));
    return plain.exists()
            && plain.header.writeMode == StreamHeader.WriteMode.PLAIN
            && plain.getNextOffset() == 0
            && (!plain.isClosed() || plain.hasContinuation())
            && plain.header.keptProducersIncarnation == 0
            && plain.getProducerRowCount() == 0
            && plain.getIncarnation() > generation.getDeletedIncarnation()
            && !StreamNames.isContinuationOf(generation.getName(), plain.getName())
            && mayHaveAlias(generation)
        ? plain
        : null;
  }

  /**
   * The plain name must mean the generation that {@code command} creates in place of {@code plain}.
   */
  private static boolean canReplace(
      @Nullable Command command, StreamState plain, StreamState conversation) {
    long minStartMs = conversation.getDirectory().aliases().startedAtMs();
    return command instanceof StreamUpdate.BeginSeed seed
        ? seed.startedAtMs() >= minStartMs && plain.header.matchesContentType(seed.contentType())
        : command instanceof Command.Open open && open.startedAtMs() >= minStartMs;
  }

  private static boolean mayHaveAlias(StreamState generation) {
    return !StreamNames.isSideGeneration(generation.getName())
        && generation.header.lineage.startedAtMs() != Lineage.DISCARDED;
  }

  private Result executeStep(@Nullable Command command, StreamState stream) {
    long changeCount = stream.getChangeCount();
    Response response = StreamStateMachine.DONE;
    if (command == null) {
      machine.runMaintenance(stream, shard.getTimeMs());
    } else {
      response = machine.executeNewCommand(command, stream, shard.getTimeMs());
    }
    return new Result(
        response,
        stream.getChangeCount() == changeCount
            ? List.of()
            : List.of(new Step(stream.getName(), command)));
  }

  private Result executeOnGeneration(
      @Nullable Command command,
      StreamState stream,
      StreamState conversation,
      StreamLookup streams) {
    boolean succeedsAlias =
        mayContinueExecution(command, stream)
            && requireNonNull(findAliasChain(conversation, streams)).stream()
                .anyMatch(member -> member.getName().equals(stream.getName()));
    DirectoryEdit edit = new DirectoryEdit(stream, conversation, streams, succeedsAlias);
    StreamState adopted = null;
    StreamUpdate.Preset preset = null;
    // The expiry in a conversation's tombstone is only for the workflow that writes again, or
    // forks.
    Expiry nameExpiry =
        conversation.exists() || mayBeWrittenAgain(stream) || succeedsAlias
            ? conversation.getDirectory().expiry()
            : Expiry.NEVER;
    if (mayBecomeAlias(command, stream)
        && mayHaveAlias(stream)
        && !(command instanceof StreamUpdate.BeginSeed seed && seed.startedAtMs() == 0)) {
      adopted = findAdoptableStream(stream, streams);
      if (adopted != null && !canReplace(command, adopted, conversation)) {
        adopted = null;
      }
      nameExpiry = adopted == null ? nameExpiry : adopted.header.expiry;
      preset = createPreset(stream, adopted, nameExpiry);
    } else if ((createsMessage(command, stream)
            && Feature.INHERITED_MESSAGE_EXPIRY.isEnabledAt(shard.getFeatureLevel()))
        || createsPlaceholder(command, stream)
        || (command instanceof Command.Open && !stream.exists())) {
      StreamState configured = findAdoptableStream(stream, streams);
      // The name gets this expiry only at the adoption, which a delete may prevent.
      preset =
          createPreset(
              stream,
              /* adopted= */ null,
              configured == null ? nameExpiry : configured.header.expiry);
    }
    ForkNotice notice = findSeedNotice(command, stream);
    // Only a creation reads the preset, so a refusal leaves no trace of it.
    stream.header.preset = preset;
    Result result = executeStep(command, stream);
    stream.header.preset = null;
    if (result.steps().isEmpty()) {
      return result;
    }

    List<Step> steps = new ArrayList<>();
    if (preset != null) {
      steps.add(new Step(stream.getName(), preset));
    }
    edit.setExpiry(
        nameExpiry,
        /* outlivesGenerations= */ command == null
            && mayBeWrittenAgain(stream)
            && Feature.KEPT_NAME_EXPIRY.isEnabledAt(shard.getFeatureLevel()));
    edit.finish(
        command instanceof Command.Open && stream.hasContinuation()
            ? ForkNotice.DATA_LOST
            : notice);
    // No command reads a link, so the replicas can apply it first, and store the commit's
    // conversation offset.
    edit.listLinks()
        .forEach(link -> steps.addAll(executeStep(link, streams.getStream(link.stream())).steps()));
    steps.addAll(result.steps());
    if (adopted != null) {
      steps.addAll(executeStep(new StreamUpdate.Vacate(adopted.getName()), adopted).steps());
    }
    StreamUpdate update = edit.findUpdate();
    if (update != null) {
      steps.addAll(executeStep(update, conversation).steps());
    }
    return new Result(result.response(), steps);
  }

  /**
   * Returns whether {@code stream} has kept the fences of a deleted incarnation for its writers.
   */
  private static boolean mayBeWrittenAgain(StreamState stream) {
    return !stream.isUnused() && stream.header.keptProducersIncarnation != 0 && !stream.isRetired();
  }

  /** Returns the conversation's notice for the step of a seed that is about to run, or null. */
  private @Nullable ForkNotice findSeedNotice(@Nullable Command command, StreamState stream) {
    if (command instanceof StreamUpdate.BeginSeed seed) {
      return seed.notice();
    }
    SeedPlan plan = stream.header.seedPlan;
    if (!(command instanceof StreamUpdate.CopyCommit copy) || plan == null) {
      return null;
    }
    boolean addsGap =
        plan.getPart().isGap()
            ? !plan.getPart().isInConversation()
            : copy.records().getRecordCount() == 0
                && Feature.GAPLESS_SEEDS.isEnabledAt(shard.getFeatureLevel());
    return addsGap ? ForkNotice.DATA_LOST : null;
  }

  private StreamUpdate.@Nullable Preset createPreset(
      StreamState stream, @Nullable StreamState adopted, Expiry nameExpiry) {
    if (adopted != null) {
      // A lost history may have records under the plain stream's incarnation.
      boolean isLost = adopted.hasContinuation() || shard.mayLackCommits(adopted);
      return new StreamUpdate.Preset(
          stream.getName(), isLost ? 0 : adopted.getIncarnation(), adopted.header.expiry);
    }
    boolean applies =
        nameExpiry.ttlMs() != Expiry.UNSET || nameExpiry.expiresAtMs() > shard.getCommitTimeMs();
    return applies ? new StreamUpdate.Preset(stream.getName(), 0, nameExpiry) : null;
  }
}
