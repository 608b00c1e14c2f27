package io.epochstream.resolver.temporal;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.protocol.StreamNames;
import io.epochstream.resolver.temporal.format.WorkflowStreamNames;
import io.epochstream.resolver.temporal.migration.ReleasedStreams;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * Inverts a stream namer, for a stream that has no reference yet. It can invert every name if the
 * namer adds a fixed prefix and suffix, and otherwise the names that it has computed recently.
 * Thread-safe.
 */
final class WorkflowIdFinder {
  private static final String SAMPLE_ID = "epochstream-sample-id";
  private static final int MAX_CACHED_NAMES = 20_000;

  private final UnaryOperator<String> streamNamer;
  private final String sampleName;
  private final String prefix;
  private final int suffixLength;
  private final Cache<String, String> workflowIdsByName =
      CacheBuilder.newBuilder().maximumSize(MAX_CACHED_NAMES).build();

  WorkflowIdFinder(UnaryOperator<String> streamNamer) {
    this.streamNamer = streamNamer;
    sampleName = applyNamer(SAMPLE_ID).orElse("");
    int idIndex = sampleName.indexOf(SAMPLE_ID);
    prefix = idIndex < 0 ? "" : sampleName.substring(0, idIndex);
    suffixLength = idIndex < 0 ? 0 : sampleName.length() - idIndex - SAMPLE_ID.length();
  }

  /** Returns a name that is equal for equal namers. */
  String getSampleName() {
    return sampleName;
  }

  String getPrefix() {
    return prefix;
  }

  /** Returns empty if the namer rejects {@code workflowId}, which may be another application's. */
  Optional<String> computeName(String workflowId) {
    Optional<String> name = applyNamer(workflowId).map(WorkflowStreamNames::toPlainName);
    name.filter(value -> findWorkflowId(value).isEmpty())
        .ifPresent(value -> workflowIdsByName.put(value, workflowId));
    return name;
  }

  /**
   * Returns whether {@code stream} has a name that any release gives to that workflow's streams.
   */
  boolean isNamedAfter(String stream, String workflowId) {
    String plainName = StreamNames.getPlainName(stream);
    return applyNamer(workflowId)
        .filter(
            name ->
                plainName.equals(WorkflowStreamNames.toPlainName(name))
                    || ReleasedStreams.isCandidate(plainName, name))
        .isPresent();
  }

  Optional<String> findWorkflowId(String name) {
    int endIndex = name.length() - suffixLength;
    String candidate =
        prefix.length() < endIndex ? name.substring(prefix.length(), endIndex) : name;
    return applyNamer(candidate).filter(name::equals).isPresent()
        ? Optional.of(candidate)
        : Optional.ofNullable(workflowIdsByName.getIfPresent(name));
  }

  /** Returns the namer's result, which need not be a valid name. */
  Optional<String> applyNamer(String workflowId) {
    try {
      return Optional.ofNullable(streamNamer.apply(workflowId)).filter(name -> !name.isEmpty());
    } catch (RuntimeException e) {
      return Optional.empty();
    }
  }
}
