package io.epochstream.runtime.netty;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochstream.runtime.MemoryAccount;
import io.netty.channel.Channel;
import io.netty.util.AttributeKey;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory that the accepted connections of one port retain. Thread-safe.
 *
 * <p>Connections without a valid credential have their own pool, so they cannot displace the
 * others. A full pool takes from a token that holds more than all others, and otherwise closes a
 * connection that holds much more than the one that asks. The pool of unauthenticated connections
 * otherwise closes its oldest, because refusing the newest would keep every client out, but first
 * those of an address that has many. See journal/bugs/connection-memory.md.
 */
public final class ConnectionBudget {
  /** Charges are rounded down to this size, so that an ordinary connection takes no lock. */
  static final int GRANULARITY_BYTES = 4 << 10;

  /** Above this size, an unauthenticated connection is closed before older ones. */
  private static final int MAX_HANDSHAKE_BYTES = 64 << 10;

  /** For this long, an unauthenticated connection keeps its socket and its connection permit. */
  private static final long GRACE_PERIOD_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * An address with more than this share of the unauthenticated connections loses its own first.
   */
  private static final double MAX_ADDRESS_SHARE = 1.0 / 16;

  private static final long THROTTLE_CHECK_INTERVAL_MS = 100;

  private static final AttributeKey<Account> ACCOUNT =
      AttributeKey.valueOf(ConnectionBudget.class, "account");

  private final Pool authenticatedPool;
  private final Pool unauthenticatedPool;
  private final LongSupplier nanoClock;

  // Oldest first.
  private final Set<Account> unauthenticatedAccounts = new LinkedHashSet<>();
  private final Set<Account> unauthenticatedPermitHolders = new LinkedHashSet<>();

  private long nextAccountId;

  /** The size of the connections that wait for their loop, evicted and closed ones included. */
  private long migrationBacklogBytes;

  private final AcceptThrottle acceptThrottle;
  private boolean accepting = true;
  private boolean throttleCheckScheduled;

  public ConnectionBudget(
      long maxAuthenticatedBytes, long maxUnauthenticatedBytes, LongSupplier nanoClock) {
    this(maxAuthenticatedBytes, maxUnauthenticatedBytes, /* handshakeBytes= */ 0, nanoClock);
  }

  /** {@code handshakeBytes} is what a connection is expected to add before it authenticates. */
  ConnectionBudget(
      long maxAuthenticatedBytes,
      long maxUnauthenticatedBytes,
      int handshakeBytes,
      LongSupplier nanoClock) {
    // An eighth of the pool remains for long request heads, and accepts that are in progress.
    long maxHandshakeCount = maxUnauthenticatedBytes / 8 * 7 / (GRANULARITY_BYTES + handshakeBytes);
    // Without a handshake, a write would wait in the backlog, and apply after its caller's timeout.
    acceptThrottle =
        new AcceptThrottle(handshakeBytes == 0 ? Long.MAX_VALUE : maxHandshakeCount, nanoClock);
    authenticatedPool = new Pool(maxAuthenticatedBytes, owner -> owner.chargedBytes);
    unauthenticatedPool = new Pool(maxUnauthenticatedBytes, owner -> owner.accountsByAge.size());
    this.nanoClock = nanoClock;
  }

  static ConnectionBudget createForHeap(int handshakeBytes) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ConnectionBudget(heapBytes / 4, heapBytes / 16, handshakeBytes, System::nanoTime);
  }

  /** Starts to account for {@code channel}, as an unauthenticated connection. */
  public void addChannel(Channel channel) {
    addAccount(channel, /* socketAccount= */ null);
  }

  /**
   * Gives a stream of a multiplexed socket its own account, so that a full pool ends that stream
   * alone. The socket counts as authenticated from its first valid credential until it has an
   * invalid one and no authenticated stream.
   */
  public static void addStream(Channel stream) {
    Account socketAccount = findAccount(stream.parent());
    if (socketAccount != null) {
      socketAccount.addStream(stream);
    }
  }

  private synchronized void addAccount(Channel channel, @Nullable Account socketAccount) {
    Account account = new Account(channel, nextAccountId++, socketAccount);
    channel.attr(ACCOUNT).set(account);
    channel.closeFuture().addListener(closed -> account.close());
    if (!account.tryMoveTo(unauthenticatedPool)) {
      account.evict("the memory for connections without a token is full");
    } else if (socketAccount == null) {
      acceptThrottle.addHandshake(channel);
      updateAccepting(channel.parent());
    }
  }

  /** Pauses or resumes the accepts of {@code port}. The caller holds the budget's lock. */
  private void updateAccepting(@Nullable Channel port) {
    if (port == null || !port.isOpen()) {
      return;
    }
    boolean throttled = acceptThrottle.isPaused();
    boolean mayAccept = !throttled && !isMigrationBacklogFull();
    try {
      if (accepting != mayAccept) {
        accepting = mayAccept;
        port.config().setAutoRead(mayAccept);
      }
      if (throttled && !throttleCheckScheduled) {
        throttleCheckScheduled = true;
        port.eventLoop()
            .schedule(() -> checkThrottle(port), THROTTLE_CHECK_INTERVAL_MS, TimeUnit.MILLISECONDS);
      }
    } catch (RejectedExecutionException e) {
      // The loop has terminated, and has closed the port.
    }
  }

  private synchronized void checkThrottle(Channel port) {
    throttleCheckScheduled = false;
    updateAccepting(port);
  }

  /** Returns the charges of the connections with, or without, a valid credential. */
  public synchronized long getUsedBytes(boolean authenticated) {
    return (authenticated ? authenticatedPool : unauthenticatedPool).usedBytes;
  }

  public static MemoryAccount getAccount(Channel channel) {
    Account account = findAccount(channel);
    return account == null ? MemoryAccount.UNLIMITED : account;
  }

  /** Records that {@code channel} counts toward the limit on connections. */
  public static void addPermitHolder(Channel channel) {
    Account account = findAccount(channel);
    if (account != null) {
      account.markPermitHolder();
    }
  }

  /**
   * Closes the oldest unauthenticated permit holder on the port of {@code newChannel}. Returns
   * false if none has exceeded the grace period.
   */
  public static boolean tryEvictPermitHolder(Channel newChannel) {
    Account account = findAccount(newChannel);
    return account != null && account.tryEvictOtherPermitHolder();
  }

  /** Closes the oldest unauthenticated connection, if it has exceeded the grace period. */
  void evictUnauthenticatedSocket() {
    boolean unused = tryEvictOldest(unauthenticatedAccounts);
  }

  /** Ends the accounting for a channel of another node. */
  static void removeChannel(Channel channel) {
    Account account = channel.attr(ACCOUNT).getAndSet(null);
    if (account != null) {
      account.close();
    }
  }

  /**
   * Defers an eviction while {@code channel} changes its loop, when no thread may close it. The
   * port accepts nothing while such channels take half as much as the unauthenticated pool, so that
   * a burst waits in the kernel instead of evicting connections whose token is still unread.
   */
  static void setMigrating(Channel channel, boolean migrating) {
    Account account = findAccount(channel);
    if (account != null) {
      account.migrating = migrating;
      account.setBacklogged(migrating);
      account.closeIfEvicted();
    }
  }

  private static @Nullable Account findAccount(Channel channel) {
    return channel.attr(ACCOUNT).get();
  }

  private boolean isMigrationBacklogFull() {
    return migrationBacklogBytes >= unauthenticatedPool.limitBytes / 2;
  }

  private synchronized boolean tryEvictOldest(Set<Account> accounts) {
    Account oldest = accounts.isEmpty() ? null : accounts.iterator().next();
    if (oldest == null || nanoClock.getAsLong() - oldest.poolEntryNanos < GRACE_PERIOD_NANOS) {
      return false;
    }
    oldest.evict("it has sent no valid token, and the node is at its limit on connections");
    return true;
  }

  /** Identifies an IPv4 address, or the /64 network of an IPv6 address, which one host can have. */
  private static long computeAddressKey(Channel channel) {
    return channel.remoteAddress() instanceof InetSocketAddress remote && !remote.isUnresolved()
        ? Longs.fromByteArray(Arrays.copyOf(remote.getAddress().getAddress(), Long.BYTES))
        : 0;
  }

  private static NavigableSet<Account> createSetBySize() {
    return new TreeSet<>(
        Comparator.<Account>comparingLong(account -> account.chargedBytes)
            .thenComparingLong(account -> account.id));
  }

  /** The charged accounts of one token, or of one address if they have no valid token. */
  private static final class Owner {
    final long key;
    final NavigableSet<Account> accountsBySize = createSetBySize();
    final TreeSet<Account> accountsByAge =
        new TreeSet<>(Comparator.comparingLong(account -> account.id));
    long chargedBytes;

    Owner(long key) {
      this.key = key;
    }
  }

  private static final class Pool {
    final long limitBytes;

    /** The accounts with a charge. */
    final NavigableSet<Account> accountsBySize = createSetBySize();

    final Map<Long, Owner> ownersByKey = new HashMap<>();
    final TreeSet<Owner> ownersByWeight;

    long usedBytes;

    /** The part of {@link #usedBytes} without the shared charges. */
    long accountBytes;

    Pool(long limitBytes, ToLongFunction<Owner> weight) {
      this.limitBytes = limitBytes;
      ownersByWeight =
          new TreeSet<>(Comparator.comparingLong(weight).thenComparingLong(owner -> owner.key));
    }

    void addAccount(Account account) {
      Owner owner = ownersByKey.computeIfAbsent(account.getOwnerKey(this), Owner::new);
      ownersByWeight.remove(owner);
      owner.accountsBySize.add(account);
      owner.accountsByAge.add(account);
      owner.chargedBytes += account.chargedBytes;
      ownersByWeight.add(owner);
      accountsBySize.add(account);
      usedBytes += account.chargedBytes;
      accountBytes += account.chargedBytes;
    }

    void removeAccount(Account account) {
      Owner owner = requireNonNull(ownersByKey.get(account.getOwnerKey(this)));
      ownersByWeight.remove(owner);
      owner.accountsBySize.remove(account);
      owner.accountsByAge.remove(account);
      owner.chargedBytes -= account.chargedBytes;
      if (owner.chargedBytes > 0) {
        ownersByWeight.add(owner);
      } else {
        ownersByKey.remove(owner.key);
      }
      accountsBySize.remove(account);
      usedBytes -= account.chargedBytes;
      accountBytes -= account.chargedBytes;
    }
  }

  private final class Account implements MemoryAccount {
    private final Channel channel;
    private final long id;
    private final long addressKey;

    /** Null unless {@link #channel} is a stream. */
    private final @Nullable Account socketAccount;

    private volatile boolean migrating;
    private volatile boolean evicted;

    // Written only on the channel's loop.
    private long retainedBytes;
    private Pool pool = authenticatedPool;
    private long credentialHash;

    // Guarded by the budget's lock.
    private long chargedBytes;
    private long backlogBytes;
    private long poolEntryNanos;
    private int authenticatedStreamCount;
    private boolean countsAsAuthenticatedStream;
    private boolean holdsPermit;
    private boolean closed;

    Account(Channel channel, long id, @Nullable Account socketAccount) {
      this.channel = channel;
      this.id = id;
      this.addressKey = computeAddressKey(channel);
      this.socketAccount = socketAccount;
    }

    long getOwnerKey(Pool target) {
      return target == authenticatedPool ? credentialHash : addressKey;
    }

    void addStream(Channel stream) {
      addAccount(stream, this);
    }

    @Override
    public boolean tryAddBytes(long byteCount) {
      long totalBytes = retainedBytes + byteCount;
      if (totalBytes / GRANULARITY_BYTES != retainedBytes / GRANULARITY_BYTES) {
        synchronized (ConnectionBudget.this) {
          long chargeBytes = computeCharge(pool, totalBytes);
          if (byteCount > 0 && (closed || !tryFreeCapacity(pool, chargeBytes, chargedBytes))) {
            return false;
          }
          setCharge(closed ? 0 : chargeBytes);
        }
      }
      retainedBytes = totalBytes;
      return true;
    }

    @Override
    public boolean tryAddSharedBytes(long byteCount) {
      synchronized (ConnectionBudget.this) {
        long ownBytes = isAuthenticated() ? chargedBytes : 0;
        if (byteCount > 0
            && (closed || !tryFreeCapacity(authenticatedPool, ownBytes + byteCount, ownBytes))) {
          return false;
        }
        authenticatedPool.usedBytes += byteCount;
        return true;
      }
    }

    void setBacklogged(boolean backlogged) {
      synchronized (ConnectionBudget.this) {
        long sizeBytes = backlogged ? computeCharge(unauthenticatedPool, retainedBytes) : 0;
        migrationBacklogBytes += sizeBytes - backlogBytes;
        backlogBytes = sizeBytes;
        updateAccepting(channel.parent());
      }
    }

    @Override
    public long getCredentialHash() {
      return credentialHash;
    }

    @Override
    public void setCredentialHash(long hash) {
      if (hash != credentialHash) {
        synchronized (ConnectionBudget.this) {
          long byteCount = chargedBytes;
          setCharge(0);
          credentialHash = hash;
          setCharge(byteCount);
        }
      }
    }

    @Override
    public boolean isAuthenticated() {
      return pool == authenticatedPool;
    }

    @Override
    public boolean trySetAuthenticated(boolean authenticated) {
      if (!authenticated) {
        synchronized (ConnectionBudget.this) {
          finishHandshake(/* authenticated= */ false);
        }
      }
      boolean isSet =
          authenticated == isAuthenticated()
              || tryMoveTo(authenticated ? authenticatedPool : unauthenticatedPool);
      if (isSet && socketAccount != null) {
        socketAccount.onStreamCredential(authenticated);
      }
      return isSet;
    }

    private void onStreamCredential(boolean isValid) {
      if (isValid) {
        boolean unused = trySetAuthenticated(true);
        return;
      }
      synchronized (ConnectionBudget.this) {
        boolean unused = authenticatedStreamCount == 0 && trySetAuthenticated(false);
      }
    }

    private void updateStreamCount() {
      boolean counts = !closed && isAuthenticated();
      if (socketAccount != null && counts != countsAsAuthenticatedStream) {
        countsAsAuthenticatedStream = counts;
        socketAccount.authenticatedStreamCount += counts ? 1 : -1;
      }
    }

    private boolean tryMoveTo(Pool target) {
      synchronized (ConnectionBudget.this) {
        long chargeBytes = computeCharge(target, retainedBytes);
        if (closed || !tryFreeCapacity(target, chargeBytes, 0)) {
          return false;
        }
        removeFromPool();
        pool = target;
        updateStreamCount();
        poolEntryNanos = nanoClock.getAsLong();
        setCharge(chargeBytes);
        if (target == unauthenticatedPool) {
          unauthenticatedAccounts.add(this);
          if (holdsPermit) {
            unauthenticatedPermitHolders.add(this);
          }
        } else {
          finishHandshake(/* authenticated= */ true);
        }
        return true;
      }
    }

    private void finishHandshake(boolean authenticated) {
      if (socketAccount == null) {
        acceptThrottle.removeHandshake(channel, authenticated);
        updateAccepting(channel.parent());
      }
    }

    /** An unauthenticated connection also pays for its socket, which bounds their number. */
    private long computeCharge(Pool target, long totalBytes) {
      long unitCount = totalBytes / GRANULARITY_BYTES + (target == unauthenticatedPool ? 1 : 0);
      return unitCount * GRANULARITY_BYTES;
    }

    /** Evicts other accounts until this one's charge in {@code target} can grow. */
    private boolean tryFreeCapacity(Pool target, long chargeBytes, long previousChargeBytes) {
      if (chargeBytes > target.limitBytes) {
        return false;
      }
      while (target.usedBytes - previousChargeBytes + chargeBytes > target.limitBytes) {
        if (target.accountsBySize.isEmpty()) {
          return false; // Shared charges fill the pool.
        }
        Account victim =
            target == authenticatedPool
                ? chooseAuthenticatedVictim(chargeBytes, chargeBytes - previousChargeBytes)
                : chooseUnauthenticatedVictim(chargeBytes);
        if (victim == this) {
          return false;
        }
        victim.evict(
            "it holds %d bytes, and the %d bytes for connections %s a token are in use"
                .formatted(
                    victim.chargedBytes,
                    target.limitBytes,
                    target == authenticatedPool ? "with" : "without"));
      }
      return true;
    }

    /** The factors keep tokens and connections of similar size from evicting each other in turn. */
    private Account chooseAuthenticatedVictim(long chargeBytes, long addedBytes) {
      Owner own = authenticatedPool.ownersByKey.get(credentialHash);
      Owner largest = authenticatedPool.ownersByWeight.last();
      // Workers share a token, which is the largest beside many readers with a token each.
      boolean isDominant = largest.chargedBytes > authenticatedPool.accountBytes / 2;
      if (isDominant
          && largest != own
          && largest.chargedBytes > 2 * ((own == null ? 0 : own.chargedBytes) + addedBytes)) {
        return largest.accountsBySize.last();
      }
      Account victim =
          (isDominant ? largest.accountsBySize : authenticatedPool.accountsBySize).last();
      return victim.chargedBytes > 2 * chargeBytes ? victim : this;
    }

    private Account chooseUnauthenticatedVictim(long chargeBytes) {
      Account largest = unauthenticatedPool.accountsBySize.last();
      if (chargeBytes > Math.max(MAX_HANDSHAKE_BYTES, largest.chargedBytes)) {
        return this;
      }
      if (largest.chargedBytes > MAX_HANDSHAKE_BYTES) {
        return largest;
      }
      Account oldest = unauthenticatedAccounts.iterator().next();
      TreeSet<Account> sameAddress = unauthenticatedPool.ownersByWeight.last().accountsByAge;
      return sameAddress.size() > Math.max(1, MAX_ADDRESS_SHARE * unauthenticatedAccounts.size())
              && oldest.addressKey != sameAddress.first().addressKey
          ? sameAddress.first()
          : oldest;
    }

    private void setCharge(long byteCount) {
      if (chargedBytes > 0) {
        pool.removeAccount(this);
      }
      chargedBytes = byteCount;
      if (byteCount > 0) {
        pool.addAccount(this);
      }
    }

    private void removeFromPool() {
      setCharge(0);
      unauthenticatedAccounts.remove(this);
      unauthenticatedPermitHolders.remove(this);
    }

    void markPermitHolder() {
      synchronized (ConnectionBudget.this) {
        holdsPermit = true;
        if (!closed && !isAuthenticated()) {
          unauthenticatedPermitHolders.add(this);
        }
      }
    }

    boolean tryEvictOtherPermitHolder() {
      return tryEvictOldest(unauthenticatedPermitHolders);
    }

    void close() {
      synchronized (ConnectionBudget.this) {
        closed = true;
        updateStreamCount();
        removeFromPool();
        finishHandshake(/* authenticated= */ false);
      }
    }

    void evict(String reason) {
      close();
      evicted = true;
      try {
        channel
            .eventLoop()
            .execute(
                () -> {
                  ConnectionLog.logFailure(channel.remoteAddress(), reason);
                  closeIfEvicted();
                });
      } catch (RejectedExecutionException e) {
        // The loop has terminated, and has closed the channel.
      }
    }

    void closeIfEvicted() {
      if (evicted && !migrating) {
        ChannelCloser.abortChannel(channel);
      }
    }
  }
}
