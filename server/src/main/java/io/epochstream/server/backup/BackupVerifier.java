package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.server.backup.BackupStore.Kind;
import io.epochstream.shard.state.EntryReferences;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all objects of a backup, which a cluster may be writing. A missing object shows because
 * another names it: a head names the last log object and base, each of those its predecessor, a
 * manifest its pages and record objects, a log entry its new record objects, and a split or the
 * head of a replaced shard the next shard. Every method blocks.
 */
public final class BackupVerifier {
  private static final int BATCH_KEYS = 256;

  private final BackupStore store;
  private final Executor executor;
  private final Set<String> problems = new LinkedHashSet<>();
  private final Set<String> storedKeys = new HashSet<>();
  private long storedBytes;

  /** The record objects that the log's entries name for the first time, with each entry. */
  private final Set<LoggedObject> loggedObjects = ConcurrentHashMap.newKeySet();

  private record LoggedObject(ObjectId id, int shardId, long index) {}

  /**
   * The result of a verification.
   *
   * @param shardCount the number of shards that a restore creates
   * @param timeMs the time before which a restore has all commits, or 0 if none is possible
   * @param problems empty only if the backup is complete and intact
   */
  public record Report(
      String clusterId,
      int shardCount,
      long objectCount,
      long storedBytes,
      long timeMs,
      List<String> problems) {}

  /** The size of an object, which is -1 if it was deleted meanwhile, and its damage if any. */
  private record ReadResult(String key, long sizeBytes, @Nullable String problem) {}

  /** {@code executor} reads objects concurrently. */
  public BackupVerifier(BackupStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  public Report verifyBackup() {
    BackupCatalog catalog = new BackupCatalog(store, "", Long.MAX_VALUE);
    int shardCount = 0;
    long timeMs = 0;
    try {
      ChainSelector selector = new ChainSelector(catalog);
      List<ChainSelector.Selection> selections = selector.listCompleteChains();
      problems.addAll(selector.describeStaleChains(selections));
      shardCount = selections.size();
      timeMs =
          selections.stream()
              .mapToLong(selection -> selection.chain().getTimeMs())
              .min()
              .orElseThrow();
    } catch (BackupException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
    // An object is listed before the kinds that it names, which were therefore written earlier.
    List<LogObject> log = readKind(Kind.LOG, LogObject::parsePath);
    Map<BaseId, BaseManifest> manifests = readManifests(readKind(Kind.BASES, BaseId::parsePath));
    var unusedPages = readKind(Kind.PAGES, path -> path);
    var unusedRecords = readKind(Kind.RECORDS, path -> path);
    var unusedProbes = readKind(Kind.PROBES, Ints::tryParse);
    var unusedHorizons = readKind(Kind.HORIZONS, Longs::tryParse);
    Set<Integer> headIds = new HashSet<>(readKind(Kind.HEADS, Ints::tryParse));

    // The last state of the horizon explains all deletions during the reads.
    long horizonMs = store.readHorizonMs();
    List<BaseId> bases = store.listBases();
    RetentionHorizon horizon = new RetentionHorizon(bases, horizonMs);
    Set<BaseId> namedBases = new TreeSet<>();
    manifests.forEach(
        (base, manifest) -> {
          if (!horizon.isExpired(base)) {
            Optional.ofNullable(manifest.previous()).ifPresent(namedBases::add);
            IntStream.range(0, manifest.objectCount())
                .forEach(index -> checkStored(store.getPagesKey(base, index)));
            manifest
                .references()
                .recordObjects()
                .forEach(name -> checkStored(store.getKey(Kind.RECORDS, name)));
            checkHead(headIds, base.shardId());
          }
        });
    checkLoggedObjects(catalog, new RecordRetention(store, horizon));
    ListMultimap<Integer, LogObject> logs = Multimaps.index(log, LogObject::shardId);
    for (ShardHead head : catalog.getHeads()) {
      Optional.ofNullable(head.base()).ifPresent(namedBases::add);
      checkLog(head, logs.get(head.shardId()), horizon.getExpiredIndex(head));
    }
    bases.forEach(namedBases::remove);
    namedBases.stream()
        .filter(base -> !horizon.isExpired(base))
        .forEach(base -> checkStored(store.getKey(Kind.BASES, base.toPath())));
    logs.keySet().stream()
        .filter(shardId -> !headIds.contains(shardId) && !store.listLog(shardId, 0).isEmpty())
        .forEach(shardId -> checkHead(headIds, shardId));
    return new Report(
        store.getClusterId(),
        shardCount,
        storedKeys.size(),
        storedBytes,
        timeMs,
        List.copyOf(problems));
  }

  /** Verifies the checksums of one kind, and returns the parsed names of its intact objects. */
  private <T> List<T> readKind(Kind kind, Function<String, @Nullable T> parser) {
    List<T> names = new ArrayList<>();
    for (List<String> keys :
        Lists.partition(store.objects.listKeys(store.getKey(kind, ""), ""), BATCH_KEYS)) {
      List<CompletableFuture<ReadResult>> reads =
          keys.stream()
              .map(key -> CompletableFuture.supplyAsync(() -> readObject(kind, key), executor))
              .toList();
      for (CompletableFuture<ReadResult> read : reads) {
        ReadResult result = joinRead(read);
        T name = parser.apply(store.getPath(kind, result.key()));
        if (result.problem() != null) {
          problems.add(result.problem());
        }
        if (result.sizeBytes() >= 0) {
          storedKeys.add(result.key());
          storedBytes += result.sizeBytes();
          Optional.ofNullable(name).ifPresent(names::add);
        }
      }
    }
    return names;
  }

  /** Throws the exception of {@code read} itself. */
  @CanIgnoreReturnValue
  static <T extends @Nullable Object> T joinRead(CompletableFuture<T> read) {
    try {
      return read.join();
    } catch (CompletionException e) {
      Throwables.throwIfUnchecked(requireNonNull(e.getCause()));
      throw e;
    }
  }

  private ReadResult readObject(Kind kind, String key) {
    byte[] contents = store.objects.getObject(key);
    if (contents == null) {
      return new ReadResult(key, -1, null);
    }
    try {
      List<byte[]> blocks =
          BlockFormat.decodeObject(kind == Kind.RECORDS ? store.getPath(kind, key) : key, contents);
      LogObject log = kind == Kind.LOG ? LogObject.parsePath(store.getPath(kind, key)) : null;
      if (log != null) {
        collectLoggedObjects(log, BackupStore.splitEntries(blocks));
      }
      return new ReadResult(key, contents.length, null);
    } catch (BackupException e) {
      return new ReadResult(key, contents.length, e.getMessage());
    }
  }

  private void collectLoggedObjects(LogObject log, List<byte[]> entries) {
    long index = log.firstIndex();
    for (byte[] entry : entries) {
      Set<ObjectId> ids = new HashSet<>();
      EntryReferences.collectObjects(entry, ids);
      for (ObjectId id : ids) {
        loggedObjects.add(new LoggedObject(id, log.shardId(), index));
      }
      index++;
    }
  }

  private Map<BaseId, BaseManifest> readManifests(List<BaseId> bases) {
    Map<BaseId, BaseManifest> manifests = new TreeMap<>();
    for (BaseId base : bases) {
      try {
        manifests.put(base, store.readManifest(base));
      } catch (BackupException e) {
        // Its damage is reported already, or it has just expired.
      }
    }
    return manifests;
  }

  /** Ignores the objects beyond {@code head}, whose predecessors the listing may have missed. */
  private void checkLog(ShardHead head, List<LogObject> objects, long expiredIndex) {
    RangeSet<Long> storedIndexes = TreeRangeSet.create();
    objects.forEach(
        object -> storedIndexes.add(Range.closed(object.firstIndex(), object.lastIndex())));
    LongStream.concat(
            objects.stream().mapToLong(LogObject::previousIndex), LongStream.of(head.lastIndex()))
        .filter(
            index ->
                index > expiredIndex && index <= head.lastIndex() && !storedIndexes.contains(index))
        .forEach(
            index ->
                problems.add(
                    "the log object of shard %d that ends with index %d is missing"
                        .formatted(head.shardId(), index)));
  }

  /**
   * An object that precedes the first or the starting bases is needed only if a manifest names it.
   */
  private void checkLoggedObjects(BackupCatalog catalog, RecordRetention retention) {
    for (LoggedObject object : loggedObjects) {
      String key = store.getKey(Kind.RECORDS, RecordObjects.formatName(object.id()));
      if (!storedKeys.contains(key)
          && object.index() > catalog.getUnusedIndex(object.shardId())
          && retention.isProtectedByLog(object.id())) {
        checkStored(key);
      }
    }
  }

  private void checkHead(Set<Integer> headIds, int shardId) {
    if (!headIds.contains(shardId)) {
      checkStored(store.getKey(Kind.HEADS, Integer.toString(shardId)));
    }
  }

  private void checkStored(String key) {
    if (!storedKeys.contains(key)) {
      problems.add(key + " is missing");
    }
  }
}
