package io.epochstream.core;

import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Derives the changes to a name's {@link NameDirectory} and links from what one command did to a
 * generation. Create it before the command runs.
 */
final class DirectoryEdit {
  private final StreamState stream;
  private final StreamState conversation;
  private final StreamLookup streams;
  private final boolean succeedsAlias;

  // The generation before the command.
  private final long previousIncarnation;
  private final long previousNextOffset;
  private final boolean wasInConversation;
  private final boolean wasAliasCandidate;
  private final boolean copiesListedRecords;

  private final List<StreamUpdate.Link> links = new ArrayList<>(2);
  private long generationCount;
  private AliasHistory aliases;
  private Expiry expiry;
  private Expiry tombstoneExpiry;
  private NameDirectory.@Nullable Position openSegment;
  private long closedRecordCount;
  private @Nullable ForkNotice notice;

  /** {@code succeedsAlias} is whether {@code stream} is a fork or a continuation of the alias. */
  DirectoryEdit(
      StreamState stream, StreamState conversation, StreamLookup streams, boolean succeedsAlias) {
    this.succeedsAlias = succeedsAlias;
    this.stream = stream;
    this.conversation = conversation;
    this.streams = streams;
    previousIncarnation = stream.getStorageIncarnation();
    previousNextOffset = stream.getNextOffset();
    wasInConversation = stream.isInConversation();
    wasAliasCandidate = isAliasCandidate();
    SeedPlan plan = stream.header.seedPlan;
    copiesListedRecords = plan != null && plan.getPart().isInConversation();
    NameDirectory directory = conversation.getDirectory();
    generationCount = directory.generationCount();
    aliases = directory.aliases();
    expiry = directory.expiry();
    tombstoneExpiry = expiry;
    openSegment = directory.openSegment();
  }

  private boolean isAliasCandidate() {
    return stream.isInConversation()
        && stream.header.lineage.startedAtMs() > 0
        && stream.header.seedPlan == null;
  }

  /** With {@code outlivesGenerations}, the conversation's tombstone keeps {@code value}. */
  void setExpiry(Expiry value, boolean outlivesGenerations) {
    expiry = value;
    if (conversation.exists()) {
      tombstoneExpiry = outlivesGenerations ? value : Expiry.NEVER;
    }
  }

  /**
   * Compares the generation with its earlier state. {@code fork} is the notice of a seed that the
   * command has begun.
   */
  void finish(@Nullable ForkNotice fork) {
    boolean isSameIncarnation = stream.getStorageIncarnation() == previousIncarnation;
    generationCount += (stream.isInConversation() ? 1 : 0) - (wasInConversation ? 1 : 0);
    if (!stream.isInConversation()) {
      if (ownsOpenSegment()) {
        closeSegment();
      }
      return;
    }
    // Every generation may have been deleted since the seed was planned.
    if (fork != null
        && (fork.equals(ForkNotice.DATA_LOST)
            || fork.conversationIncarnation() == conversation.getStorageIncarnation())) {
      closeSegment();
      notice = fork;
    }
    long firstNewOffset = isSameIncarnation ? previousNextOffset : stream.getFirstOffset();
    if (stream.getNextOffset() == firstNewOffset) {
      // Saves the first commit of a new name from changing its directory again.
      if (!conversation.exists()) {
        startSegment(firstNewOffset);
      }
    } else if (copiesListedRecords) {
      if (ownsOpenSegment()) {
        closeSegment();
      }
    } else if (!ownsOpenSegment()) {
      closeSegment();
      startSegment(firstNewOffset);
    }
    if (isAliasCandidate() && !wasAliasCandidate) {
      aliases =
          aliases.withCandidate(
              new AliasHistory.Target(getGeneration(), stream.getStorageIncarnation()),
              stream.header.lineage,
              succeedsAlias);
    }
  }

  private String getGeneration() {
    return StreamNames.getGeneration(stream.getName());
  }

  private boolean ownsOpenSegment() {
    return openSegment != null && openSegment.generation().equals(getGeneration());
  }

  private void closeSegment() {
    if (openSegment == null) {
      return;
    }
    StreamState owner = streams.getStream(conversation.getName() + openSegment.generation());
    closedRecordCount =
        ownsOpenSegment()
            ? previousNextOffset - openSegment.offset()
            : openSegment.countRecords(owner);
    // Its prepared attempts have committed behind the first notice, and lost commits may follow.
    if (closedRecordCount > 0 && owner.hasContinuation()) {
      notice = ForkNotice.DATA_LOST;
    }
    // A delete has removed the link already.
    if (owner.isLinked()) {
      links.add(new StreamUpdate.Link(owner.getName(), StreamHeader.NOT_LINKED));
    }
    openSegment = null;
  }

  private void startSegment(long offset) {
    openSegment =
        new NameDirectory.Position(getGeneration(), stream.getStorageIncarnation(), offset);
    long conversationOffset =
        conversation.getNextOffset() + closedRecordCount + (notice == null ? 0 : 1);
    links.add(new StreamUpdate.Link(stream.getName(), conversationOffset - offset));
  }

  List<StreamUpdate.Link> listLinks() {
    return links;
  }

  /** Returns the update of the conversation, or null if it does not change. */
  @Nullable StreamUpdate findUpdate() {
    NameDirectory directory =
        generationCount == 0
            ? new NameDirectory(0, aliases.withoutExecution(), tombstoneExpiry, null)
            : new NameDirectory(generationCount, aliases, expiry, openSegment);
    return directory.equals(conversation.getDirectory()) && notice == null
        ? null
        : new StreamUpdate.SetDirectory(
            conversation.getName(),
            stream.header.contentType,
            directory,
            closedRecordCount,
            notice);
  }
}
