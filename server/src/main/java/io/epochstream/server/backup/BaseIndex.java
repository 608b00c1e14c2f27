package io.epochstream.server.backup;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Finds the bases of some hashes without visiting those of other shards. It is immutable. */
final class BaseIndex {
  private final ImmutableListMultimap<Range<Long>, BaseId> basesByRange;

  /** By the start or end of any base, the ranges that contain the hashes up to the next key. */
  private final NavigableMap<Long, List<Range<Long>>> rangesByBoundary = new TreeMap<>();

  BaseIndex(List<BaseId> bases) {
    basesByRange = Multimaps.index(bases, BaseId::getHashRange);
    for (Range<Long> range : basesByRange.keySet()) {
      rangesByBoundary.putIfAbsent(range.lowerEndpoint(), new ArrayList<>());
      rangesByBoundary.putIfAbsent(range.upperEndpoint(), new ArrayList<>());
    }
    for (Range<Long> range : basesByRange.keySet()) {
      rangesByBoundary
          .subMap(range.lowerEndpoint(), range.upperEndpoint())
          .values()
          .forEach(ranges -> ranges.add(range));
    }
  }

  /** Returns the bases that have {@code hash}, oldest first. */
  List<BaseId> listBases(long hash) {
    return listBases(Range.closedOpen(hash, hash + 1));
  }

  /** Returns the bases that have any of the half-open range {@code hashes}, oldest first. */
  List<BaseId> listBases(Range<Long> hashes) {
    Long floor = rangesByBoundary.floorKey(hashes.lowerEndpoint());
    return rangesByBoundary
        .subMap(floor == null ? hashes.lowerEndpoint() : floor, hashes.upperEndpoint())
        .values()
        .stream()
        .flatMap(List::stream)
        .distinct()
        .flatMap(range -> basesByRange.get(range).stream())
        .sorted()
        .toList();
  }

  /** Returns the hashes in {@code (hash, endHash)} at which a base starts or ends. */
  List<Long> listBoundaries(long hash, long endHash) {
    return List.copyOf(rangesByBoundary.subMap(hash, false, endHash, false).keySet());
  }

  /**
   * Returns the first start in {@code (hash, endHash)} of a base that matches {@code condition}, or
   * else {@code endHash}.
   */
  long findNextStartHash(long hash, long endHash, Predicate<BaseId> condition) {
    for (var boundary : rangesByBoundary.subMap(hash, false, endHash, false).entrySet()) {
      for (Range<Long> range : boundary.getValue()) {
        if (range.lowerEndpoint().equals(boundary.getKey())
            && basesByRange.get(range).stream().anyMatch(condition)) {
          return boundary.getKey();
        }
      }
    }
    return endHash;
  }
}
