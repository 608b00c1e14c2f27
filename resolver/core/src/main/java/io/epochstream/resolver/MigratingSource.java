package io.epochstream.resolver;

import io.epochstream.protocol.StreamInfo;

/**
 * A source that prepares the open streams of earlier releases in the background, so that their
 * workflows do not all wait for it at their next write. A group visits each stream about once.
 */
public interface MigratingSource extends ResolverSource {
  /** Must not block. */
  boolean needsMigration(StreamInfo stream);

  /** Must be idempotent. May block. */
  void migrateStream(StreamInfo stream);
}
