package io.epochstream.bench.report;

import static com.google.common.base.Preconditions.checkArgument;
import static io.epochstream.bench.measure.Json.MAPPER;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.generator.GeneratorResult;
import io.epochstream.bench.schedule.PartitionId;
import io.epochstream.bench.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one generator machine observed in a run, before the limits are applied.
 *
 * @param runId equal for all parts of one run
 * @param part this machine's part of the load
 * @param resources readings at the start and end of the measured period and about each second
 *     between
 * @param failures problems of the servers or of an event that are not violations, such as a crash
 */
public record RunSamples(
    int formatVersion,
    String runId,
    PartitionId part,
    Workload workload,
    Environment environment,
    GeneratorResult result,
    List<ResourceSample> resources,
    List<EventRecord> events,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<Election> elections,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<MajoritySample> majorities,
    @JsonSetter(nulls = Nulls.AS_EMPTY) List<PhaseTime> phases,
    List<String> unsupported,
    List<String> failures) {
  public static final int FORMAT_VERSION = 2;

  /**
   * The setup of a run.
   *
   * @param serverCoreLimit the CPUs that the servers could use, or 0 without a limit
   */
  public record Environment(
      String target,
      int serverCount,
      int serverCoreLimit,
      int generatorProcesses,
      int generatorThreads,
      int hostCores,
      String javaVersion,
      boolean steerReaders) {}

  /** One reading, {@code atSeconds} after the start of the measured period. */
  public record ResourceSample(
      double atSeconds,
      Deployment.@Nullable ServerUsage servers,
      double generatorCpuSeconds,
      double generatorMachineCpuSeconds) {
    /** Adds the generator's CPU time from the nearest of another part's {@code samples}. */
    private ResourceSample addGenerator(List<ResourceSample> samples) {
      ResourceSample other =
          Collections.min(
              samples,
              Comparator.comparingDouble(sample -> Math.abs(sample.atSeconds - atSeconds)));
      return new ResourceSample(
          atSeconds,
          servers,
          generatorCpuSeconds + other.generatorCpuSeconds,
          generatorMachineCpuSeconds + other.generatorMachineCpuSeconds);
    }
  }

  /** A timed event that ran, with the server machines that it affected. */
  public record EventRecord(
      String kind, double atSeconds, double forSeconds, List<String> machines) {}

  /**
   * A new term of a shard, first read at {@code atSeconds}.
   *
   * @param explained whether a server event was running, or had ended within the recovery time
   */
  public record Election(double atSeconds, Deployment.ShardLeader leader, boolean explained) {}

  /** Whether each shard had a majority of recovered voters at {@code atSeconds}. */
  public record MajoritySample(double atSeconds, boolean hasMajorities) {}

  /** The time that the generator machine {@code part} needed for a phase of the run. */
  public record PhaseTime(String name, int part, double seconds) {}

  public static RunSamples readFile(Path file) throws IOException {
    try {
      JsonNode json = MAPPER.readTree(file.toFile());
      checkArgument(
          json.has("runId") && json.path("formatVersion").asInt() == FORMAT_VERSION,
          "%s is not a samples file of format version %s",
          file,
          FORMAT_VERSION);
      return MAPPER.treeToValue(json, RunSamples.class);
    } catch (IOException e) {
      throw new IOException("cannot read samples file " + file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Combines all parts of one run. The environment and the servers' readings are those of part 0.
   */
  public static RunSamples mergeParts(List<RunSamples> parts) {
    RunSamples first = Collections.min(parts, Comparator.comparingInt(run -> run.part.index()));
    for (RunSamples other : parts) {
      checkArgument(
          other.runId.equals(first.runId) && other.workload.equals(first.workload),
          "run %s and run %s differ in their start time or workload",
          first.runId,
          other.runId);
      checkArgument(
          other.environment.generatorThreads == first.environment.generatorThreads,
          "the parts ran with %s and %s threads, so their streams overlap",
          first.environment.generatorThreads,
          other.environment.generatorThreads);
      checkArgument(
          other.environment.steerReaders == first.environment.steerReaders,
          "only some of the parts ran with --steer-readers");
    }
    List<String> actual =
        parts.stream()
            .map(RunSamples::part)
            .sorted(Comparator.comparingInt(PartitionId::index))
            .map(PartitionId::toString)
            .toList();
    List<String> expected =
        IntStream.range(0, first.part.count())
            .mapToObj(index -> new PartitionId(index, first.part.count()).toString())
            .toList();
    checkArgument(actual.equals(expected), "expected the parts %s, but got %s", expected, actual);
    List<ResourceSample> resources = new ArrayList<>(first.resources);
    for (RunSamples other : parts) {
      if (other.part.index() > 0) {
        resources.replaceAll(sample -> sample.addGenerator(other.resources));
      }
    }
    return new RunSamples(
        FORMAT_VERSION,
        first.runId,
        PartitionId.WHOLE,
        first.workload,
        first.environment,
        GeneratorResult.mergeAll(parts.stream().map(RunSamples::result).toList()),
        resources,
        first.events,
        first.elections,
        first.majorities,
        parts.stream().flatMap(part -> part.phases.stream()).toList(),
        first.unsupported,
        parts.stream().flatMap(part -> part.failures.stream()).toList());
  }
}
