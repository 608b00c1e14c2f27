package io.epochstream.protocol;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.ImmutableMap;
import com.google.common.math.LongMath;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Limits the streams whose names start with {@code prefix}, unless a longer prefix has a policy.
 *
 * @param maxAgeMs the time since its last write after which an ended stream is deleted, and the age
 *     at which any other loses a commit, or {@link #UNLIMITED}
 * @param maxBytes the size of one stream's records above which it loses its oldest commits, or
 *     {@link #UNLIMITED}
 */
@InternalApi
public record RetentionPolicy(String prefix, long maxAgeMs, long maxBytes) {
  public static final long UNLIMITED = Long.MAX_VALUE;
  public static final String SYNTAX = "[age=AGE:][size=SIZE:]prefix=PREFIX";

  /** Matches the commas of a list of policies. */
  public static final String SEPARATOR = ",(?=(age|size|prefix)=)";

  private static final int MAX_POLICIES = 256;
  private static final Pattern POLICY =
      Pattern.compile("(?:age=([^:]*):)?(?:size=([^:]*):)?prefix=(.*)");
  private static final Pattern QUANTITY = Pattern.compile("(\\d{1,18})(\\D+)");
  private static final ImmutableMap<String, Long> AGE_UNITS =
      ImmutableMap.of("s", 1000L, "m", 60_000L, "h", 3_600_000L, "d", 86_400_000L);
  private static final ImmutableMap<String, Long> SIZE_UNITS =
      ImmutableMap.of("B", 1L, "KiB", 1L << 10, "MiB", 1L << 20, "GiB", 1L << 30, "TiB", 1L << 40);

  /** Parses and checks policies in {@link #SYNTAX}, or throws {@link IllegalArgumentException}. */
  public static List<RetentionPolicy> parsePolicies(List<String> texts) {
    List<RetentionPolicy> policies = texts.stream().map(RetentionPolicy::parsePolicy).toList();
    String problem = findProblem(policies);
    checkArgument(problem == null, problem);
    return policies;
  }

  private static RetentionPolicy parsePolicy(String text) {
    Matcher matcher = POLICY.matcher(text);
    // A limit after the prefix would silently become a part of it.
    checkArgument(
        matcher.matches() && !matcher.group(3).matches(".*[:,](age|size|prefix)=.*"),
        "the retention policy \"%s\" is not of the form %s",
        text,
        SYNTAX);
    return new RetentionPolicy(
        matcher.group(3),
        parseLimit("age", matcher.group(1), AGE_UNITS),
        parseLimit("size", matcher.group(2), SIZE_UNITS));
  }

  private static long parseLimit(String field, @Nullable String text, Map<String, Long> units) {
    if (text == null) {
      return UNLIMITED;
    }
    Matcher matcher = QUANTITY.matcher(text);
    Long unit = matcher.matches() ? units.get(matcher.group(2)) : null;
    checkArgument(
        unit != null,
        "a retention policy's %s is \"%s\", expected an integer with one of the units %s",
        field,
        text,
        units.keySet());
    return LongMath.saturatedMultiply(Long.parseLong(matcher.group(1)), unit);
  }

  /** Returns why {@code policies} are invalid, or null. */
  public static @Nullable String findProblem(List<RetentionPolicy> policies) {
    if (policies.size() > MAX_POLICIES) {
      return "there are %d retention policies, expected at most %d"
          .formatted(policies.size(), MAX_POLICIES);
    }
    Set<String> prefixes = new HashSet<>();
    for (RetentionPolicy policy : policies) {
      if (policy.maxAgeMs <= 0 || policy.maxBytes <= 0) {
        return "the retention policy of the prefix \"%s\" needs a positive age and size"
            .formatted(policy.prefix);
      }
      if (!StreamNames.isPlain(policy.prefix)) {
        return "a retention policy's prefix must not name a generation";
      }
      if (!prefixes.add(policy.prefix)) {
        return "the prefix \"%s\" has two retention policies".formatted(policy.prefix);
      }
    }
    return null;
  }

  /** Returns the policy with the longest prefix of {@code plainName}, or null. */
  public static @Nullable RetentionPolicy findPolicy(
      List<RetentionPolicy> policies, String plainName) {
    return policies.stream()
        .filter(
            policy ->
                plainName.startsWith(policy.prefix) && !plainName.startsWith(ReservedNames.PREFIX))
        .max(Comparator.comparingInt(policy -> policy.prefix.length()))
        .orElse(null);
  }
}
