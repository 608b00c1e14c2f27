package io.epochstream.replication;

import io.epochstream.storage.wal.HardState;
import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import java.util.List;

/**
 * Passes MicroRaft's entries and votes to the log without blocking. {@link MicroRaftConsensus}
 * holds messages until the fsync. Members and checkpoints are stored outside the library.
 */
record MicroRaftStore(ReplicaLog log) implements RaftStore {
  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    log.saveTerm(
        state.getTerm(), votedFor == null ? HardState.NO_VOTE : (Integer) votedFor.getId());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    entries.forEach(entry -> log.append(MicroRaftCodec.fromLibraryEntry(entry)));
  }

  @Override
  public void truncateLogEntriesFrom(long fromIndex) {
    log.truncateSuffix(fromIndex);
  }

  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}

  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void truncateLogEntriesUntil(long throughIndex) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void flush() {}
}
