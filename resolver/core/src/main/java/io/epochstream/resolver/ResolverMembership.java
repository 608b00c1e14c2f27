package io.epochstream.resolver;

import com.google.common.collect.Range;
import io.epochstream.client.AsyncClient;
import io.epochstream.client.StreamAdmin;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamHash;
import io.epochstream.protocol.StreamInfo;
import io.epochstream.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Renews one resolver's lease, and derives its share of the work from the group's other leases.
 *
 * <p>Leases only limit load. Every action of a resolver is idempotent and follows the engine, so
 * members whose shares overlap, for example after a pause, cause no wrong result.
 */
final class ResolverMembership {
  static final long LEASE_TTL_MS = 4000;

  /**
   * The work of one resolver.
   *
   * @param hashes the half-open range of stream hashes that it scans
   * @param rateFraction its part of the group's request rates
   */
  record Share(Range<Long> hashes, double rateFraction, boolean listsEndedWorkflows) {
    static final Share ALL = new Share(Range.closedOpen(0L, StreamHash.END), 1, true);
  }

  private final EventLoop loop;
  private final StreamAdmin admin;
  private final List<Lease> leases;
  private final Lease ownLease;
  private final long ownIncarnation;

  /** The last known state of one lease. It counts as held until the cluster answers. */
  private final class Lease {
    private final String name;
    private boolean held = true;
    private boolean requestPending;
    private long answeredNanos = loop.nanoTime();

    Lease(String name) {
      this.name = name;
    }
  }

  /** {@code acquired} is the one of {@code leaseNames} that this resolver created. */
  ResolverMembership(AsyncClient client, List<String> leaseNames, StreamInfo acquired) {
    loop = client.getLoop();
    admin = client.getAdmin();
    leases = leaseNames.stream().map(Lease::new).toList();
    ownLease = leases.get(leaseNames.indexOf(acquired.name()));
    ownIncarnation = acquired.incarnation();
  }

  /** Renews this resolver's lease and reads all leases, without waiting for the replies. */
  void refreshLeases() {
    if (!ownLease.requestPending) {
      var unused = admin.sendRequest(new Command.RenewTtl(ownLease.name), Response.Done.class);
    }
    leases.stream().filter(lease -> !lease.requestPending).forEach(this::describeLease);
  }

  private void describeLease(Lease lease) {
    lease.requestPending = true;
    var unused =
        admin
            .findStream(lease.name)
            .whenComplete(
                (stream, error) -> {
                  lease.requestPending = false;
                  if (error == null) {
                    lease.answeredNanos = loop.nanoTime();
                    lease.held =
                        stream.isPresent()
                            && (!lease.equals(ownLease)
                                || stream.get().incarnation() == ownIncarnation);
                  }
                });
  }

  /** Stays true while the lease's shard is unavailable, so that other shards are still served. */
  boolean holdsLease() {
    return ownLease.held;
  }

  boolean hasOtherMembers() {
    return leases.stream().anyMatch(lease -> lease.held && !lease.equals(ownLease));
  }

  /**
   * The holder of an unreadable lease may be dead or alive, so the others scan its hashes but leave
   * it its rate. The first member lists the ended workflows, and gets a double rate for that.
   */
  Share computeShare() {
    List<Lease> held = leases.stream().filter(lease -> lease.held).toList();
    List<Lease> members = held.stream().filter(this::isKnownAlive).toList();
    int index = members.indexOf(ownLease);
    return new Share(
        Range.closedOpen(
            StreamHash.END * index / members.size(), StreamHash.END * (index + 1) / members.size()),
        (held.indexOf(ownLease) == 0 ? 2.0 : 1.0) / (held.size() + 1),
        index == 0);
  }

  private boolean isKnownAlive(Lease lease) {
    return lease.equals(ownLease)
        || loop.nanoTime() - lease.answeredNanos < TimeUnit.MILLISECONDS.toNanos(LEASE_TTL_MS);
  }
}
