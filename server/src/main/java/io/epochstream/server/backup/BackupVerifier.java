package io.epochstream.server.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.Sets;
import com.google.common.collect.Table;
import com.google.common.collect.TreeRangeSet;
import com.google.common.primitives.Ints;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.server.backup.BackupStore.Kind;
import io.epochstream.shard.state.EntryReferences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads all objects of a backup, which a cluster may be writing. A missing object shows because
 * another names it: a head names the last log object and base, each of those its predecessor, a
 * manifest its pages and record objects, a log entry its new record objects, and a split or the
 * head of a replaced shard the next shard. It remembers each base, and the other objects of only
 * one shard at a time. Every method blocks.
 */
public final class BackupVerifier {
  /** Bounds both the problems and the absences. */
  private static final int MAX_PROBLEM_COUNT = 100_000;

  private final BackupStore store;
  private final Executor executor;
  private final Set<String> problems = new LinkedHashSet<>();
  private final List<Absence> absences = new ArrayList<>();
  private final Set<Integer> logShardIds = new HashSet<>();

  /** The bases that were read. */
  private final Map<BaseId, BaseContents> bases = new HashMap<>();

  private boolean omitsProblems;
  private long objectCount;
  private long storedBytes;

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
  private record ReadResult<T>(long sizeBytes, @Nullable String problem, @Nullable T value) {}

  /** {@code references} has the last index that names each new record object. */
  private record LogContents(LogObject object, Map<ObjectId, Long> references) {}

  /** A missing object. It is a problem unless it has expired by the end of the verification. */
  private record Absence(String problem, Predicate<Retention> isNeeded) {}

  private record Retention(RetentionHorizon horizon, RecordRetention records) {}

  /** What is remembered of a manifest. A damaged one names nothing. */
  private static final class BaseContents {
    @Nullable BaseId previous;
    int pageObjectCount;
    int storedPageObjectCount;
  }

  /** {@code executor} reads objects concurrently. */
  public BackupVerifier(BackupStore store, Executor executor) {
    this.store = store;
    this.executor = executor;
  }

  public Report verifyBackup() {
    BackupCatalog catalog = new BackupCatalog(store, "", Long.MAX_VALUE, executor);
    int shardCount = 0;
    long timeMs = 0;
    try {
      ChainSelector selector = new ChainSelector(catalog);
      List<ChainSelector.Selection> selections = selector.listCompleteChains();
      problems.addAll(selector.describeStaleChains(selections));
      shardCount = selections.size();
      timeMs =
          selections.stream()
              .mapToLong(selection -> selection.chain().timeMs())
              .min()
              .orElseThrow();
    } catch (BackupException e) {
      problems.add(String.valueOf(e.getMessage()));
    }
    // An object is listed before the kinds that it names, which were therefore written earlier.
    verifyLogs(catalog);
    verifyManifests();
    verifyPages();
    for (Kind kind : List.of(Kind.RECORDS, Kind.LIMITS, Kind.PROBES, Kind.HORIZONS)) {
      readKind(kind, (path, blocks) -> null, unused -> {});
    }
    Set<Integer> headIds = new HashSet<>();
    readKind(Kind.HEADS, (path, blocks) -> Ints.tryParse(path), headIds::add);

    // The last state of the horizon explains all deletions during the reads.
    long horizonMs = store.readHorizonMs();
    List<BaseId> finalBases = store.listBases();
    RetentionHorizon horizon = new RetentionHorizon(finalBases, horizonMs);
    Retention retention = new Retention(horizon, new RecordRetention(store, horizon));
    absences.stream()
        .filter(absence -> absence.isNeeded().test(retention))
        .forEach(absence -> addProblem(absence.problem()));
    checkPages(horizon);
    checkNamedBases(catalog, finalBases, horizon);
    checkHeads(headIds, horizon);
    if (omitsProblems) {
      problems.add(
          "over %d objects are damaged, missing or have expired during the verification, and only the first were examined"
              .formatted(MAX_PROBLEM_COUNT));
    }
    return new Report(
        store.getClusterId(), shardCount, objectCount, storedBytes, timeMs, List.copyOf(problems));
  }

  /**
   * Verifies the checksums of one kind. {@code parser} runs concurrently, and gets each object's
   * path and blocks, of which a damaged object has none. {@code consumer} gets the results other
   * than null, in the order of the keys.
   */
  private <T> void readKind(
      Kind kind, BiFunction<String, List<byte[]>, @Nullable T> parser, Consumer<T> consumer) {
    ConcurrentTasks.runInOrder(
        executor,
        store.iterateKeys(store.getKey(kind, ""), ""),
        key -> readObject(kind, key, parser),
        result -> {
          Optional.ofNullable(result.problem()).ifPresent(this::addProblem);
          if (result.sizeBytes() >= 0) {
            objectCount++;
            storedBytes += result.sizeBytes();
          }
          Optional.ofNullable(result.value()).ifPresent(consumer);
        });
  }

  private <T> ReadResult<T> readObject(
      Kind kind, String key, BiFunction<String, List<byte[]>, @Nullable T> parser) {
    byte[] contents = store.objects.getObject(key);
    if (contents == null) {
      return new ReadResult<>(-1, null, null);
    }
    String path = store.getPath(kind, key);
    try {
      List<byte[]> blocks = BlockFormat.decodeObject(kind == Kind.RECORDS ? path : key, contents);
      return new ReadResult<>(contents.length, null, parser.apply(path, blocks));
    } catch (BackupException e) {
      return new ReadResult<>(contents.length, e.getMessage(), parser.apply(path, List.of()));
    }
  }

  /** Like {@link #readKind}, and passes the consecutive results of each shard to one checker. */
  private <T> void readByShard(
      Kind kind,
      BiFunction<String, List<byte[]>, @Nullable T> parser,
      Function<T, Integer> shardIdGetter,
      Function<Integer, ShardChecker<T>> checkerFactory) {
    Map<Integer, ShardChecker<T>> current = new HashMap<>();
    readKind(
        kind,
        parser,
        value -> {
          int shardId = shardIdGetter.apply(value);
          if (!current.containsKey(shardId)) {
            current.values().forEach(ShardChecker::finishShard);
            current.clear();
          }
          current.computeIfAbsent(shardId, checkerFactory).addObject(value);
        });
    current.values().forEach(ShardChecker::finishShard);
  }

  private interface ShardChecker<T> {
    void addObject(T value);

    void finishShard();
  }

  private void verifyLogs(BackupCatalog catalog) {
    readByShard(
        Kind.LOG,
        BackupVerifier::parseLog,
        contents -> contents.object().shardId(),
        shardId -> {
          logShardIds.add(shardId);
          return new LogChecker(catalog, shardId);
        });
    catalog.getHeads().stream()
        .filter(head -> !logShardIds.contains(head.shardId()))
        .forEach(head -> new LogChecker(catalog, head.shardId()).finishShard());
  }

  private static @Nullable LogContents parseLog(String path, List<byte[]> blocks) {
    LogObject object = LogObject.parsePath(path);
    if (object == null) {
      return null;
    }
    Map<ObjectId, Long> references = new HashMap<>();
    long index = object.firstIndex();
    for (byte[] entry : BackupStore.splitEntries(blocks)) {
      Set<ObjectId> ids = new HashSet<>();
      EntryReferences.collectObjects(entry, ids);
      for (ObjectId id : ids) {
        references.put(id, index);
      }
      index++;
    }
    return new LogContents(object, references);
  }

  private final class LogChecker implements ShardChecker<LogContents> {
    private final @Nullable ShardHead head;
    private final long unusedIndex;
    private final RangeSet<Long> storedIndexes = TreeRangeSet.create();

    /** The named indexes that no earlier object has. */
    private final Set<Long> namedIndexes = new TreeSet<>();

    /** One that precedes the first or the starting bases is needed only if a manifest names it. */
    private final Map<String, ObjectId> recordObjects = new TreeMap<>();

    LogChecker(BackupCatalog catalog, int shardId) {
      head = catalog.findHead(shardId);
      unusedIndex = catalog.getUnusedIndex(shardId);
    }

    @Override
    public void addObject(LogContents contents) {
      LogObject object = contents.object();
      storedIndexes.add(Range.closedOpen(object.firstIndex(), object.lastIndex() + 1));
      if (!storedIndexes.contains(object.previousIndex())) {
        namedIndexes.add(object.previousIndex());
      }
      contents
          .references()
          .forEach(
              (id, index) -> {
                if (index > unusedIndex) {
                  recordObjects.put(RecordObjects.formatName(id), id);
                }
              });
    }

    @Override
    public void finishShard() {
      Set<String> missing = store.listMissingRecords(List.copyOf(recordObjects.keySet()));
      recordObjects.forEach(
          (name, id) -> {
            if (missing.contains(name)) {
              addAbsence(
                  describeMissing(store.getKey(Kind.RECORDS, name)),
                  retention -> retention.records().isProtectedByLog(id));
            }
          });
      if (head != null) {
        checkIndexes(head);
      }
    }

    /** Ignores the objects beyond the head, whose predecessors the listing may have missed. */
    private void checkIndexes(ShardHead checked) {
      namedIndexes.add(checked.lastIndex());
      for (long index : namedIndexes) {
        if (index > 0 && index <= checked.lastIndex() && !storedIndexes.contains(index)) {
          addAbsence(
              "the log object of shard %d that ends with index %d is missing"
                  .formatted(checked.shardId(), index),
              retention -> index > retention.horizon().getExpiredIndex(checked));
        }
      }
    }
  }

  private void verifyManifests() {
    readByShard(
        Kind.BASES,
        (path, blocks) -> {
          BaseId base = BaseId.parsePath(path);
          return base == null
              ? null
              : Map.entry(
                  base,
                  blocks.isEmpty()
                      ? Optional.<BaseManifest>empty()
                      : Optional.of(store.decodeManifest(base, blocks)));
        },
        entry -> entry.getKey().shardId(),
        shardId -> new ManifestChecker());
  }

  private final class ManifestChecker
      implements ShardChecker<Map.Entry<BaseId, Optional<BaseManifest>>> {
    /** The latest base of each range that names a record object. Earlier ones expire no later. */
    private final Table<String, Range<Long>, BaseId> recordObjects = HashBasedTable.create();

    @Override
    public void addObject(Map.Entry<BaseId, Optional<BaseManifest>> entry) {
      BaseId base = entry.getKey();
      BaseContents contents = new BaseContents();
      bases.put(base, contents);
      BaseManifest manifest = entry.getValue().orElse(null);
      if (manifest != null) {
        contents.previous = manifest.previous();
        contents.pageObjectCount = manifest.objectCount();
        Range<Long> hashes = base.getHashRange();
        for (String name : manifest.references().recordObjects()) {
          recordObjects.row(name).merge(hashes, base, Comparators::max);
        }
      }
    }

    @Override
    public void finishShard() {
      for (String name :
          store.listMissingRecords(recordObjects.rowKeySet().stream().sorted().toList())) {
        List<BaseId> referrers = List.copyOf(recordObjects.row(name).values());
        addAbsence(
            describeMissing(store.getKey(Kind.RECORDS, name)),
            retention -> !referrers.stream().allMatch(retention.horizon()::isExpired));
      }
    }
  }

  private void verifyPages() {
    readKind(
        Kind.PAGES,
        (path, blocks) -> path,
        path -> {
          int separator = path.lastIndexOf('.');
          BaseContents contents =
              separator < 0 ? null : bases.get(BaseId.parsePath(path.substring(0, separator)));
          Integer index = Ints.tryParse(path.substring(separator + 1));
          if (contents != null && index != null && index < contents.pageObjectCount) {
            contents.storedPageObjectCount++;
          }
        });
  }

  private void checkPages(RetentionHorizon horizon) {
    Map<Integer, List<BaseId>> incompleteBases =
        Maps.filterValues(bases, found -> found.storedPageObjectCount < found.pageObjectCount)
            .keySet()
            .stream()
            .filter(base -> !horizon.isExpired(base))
            .sorted()
            .collect(Collectors.groupingBy(BaseId::shardId, TreeMap::new, Collectors.toList()));
    incompleteBases.forEach(
        (shardId, shardBases) -> {
          Set<String> keys = store.listPageKeys(shardId);
          for (BaseId base : shardBases) {
            IntStream.range(0, requireNonNull(bases.get(base)).pageObjectCount)
                .mapToObj(index -> store.getPagesKey(base, index))
                .filter(key -> !keys.contains(key))
                .forEach(key -> addProblem(describeMissing(key)));
          }
        });
  }

  private void checkNamedBases(
      BackupCatalog catalog, List<BaseId> finalBases, RetentionHorizon horizon) {
    Set<BaseId> missingBases =
        Stream.concat(
                catalog.getHeads().stream().map(ShardHead::base),
                Maps.filterKeys(bases, base -> !horizon.isExpired(base)).values().stream()
                    .map(contents -> contents.previous))
            .filter(base -> base != null && !bases.containsKey(base) && !horizon.isExpired(base))
            .collect(Collectors.toCollection(TreeSet::new));
    finalBases.forEach(missingBases::remove);
    missingBases.forEach(
        base -> addProblem(describeMissing(store.getKey(Kind.BASES, base.toPath()))));
  }

  private void checkHeads(Set<Integer> headIds, RetentionHorizon horizon) {
    Stream.concat(
            bases.keySet().stream().filter(base -> !horizon.isExpired(base)).map(BaseId::shardId),
            Sets.difference(logShardIds, headIds).stream()
                .filter(shardId -> store.listLog(shardId, 0).iterator().hasNext()))
        .filter(shardId -> !headIds.contains(shardId))
        .distinct()
        .sorted()
        .forEach(
            shardId -> addProblem(describeMissing(store.getKey(Kind.HEADS, shardId.toString()))));
  }

  private static String describeMissing(String key) {
    return key + " is missing";
  }

  private void addProblem(String problem) {
    if (problems.size() < MAX_PROBLEM_COUNT) {
      problems.add(problem);
    } else {
      omitsProblems = true;
    }
  }

  private void addAbsence(String problem, Predicate<Retention> isNeeded) {
    if (absences.size() < MAX_PROBLEM_COUNT) {
      absences.add(new Absence(problem, isNeeded));
    } else {
      omitsProblems = true;
    }
  }
}
