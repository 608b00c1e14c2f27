package io.epochstream.shard.store;

import io.epochstream.core.RowCodec;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** Collects the record objects that the pages of one snapshot name. */
public final class SnapshotReferences {
  private final Set<ObjectId> objects = new HashSet<>();
  private long shardTimeMs;

  /** A page may be added repeatedly. */
  public void addPage(byte[] page) {
    for (ByteBuf input = ValueFormat.openValue(page); input.isReadable(); ) {
      switch (RowKind.ofKey(Fields.readBytes(input))) {
        case EXTENT ->
            objects.add(ExtentRows.decodeExtent(Fields.readBytes(input)).block().object());
        case STREAM ->
            Optional.ofNullable(RowCodec.decodeStub(Fields.readBytes(input)))
                .ifPresent(stub -> objects.addAll(stub.offsetCounts().keySet()));
        case SHARD -> shardTimeMs = ShardRow.decode(Fields.readBytes(input)).state().getTimeMs();
        default -> input.skipBytes(Fields.readLength(input));
      }
    }
  }

  public Set<ObjectId> getObjects() {
    return objects;
  }

  /** Returns the shard time of the snapshot's last entry. */
  public long getShardTimeMs() {
    return shardTimeMs;
  }
}
