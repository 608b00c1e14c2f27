package io.epochstream.core;

import static io.epochstream.protocol.Fields.readBoolean;
import static io.epochstream.protocol.Fields.readString;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeString;
import static io.epochstream.protocol.Fields.writeVarLong;
import static io.epochstream.protocol.wire.ValueCodec.readList;
import static io.epochstream.protocol.wire.ValueCodec.writeList;

import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The generations that a plain name has meant most recently. The earlier ones serve a reader that
 * waited for the name while it was disconnected.
 *
 * @param targets oldest first. The last one is the alias
 * @param droppedIncarnation the highest incarnation that has left {@code targets}, or 0
 * @param startedAtMs the start time that a generation needs to become the alias, or 0 if any
 *     suffices
 * @param replacesExecution whether the alias, or the generation that it forks, has replaced another
 *     execution's
 */
public record AliasHistory(
    List<Target> targets, long droppedIncarnation, long startedAtMs, boolean replacesExecution) {
  static final AliasHistory EMPTY = new AliasHistory(List.of(), 0, 0, false);

  private static final int MAX_TARGET_COUNT = 8;
  private static final int TARGET_BYTES = 72;

  /** One incarnation of the generation with the id {@code generation}. */
  public record Target(String generation, long incarnation) {}

  public @Nullable Target findAlias() {
    return targets.isEmpty() ? null : targets.get(targets.size() - 1);
  }

  /** Returns the highest incarnation that the name has meant, or 0. */
  public long getMaxIncarnation() {
    return targets.stream().mapToLong(Target::incarnation).reduce(droppedIncarnation, Math::max);
  }

  /**
   * Returns the history after {@code target} has competed for the alias, which it gets unless it
   * started earlier.
   */
  AliasHistory withCandidate(Target target, Lineage lineage, boolean succeedsAlias) {
    if (lineage.startedAtMs() < startedAtMs) {
      // An earlier execution may write late. A late seed may belong to the alias's own.
      return lineage.origin() == Lineage.Origin.WRITE && !succeedsAlias
          ? new AliasHistory(
              targets, droppedIncarnation, startedAtMs, /* replacesExecution= */ true)
          : this;
    }
    Target alias = findAlias();
    boolean continuesExecution =
        succeedsAlias || (alias != null && alias.generation().equals(target.generation()));
    int dropCount = targets.size() < MAX_TARGET_COUNT ? 0 : 1;
    return new AliasHistory(
        Stream.concat(targets.stream().skip(dropCount), Stream.of(target)).toList(),
        dropCount == 0
            ? droppedIncarnation
            : Math.max(droppedIncarnation, targets.get(0).incarnation()),
        lineage.startedAtMs(),
        continuesExecution ? replacesExecution : startedAtMs != 0);
  }

  /** Returns the history of a name that has no generation left. */
  AliasHistory withoutExecution() {
    return new AliasHistory(targets, droppedIncarnation, 0, false);
  }

  long estimateBytes() {
    long sizeBytes = 0;
    for (int i = 0; i < targets.size(); i++) {
      sizeBytes += TARGET_BYTES + 2L * targets.get(i).generation().length();
    }
    return sizeBytes;
  }

  void writeTo(ByteBuf output) {
    writeList(
        output,
        targets,
        (buffer, target) -> {
          writeString(buffer, target.generation());
          writeVarLong(buffer, target.incarnation());
        });
    writeVarLong(output, droppedIncarnation);
    writeVarLong(output, startedAtMs);
    output.writeBoolean(replacesExecution);
  }

  static AliasHistory readFrom(ByteBuf input) {
    return new AliasHistory(
        readList(input, buffer -> new Target(readString(buffer), readVarLong(buffer))),
        readVarLong(input),
        readVarLong(input),
        readBoolean(input));
  }
}
