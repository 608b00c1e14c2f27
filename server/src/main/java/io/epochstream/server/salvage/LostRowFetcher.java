package io.epochstream.server.salvage;

import static java.util.Objects.requireNonNull;

import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.MetadataCodec;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.shard.store.RowRepair;
import io.epochstream.storage.Mutation;
import io.epochstream.storage.Table;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Replaces the lost rows of one salvaged shard with the records that one node's replica has. That
 * replica may be arbitrarily far behind, because a stored record never changes. Owned by the shard
 * loop.
 */
final class LostRowFetcher {
  private static final Logger LOG = LoggerFactory.getLogger(LostRowFetcher.class);

  /** A peer may have to read a whole stream to find an attempt. */
  private static final long REQUEST_TIMEOUT_NANOS = 10_000_000_000L;

  private static final long RETRY_DELAY_NANOS = 1_000_000_000L;

  private final ControlContext context;
  private final ShardReplay.Workspace workspace;
  private final ShardReplay.Result shard;
  private final int nodeId;

  /** The rows that are still lost. */
  private final Iterator<byte[]> keys;

  private final Runnable callback;
  private int failedSendCount;

  /**
   * Removes each replaced row from {@code lostKeys}, which may have those of other shards too. It
   * waits for a silent node until the salvage is closed, as it is once that node is declared lost.
   */
  LostRowFetcher(
      ControlContext context,
      ShardReplay.Workspace workspace,
      ShardReplay.Result shard,
      int nodeId,
      Collection<byte[]> lostKeys,
      Runnable callback) {
    this.context = context;
    this.workspace = workspace;
    this.shard = shard;
    this.nodeId = nodeId;
    this.callback = callback;
    keys = lostKeys.iterator();
  }

  void fetchNextRow() {
    while (keys.hasNext()) {
      byte[] key = keys.next();
      if (shard.route().containsHash(RowRepair.getHash(key))) {
        requestRow(key, List.of());
        return;
      }
    }
    callback.run();
  }

  private void requestRow(byte[] key, List<Long> attemptNumbers) {
    workspace
        .readExecutor()
        .submit(
            () ->
                MetadataCodec.encodeValue(
                    RowRepair.createRequest(
                        workspace.store(), key, attemptNumbers, /* minIndex= */ 0)),
            request ->
                context
                    .client()
                    .sendRequest(
                        requireNonNull(context.map().findAddress(nodeId)),
                        new ControlMessage.RepairRow(
                            nodeId, shard.route().id(), /* term= */ -1, request, shard.history()),
                        REQUEST_TIMEOUT_NANOS * (1 + failedSendCount),
                        reply -> handleReply(key, attemptNumbers, reply)));
  }

  private void handleReply(byte[] key, List<Long> attemptNumbers, ControlMessage message) {
    if (ControlMessage.RepairRow.isInconclusive(message)) {
      if (failedSendCount++ == 0) {
        LOG.warn(
            "The salvage of shard {} waits for node {}: {}", shard.route().id(), nodeId, message);
      }
      context.loop().schedule(RETRY_DELAY_NANOS, () -> requestRow(key, attemptNumbers));
      return;
    }
    failedSendCount = 0;
    if (!(message instanceof ControlMessage.RepairedRow repaired)) {
      callback.run();
      return;
    }
    RowRepair.Reply reply =
        MetadataCodec.decodeValue(repaired.encodedReply(), RowRepair.Reply.class);
    if (reply.status() == RowRepair.Status.NEEDS_CHUNK_ENDS && attemptNumbers.isEmpty()) {
      requestRow(key, reply.attemptNumbers());
      return;
    }
    workspace
        .writeExecutor()
        .submit(
            () -> replaceRow(key, reply),
            isReplaced -> {
              if (isReplaced) {
                keys.remove();
              }
              fetchNextRow();
            });
  }

  /** Returns false if {@code reply} lacks records of the row {@code key}. Blocks. */
  private boolean replaceRow(byte[] key, RowRepair.Reply reply) {
    if (!RowRepair.hasRetainedRecords(workspace.store(), key, reply)) {
      return false;
    }
    workspace.store().write(List.of(new Mutation.Delete(Table.CHUNKS, key)));
    workspace.store().write(List.of(new Mutation.Put(Table.CHUNKS, key, reply.value())));
    return true;
  }
}
