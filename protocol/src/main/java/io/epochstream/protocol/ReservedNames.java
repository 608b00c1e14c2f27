package io.epochstream.protocol;

/** The names of the streams that epochstream writes for itself. */
@InternalApi
public final class ReservedNames {
  public static final String PREFIX = ".epochstream/";

  private ReservedNames() {}

  /** A listing contains a reserved name only if its own {@code prefix} is reserved. */
  public static boolean isListed(String name, String prefix) {
    return name.startsWith(prefix) && (!name.startsWith(PREFIX) || prefix.startsWith(PREFIX));
  }
}
