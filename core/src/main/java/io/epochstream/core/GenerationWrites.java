package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.CommitInfo;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Epoch;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Feature;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;

/**
 * Executes the commands that fork a stream, and each {@link StreamUpdate}. Every one changes a
 * single stream.
 */
final class GenerationWrites {
  private static final Epoch NO_EPOCH = new Epoch(0, 0, 0);

  private final ShardState shard;
  private final StreamEffects effects;
  private final AttemptTransitions transitions;
  private final StreamLifecycle lifecycle;

  GenerationWrites(
      ShardState shard,
      StreamEffects effects,
      AttemptTransitions transitions,
      StreamLifecycle lifecycle) {
    this.shard = shard;
    this.effects = effects;
    this.transitions = transitions;
    this.lifecycle = lifecycle;
  }

  Response executeSupersede(Command.Supersede command, StreamState stream) {
    if (!stream.exists() && !stream.isGeneration()) {
      return Refusals.refuseNotFound(stream);
    }
    if (stream.header.seedPlan != null) {
      return Refusals.refuseSeeding(stream);
    }
    if (stream.isUnused()) {
      createPlaceholder(stream, Lineage.ofPlaceholder(command.next(), null));
      effects.onSuperseded(stream, command.next());
    } else if (stream.getNext() == null) {
      stream.header.lineage = stream.header.lineage.withNext(command.next());
      if (Feature.SUPERSEDE_TIMES.isEnabledAt(shard.getFeatureLevel())) {
        stream.header.lineage = stream.header.lineage.withSupersedeTime(shard.getTimeMs());
      }
      stream.markChanged();
      if (stream.exists() && !stream.isClosed()) {
        transitions.recordWrite(stream);
        lifecycle.closeStream(stream, StreamInfo.REASON_SUPERSEDED, null);
      }
      effects.onSuperseded(stream, command.next());
    }
    return new Response.Superseded(
        requireNonNull(stream.getNext()),
        stream.exists() ? stream.getInfo(shard.getTimeMs()) : null);
  }

  Response executeRedirect(Command.Redirect command, StreamState stream) {
    if (stream.isUnused()) {
      createPlaceholder(stream, Lineage.ofPlaceholder(command.next(), command.redirection()));
    }
    return StreamStateMachine.DONE;
  }

  Response executeRegister(Command.Register command, StreamState stream) {
    long remainingMs = stream.header.retentionDeadlineMs - shard.getTimeMs();
    boolean isCurrent =
        command.reference().equals(stream.header.reference)
            && remainingMs > shard.getSettings().tombstoneGraceMs() / 2;
    if (stream.isUnused() && !isCurrent) {
      stream.header.reference = command.reference();
      lifecycle.restartGracePeriod(stream);
    }
    return StreamStateMachine.DONE;
  }

  private void createPlaceholder(StreamState stream, Lineage lineage) {
    stream.header.lineage = lineage;
    lifecycle.createStream(
        stream, StreamHeader.WriteMode.ATTEMPTS, ContentKind.DEFAULT_CONTENT_TYPE, Expiry.NEVER);
    lifecycle.closeStream(stream, StreamInfo.REASON_SUPERSEDED, null);
  }

  Response executeUpdate(StreamUpdate update, StreamState stream) {
    if (update instanceof StreamUpdate.BeginSeed seed) {
      return beginSeed(seed, stream);
    } else if (update instanceof StreamUpdate.CopyCommit copy) {
      copyCommit(copy, stream);
    } else if (update instanceof StreamUpdate.SetDirectory set) {
      setDirectory(set, stream);
    } else if (update instanceof StreamUpdate.Vacate) {
      lifecycle.vacateStream(stream);
    } else if (update instanceof StreamUpdate.Preset preset) {
      stream.header.preset = preset;
      stream.markChanged();
    } else if (update instanceof StreamUpdate.Link link) {
      stream.header.conversationDelta = link.conversationDelta();
      stream.markChanged();
    } else {
      postponeRemoval(stream, ((StreamUpdate.Postpone) update).deadlineMs());
    }
    return StreamStateMachine.DONE;
  }

  private static void postponeRemoval(StreamState stream, long deadlineMs) {
    stream.header.retentionDeadlineMs = Math.max(stream.header.retentionDeadlineMs, deadlineMs);
    if (stream.getTtlDeadlineMs() < deadlineMs) {
      stream.ttlRenewedAtMs = deadlineMs - stream.header.expiry.ttlMs();
    }
    stream.markChanged();
  }

  private Response beginSeed(StreamUpdate.BeginSeed seed, StreamState stream) {
    if (!stream.isUnused()) {
      return StreamStateMachine.DONE;
    }
    // No later generation could take the alias from a start time in the far future.
    String startError = lifecycle.describeFutureStart(seed.startedAtMs());
    if (startError != null) {
      return Refusals.refuseStream(ErrorCode.INVALID_REQUEST, stream, startError);
    }
    stream.header.lineage =
        new Lineage(
            Lineage.Origin.SEED,
            seed.startedAtMs() == 0 ? Lineage.DISCARDED : seed.startedAtMs(),
            seed.producerPrefixes(),
            null,
            null,
            /* supersededAtMs= */ 0);
    lifecycle.createStream(
        stream,
        StreamHeader.WriteMode.ATTEMPTS,
        seed.contentType(),
        seed.expiry(),
        seed.firstOffset());
    if (Feature.INITIAL_OFFSETS.isEnabledAt(shard.getFeatureLevel())) {
      stream.header.initialOffset = seed.firstOffset();
    }
    stream.header.reference = seed.reference();
    stream.header.seedPlan = SeedPlan.startPart(seed.parts(), 0);
    return StreamStateMachine.DONE;
  }

  private void copyCommit(StreamUpdate.CopyCommit copy, StreamState stream) {
    SeedPlan plan = stream.header.seedPlan;
    CommitInfo source = copy.source();
    if (plan == null || plan.partIndex() != copy.partIndex() || plan.offset() != source.offset()) {
      return;
    }
    stream.header.seedPlan = plan.skipRecords(source.recordCount());
    transitions.recordWrite(stream);
    if (plan.getPart().isGap()) {
      lifecycle.closeWithContinuation(stream, plan.getPart().range().stream());
    } else if (copy.records().getRecordCount() > 0) {
      long offset = stream.getNextOffset();
      addCommit(
          stream,
          new CommitInfo(
              offset,
              source.recordCount(),
              source.producer(),
              source.epoch(),
              source.committedAtMs(),
              plan.getPart().isInConversation()
                  ? source.conversationOffset()
                  : stream.getConversationOffset(offset)),
          copy.records());
    } else if (Feature.GAPLESS_SEEDS.isEnabledAt(shard.getFeatureLevel())) {
      endIncompleteSeed(stream, plan);
    }
  }

  /** No record may follow those that a source no longer has. */
  private void endIncompleteSeed(StreamState stream, SeedPlan plan) {
    SeedPlan.Part last = plan.parts().get(plan.parts().size() - 1);
    if (last.isGap()) {
      lifecycle.closeWithContinuation(stream, last.range().stream());
    } else {
      lifecycle.closeStream(stream, StreamInfo.REASON_DATA_LOST, null);
    }
  }

  private void setDirectory(StreamUpdate.SetDirectory update, StreamState conversation) {
    NameDirectory.Position segment = conversation.getDirectory().openSegment();
    conversation.header.directory = update.directory();
    if (update.directory().generationCount() == 0) {
      lifecycle.deleteStream(conversation);
      return;
    }
    if (!conversation.exists()) {
      lifecycle.createStream(
          conversation, StreamHeader.WriteMode.PLAIN, update.contentType(), Expiry.NEVER);
    }
    transitions.recordWrite(conversation);
    if (update.closedRecordCount() > 0) {
      addCommit(
          conversation,
          requireNonNull(segment)
              .toSegmentRow(conversation.getNextOffset(), update.closedRecordCount()),
          RecordBatch.EMPTY);
    }
    ForkNotice notice = update.notice();
    if (notice != null) {
      long offset = conversation.getNextOffset();
      addCommit(
          conversation,
          new CommitInfo(offset, 1, "", NO_EPOCH, shard.getCommitTimeMs(), offset),
          notice.toRecord());
    }
    effects.onDirectoryChanged(conversation);
  }

  private void addCommit(StreamState stream, CommitInfo commit, RecordBatch records) {
    stream.header.nextOffset = commit.getEndOffset();
    effects.onCommitAdded(stream, shard.allocateAttemptNumber(), commit, records);
  }
}
