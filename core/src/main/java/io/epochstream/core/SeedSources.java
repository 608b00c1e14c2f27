package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response.Refused;
import io.epochstream.protocol.SeedRange;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the records that a seed copies in place until the copy is complete. A trim or a delete
 * therefore takes effect either before the whole seed or after it. It changes nothing.
 */
public final class SeedSources {
  private SeedSources() {}

  /** Returns whether {@code command} removes records that a successor may be copying. */
  static boolean removesRecords(@Nullable Command command, StreamState stream) {
    return (command instanceof Command.Trim || command instanceof Command.Delete)
        && stream.exists()
        && SuccessorChain.hasSuccessor(stream);
  }

  /**
   * Returns whether {@code streams} has all that the other methods need. Otherwise loads have
   * started.
   */
  static boolean loadStreams(@Nullable Command command, StreamState stream, StreamLookup streams) {
    if (command instanceof StreamUpdate.BeginSeed seed) {
      return seed.parts().stream()
          .allMatch(part -> part.isGap() || streams.findStream(part.range().stream()) != null);
    }
    return !removesRecords(command, stream) || findChain(stream, streams) != null;
  }

  /** Returns the generation whose seed must finish before {@code command} runs, or null. */
  public static @Nullable String findBlockingSeed(
      Command command, StreamState stream, StreamLookup streams) {
    if (!removesRecords(command, stream)) {
      return null;
    }
    List<StreamState> chain = requireNonNull(findChain(stream, streams));
    StreamState last = chain.get(chain.size() - 1);
    return last.getSeedPlan() == null ? null : last.getName();
  }

  /**
   * Returns the trim of {@code fork}, which is being seeded, that removes its leading copies of the
   * records that {@code command} trims from {@code source}. Returns null if it has none.
   */
  public static Command.@Nullable Trim findForkTrim(
      Command command, StreamState source, StreamState fork) {
    if (!(command instanceof Command.Trim trim)
        || trim.offset() > source.getNextOffset()
        || Refusals.checkIncarnation(source, trim.incarnation(), 0) != null) {
      return null;
    }
    SeedPlan plan = requireNonNull(fork.getSeedPlan());
    long trimmedCount = 0;
    for (SeedPlan.Part part : plan.parts()) {
      SeedRange range = part.range();
      if (range.incarnation() != source.getIncarnation() || range.fromOffset() >= trim.offset()) {
        break;
      }
      trimmedCount += Math.min(range.toOffset(), trim.offset()) - range.fromOffset();
      if (range.toOffset() > trim.offset()) {
        break;
      }
    }
    long offset = fork.getNextOffset() - plan.countCopiedRecords() + trimmedCount;
    return trimmedCount == 0 || offset <= 0
        ? null
        : new Command.Trim(fork.getName(), fork.getIncarnation(), offset);
  }

  /** Refuses {@code seed} if a source has lost records since it was planned. */
  static @Nullable Refused checkPlan(StreamUpdate.BeginSeed seed, StreamLookup streams) {
    for (SeedPlan.Part part : seed.parts()) {
      SeedRange range = part.range();
      StreamState source = part.isGap() ? null : streams.getStream(range.stream());
      if (source != null
          && (source.getIncarnation() != range.incarnation()
              || source.getFirstOffset() > range.fromOffset())) {
        return Refusals.refuseStream(
            ErrorCode.OFFSET_TRIMMED, source, "no longer has the offset " + range.fromOffset());
      }
    }
    return null;
  }

  private static @Nullable List<StreamState> findChain(StreamState stream, StreamLookup streams) {
    return SuccessorChain.findChain(stream, streams, successor -> successor.getSeedPlan() != null);
  }
}
