package io.epochstream.controller.metadata;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One entry of the {@link ClusterMap}. The highest version of each key wins. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME, include = JsonTypeInfo.As.WRAPPER_ARRAY)
@JsonSubTypes({
  @JsonSubTypes.Type(value = NodeRecord.class, name = "node"),
  @JsonSubTypes.Type(value = ShardPlan.class, name = "plan"),
  @JsonSubTypes.Type(value = ShardDescriptor.class, name = "shard"),
  @JsonSubTypes.Type(value = Rebuild.class, name = "rebuild"),
  @JsonSubTypes.Type(value = FeatureLevelRecord.class, name = "featureLevel"),
  @JsonSubTypes.Type(value = NameLimitRecord.class, name = "nameLimit")
})
public sealed interface MetadataRecord
    permits NodeRecord, ShardPlan, ShardDescriptor, Rebuild, FeatureLevelRecord, NameLimitRecord {
  /** Returns the node id or the shard id. With the record's type, it forms the key. */
  int id();

  Version version();

  /** Returns whether this record replaces {@code previous}, which has the same key. */
  default boolean isAfter(MetadataRecord previous) {
    return version().isAfter(previous.version());
  }
}
