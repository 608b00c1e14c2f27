package io.epochstream.replication;

import io.epochstream.protocol.MalformedDataException;
import io.epochstream.replication.PeerMessage.LibraryMessage;
import io.epochstream.storage.wal.LogEntry;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.InstallSnapshotRequest;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;

/** Converts between MicroRaft's model and the wire and log types. */
final class MicroRaftCodec {
  static final RaftModelFactory MODELS = new DefaultRaftModelFactory();
  static final int INSTALL_SNAPSHOT = 0;
  static final int APPEND = 1;
  private static final int APPEND_SUCCESS = 2;
  private static final int APPEND_FAILURE = 3;
  private static final int PRE_VOTE = 4;
  private static final int PRE_VOTE_REPLY = 5;
  private static final int VOTE = 6;
  private static final int VOTE_REPLY = 7;
  private static final int TRIGGER_ELECTION = 8;

  record NodeEndpoint(int nodeId) implements RaftEndpoint {
    @Override
    public Object getId() {
      return nodeId;
    }
  }

  private MicroRaftCodec() {}

  static LogEntry fromLibraryEntry(io.microraft.model.log.LogEntry entry) {
    return new LogEntry(
        entry.getIndex(), entry.getTerm(), ReplicaLog.DATA_ENTRY, (byte[]) entry.getOperation());
  }

  static io.microraft.model.log.LogEntry toLibraryEntry(LogEntry entry) {
    return MODELS
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm((int) entry.term())
        .setOperation(entry.payload())
        .build();
  }

  static LibraryMessage encode(RaftMessage message) {
    long term = message.getTerm();
    if (message instanceof AppendEntriesRequest append) {
      return new LibraryMessage(
          APPEND,
          new long[] {
            term,
            append.getPreviousLogTerm(),
            append.getPreviousLogIndex(),
            append.getCommitIndex(),
            append.getQuerySequenceNumber(),
            append.getFlowControlSequenceNumber()
          },
          append.getLogEntries().stream().map(MicroRaftCodec::fromLibraryEntry).toList());
    } else if (message instanceof AppendEntriesSuccessResponse reply) {
      return pack(
          APPEND_SUCCESS,
          term,
          reply.getLastLogIndex(),
          reply.getQuerySequenceNumber(),
          reply.getFlowControlSequenceNumber());
    } else if (message instanceof AppendEntriesFailureResponse reply) {
      return pack(
          APPEND_FAILURE,
          term,
          reply.getExpectedNextIndex(),
          reply.getQuerySequenceNumber(),
          reply.getFlowControlSequenceNumber());
    } else if (message instanceof PreVoteRequest request) {
      return pack(PRE_VOTE, term, request.getLastLogTerm(), request.getLastLogIndex());
    } else if (message instanceof PreVoteResponse reply) {
      return pack(PRE_VOTE_REPLY, term, reply.isGranted() ? 1 : 0);
    } else if (message instanceof VoteRequest request) {
      return pack(
          VOTE,
          term,
          request.getLastLogTerm(),
          request.getLastLogIndex(),
          request.isSticky() ? 1 : 0);
    } else if (message instanceof VoteResponse reply) {
      return pack(VOTE_REPLY, term, reply.isGranted() ? 1 : 0);
    } else if (message instanceof TriggerLeaderElectionRequest request) {
      return pack(TRIGGER_ELECTION, term, request.getLastLogTerm(), request.getLastLogIndex());
    }
    InstallSnapshotRequest offer = (InstallSnapshotRequest) message;
    return pack(
        INSTALL_SNAPSHOT,
        term,
        offer.getSnapshotTerm(),
        offer.getSnapshotIndex(),
        offer.getSnapshotIndex(),
        offer.getQuerySequenceNumber(),
        offer.getFlowControlSequenceNumber());
  }

  static RaftMessage decode(int groupId, int senderId, LibraryMessage message) {
    long[] fields = message.fields();
    int term = (int) fields[0];
    RaftEndpoint sender = new NodeEndpoint(senderId);
    return switch (message.kind()) {
      case APPEND ->
          MODELS
              .createAppendEntriesRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setPreviousLogTerm((int) fields[1])
              .setPreviousLogIndex(fields[2])
              .setCommitIndex(fields[3])
              .setQuerySequenceNumber(fields[4])
              .setFlowControlSequenceNumber(fields[5])
              .setLogEntries(
                  message.entries().stream().map(MicroRaftCodec::toLibraryEntry).toList())
              .build();
      case APPEND_SUCCESS ->
          MODELS
              .createAppendEntriesSuccessResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogIndex(fields[1])
              .setQuerySequenceNumber(fields[2])
              .setFlowControlSequenceNumber(fields[3])
              .build();
      case APPEND_FAILURE ->
          MODELS
              .createAppendEntriesFailureResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setExpectedNextIndex(fields[1])
              .setQuerySequenceNumber(fields[2])
              .setFlowControlSequenceNumber(fields[3])
              .build();
      case PRE_VOTE ->
          MODELS
              .createPreVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm((int) fields[1])
              .setLastLogIndex(fields[2])
              .build();
      case PRE_VOTE_REPLY ->
          MODELS
              .createPreVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(fields[1] != 0)
              .build();
      case VOTE ->
          MODELS
              .createVoteRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm((int) fields[1])
              .setLastLogIndex(fields[2])
              .setSticky(fields[3] != 0)
              .build();
      case VOTE_REPLY ->
          MODELS
              .createVoteResponseBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setGranted(fields[1] != 0)
              .build();
      case TRIGGER_ELECTION ->
          MODELS
              .createTriggerLeaderElectionRequestBuilder()
              .setGroupId(groupId)
              .setSender(sender)
              .setTerm(term)
              .setLastLogTerm((int) fields[1])
              .setLastLogIndex(fields[2])
              .build();
      default ->
          throw new MalformedDataException("unknown MicroRaft message kind " + message.kind());
    };
  }

  private static LibraryMessage pack(int kind, long... fields) {
    return new LibraryMessage(kind, fields, List.of());
  }
}
