package io.epochstream.core;

import static com.google.common.collect.ImmutableList.toImmutableList;
import static io.epochstream.protocol.Fields.readVarLong;
import static io.epochstream.protocol.Fields.writeVarLong;

import com.google.common.collect.ImmutableList;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.Fields;
import io.netty.buffer.ByteBuf;
import java.util.function.Predicate;

/**
 * The tails that count as reading a stream with a TTL, each until a shard time. The TTL runs from
 * the latest of those times. Immutable.
 */
final class TailLeases {
  static final TailLeases NONE = new TailLeases(ImmutableList.of());

  /** Further readers share one lease, which ends only by its timeout. */
  private static final int MAX_OWNED_LEASES = 16;

  private static final long SHARED_READER_ID = Command.RenewTtl.NO_READER;
  private static final int LEASE_BYTES = 48;

  private record Lease(long readerId, long endMs) {}

  private final ImmutableList<Lease> leases;
  private final long latestEndMs;

  private TailLeases(ImmutableList<Lease> leases) {
    this.leases = leases;
    latestEndMs = leases.stream().mapToLong(Lease::endMs).max().orElse(0);
  }

  /** Returns 0 if there is no lease. */
  long getLatestEndMs() {
    return latestEndMs;
  }

  /** Returns 0 if {@code readerId} has no lease of its own. */
  long findEndMs(long readerId) {
    return leases.stream()
        .filter(lease -> lease.readerId() == readerId)
        .mapToLong(Lease::endMs)
        .findFirst()
        .orElse(0);
  }

  /** Extends the lease of {@code readerId} to {@code endMs}, and drops those that have ended. */
  TailLeases withLease(long readerId, long endMs, long nowMs) {
    TailLeases live = filterLeases(lease -> lease.endMs() > nowMs);
    long holderId =
        live.findEndMs(readerId) == 0 && live.leases.size() >= MAX_OWNED_LEASES
            ? SHARED_READER_ID
            : readerId;
    return new TailLeases(
        ImmutableList.<Lease>builder()
            .addAll(live.withoutLease(holderId).leases)
            .add(new Lease(holderId, Math.max(endMs, live.findEndMs(holderId))))
            .build());
  }

  TailLeases withoutLease(long readerId) {
    return filterLeases(lease -> lease.readerId() != readerId);
  }

  private TailLeases filterLeases(Predicate<Lease> filter) {
    return new TailLeases(leases.stream().filter(filter).collect(toImmutableList()));
  }

  long estimateBytes() {
    return (long) LEASE_BYTES * leases.size();
  }

  void writeTo(ByteBuf output) {
    writeVarLong(output, leases.size());
    for (Lease lease : leases) {
      writeVarLong(output, lease.readerId());
      writeVarLong(output, lease.endMs());
    }
  }

  static TailLeases readFrom(ByteBuf input) {
    ImmutableList.Builder<Lease> builder = ImmutableList.builder();
    for (int count = Fields.readLength(input); count > 0; count--) {
      builder.add(new Lease(readVarLong(input), readVarLong(input)));
    }
    ImmutableList<Lease> leases = builder.build();
    return leases.isEmpty() ? NONE : new TailLeases(leases);
  }
}
