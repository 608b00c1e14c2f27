package io.epochstream.bench.schedule;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.Arrays;
import java.util.function.IntToDoubleFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One of {@code count} disjoint parts of a workload. Ranked items are dealt round-robin, so each
 * partition has hot and cold streams. An {@code index} at or above {@code count} gets no items.
 */
public record PartitionId(int index, int count) {
  public static final PartitionId WHOLE = new PartitionId(0, 1);

  /** Parses {@code index/count}. */
  public static PartitionId parse(String text) {
    Matcher matcher = Pattern.compile("(\\d{1,6})/(\\d{1,6})").matcher(text);
    checkArgument(matcher.matches(), "a part must be written I/N, but is \"%s\"", text);
    PartitionId id =
        new PartitionId(Integer.parseInt(matcher.group(1)), Integer.parseInt(matcher.group(2)));
    checkArgument(id.index < id.count, "in part %s, the index must be below the count", text);
    return id;
  }

  @Override
  public String toString() {
    return index + "/" + count;
  }

  /** Returns how many of {@code total} ranked items this partition has. */
  public int getItemCount(int total) {
    return index >= count ? 0 : total / count + (index < total % count ? 1 : 0);
  }

  public int getGlobalRank(int localRank) {
    return localRank * count + index;
  }

  /** Returns this partition's fraction of the weight of {@code rankCount} ranks. */
  public double getWeightShare(int rankCount, IntToDoubleFunction weights) {
    double[] bounds = getCumulativeShares(rankCount, weights);
    return index >= count ? 0 : bounds[index + 1] - bounds[index];
  }

  /**
   * Returns this partition's part of {@code total}, by weight. The parts add up to {@code total}.
   */
  public int divideByWeight(int total, int rankCount, IntToDoubleFunction weights) {
    double[] bounds = getCumulativeShares(rankCount, weights);
    return index >= count
        ? 0
        : (int) (Math.round(total * bounds[index + 1]) - Math.round(total * bounds[index]));
  }

  private double[] getCumulativeShares(int rankCount, IntToDoubleFunction weights) {
    double[] sums = new double[count + 1];
    for (int rank = 0; rank < rankCount; rank++) {
      sums[rank % count + 1] += weights.applyAsDouble(rank);
    }
    for (int i = 1; i <= count; i++) {
      sums[i] += sums[i - 1];
    }
    return Arrays.stream(sums).map(sum -> sum == 0 ? 0 : sum / sums[count]).toArray();
  }
}
