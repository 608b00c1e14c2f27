package io.epochstream.controller;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.placement.PlannerSettings;
import java.time.Duration;
import java.util.List;

/**
 * One node's settings for the control plane. No value affects safety.
 *
 * @param planner applies while this node leads the controller
 * @param reportInterval how often a node checks its peers; an unreachable one is reported on the
 *     second check
 * @param splitOperationsPerSecond the sustained rate at which a leader asks for a split
 * @param splitBytes the stored size at which a leader asks for a split
 * @param seeds nodes to contact if no node in the stored map answers
 */
public record ControllerSettings(
    PlannerSettings planner,
    Duration reportInterval,
    long splitOperationsPerSecond,
    long splitBytes,
    List<HostAndPort> seeds) {
  public static final ControllerSettings DEFAULTS =
      new ControllerSettings(
          PlannerSettings.DEFAULTS, Duration.ofSeconds(1), 100_000, 16L << 30, List.of());

  public ControllerSettings {
    checkArgument(reportInterval.toMillis() > 0, "reportInterval %s is below 1 ms", reportInterval);
    checkArgument(
        splitOperationsPerSecond > 0,
        "splitOperationsPerSecond %s is not positive",
        splitOperationsPerSecond);
    checkArgument(splitBytes > 0, "splitBytes %s is not positive", splitBytes);
    seeds = List.copyOf(seeds);
  }
}
