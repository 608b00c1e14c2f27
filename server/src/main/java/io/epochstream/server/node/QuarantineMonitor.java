package io.epochstream.server.node;

import com.google.common.net.HostAndPort;
import io.epochstream.controller.ControlContext;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.ControlMessage;
import io.epochstream.runtime.BlockingExecutor;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes a node's damaged files once its replicas have recovered from peers that had no damage.
 * Owned by the shard loop.
 *
 * <p>Recovery alone proves too little: if two members of a group had damaged logs, an acknowledged
 * write may exist only in their quarantines. Both then keep their files, and report it.
 */
final class QuarantineMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(QuarantineMonitor.class);
  private static final long CHECK_INTERVAL_NANOS = 2_000_000_000L;
  private static final int CHECKS_PER_LOG_LINE = 30;

  private final ControlContext context;
  private final Quarantine quarantine;
  private final BlockingExecutor executor;
  private final BooleanSupplier isNodeReady;
  private int checkCount;

  QuarantineMonitor(
      ControlContext context,
      Quarantine quarantine,
      BlockingExecutor executor,
      BooleanSupplier isNodeReady) {
    this.context = context;
    this.quarantine = quarantine;
    this.executor = executor;
    this.isNodeReady = isNodeReady;
    scheduleCheck();
  }

  /** Answers {@link ControlMessage.ConfirmIntact}. */
  void confirmIntact(Consumer<ControlMessage> callback) {
    executor.submit(
        () -> !quarantine.mayHoldLastCopy(),
        isIntact ->
            callback.accept(
                isIntact
                    ? new ControlMessage.Accepted()
                    : new ControlMessage.Refused(
                        "node "
                            + context.nodeId()
                            + " was damaged too, so acknowledged writes may be lost")));
  }

  private void scheduleCheck() {
    executor.submit(
        () ->
            quarantine.isRetained()
                ? List.<Path>of()
                : quarantine.listEntries(Quarantine.Kind.DAMAGED),
        entries -> {
          if (!entries.isEmpty()) {
            context
                .loop()
                .schedule(CHECK_INTERVAL_NANOS, () -> checkPeers(listPeerAddresses().iterator()));
          }
        });
  }

  private List<HostAndPort> listPeerAddresses() {
    return context.map().getShards().stream()
        .map(ShardDescriptor::membership)
        .filter(membership -> membership.contains(context.nodeId()))
        .flatMap(membership -> membership.without(context.nodeId()).getMembers().stream())
        .distinct()
        .map(context.map()::findAddress)
        .filter(Objects::nonNull)
        .toList();
  }

  private void checkPeers(Iterator<HostAndPort> addresses) {
    if (addresses.hasNext()) {
      HostAndPort address = addresses.next();
      context
          .client()
          .sendRequest(
              address,
              new ControlMessage.ConfirmIntact(),
              reply -> {
                if (reply instanceof ControlMessage.Accepted) {
                  checkPeers(addresses);
                } else {
                  deferDeletion(
                      reply instanceof ControlMessage.Refused refused
                          ? refused.reason()
                          : address + " did not answer");
                }
              });
    } else if (isNodeReady.getAsBoolean()) {
      executor.submit(
          Executors.callable(quarantine::deleteDamagedEntries, true),
          unused ->
              LOG.info(
                  "Deleted the damaged files, because all replicas have recovered from intact peers"));
    } else {
      deferDeletion("the replicas have not recovered yet");
    }
  }

  private void deferDeletion(String reason) {
    if (checkCount++ % CHECKS_PER_LOG_LINE == 0) {
      LOG.error(
          "Keeping the damaged files in {}: {}. If no peer has a complete copy, run 'epochstream cluster rebuild'",
          quarantine.getPath(),
          reason);
    }
    scheduleCheck();
  }
}
