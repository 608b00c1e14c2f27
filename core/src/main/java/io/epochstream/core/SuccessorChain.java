package io.epochstream.core;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.epochstream.protocol.StreamNames;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Follows {@link StreamState#getNext} among the streams of one plain name. */
public final class SuccessorChain {
  /** Bounds the loads of one request. */
  private static final int MAX_LENGTH = 64;

  private SuccessorChain() {}

  /**
   * Returns {@code first} and its successors, up to the first successor that {@code isLast}
   * accepts. The result is null while one loads.
   */
  public static @Nullable List<StreamState> findChain(
      StreamState first, StreamLookup streams, Predicate<StreamState> isLast) {
    List<StreamState> chain = Lists.newArrayList(first);
    for (StreamState current = first; hasSuccessor(current) && chain.size() < MAX_LENGTH; ) {
      current = streams.findStream(requireNonNull(current.getNext()));
      if (current == null) {
        return null;
      }
      chain.add(current);
      if (isLast.test(current)) {
        break;
      }
    }
    return chain;
  }

  /** Returns false for a redirect to another name, which may be on another shard. */
  public static boolean hasSuccessor(StreamState stream) {
    String next = stream.getNext();
    return next != null
        && StreamNames.getPlainName(next).equals(StreamNames.getPlainName(stream.getName()));
  }
}
