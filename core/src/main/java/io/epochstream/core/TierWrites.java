package io.epochstream.core;

import static com.google.common.base.Preconditions.checkState;

/**
 * Executes the updates that move a stream's records or rows between the local disks and the object
 * store. None changes what a client sees, and none reads the object store.
 */
final class TierWrites {
  private final ShardState shard;
  private final StreamEffects effects;

  TierWrites(ShardState shard, StreamEffects effects) {
    this.shard = shard;
    this.effects = effects;
  }

  void executeUpdate(StreamUpdate.TierUpdate update, StreamState stream) {
    if (update instanceof StreamUpdate.Offload offload) {
      if (offload.incarnation() == stream.getStorageIncarnation()) {
        stream.markChanged();
        effects.onOffloaded(stream, offload);
      }
    } else if (update instanceof StreamUpdate.Archive archive) {
      archiveStream(archive, stream);
    } else {
      recallStream((StreamUpdate.Recall) update, stream);
    }
  }

  private void archiveStream(StreamUpdate.Archive archive, StreamState stream) {
    checkState(stream.isArchivable(), "stream %s is in use, but is archived", stream.getName());
    effects.onArchiving(stream, archive);
    stream.replaceContents(new StreamState(stream.getName()));
    stream.header.stub = archive.stub();
    shard.markNamesArchived();
  }

  private void recallStream(StreamUpdate.Recall recall, StreamState stream) {
    checkState(stream.isUnused(), "stream %s has a row, but is recalled", stream.getName());
    stream.replaceContents(recall.decodeState());
    effects.onRecalled(stream, recall);
  }
}
