package io.epochstream.shard.state;

import io.epochstream.core.StreamUpdate;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.Command;
import io.epochstream.runtime.ObjectPool;
import java.util.Optional;
import java.util.Set;

/** Finds the record objects that a log entry names for the first time. */
public final class EntryReferences {
  private EntryReferences() {}

  /** Adds the objects of the encoded log entry {@code entry} to {@code objects}. */
  public static void collectObjects(byte[] entry, Set<ObjectId> objects) {
    if (SplitEntry.decode(entry) != null) {
      return;
    }
    for (Operation operation :
        ShardEntry.decode(entry, new ObjectPool<>(AttemptOperation::new, 0)).operations()) {
      Command command = operation instanceof StreamOperation named ? named.command : null;
      if (command instanceof StreamUpdate.Offload offload) {
        offload.extents().forEach(extent -> objects.add(extent.block().object()));
      } else if (command instanceof StreamUpdate.Archive archive) {
        Optional.ofNullable(archive.stub()).ifPresent(stub -> objects.add(stub.block().object()));
      }
    }
  }
}
