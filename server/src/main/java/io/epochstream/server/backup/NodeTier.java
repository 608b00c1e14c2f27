package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Range;
import io.epochstream.controller.ControlContext;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.server.backup.BackupStore.Kind;
import io.epochstream.shard.state.ShardCounters;
import io.epochstream.shard.tier.ObjectTier;
import io.epochstream.shard.tier.TierSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One node's {@link ObjectTier}. On the controller's leader it also collects and copies record
 * objects. Owned by the shard loop.
 */
public final class NodeTier implements ObjectTier {
  private static final Duration MAX_COLLECTION_INTERVAL = Duration.ofHours(1);

  private final ControlContext control;
  private final BackupEnvironment environment;
  private final RecordObjects objects;
  private final long origin;
  private final @Nullable UploadContext context;
  private final @Nullable SharingProbe probe;
  private long collectionDueNanos;
  private long copyDueNanos;
  private boolean hasCopiedAll;
  private boolean collecting;

  /** Whether all members used this prefix when the last copy began. */
  private boolean wasSharedAtCopy;

  /** {@code store} is null if the node has no object store of its own. */
  public NodeTier(
      ControlContext control,
      BackupEnvironment environment,
      @Nullable BackupStore store,
      ShardCounters counters) {
    this.control = control;
    this.environment = environment;
    objects = new RecordObjects(store, environment);
    origin = store == null ? 0 : RecordObjects.computeOrigin(store.getClusterId());
    context = store == null ? null : new UploadContext(control, environment, store, counters);
    probe =
        context == null || environment.offloadAfter() == null
            ? null
            : new SharingProbe(context, control.nodeId());
    collectionDueNanos = control.loop().nanoTime();
    copyDueNanos = collectionDueNanos;
  }

  @Override
  public @Nullable TierSettings findOffloadSettings() {
    if (probe == null || !probe.isShared()) {
      return null;
    }
    BackupSettings settings = environment.settings();
    return new TierSettings(
        requireNonNull(environment.offloadAfter()).toMillis(),
        settings.maxObjectBytes(),
        settings.getUploadWindow().toMillis(),
        settings.getErasureStep().toMillis());
  }

  @Override
  public long getOrigin() {
    return origin;
  }

  @Override
  public <T> void submit(
      Supplier<T> operation, Consumer<T> callback, Consumer<RuntimeException> failureHandler) {
    objects.updatePreviousUrls(control.map());
    environment.submit(operation, callback, failureHandler);
  }

  @Override
  public byte[] readBlock(BlockLocation location) {
    return objects.readBlock(location);
  }

  @Override
  public ObjectWriter createObject(ObjectId id) {
    BackupStore store = requireNonNull(context).store();
    String name = RecordObjects.formatName(id);
    BlockFormat.Writer writer = new BlockFormat.Writer(name);
    return new ObjectWriter() {
      @Override
      public BlockLocation addBlock(byte[] block) {
        int position = writer.getSizeBytes();
        writer.addBlock(block);
        return new BlockLocation(id, position, writer.getSizeBytes() - position, block.length);
      }

      @Override
      public void uploadObject() {
        store.objects.putObject(store.getKey(Kind.RECORDS, name), writer.finishObject());
        requireNonNull(probe).checkShared();
      }
    };
  }

  /** Returns the earlier prefixes that may have record objects of this cluster. */
  List<String> listPreviousUrls() {
    objects.updatePreviousUrls(control.map());
    return objects.getPreviousUrls();
  }

  /** Runs on the timer of the node's uploads. */
  void runTick(boolean leadsController) {
    if (probe != null) {
      probe.runTick();
    }
    if (leadsController && !collecting) {
      collectIfDue(requireNonNull(context));
    }
  }

  private void collectIfDue(UploadContext uploads) {
    long nowNanos = control.loop().nanoTime();
    BackupSettings settings = environment.settings();
    // Until every member has restarted with this prefix, some may offload to the previous one.
    boolean isShared = probe != null && probe.isShared();
    if (nowNanos - collectionDueNanos >= 0) {
      collectionDueNanos = nowNanos + settings.getCheckInterval(MAX_COLLECTION_INTERVAL).toNanos();
      hasCopiedAll = false;
      int rotation = control.loop().getRandom().nextInt();
      runCollector(
          uploads,
          collector -> {
            collector.deleteExpiredObjects(environment.shardExecutor(), rotation);
            return false;
          });
    } else if ((!hasCopiedAll || isShared != wasSharedAtCopy)
        && nowNanos - copyDueNanos >= 0
        && !listPreviousUrls().isEmpty()) {
      hasCopiedAll = false;
      wasSharedAtCopy = isShared;
      copyDueNanos = nowNanos + settings.uploadInterval().toNanos();
      runCollector(uploads, collector -> collector.copyMissingObjects(objects));
    }
  }

  /** {@code pass} returns whether the prefix has all objects. */
  private void runCollector(UploadContext uploads, Predicate<RecordCollector> pass) {
    Map<Integer, Range<Long>> shardRanges = new HashMap<>();
    control.map().getShards().stream()
        .filter(shard -> shard.startHash() < shard.endHash())
        .forEach(
            shard ->
                shardRanges.put(shard.id(), Range.closedOpen(shard.startHash(), shard.endHash())));
    collecting = true;
    uploads.submit(
        () -> pass.test(new RecordCollector(uploads.store(), shardRanges)),
        isComplete -> {
          collecting = false;
          hasCopiedAll = isComplete;
        },
        () -> {
          collecting = false;
          collectionDueNanos = uploads.recordCollectionFailure(collectionDueNanos);
        });
  }

  /** May be called on any thread, after the loop has stopped. */
  public void closeStores() {
    objects.closePreviousStores();
  }
}
