package io.epochstream.bench.backend;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import java.util.Map;
import java.util.ServiceLoader;

/**
 * Holds one instance of each {@link Target}, so that the threads of a process can share clients.
 */
final class TargetRegistry {
  private static final Map<String, Target> TARGETS =
      Maps.uniqueIndex(ServiceLoader.load(Target.class), Target::getName);

  private TargetRegistry() {}

  static Target getByName(String name) {
    Target target = TARGETS.get(name);
    checkArgument(
        target != null, "unknown target \"%s\"; expected one of %s", name, TARGETS.keySet());
    return target;
  }
}
