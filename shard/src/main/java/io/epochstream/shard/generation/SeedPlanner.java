package io.epochstream.shard.generation;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochstream.core.DataLoss;
import io.epochstream.core.ForkNotice;
import io.epochstream.core.NameDirectory;
import io.epochstream.core.SeedPlan;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.core.StreamUpdate;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.OffsetRange;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.protocol.StreamNames;
import io.epochstream.shard.request.RequestSender;
import io.epochstream.shard.state.AppliedState;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Serves one {@link Command.Seed} on the leader. It lists the commits of the predecessor and of the
 * sources, to find what the conversation loses and what it has already. It logs the result as a
 * {@link StreamUpdate.BeginSeed}, and then starts a {@link SeedCopier}. Nothing changes before that
 * entry, so a failure only repeats the work.
 *
 * <p>A fork keeps the gaps of the streams that it replaces or copies. Its generation gets the
 * records before the first data loss and ends with {@code data-lost}, and a continuation gets those
 * after each loss.
 */
final class SeedPlanner {
  private final AppliedState state;
  private final RequestSender sender;
  private final Command.Seed seed;
  private final Consumer<Response> callback;

  private final ForkChain chain;

  /** The execution's current offsets in the conversation. Each leaves the set once it survives. */
  private final RangeSet<Long> discardedOffsets = TreeRangeSet.create();

  /** Those that the replaced generation's commits have. */
  private final RangeSet<Long> listedOffsets = TreeRangeSet.create();

  /** Set if the replaced generation's commits may lack some of those offsets. */
  private @Nullable ExecutionRecords executionRecords;

  /** The first source, if the seed's first range includes a trim point above 0. */
  private @Nullable StreamInfo trimmedSource;

  /** The seed's generation, and then the continuations that get records. */
  private final List<Target> targets = new ArrayList<>();

  /** The id of the last data loss that has interrupted a source or a stream of the chain, or 0. */
  private long lastLossId;

  /** Set once a range has a deleted source. The records of later ranges follow its gap. */
  private long deletionLossId;

  private boolean hasCheckedChildRecords;

  /** The last replaced stream that is in the conversation, or null if the fork needs no notice. */
  private @Nullable String replacedStream;

  /** The conversation that has the replaced generation and will get the new one, or 0. */
  private long conversationIncarnation;

  /** Saves a listing for each of many short ranges. */
  private Response.@Nullable CommitPage lastPage;

  private @Nullable String contentType;
  private Expiry expiry = Expiry.NEVER;

  /** One stream that the seed creates. */
  private static final class Target {
    final String stream;
    final List<SeedPlan.Part> parts = new ArrayList<>();

    /** The trim point of the first source. */
    long firstOffset;

    Target(String stream) {
      this.stream = stream;
    }
  }

  SeedPlanner(
      AppliedState state, RequestSender sender, Command.Seed seed, Consumer<Response> callback) {
    this.state = state;
    this.sender = sender;
    this.seed = seed;
    this.callback = callback;
    chain = new ForkChain(seed);
    targets.add(new Target(seed.stream()));
  }

  void start() {
    sender.send(
        new Query.DescribeAwaited(seed.stream(), Query.DescribeAwaited.ANY),
        response -> {
          if (response instanceof Response.Described) {
            runWhenLoaded(this::tryRepeatSeed);
          } else if (!(response instanceof Response.Absent absent)) {
            callback.accept(response);
          } else if (absent.deletedIncarnation() != 0) {
            callback.accept(new Response.Done());
          } else {
            runWhenLoaded(this::tryFollowChain);
          }
        });
  }

  private boolean tryRepeatSeed(StreamLookup streams) {
    StreamState stream = streams.findStream(seed.stream());
    if (stream == null) {
      return false;
    }
    if (stream.isSeeded() || stream.isPlaceholder() || seed.ranges().isEmpty()) {
      copyRecords();
    } else {
      callback.accept(
          new Refused(
              ErrorCode.STREAM_CONFLICT,
              "stream \"%s\" was created by a write before its seed, and cannot get the ranges"
                  .formatted(seed.stream())));
    }
    return true;
  }

  private boolean tryFollowChain(StreamLookup streams) {
    StreamState conversation = streams.findStream(StreamNames.getConversation(seed.stream()));
    if (conversation == null || !chain.tryWalk(streams)) {
      return false;
    }
    NameDirectory.Position segment = conversation.getDirectory().openSegment();
    if (segment != null
        && streams.findStream(conversation.getName() + segment.generation()) == null) {
      return false;
    }
    lastLossId = chain.getLastLossId();
    Iterator<ForkChain.Member> existing =
        chain.listReplacedStreams().stream().filter(member -> member.incarnation() != 0).iterator();
    if (seed.startedAtMs() != 0
        && !StreamNames.isSideGeneration(seed.stream())
        && !chain.getNames().isEmpty()
        && conversation.exists()) {
      findReplacedRecords(conversation, streams, () -> listReplacedCommits(existing));
    } else {
      listReplacedCommits(existing);
    }
    return true;
  }

  /** Finds what the conversation has of the execution, as far as no listing of commits shows it. */
  private void findReplacedRecords(StreamState conversation, StreamLookup streams, Runnable onEnd) {
    long incarnation = conversation.getStorageIncarnation();
    for (ForkChain.Member member : chain.listReplacedStreams()) {
      if (member.isInConversation()) {
        replacedStream = member.name();
        conversationIncarnation = incarnation;
      }
    }
    ExecutionRecords records =
        new ExecutionRecords(
            sender, conversation.getInfo(0), chain.getNames(), this::handleFailure);
    NameDirectory.Position open = conversation.getDirectory().openSegment();
    if (open != null) {
      records.addSegment(
          open,
          conversation.getNextOffset(),
          open.countRecords(streams.getStream(conversation.getName() + open.generation())));
    }
    if (replacedStream != null && chain.hasRemovedRecords()) {
      readExecutionRecords(records, onEnd);
      return;
    }
    // After the purge of its tombstone, only these rows show a deleted incarnation.
    records.findSegment(
        segment -> segment.incarnation() != chain.getStorageIncarnation(segment.stream()),
        deleted -> {
          if (deleted.isPresent()) {
            replacedStream = Objects.requireNonNullElse(replacedStream, deleted.get().stream());
            conversationIncarnation = incarnation;
            readExecutionRecords(records, onEnd);
          } else {
            onEnd.run();
          }
        });
  }

  private void readExecutionRecords(ExecutionRecords records, Runnable onEnd) {
    executionRecords = records;
    records.readRows(
        () -> {
          discardedOffsets.addAll(records.selectOffsets(any -> true));
          onEnd.run();
        });
  }

  private void listReplacedCommits(Iterator<ForkChain.Member> replaced) {
    if (!replaced.hasNext()) {
      planRange(0);
      return;
    }
    listCommits(
        replaced.next().getWholeRange(),
        page -> {
          contentType = page.stream().contentType();
          expiry = page.stream().expiry();
          if (conversationIncarnation != 0) {
            discardedOffsets.addAll(listConversationRanges(page));
            listedOffsets.addAll(listConversationRanges(page));
          }
          return null;
        },
        () -> listReplacedCommits(replaced));
  }

  private void planRange(int firstIndex) {
    for (int index = firstIndex; index < seed.ranges().size(); index++) {
      SeedRange range = seed.ranges().get(index);
      int rangeIndex = index;
      if (chain.isLaterStream(range.stream())) {
        addRemovedChildRecords();
      }
      if (lastPage == null || !containsRange(lastPage, range)) {
        listCommits(
            range,
            range.fromOffset(),
            page -> addParts(range, rangeIndex, page),
            isDeleted -> {
              if (isDeleted && range.fromOffset() < range.toOffset()) {
                addDeletedRange();
              }
              planRange(rangeIndex + 1);
            });
        return;
      }
      Refused refusal = addParts(range, index, lastPage);
      if (refusal != null) {
        callback.accept(refusal);
        return;
      }
    }
    addRemovedChildRecords();
    keepTrimmedPrefix();
  }

  /** A child that writes on may have had records there, which belong after the predecessor's. */
  private void addRemovedChildRecords() {
    if (hasCheckedChildRecords) {
      return;
    }
    hasCheckedChildRecords = true;
    if (!seed.producerPrefixes().isEmpty()
        && (chain.hasRemovedChildRecords() || hasTrimmedChildRecords())) {
      addDeletedRange();
    }
  }

  private boolean hasTrimmedChildRecords() {
    ExecutionRecords records = executionRecords;
    return chain.getLaterTrimOffsets().entrySet().stream()
        .anyMatch(
            trim -> records == null || !records.hasOnlyCopiesBelow(trim.getKey(), trim.getValue()));
  }

  /** The surviving records that a source no longer has leave a gap, as a data loss does. */
  private void addDeletedRange() {
    if (Feature.GAPLESS_SEEDS.isEnabledAt(state.shard.getFeatureLevel())) {
      deletionLossId = getCurrentLossId();
      lastLossId = Math.max(lastLossId, deletionLossId);
    }
  }

  /** Returns the id in the name of a new continuation. That of any data loss is above 1. */
  private long getCurrentLossId() {
    return Math.max(1, state.shard.getDataLoss().lastSkippedIncarnation());
  }

  /**
   * No listing shows trimmed commits, so no range can select them. They precede the first retained
   * commit, and survive if that does.
   */
  private void keepTrimmedPrefix() {
    if (!Feature.DISCARDED_TRIMMED_RECORDS.isEnabledAt(state.shard.getFeatureLevel())) {
      discardedOffsets.removeAll(listedOffsets.complement());
      beginSeed();
      return;
    }
    StreamInfo source = trimmedSource;
    if (source == null || executionRecords == null || !chain.containsStream(source.name())) {
      beginSeed();
      return;
    }
    // The source has copied the current records of the generations before the chain.
    long incarnation = chain.getStorageIncarnation(source.name());
    RangeSet<Long> trimmedOffsets =
        executionRecords.selectOffsets(
            segment ->
                segment.incarnation() == incarnation || !chain.containsStream(segment.stream()));
    listCommits(
        new SeedRange(source.name(), source.incarnation(), source.firstOffset(), Long.MAX_VALUE),
        page -> {
          listConversationRanges(page).forEach(trimmedOffsets::remove);
          return null;
        },
        () -> {
          discardedOffsets.removeAll(trimmedOffsets);
          beginSeed();
        });
  }

  private static boolean containsRange(Response.CommitPage page, SeedRange range) {
    List<CommitInfo> commits = page.commits();
    return page.stream().incarnation() == range.incarnation()
        && page.stream().name().equals(range.stream())
        && !commits.isEmpty()
        && commits.get(0).offset() <= range.fromOffset()
        && range.toOffset() <= commits.get(commits.size() - 1).getEndOffset();
  }

  private @Nullable Refused addParts(SeedRange range, int rangeIndex, Response.CommitPage page) {
    Refused refusal = checkSource(range, page.stream());
    if (refusal != null) {
      return refusal;
    }
    StreamInfo source = page.stream();
    if (rangeIndex == 0 && !isAfterLoss(source, targets.get(0))) {
      targets.get(0).firstOffset = source.firstOffset();
    }
    long fromOffset = Math.max(range.fromOffset(), source.firstOffset());
    if (rangeIndex == 0
        && fromOffset == source.firstOffset()
        && fromOffset > 0
        && fromOffset <= range.toOffset()) {
      trimmedSource = source;
    }
    String last = source.hasContinuation() ? Objects.requireNonNull(source.next()) : source.name();
    lastLossId = Math.max(lastLossId, StreamNames.getLossId(last));
    // An empty source may be a placeholder, whose content type no writer has chosen.
    if (contentType == null && page.stream().nextOffset() > 0) {
      contentType = page.stream().contentType();
    }
    for (CommitInfo listed : page.commits()) {
      if (listed.offset() >= range.toOffset() || fromOffset >= range.toOffset()) {
        break;
      }
      if (listed.getEndOffset() <= fromOffset) {
        continue;
      }
      CommitInfo commit = listed.slice(fromOffset, range.toOffset());
      boolean isInConversation =
          commit.conversationOffset() != CommitInfo.NO_OFFSET
              && discardedOffsets.encloses(getConversationRange(commit));
      if (isInConversation) {
        discardedOffsets.remove(getConversationRange(commit));
      }
      addPart(selectTarget(source).parts, range, commit, isInConversation);
    }
    return null;
  }

  private Target selectTarget(StreamInfo source) {
    Target target = targets.get(targets.size() - 1);
    if (isAfterLoss(source, target)) {
      target = new Target(StreamNames.getContinuation(seed.stream(), getLossId(source)));
      target.firstOffset = source.firstOffset();
      targets.add(target);
    }
    return target;
  }

  private boolean isAfterLoss(StreamInfo source, Target target) {
    return getLossId(source) > StreamNames.getLossId(target.stream);
  }

  private long getLossId(StreamInfo source) {
    return Math.max(deletionLossId, StreamNames.getLossId(source.name()));
  }

  private static void addPart(
      List<SeedPlan.Part> parts, SeedRange range, CommitInfo commit, boolean isInConversation) {
    long fromOffset = commit.offset();
    SeedPlan.Part last = parts.isEmpty() ? null : parts.get(parts.size() - 1);
    if (last != null
        && last.isInConversation() == isInConversation
        && last.range().incarnation() == range.incarnation()
        && last.range().toOffset() == fromOffset) {
      fromOffset = parts.remove(parts.size() - 1).range().fromOffset();
    }
    parts.add(
        new SeedPlan.Part(
            new SeedRange(range.stream(), range.incarnation(), fromOffset, commit.getEndOffset()),
            isInConversation));
  }

  /** A listed commit may start before the trim point. */
  private static List<Range<Long>> listConversationRanges(Response.CommitPage page) {
    return page.commits().stream()
        .filter(commit -> commit.conversationOffset() != CommitInfo.NO_OFFSET)
        .map(
            commit ->
                getConversationRange(commit.slice(page.stream().firstOffset(), Long.MAX_VALUE)))
        .toList();
  }

  private static Range<Long> getConversationRange(CommitInfo commit) {
    return Range.closedOpen(
        commit.conversationOffset(), commit.conversationOffset() + commit.recordCount());
  }

  /**
   * Passes the pages of {@code range} to {@code onPage}, which may refuse the seed, and then runs
   * {@code onEnd}. A deleted stream has no page.
   */
  private void listCommits(
      SeedRange range, Function<Response.CommitPage, @Nullable Refused> onPage, Runnable onEnd) {
    listCommits(range, range.fromOffset(), onPage, isDeleted -> onEnd.run());
  }

  /** {@code onEnd} gets whether the stream is deleted. */
  private void listCommits(
      SeedRange range,
      long offset,
      Function<Response.CommitPage, @Nullable Refused> onPage,
      Consumer<Boolean> onEnd) {
    sender.send(
        new Query.ListCommits(range.stream(), range.incarnation(), offset),
        response -> {
          if (!(response instanceof Response.CommitPage page)) {
            if (SeedCopier.isDeleted(response)) {
              onEnd.accept(true);
            } else {
              handleFailure(response);
            }
            return;
          }
          lastPage = page;
          Refused refusal = onPage.apply(page);
          if (refusal != null) {
            callback.accept(refusal);
            return;
          }
          long endOffset =
              page.commits().isEmpty()
                  ? page.stream().nextOffset()
                  : page.commits().get(page.commits().size() - 1).getEndOffset();
          if (endOffset < Math.min(range.toOffset(), page.stream().nextOffset())) {
            listCommits(range, endOffset, onPage, onEnd);
          } else {
            onEnd.accept(false);
          }
        });
  }

  private @Nullable Refused checkSource(SeedRange range, StreamInfo source) {
    if (range.toOffset() > source.nextOffset()) {
      return new Refused(
          ErrorCode.INVALID_REQUEST,
          "toOffset is %d, but stream \"%s\" ends at offset %d"
              .formatted(range.toOffset(), source.name(), source.nextOffset()));
    }
    boolean hasOtherType =
        contentType != null
            && range.fromOffset() < range.toOffset()
            && !ContentKind.getMediaType(contentType)
                .equals(ContentKind.getMediaType(source.contentType()));
    return hasOtherType
        ? new Refused(
            ErrorCode.STREAM_CONFLICT,
            "stream \"%s\" has the content type \"%s\", but the seed has \"%s\""
                .formatted(source.name(), source.contentType(), contentType))
        : null;
  }

  private void beginSeed() {
    ForkChain currentChain = new ForkChain(seed);
    runWhenLoaded(
        streams -> {
          StreamState conversation = streams.findStream(StreamNames.getConversation(seed.stream()));
          if (conversation == null || !currentChain.tryWalk(streams)) {
            return false;
          }
          // The listings may have missed commits.
          if ((currentChain.hasRemovedRecords() && !chain.hasRemovedRecords())
              || (currentChain.hasRemovedChildRecords() && !chain.hasRemovedChildRecords())
              || !currentChain.getLaterTrimOffsets().equals(chain.getLaterTrimOffsets())) {
            restart();
            return true;
          }
          // A fork takes the alias from its predecessor, whatever the engine's clocks say.
          long startedAtMs =
              seed.startedAtMs() != 0 && chain.containsStream(conversation.findAliasName())
                  ? Math.max(
                      seed.startedAtMs(), conversation.getDirectory().aliases().startedAtMs())
                  : seed.startedAtMs();
          addGaps();
          createTarget(targets.size() - 1, startedAtMs);
          return true;
        });
  }

  /** Ends each target with a gap, and the last one unless it follows every loss. */
  private void addGaps() {
    DataLoss loss = state.shard.getDataLoss();
    boolean precedesLoss =
        loss.mayHaveLostChain(
            seed.stream(),
            seed.startedAtMs() != 0 ? seed.startedAtMs() : chain.getBaseStartedAtMs());
    // Records that the conversation gets again need the gaps again.
    boolean isInConversation =
        conversationIncarnation != 0
            && !precedesLoss
            && deletionLossId == 0
            && !chain.endsConversationWithGap()
            && targets.stream()
                .flatMap(target -> target.parts.stream())
                .allMatch(SeedPlan.Part::isInConversation);
    for (int index = 1; index < targets.size(); index++) {
      targets
          .get(index - 1)
          .parts
          .add(SeedPlan.Part.ofGap(targets.get(index).stream, isInConversation));
    }
    Target last = targets.get(targets.size() - 1);
    String continuation = StreamNames.getContinuation(last.stream, getCurrentLossId());
    if ((precedesLoss || lastLossId > StreamNames.getLossId(last.stream))
        && !continuation.equals(last.stream)) {
      last.parts.add(SeedPlan.Part.ofGap(continuation, isInConversation));
    }
  }

  /** The targets are created in reverse, so that no writer is sent to one that lacks its plan. */
  private void createTarget(int index, long startedAtMs) {
    Target target = targets.get(index);
    sender.send(
        new StreamUpdate.BeginSeed(
            target.stream,
            Objects.requireNonNullElse(contentType, seed.contentType()),
            expiry,
            seed.reference(),
            startedAtMs,
            seed.producerPrefixes(),
            target.firstOffset,
            List.copyOf(target.parts),
            index == 0 ? createNotice() : null),
        response -> {
          if (!(response instanceof Response.Done)) {
            handleFailure(response);
          } else if (index > 0) {
            createTarget(index - 1, startedAtMs);
          } else {
            copyRecords();
          }
        });
  }

  /** Plans again, because a trim or a delete has made the plan obsolete. */
  private void restart() {
    new SeedPlanner(state, sender, seed, callback).start();
  }

  private void handleFailure(Response response) {
    if (SeedCopier.isRemoved(response)) {
      restart();
    } else {
      callback.accept(response);
    }
  }

  private @Nullable ForkNotice createNotice() {
    if (replacedStream == null || conversationIncarnation == 0) {
      return null;
    }
    return new ForkNotice(
        conversationIncarnation,
        StreamNames.getGeneration(replacedStream),
        StreamNames.getGeneration(seed.stream()),
        discardedOffsets.asRanges().stream()
            .map(range -> new OffsetRange(range.lowerEndpoint(), range.upperEndpoint()))
            .toList());
  }

  private void copyRecords() {
    new SeedCopier(state, sender, seed.stream(), callback).copyNextPage();
  }

  private void runWhenLoaded(Predicate<StreamLookup> task) {
    state.loader.runWhenLoaded(task, () -> callback.accept(new Response.NotLeader(false)));
  }
}
