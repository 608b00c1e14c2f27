package io.epochstream.client.token;

import static java.util.Objects.requireNonNull;

import io.epochstream.protocol.InternalApi;
import io.epochstream.protocol.StreamNames;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One permission in an access token.
 *
 * @param name a stream's name, or with {@code isPrefix} the start of the names
 */
public record Grant(Action action, String name, boolean isPrefix) {
  /** A level of access. Each includes those before it. */
  public enum Action {
    READ,
    WRITE,
    ADMIN;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  public Grant {
    requireNonNull(action, "action");
    requireNonNull(name, "name");
  }

  public static Grant forStream(Action action, String stream) {
    return new Grant(action, stream, false);
  }

  /** Returns a grant on all streams whose name starts with {@code prefix}, which may be empty. */
  public static Grant forPrefix(Action action, String prefix) {
    return new Grant(action, prefix, true);
  }

  /** Returns whether this grant allows everything that {@code other} allows. */
  public boolean includes(Grant other) {
    if (action.compareTo(other.action) < 0) {
      return false;
    }
    if (isPrefix) {
      return other.name.startsWith(name);
    }
    // A grant on a plain name covers its generations.
    return (StreamNames.isPlain(other.name) || !StreamNames.isPlain(name))
        ? !other.isPrefix && other.name.equals(name)
        : StreamNames.getPlainName(other.name).equals(name);
  }

  Map<String, String> toClaim() {
    return new TreeMap<>(Map.of("action", action.toString(), isPrefix ? "prefix" : "stream", name));
  }

  /** Parses one element of the {@code grants} claim, or throws {@link IllegalArgumentException}. */
  @InternalApi
  public static Grant parseClaim(@Nullable Object claim) {
    if (claim instanceof Map<?, ?> fields && fields.size() == 2) {
      boolean isPrefix = fields.containsKey("prefix");
      for (Action action : Action.values()) {
        if (action.toString().equals(fields.get("action"))
            && fields.get(isPrefix ? "prefix" : "stream") instanceof String name) {
          return new Grant(action, name, isPrefix);
        }
      }
    }
    throw new IllegalArgumentException(
        "each grant needs an action (read, write or admin), and either stream or prefix");
  }
}
