package io.epochstream.shard.tier;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.wire.ResponseSize;
import io.epochstream.protocol.wire.WireProtocol;
import io.epochstream.runtime.Cancellable;
import io.epochstream.runtime.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads the blocks that requests wait for, and caches them. It bounds their threads, their memory
 * and their wait, so that a slow object store delays nothing else. Owned by the shard loop.
 */
public final class BlockFetcher {
  /** The threads of the {@link ObjectTier} that reads can occupy. */
  public static final int MAX_RUNNING_FETCHES = 16;

  private static final Logger LOG = LoggerFactory.getLogger(BlockFetcher.class);
  private static final int MAX_WAITING_REQUESTS = 4096;

  /**
   * Bounds the {@code maxBytes} of waiting reads. A read occupies that much of its connection's
   * send window, which writes need too.
   */
  private static final int MAX_RESERVED_BYTES = WireProtocol.WINDOW_BYTES / 4;

  /** If no running fetch ends for this long, the object store counts as unresponsive. */
  private static final long STALL_NANOS = 1_000_000_000L;

  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final long WARNING_INTERVAL_NANOS = 60_000_000_000L;

  /** About the heap of a cache entry besides its records. */
  private static final int ENTRY_BYTES = 512;

  private final EventLoop loop;
  private final ObjectTier tier;
  private final Runnable fetchListener;

  /** Bounds the records of waiting commands, which also count against the node's memory budget. */
  private final long maxCommandBytes;

  private final Cache<BlockLocation, Block> blocks;
  private final Map<BlockLocation, Wait> waits = new HashMap<>();
  private final Set<BlockLocation> queuedFetches = new LinkedHashSet<>();
  private final Set<BlockLocation> runningFetches = new HashSet<>();
  private int waitingCount;
  private long reservedReadBytes;
  private long reservedCommandBytes;
  private long lastProgressNanos;
  private long nextWarningNanos;

  /** The requests for one block, which time out together. */
  private record Wait(List<Request> requests, Cancellable timer) {}

  private record Request(Consumer<Block> callback, Consumer<Response> refusalHandler) {}

  /** {@code fetchListener} runs for each request to the object store. */
  public BlockFetcher(EventLoop loop, ObjectTier tier, long cacheBytes, Runnable fetchListener) {
    this.fetchListener = fetchListener;
    this.loop = loop;
    this.tier = tier;
    maxCommandBytes = Math.min(cacheBytes, MAX_RESERVED_BYTES / 2);
    blocks =
        CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(cacheBytes)
            .weigher((BlockLocation location, Block block) -> ENTRY_BYTES + location.decodedBytes())
            .build();
    nextWarningNanos = loop.nanoTime();
  }

  /**
   * Passes the block to {@code callback}, or a refusal to {@code refusalHandler}, in a later task.
   */
  public void fetchBlock(
      BlockLocation location, Consumer<Block> callback, Consumer<Response> refusalHandler) {
    Block cached = blocks.getIfPresent(location);
    if (cached != null) {
      loop.execute(() -> callback.accept(cached));
    } else if (waitingCount >= MAX_WAITING_REQUESTS) {
      Response refusal = createRefusal("%d reads are waiting for it".formatted(waitingCount));
      loop.execute(() -> refusalHandler.accept(refusal));
    } else {
      waits
          .computeIfAbsent(location, this::startWait)
          .requests()
          .add(new Request(callback, refusalHandler));
      waitingCount++;
      startFetches();
    }
  }

  /** The bytes of some requests that wait for one block. */
  public final class Reservation {
    private long readBytes;
    private long commandBytes;

    /** Returns null, or the request's refusal if {@code costBytes} were not reserved. */
    public @Nullable Response reserveBytes(int costBytes, boolean isCommand) {
      long usedBytes = isCommand ? reservedCommandBytes : reservedReadBytes;
      long limitBytes = isCommand ? maxCommandBytes : MAX_RESERVED_BYTES;
      if (costBytes > 0 && usedBytes > 0 && usedBytes + costBytes > limitBytes) {
        return !runningFetches.isEmpty() && loop.nanoTime() - lastProgressNanos >= STALL_NANOS
            ? createRefusal("earlier reads are still waiting for it")
            : ResponseSize.BUFFERS_FULL;
      }
      addBytes(isCommand ? 0 : costBytes, isCommand ? costBytes : 0);
      return null;
    }

    public void releaseBytes() {
      addBytes(-readBytes, -commandBytes);
    }

    private void addBytes(long readDelta, long commandDelta) {
      readBytes += readDelta;
      reservedReadBytes += readDelta;
      commandBytes += commandDelta;
      reservedCommandBytes += commandDelta;
    }
  }

  public boolean isCached(BlockLocation location) {
    return blocks.getIfPresent(location) != null;
  }

  private Wait startWait(BlockLocation location) {
    if (!runningFetches.contains(location)) {
      queuedFetches.add(location);
    }
    return new Wait(
        new ArrayList<>(1),
        loop.schedule(
            TIMEOUT.toNanos(),
            () -> {
              queuedFetches.remove(location);
              refuseRequests(
                  location, "it has not answered within %d s".formatted(TIMEOUT.toSeconds()));
            }));
  }

  private void startFetches() {
    while (runningFetches.size() < MAX_RUNNING_FETCHES && !queuedFetches.isEmpty()) {
      BlockLocation location = queuedFetches.iterator().next();
      queuedFetches.remove(location);
      if (runningFetches.isEmpty()) {
        lastProgressNanos = loop.nanoTime();
      }
      runningFetches.add(location);
      fetchListener.run();
      tier.submit(
          () -> Block.decode(tier.readBlock(location)),
          block -> {
            finishFetch(location);
            blocks.put(location, block);
            endWait(location).forEach(request -> request.callback().accept(block));
          },
          failure -> {
            finishFetch(location);
            String reason = String.valueOf(failure.getMessage());
            logFailure(reason);
            // A client must not learn the store's address.
            refuseRequests(
                location,
                failure instanceof UnreadableBlockException
                    ? reason
                    : "a read has failed; the node's log has the cause");
          });
    }
  }

  private void finishFetch(BlockLocation location) {
    runningFetches.remove(location);
    lastProgressNanos = loop.nanoTime();
    startFetches();
  }

  private List<Request> endWait(BlockLocation location) {
    Wait wait = waits.remove(location);
    if (wait == null) {
      return List.of();
    }
    wait.timer().cancel();
    waitingCount -= wait.requests().size();
    return wait.requests();
  }

  private void refuseRequests(BlockLocation location, String reason) {
    Response refusal = createRefusal(reason);
    endWait(location).forEach(request -> request.refusalHandler().accept(refusal));
  }

  private void logFailure(String reason) {
    if (loop.nanoTime() - nextWarningNanos >= 0) {
      nextWarningNanos = loop.nanoTime() + WARNING_INTERVAL_NANOS;
      LOG.warn("Offloaded records are unavailable from the object store: {}", reason);
    }
  }

  private Response createRefusal(String reason) {
    logFailure(reason);
    return new Response.Refused(
        ErrorCode.UNAVAILABLE, Response.Refused.OBJECT_STORE_PREFIX + reason);
  }
}
