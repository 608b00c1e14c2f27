package io.epochstream.gateway.http.attempt;

import io.epochstream.client.cluster.Caller;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.AttemptId;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.runtime.EventLoop;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the content kind of the streams that attempts append to, which decides whether a JSON
 * string in {@code records} is a value, text or base64.
 *
 * <p>The key is the attempt, not the name: an attempt with its random writer id belongs to one
 * incarnation, whose content type never changes.
 */
public final class ContentKindCache {
  static final int MAX_ENTRY_COUNT = 16_384;
  private static final int MAX_CHARACTER_COUNT = 128 * MAX_ENTRY_COUNT;
  private static final long LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  private final EventLoop loop;
  private final ClusterChannel channel;
  private final Map<AttemptId, Entry> entries =
      new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);

  /** The total length of the names in the keys of {@link #entries}. */
  private int characterCount;

  /** An attempt's kind, which is valid for {@link #LIFETIME_NANOS} after each accepted append. */
  final class Entry {
    private final ContentKind kind;
    private long expiryNanos;

    private Entry(ContentKind kind) {
      this.kind = kind;
      renewLifetime();
    }

    ContentKind getKind() {
      return kind;
    }

    void renewLifetime() {
      expiryNanos = loop.nanoTime() + LIFETIME_NANOS;
    }

    private boolean isExpired() {
      return loop.nanoTime() - expiryNanos >= 0;
    }
  }

  public ContentKindCache(EventLoop loop, ClusterChannel channel) {
    this.loop = loop;
    this.channel = channel;
  }

  @Nullable Entry findEntry(AttemptId attempt) {
    Entry entry = entries.get(attempt);
    return entry == null || entry.isExpired() ? null : entry;
  }

  /** Records the kind of an attempt whose append the cluster has accepted. */
  void putKind(AttemptId attempt, ContentKind kind) {
    removeKind(attempt);
    characterCount += countCharacters(attempt);
    Iterator<Map.Entry<AttemptId, Entry>> iterator = entries.entrySet().iterator();
    while (iterator.hasNext()) {
      Map.Entry<AttemptId, Entry> oldest = iterator.next();
      if (!oldest.getValue().isExpired()
          && entries.size() < MAX_ENTRY_COUNT
          && characterCount <= MAX_CHARACTER_COUNT) {
        break;
      }
      characterCount -= countCharacters(oldest.getKey());
      iterator.remove();
    }
    entries.put(attempt, new Entry(kind));
  }

  void removeKind(AttemptId attempt) {
    if (entries.remove(attempt) != null) {
      characterCount -= countCharacters(attempt);
    }
  }

  private static int countCharacters(AttemptId attempt) {
    return attempt.stream().length() + attempt.producer().length() + attempt.writer().length();
  }

  /** Asks the cluster on behalf of a writer, which needs no read access. */
  void describeStream(String stream, Caller caller, Consumer<Response> callback) {
    channel.send(new Query.Describe(stream), caller, callback);
  }

  /**
   * Returns the content type in {@code description}, or null unless that shows a stream in which
   * {@code attempt} may be open. A plain name without a stream is described by its alias, to which
   * no attempt's operation goes.
   */
  static @Nullable String findContentType(AttemptId attempt, Response description) {
    return description instanceof Response.Described described
            && described.stream().name().equals(attempt.stream())
            && described.stream().undecidedAttemptCount() > 0
        ? described.stream().contentType()
        : null;
  }
}
