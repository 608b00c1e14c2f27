package io.epochstream.replication.recovery;

import io.epochstream.replication.group.Configuration;
import io.epochstream.replication.group.LogPosition;
import io.epochstream.replication.group.Membership;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable log of the {@link RecoveryModel}. Equal logs are the same object. */
final class ModelLog {
  /** An entry that repeats the configuration of its predecessor stands for data. */
  private record Entry(long term, Configuration configuration) {}

  final LogPosition last;
  final Configuration configuration;

  /** The index of the entry that set {@link #configuration}. */
  final int configurationIndex;

  /** The prefixes by their last index, from the empty log to this one. */
  final List<ModelLog> prefixes;

  private final Map<Entry, ModelLog> successors = new HashMap<>();

  private ModelLog(List<ModelLog> properPrefixes, Entry entry, int configurationIndex) {
    last = new LogPosition(entry.term(), properPrefixes.size());
    configuration = entry.configuration();
    this.configurationIndex = configurationIndex;
    prefixes = new ArrayList<>(properPrefixes);
    prefixes.add(this);
  }

  static ModelLog createEmpty() {
    return new ModelLog(List.of(), new Entry(0, Configuration.NONE), 0);
  }

  ModelLog appendEntry(long term, Configuration next) {
    int nextIndex = next.equals(configuration) ? configurationIndex : prefixes.size();
    return successors.computeIfAbsent(
        new Entry(term, next), entry -> new ModelLog(prefixes, entry, nextIndex));
  }

  int getLastIndex() {
    return prefixes.size() - 1;
  }

  boolean startsWith(ModelLog prefix) {
    return prefix.getLastIndex() <= getLastIndex() && prefixes.get(prefix.getLastIndex()) == prefix;
  }

  /** Lists the term of each entry, with the voters, learners and suspended voters that it sets. */
  @Override
  public String toString() {
    return prefixes.stream().skip(1).map(ModelLog::describeLastEntry).toList().toString();
  }

  private String describeLastEntry() {
    Membership members = configuration.membership();
    return configurationIndex == getLastIndex()
        ? last.term() + ":" + members.voters() + members.learners() + configuration.suspendedIds()
        : Long.toString(last.term());
  }
}
