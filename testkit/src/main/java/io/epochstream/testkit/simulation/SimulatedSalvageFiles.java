package io.epochstream.testkit.simulation;

import io.epochstream.server.salvage.SalvageFiles;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.fakes.MemoryDisk;
import io.epochstream.storage.segment.SegmentRepair;
import java.util.List;
import java.util.stream.IntStream;

/** The quarantine of a {@link NodeStorage}, which the simulation never deletes. */
final class SimulatedSalvageFiles implements SalvageFiles {
  private final SimulatedCluster cluster;
  private final NodeStorage storage;

  SimulatedSalvageFiles(SimulatedCluster cluster, NodeStorage storage) {
    this.cluster = cluster;
    this.storage = storage;
  }

  @Override
  public List<Entry> listEntries() {
    return IntStream.range(0, storage.quarantine().size())
        .mapToObj(
            index ->
                new Entry(
                    String.valueOf(index),
                    storage.quarantine().get(index).disk(),
                    storage.readOwner(),
                    /* replaced= */ false))
        .toList();
  }

  @Override
  public void retainEntries() {}

  @Override
  public KeyValueStore copyStore(Entry entry, boolean acceptsUnstampedSegments) {
    return openStore(storage.quarantine().get(Integer.parseInt(entry.name())).copy());
  }

  @Override
  public KeyValueStore createStore() {
    return openStore(NodeStorage.createEmpty());
  }

  @Override
  public Disk createDisk() {
    return new MemoryDisk();
  }

  /** The cluster closes the stores. */
  @Override
  public void deleteTemporaryFiles() {}

  private KeyValueStore openStore(NodeStorage copy) {
    return cluster.registerStore(
        SalvageFiles.repairStore(
            copy.store(),
            copy.disk(),
            storage.readOwner(),
            NodeStorage.SEGMENT_SETTINGS,
            SegmentRepair.Acceptance.KNOWN_STAMP));
  }
}
