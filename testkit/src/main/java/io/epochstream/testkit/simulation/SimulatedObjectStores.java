package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.runtime.EventLoop;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.server.backup.BackupSettings;
import io.epochstream.server.backup.RecordObjects;
import io.epochstream.shard.tier.ObjectTier;
import io.epochstream.shard.tier.TierSettings;
import io.epochstream.storage.fakes.MemoryObjectStore;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.testsupport.simulation.Scheduler;
import io.epochstream.testsupport.simulation.SimulatedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The object stores of one simulation. While they are faulty, a request can fail, lose its reply,
 * or take effect after it has failed. Nodes write no backup unless {@link #enableBackup} is called.
 */
final class SimulatedObjectStores {
  private static final long HEALTHY_LATENCY_NANOS = 30_000_000;
  private static final long MAX_FAULT_NANOS = 3_000_000_000L;

  /** That of the S3 client. */
  private static final long REQUEST_TIMEOUT_NANOS = 30_000_000_000L;

  private final Scheduler scheduler;
  private final Trace trace;
  private final Map<String, MemoryObjectStore> stores = new HashMap<>();
  private @Nullable String url;
  private BackupSettings settings = BackupSettings.DEFAULTS;
  private @Nullable Duration offloadAfter;
  private List<String> previousUrls = List.of();
  private double failureProbability;
  private long maxLatencyNanos = HEALTHY_LATENCY_NANOS;
  private int faultPhase;
  private long linkBytesPerSecond = Long.MAX_VALUE;
  private long linkFreeNanos;

  /** By how much the link delays the reply of the operation that runs. */
  private long transferNanos;

  private Predicate<String> refusedKeys = key -> false;

  SimulatedObjectStores(Scheduler scheduler, Trace trace) {
    this.scheduler = scheduler;
    this.trace = trace;
  }

  /** Makes the nodes that start from now on back up to a new store, and returns its URL. */
  @CanIgnoreReturnValue
  String enableBackup(BackupSettings backupSettings) {
    settings = backupSettings;
    url = "simulated:" + stores.size();
    stores.put(url, new MemoryObjectStore());
    trace.printEvent(url + " with " + settings);
    return url;
  }

  /** Makes the nodes that start from now on use {@code backupSettings} without an object store. */
  void disableBackup(BackupSettings backupSettings) {
    settings = backupSettings;
    url = null;
  }

  /** Makes the nodes that start from now on offload the records of {@code age}. */
  void enableTiering(Duration age) {
    offloadAfter = age;
    trace.printEvent("records are offloaded after " + age);
  }

  /** Makes the nodes that start from now on read the missing record objects from {@code urls}. */
  void setPreviousUrls(List<String> urls) {
    previousUrls = urls;
  }

  boolean isTiering() {
    return offloadAfter != null;
  }

  boolean isEnabled() {
    return url != null;
  }

  /** Returns the contents at {@code storeUrl}, without faults. */
  MemoryObjectStore getStore(String storeUrl) {
    return requireNonNull(stores.get(storeUrl));
  }

  /** Sets the share of the requests that fail, and the longest delay of a request or a reply. */
  void setConditions(double probability, long latencyNanos) {
    failureProbability = probability;
    maxLatencyNanos = latencyNanos;
    trace.printEvent(
        "the object store fails %d%% of the requests, and takes %d ms"
            .formatted(Math.round(100 * probability), latencyNanos / Scheduler.MILLISECOND));
  }

  /** Makes all writes share one link. A write that times out has used it in vain. */
  void limitBandwidth(long bytesPerSecond) {
    linkBytesPerSecond = bytesPerSecond;
  }

  /** Makes the writes of the keys that match {@code condition} fail without an effect. */
  void refuseWrites(Predicate<String> condition) {
    refusedKeys = condition;
  }

  /** Changes the conditions now and at random times, until {@link #healStores}. */
  void scheduleFaults() {
    RandomGenerator random = scheduler.getRandom();
    setConditions(
        scheduler.drawElement(List.of(0.0, 0.05, 0.3, 1.0)),
        random.nextBoolean()
            ? HEALTHY_LATENCY_NANOS
            : scheduler.drawLogUniform(HEALTHY_LATENCY_NANOS, MAX_FAULT_NANOS));
    int phase = faultPhase;
    scheduler.schedule(
        random.nextLong(MAX_FAULT_NANOS),
        () -> {
          if (phase == faultPhase) {
            scheduleFaults();
          }
        });
  }

  void healStores() {
    faultPhase++;
    setConditions(0, HEALTHY_LATENCY_NANOS);
  }

  BackupEnvironment createEnvironment(SimulatedProcess process, EventLoop loop) {
    BlockingExecutor thread = process.createExecutor(loop, 1, 1000);
    BlockingExecutor executor =
        new BlockingExecutor() {
          @Override
          public <T> void submit(Callable<T> operation, Consumer<T> callback) {
            Callable<Runnable> transfer =
                () -> {
                  transferNanos = 0;
                  T result = operation.call();
                  long delayNanos = transferNanos;
                  return () ->
                      loop.schedule(delayNanos + drawLatency(), () -> callback.accept(result));
                };
            scheduler.schedule(drawLatency(), () -> thread.submit(transfer, Runnable::run));
          }
        };
    return new BackupEnvironment(
        url,
        storeUrl -> new FaultyStore(getStore(storeUrl)),
        executor,
        Runnable::run,
        settings,
        offloadAfter,
        previousUrls);
  }

  /** Returns a tier that reads the record objects of all stores, without faults. */
  ObjectTier createReadOnlyTier(BlockingExecutor executor) {
    BackupEnvironment environment =
        new BackupEnvironment(
            null,
            this::getStore,
            executor,
            Runnable::run,
            settings,
            null,
            stores.keySet().stream().sorted().toList());
    RecordObjects objects = new RecordObjects(null, environment);
    return new ObjectTier() {
      @Override
      public @Nullable TierSettings findOffloadSettings() {
        return null;
      }

      @Override
      public long getOrigin() {
        throw new IllegalStateException("a read-only tier has no origin");
      }

      @Override
      public <T> void submit(
          Supplier<T> operation, Consumer<T> callback, Consumer<RuntimeException> failureHandler) {
        environment.submit(operation, callback, failureHandler);
      }

      @Override
      public byte[] readBlock(BlockLocation location) {
        return objects.readBlock(location);
      }

      @Override
      public ObjectWriter createObject(ObjectId id) {
        throw new IllegalStateException("a read-only tier creates no object");
      }
    };
  }

  private long drawLatency() {
    return scheduler.getRandom().nextLong(maxLatencyNanos);
  }

  /** A node's client. */
  private final class FaultyStore implements ObjectStore {
    private final MemoryObjectStore store;

    FaultyStore(MemoryObjectStore store) {
      this.store = store;
    }

    @Override
    public void putObject(String key, byte[] contents) {
      if (refusedKeys.test(key)) {
        throw createFailure("a write was refused");
      }
      if (linkBytesPerSecond != Long.MAX_VALUE) {
        transferBytes(contents.length);
      }
      runWrite("PUT " + key, () -> store.putObject(key, contents));
    }

    @Override
    public void putObjectIfAbsent(String key, byte[] contents) {
      runWrite("CREATE " + key, () -> store.putObjectIfAbsent(key, contents));
    }

    @Override
    public byte @Nullable [] getObject(String key) {
      runRead();
      return store.getObject(key);
    }

    @Override
    public byte @Nullable [] getObjectRange(String key, int position, int length) {
      runRead();
      trace.countEvent("tiering: a block was read", 1);
      return store.getObjectRange(key, position, length);
    }

    @Override
    public List<String> listNextKeys(String prefix, String startAfter) {
      runRead();
      return store.listNextKeys(prefix, startAfter);
    }

    /** A failure can leave any subset of {@code keys}. */
    @Override
    public void deleteObjects(List<String> keys) {
      List<String> remaining = new ArrayList<>(keys);
      while (!remaining.isEmpty()) {
        String key = remaining.remove(scheduler.getRandom().nextInt(remaining.size()));
        runWrite("DELETE " + key, () -> store.deleteObjects(List.of(key)));
        trace.countEvent("backup: an object expired", 1);
      }
    }

    private void transferBytes(int sizeBytes) {
      long nowNanos = scheduler.getNowNanos();
      long startNanos = nowNanos + transferNanos;
      long endNanos =
          Math.max(startNanos, linkFreeNanos) + sizeBytes * 1_000_000_000L / linkBytesPerSecond;
      long timeoutNanos = startNanos + REQUEST_TIMEOUT_NANOS;
      linkFreeNanos = Math.max(linkFreeNanos, Math.min(endNanos, timeoutNanos));
      transferNanos = Math.min(endNanos, timeoutNanos) - nowNanos;
      if (endNanos > timeoutNanos) {
        throw createFailure("a write timed out");
      }
    }

    private boolean drawFailure() {
      return scheduler.getRandom().nextDouble() < failureProbability;
    }

    private void runRead() {
      if (drawFailure()) {
        throw createFailure("a read failed");
      }
    }

    private void runWrite(String description, Runnable write) {
      Runnable tracedWrite =
          () -> {
            trace.printEvent(description);
            write.run();
          };
      if (!drawFailure()) {
        tracedWrite.run();
        return;
      }
      switch (scheduler.getRandom().nextInt(3)) {
        case 0 -> {
          tracedWrite.run();
          throw createFailure("a write lost its reply");
        }
        case 1 -> {
          scheduler.schedule(scheduler.getRandom().nextLong(MAX_FAULT_NANOS), tracedWrite);
          throw createFailure("a write took effect after its timeout");
        }
        default -> throw createFailure("a write failed");
      }
    }

    private UncheckedIOException createFailure(String reason) {
      trace.countEvent("backup: " + reason, 1);
      return new UncheckedIOException(reason, new IOException(reason));
    }
  }
}
