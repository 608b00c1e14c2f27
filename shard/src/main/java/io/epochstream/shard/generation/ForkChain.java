package io.epochstream.shard.generation;

import static java.util.Objects.requireNonNull;

import io.epochstream.core.Continuations;
import io.epochstream.core.StreamLookup;
import io.epochstream.core.StreamState;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.SeedRange;
import io.epochstream.protocol.StreamNames;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Walks the streams from a seed's predecessor to its generation. */
final class ForkChain {
  private final Command.Seed seed;
  private final Set<String> names = new HashSet<>();

  /** The last generation that was more than a placeholder, and its continuations. */
  private final List<Member> replaced = new ArrayList<>();

  /** The next stream to visit, or null after the end. */
  private @Nullable String position;

  private long lastLossId;
  private long baseStartedAtMs;
  private boolean endsConversationWithGap;
  private boolean hasRemovedRecords;
  private boolean hasRemovedChildRecords;
  private final Map<String, Long> laterTrimOffsets = new HashMap<>();
  private final Set<String> laterNames = new HashSet<>();

  /** The storage incarnations of the streams that are more than placeholders. */
  private final Map<String, Long> storageIncarnations = new HashMap<>();

  /** {@code incarnation} is 0 if the stream is deleted. */
  record Member(String name, long incarnation, boolean isInConversation) {
    SeedRange getWholeRange() {
      return new SeedRange(name, incarnation, 0, Long.MAX_VALUE);
    }
  }

  ForkChain(Command.Seed seed) {
    this.seed = seed;
    position = seed.predecessor().isEmpty() ? null : seed.predecessor();
  }

  /** Returns false while a stream loads. The next call continues the walk. */
  boolean tryWalk(StreamLookup streams) {
    if (position != null && names.isEmpty()) {
      List<StreamState> predecessors = Continuations.findPredecessors(position, streams);
      if (predecessors == null) {
        return false;
      }
      predecessors.forEach(this::addStream);
    }
    while (position != null) {
      StreamState stream = streams.findStream(position);
      if (stream == null) {
        return false;
      }
      // A fork can inherit the children that wrote to a side generation.
      if (stream.isGeneration()) {
        StreamState side = streams.findStream(StreamNames.getSideGeneration(stream.getName()));
        if (side == null) {
          return false;
        }
        addLoss(side);
        addLaterStream(side, stream);
      }
      addStream(stream);
      addLaterStream(stream, stream);
      String next = stream.getNext();
      position =
          stream.isRedirected() || seed.stream().equals(next) || names.contains(next) ? null : next;
    }
    return true;
  }

  private void addStream(StreamState stream) {
    String name = stream.getName();
    if (names.isEmpty()) {
      baseStartedAtMs = Math.max(1, stream.getStartedAtMs());
    }
    names.add(name);
    addLoss(stream);
    endsConversationWithGap |= stream.hasContinuation() && stream.isLinked();
    if (!stream.isUnused() && !stream.isPlaceholder()) {
      hasRemovedRecords |= stream.getDeletedIncarnation() != 0 || stream.getFirstOffset() > 0;
      storageIncarnations.put(name, stream.getStorageIncarnation());
      String original = StreamNames.getOriginal(name);
      replaced.removeIf(member -> !StreamNames.getOriginal(member.name()).equals(original));
      replaced.add(new Member(name, stream.getIncarnation(), stream.wasInConversation()));
    }
  }

  /** {@code stream} is {@code generation} or its side generation. */
  private void addLaterStream(StreamState stream, StreamState generation) {
    String base = StreamNames.getOriginal(seed.predecessor());
    if (!StreamNames.getOriginal(generation.getName()).equals(base)) {
      laterNames.add(stream.getName());
      if (stream.getProducerRowCount() == 0) {
        return;
      }
      boolean isTrimmed = stream.getFirstOffset() > stream.getInitialOffset();
      if (stream.getDeletedIncarnation() != 0 || (isTrimmed && !stream.isInConversation())) {
        hasRemovedChildRecords = true;
      } else if (isTrimmed) {
        laterTrimOffsets.put(stream.getName(), stream.getFirstOffset());
      }
    }
  }

  /** Returns whether {@code name} follows the seed's predecessor, or is such a side generation. */
  boolean isLaterStream(String name) {
    return laterNames.contains(name);
  }

  /**
   * Returns the trim points of the later streams in the conversation that children have written.
   */
  Map<String, Long> getLaterTrimOffsets() {
    return laterTrimOffsets;
  }

  /** Returns whether any other later stream that children have written was trimmed or deleted. */
  boolean hasRemovedChildRecords() {
    return hasRemovedChildRecords;
  }

  private void addLoss(StreamState stream) {
    String name = stream.hasContinuation() ? requireNonNull(stream.getNext()) : stream.getName();
    lastLossId = Math.max(lastLossId, StreamNames.getLossId(name));
  }

  boolean containsStream(@Nullable String name) {
    return names.contains(name);
  }

  Set<String> getNames() {
    return names;
  }

  /** Returns 0 unless the chain has the existing stream {@code name}. */
  long getStorageIncarnation(String name) {
    return storageIncarnations.getOrDefault(name, 0L);
  }

  /** Returns whether a stream of the chain was trimmed or deleted. */
  boolean hasRemovedRecords() {
    return hasRemovedRecords;
  }

  /** Returns the streams whose commits the fork keeps or discards, oldest first. */
  List<Member> listReplacedStreams() {
    return replaced;
  }

  /** Returns the id of the last data loss that interrupted a stream of the chain, or 0. */
  long getLastLossId() {
    return lastLossId;
  }

  /** Returns whether the conversation's last commit is in a stream that a data loss has ended. */
  boolean endsConversationWithGap() {
    return endsConversationWithGap;
  }

  /** Returns a lower bound on the fork's start time, or 0 if it has no predecessor. */
  long getBaseStartedAtMs() {
    return baseStartedAtMs;
  }
}
