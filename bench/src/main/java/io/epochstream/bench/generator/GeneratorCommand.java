package io.epochstream.bench.generator;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.net.URI;
import java.util.Set;

/** A message to a generator process. Times are {@link WallClock} values. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
@JsonSubTypes({
  @JsonSubTypes.Type(GeneratorCommand.GetStatus.class),
  @JsonSubTypes.Type(GeneratorCommand.StartLoad.class),
  @JsonSubTypes.Type(GeneratorCommand.MarkOutage.class)
})
sealed interface GeneratorCommand {
  /** Answered by a {@link GeneratorStatus}. The other commands have no answer. */
  record GetStatus() implements GeneratorCommand {}

  /** Connects the readers now, and starts the warm-up at {@code warmupEpochMicros}. */
  record StartLoad(long warmupEpochMicros) implements GeneratorCommand {}

  record MarkOutage(Set<URI> servers, boolean started, long epochMicros)
      implements GeneratorCommand {}
}
