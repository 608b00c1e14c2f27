package io.epochstream.server.salvage;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.Rebuild;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.controller.network.NodeSurvey;
import io.epochstream.controller.network.NodeSurvey.Origin;
import io.epochstream.controller.network.NodeSurvey.SalvageState;
import io.epochstream.controller.network.NodeSurvey.SalvagedShard;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.group.CommitHistory;
import io.epochstream.replication.group.LogSummary;
import io.epochstream.replication.log.SalvageLogs;
import io.epochstream.replication.log.SalvagedLog;
import io.epochstream.replication.replica.GroupReplacer;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.server.backup.BackupEnvironment;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.state.ShardContext;
import io.epochstream.shard.store.RecordRows;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.StoredStream;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.Disk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.wal.LogEntry;
import io.epochstream.storage.wal.ScannedLog;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings each state that one node has of the failed shards as far as the logs of all their nodes
 * reach. Those states are the node's running replicas, copies of its quarantined stores, its {@link
 * SealedSnapshots}, the empty state before a log's first entry, and on request those in a backup.
 * Owned by the shard loop.
 */
public final class Salvage {
  private static final Logger LOG = LoggerFactory.getLogger(Salvage.class);

  private final SalvageEnvironment environment;
  private final BackupLoader backupLoader;
  private final NodeSurvey.Task task;
  private final List<ShardRoute> replicaRoutes;
  private final OperationScope scope =
      new OperationScope(e -> fail(String.valueOf(e.getMessage())));
  private final BlockingExecutor readExecutor;
  private final BlockingExecutor writeExecutor;
  private final List<ShardContext> contexts = new ArrayList<>();
  private final List<StoredShard> storedShards = new ArrayList<>();
  private final List<SalvagedShard> shards = new ArrayList<>();

  // Only one operation at a time changes these, and the loop reads them between operations.
  private final List<String> notes = new ArrayList<>();
  private final Map<SalvageFiles.Entry, ScannedLog> quarantinedLogs = new LinkedHashMap<>();
  private final List<ScannedLog> localLogs = new ArrayList<>();
  private final SalvageLogs logs = new SalvageLogs(new ArrayList<>(), new ArrayList<>());

  private final Set<NodeSurvey.BackupState> extendedBackups = new HashSet<>();
  private boolean isExtendingBackup;
  private NodeSurvey.Salvage report = NodeSurvey.Salvage.RUNNING;

  private record StoredShard(SalvagedShard shard, KeyValueStore store, ShardRoute storedRoute) {}

  private record ReplayPlan(
      ShardRow row,
      SalvagedLog.Start start,
      SalvageLogs logs,
      Function<ShardReplay.Result, Origin> origins) {}

  /** The rows of a salvaged shard, whose own row is at the start of {@code route}. */
  public record Rows(KeyValueStore store, ShardRoute route) {}

  /** {@code replicaRoutes} are those of the node's failed replicas that have a state. */
  public Salvage(
      SalvageEnvironment environment,
      BackupEnvironment backup,
      NodeSurvey.Task task,
      List<ShardRoute> replicaRoutes) {
    backupLoader = new BackupLoader(environment, backup);
    this.environment = environment;
    this.task = task;
    this.replicaRoutes = replicaRoutes;
    readExecutor = scope.wrapExecutor(environment.readExecutor());
    writeExecutor = scope.wrapExecutor(environment.writeExecutor());
  }

  public void start() {
    readLogs(
        entries ->
            Steps.forEach(
                entries,
                this::replayStore,
                () -> Steps.forEach(replicaRoutes, this::extendReplica, this::replayOtherStates)));
  }

  /** Like {@link #start}, but only replays complete logs, and so copies no store. */
  void startLogReplay() {
    readLogs(entries -> replayRoots());
  }

  private void readLogs(Consumer<List<SalvageFiles.Entry>> callback) {
    new LogDownload(environment, readExecutor, this::fail)
        .copyLogs(
            task.logNodeIds(), copies -> readExecutor.submit(() -> scanLogs(copies), callback));
  }

  private void replayOtherStates() {
    Steps.forEach(
        environment.snapshots().listRoutes().stream().filter(this::isRequested).toList(),
        this::replaySnapshot,
        this::replayRoots);
  }

  private void replayRoots() {
    Steps.forEach(listRootIds(), this::replayRoot, this::finish);
  }

  /** Returns whether this salvage is the one that the constructor's arguments would start. */
  public boolean matches(NodeSurvey.Task other, List<ShardRoute> otherRoutes) {
    return task.action() == other.action()
        && task.groups().equals(other.groups())
        && task.logNodeIds().equals(other.logNodeIds())
        && task.acceptsUnstampedSegments() == other.acceptsUnstampedSegments()
        && replicaRoutes.equals(otherRoutes);
  }

  /** Returns the progress, which includes the extension of {@code backups}, one at a time. */
  public NodeSurvey.Salvage pollReport(List<NodeSurvey.BackupState> backups) {
    if (report.state() != SalvageState.FINISHED || extendedBackups.containsAll(backups)) {
      return report;
    }
    if (!isExtendingBackup) {
      isExtendingBackup = true;
      Steps.forEach(
          backups.stream().filter(backup -> !extendedBackups.contains(backup)).toList(),
          this::extendBackup,
          () -> {
            extendedBackups.addAll(backups);
            isExtendingBackup = false;
            finish();
          });
    }
    return NodeSurvey.Salvage.RUNNING;
  }

  /**
   * Returns the rows of the source of {@code group}, or null if this salvage has not reached it.
   */
  public @Nullable Rows findRows(Rebuild.Group group) {
    return storedShards.stream()
        .filter(
            stored ->
                report.state() == SalvageState.FINISHED
                    && stored.shard().route().id() == group.source().groupId()
                    && stored.shard().log().last().equals(group.source().last())
                    && stored.shard().route().containsHash(group.startHash())
                    && stored.shard().route().containsHash(group.endHash() - 1))
        .min(
            Comparator.<StoredShard, Origin>comparing(stored -> stored.shard().origin())
                .thenComparingInt(stored -> stored.shard().countDamagedStreams()))
        .map(stored -> new Rows(stored.store(), stored.storedRoute()))
        .orElse(null);
  }

  /** Returns the states of {@code groupId} that this salvage has reached within {@code history}. */
  List<Rows> listRows(int groupId, CommitHistory history) {
    return storedShards.stream()
        .filter(
            stored ->
                stored.shard().route().id() == groupId
                    && stored.shard().origin() == Origin.DAMAGED_FILES
                    && !stored.shard().history().contradicts(history))
        .map(stored -> new Rows(stored.store(), stored.storedRoute()))
        .toList();
  }

  /** Stops, deletes the temporary files, and then runs {@code callback}. */
  public void close(Runnable callback) {
    contexts.forEach(ShardContext::close);
    scope.close(() -> backupLoader.close(() -> deleteFiles(callback)));
  }

  private void deleteFiles(Runnable callback) {
    environment
        .readExecutor()
        .submit(
            () -> {
              logs.listAll().forEach(ScannedLog::close);
              environment.files().deleteTemporaryFiles();
              return true;
            },
            unused -> callback.run());
  }

  private void finish() {
    report = new NodeSurvey.Salvage(SalvageState.FINISHED, List.copyOf(shards), List.copyOf(notes));
  }

  private void fail(String reason) {
    if (!scope.isClosed()) {
      LOG.error("The salvage has failed: {}", reason);
      report = new NodeSurvey.Salvage(SalvageState.FAILED, List.of(), List.of(reason));
    }
  }

  /** Orders {@link #logs} by precedence: the current ones, and then each node's newest first. */
  private List<SalvageFiles.Entry> scanLogs(List<LogDownload.Copy> copies) {
    List<ScannedLog> peerLogs = new ArrayList<>();
    for (LogDownload.Copy copy : copies) {
      ScannedLog log =
          scanLog("%s of node %d".formatted(copy.name(), copy.nodeId()), copy.disk(), copy.owner());
      if (log != null && copy.replaced()) {
        logs.replaced().add(log);
      } else if (log != null) {
        (copy.name().equals(LogServer.CURRENT_LOG_NAME) ? logs.current() : peerLogs).add(log);
        if (copy.nodeId() == environment.context().nodeId()) {
          localLogs.add(log);
        }
      }
    }
    for (SalvageFiles.Entry entry : environment.files().listEntries()) {
      ScannedLog log = scanLog(entry.name(), entry.logDisk(), entry.owner());
      if (log == null) {
        continue;
      }
      quarantinedLogs.put(entry, log);
      (entry.replaced() ? logs.replaced() : logs.current()).add(log);
      localLogs.add(log);
      if (log.getGapCount() > 0
          && entry.logDisk().readFile(SalvageFiles.LOG_KEPT_FILE_NAME) == null) {
        notes.add(
            "the log in %s has %d damaged or missing ranges, which may have held writes beyond the reported indexes"
                .formatted(entry.name(), log.getGapCount()));
      }
    }
    logs.current().addAll(peerLogs);
    return List.copyOf(quarantinedLogs.keySet());
  }

  private @Nullable ScannedLog scanLog(String name, Disk disk, StorageOwner owner) {
    try {
      return new ScannedLog(disk, owner);
    } catch (StorageOwner.ForeignStampException e) {
      notes.add(
          name
              + " is ignored, because another node or cluster wrote its files, or it lacks its node.json");
      return null;
    }
  }

  private void replayStore(SalvageFiles.Entry entry, Runnable callback) {
    replayRows(
        () -> openStore(entry), List.of(requireNonNull(quarantinedLogs.get(entry))), callback);
  }

  private void replaySnapshot(ShardRoute route, Runnable callback) {
    replayRows(
        () -> loadSnapshot(route),
        localLogs.stream().filter(log -> log.getGroupIds().contains(route.id())).toList(),
        callback);
  }

  private Optional<KeyValueStore> loadSnapshot(ShardRoute route) {
    KeyValueStore store = environment.files().createStore();
    try {
      environment.snapshots().loadSnapshot(route, store);
      return Optional.of(store);
    } catch (CorruptStorageException e) {
      notes.add("%s is unusable: %s".formatted(SealedSnapshots.getFileName(route), e.getMessage()));
      return Optional.empty();
    }
  }

  /** {@code ownLogs} were written beside the store. */
  private void replayRows(
      Callable<Optional<KeyValueStore>> storeOpener, List<ScannedLog> ownLogs, Runnable callback) {
    readExecutor.submit(
        storeOpener,
        store -> {
          if (store.isEmpty()) {
            callback.run();
            return;
          }
          ShardContext context = createContext(store.get());
          readExecutor.submit(
              () ->
                  ShardRow.readAll(store.get()).stream()
                      .filter(row -> row.appliedIndex() > 0 && isRequested(row.route()))
                      .map(row -> planReplay(store.get(), row, ownLogs))
                      .toList(),
              plans ->
                  Steps.forEach(
                      plans,
                      (plan, next) ->
                          replayRow(createWorkspace(context, store.get(), plan.logs()), plan, next),
                      callback));
        });
  }

  /** Blocks. A state that an earlier salvage has discarded continues only with its own log. */
  private ReplayPlan planReplay(KeyValueStore store, ShardRow row, List<ScannedLog> ownLogs) {
    int groupId = row.route().id();
    List<ScannedLog> allLogs =
        Stream.concat(ownLogs.stream(), logs.current().stream()).distinct().toList();
    SalvagedLog.Start start =
        SalvagedLog.findStoredStart(groupId, store, row.appliedIndex(), allLogs);
    if (ownLogs.isEmpty() || !logs.replaced().contains(ownLogs.get(0))) {
      SalvageLogs usableLogs =
          new SalvageLogs(
              allLogs.stream().filter(logs.current()::contains).toList(), logs.replaced());
      return new ReplayPlan(row, start, usableLogs, result -> Origin.DAMAGED_FILES);
    }
    // An earlier salvage has discarded a stored state only if that had lost records.
    boolean isRetained =
        logs.isCurrentPosition(groupId, start.getPosition())
            && RecordRows.listLostRows(store).isEmpty();
    boolean isCombinable =
        isRetained || logs.createFilter(groupId, ownLogs.get(0)).test(start.getPosition());
    if (!isRetained) {
      row.state().recordUnprovenEntries(0);
      row.writeTo(store);
    }
    return isCombinable
        ? new ReplayPlan(row, start, logs, this::getOrigin)
        : new ReplayPlan(
            row, start, new SalvageLogs(ownLogs, List.of()), result -> Origin.REPLACED_FILES);
  }

  private Origin getOrigin(ShardReplay.Result result) {
    return logs.isInCurrentTerm(result.route().id(), result.log().last())
        ? Origin.DAMAGED_FILES
        : Origin.REPLACED_FILES;
  }

  private Optional<KeyValueStore> openStore(SalvageFiles.Entry entry) {
    try {
      return Optional.of(environment.files().copyStore(entry, task.acceptsUnstampedSegments()));
    } catch (CorruptStorageException | StorageOwner.ForeignStampException e) {
      notes.add(
          "the store in %s is unusable, so only its log is read: %s"
              .formatted(entry.name(), e.getMessage()));
      return Optional.empty();
    }
  }

  private void replayRow(ShardReplay.Workspace workspace, ReplayPlan plan, Runnable callback) {
    List<ShardReplay.Result> results = new ArrayList<>();
    Consumer<List<String>> finisher =
        damagedStreams -> {
          for (ShardReplay.Result result : results) {
            addStoredShard(
                workspace, result, result.route(), plan.origins().apply(result), damagedStreams);
          }
          callback.run();
        };
    readExecutor.submit(
        () -> new SalvagedLog(plan.row().route().id(), plan.start(), plan.logs()),
        log ->
            new ShardReplay(workspace, plan.row(), log)
                .run(results::add, () -> fetchLostRows(workspace, results, finisher)));
  }

  /** Passes the streams with a row that no running replica has either to {@code callback}. */
  private void fetchLostRows(
      ShardReplay.Workspace workspace,
      List<ShardReplay.Result> results,
      Consumer<List<String>> callback) {
    readExecutor.submit(
        () -> new ArrayDeque<>(RecordRows.listLostRows(workspace.store())),
        keys ->
            Steps.forEach(
                results,
                (result, nextResult) ->
                    Steps.forEach(
                        task.logNodeIds(),
                        (nodeId, nextNode) ->
                            new LostRowFetcher(
                                    environment.context(),
                                    workspace,
                                    result,
                                    nodeId,
                                    keys,
                                    nextNode)
                                .fetchNextRow(),
                        nextResult),
                () ->
                    readExecutor.submit(() -> listOwnerNames(workspace.store(), keys), callback)));
  }

  private static List<String> listOwnerNames(KeyValueStore store, Collection<byte[]> keys) {
    return keys.stream()
        .flatMap(key -> StoredStream.findOwnerName(store, key).stream())
        .distinct()
        .toList();
  }

  /**
   * Returns the founding shards whose whole log this node has, if some failed shard lacks an
   * undamaged state here.
   */
  private List<Integer> listRootIds() {
    boolean hasAllStates =
        task.groups().stream()
            .allMatch(
                group ->
                    shards.stream()
                        .anyMatch(
                            shard ->
                                shard.route().id() == group.id()
                                    && shard.origin() != Origin.REPLACED_FILES
                                    && shard.damagedStreams().isEmpty()));
    ClusterMap map = environment.context().map();
    return hasAllStates
        ? List.of()
        : localLogs.stream()
            .flatMap(
                log ->
                    log.getGroupIds().stream().filter(groupId -> log.getGroup(groupId).hasTerm(1)))
            .filter(groupId -> isFoundingShard(map, groupId))
            .distinct()
            .toList();
  }

  /**
   * Of the groups with a first entry, one that {@code map} lacks is from a rebuild that it lacks.
   */
  private static boolean isFoundingShard(ClusterMap map, int groupId) {
    return !map.isControllerId(groupId)
        && map.findRebuiltGroup(groupId) == null
        && (map.findShard(groupId) != null
            || map.getRebuilds().stream()
                .anyMatch(rebuild -> rebuild.replacedIds().contains(groupId)));
  }

  /**
   * Returns the start hash of a founding shard, which no split changes. Its feed rows are keyed by
   * that hash. If a rebuild has replaced the shard, the first of the replacements starts there.
   */
  private long findRootStartHash(int groupId) {
    ClusterMap map = environment.context().map();
    ShardDescriptor shard = map.findShard(groupId);
    return shard != null
        ? shard.startHash()
        : map.getRebuilds().stream()
            .flatMap(rebuild -> rebuild.groups().stream())
            .filter(group -> group.source().groupId() == groupId)
            .mapToLong(Rebuild.Group::startHash)
            .min()
            .orElse(0);
  }

  /**
   * No log has a founding shard's range, so the replay has no end hash and the map narrows the
   * result.
   */
  private void replayRoot(int groupId, Runnable callback) {
    ShardRow row =
        ShardRow.createInitial(
            new ShardRoute(groupId, findRootStartHash(groupId), StreamHash.END, List.of()), 0);
    SalvagedLog.Start start =
        requireNonNullElse(
            SalvagedLog.findFirstStart(groupId, 0, logs.listAll()), SalvagedLog.Start.ORIGIN);
    readExecutor.submit(
        () -> Map.entry(environment.files().createStore(), new SalvagedLog(groupId, start, logs)),
        opened -> {
          ShardReplay.Workspace workspace =
              createWorkspace(createContext(opened.getKey()), opened.getKey(), logs);
          new ShardReplay(workspace, row, opened.getValue())
              .run(result -> addRootResult(workspace, result), callback);
        });
  }

  private void addRootResult(ShardReplay.Workspace workspace, ShardReplay.Result result) {
    for (ShardRoute group : task.groups()) {
      if (result.coveredIds().contains(findLastWrittenGroupId(group.id()))
          && result.log().last().index() > 0
          && result.route().containsHash(group.startHash())) {
        ShardRoute route =
            new ShardRoute(
                result.route().id(),
                group.startHash(),
                Math.min(group.endHash(), result.route().endHash()),
                List.of());
        addStoredShard(workspace, result, route, getOrigin(result), List.of());
      }
    }
  }

  /** A rebuilt group that has logged no entry still has the state of its source. */
  private int findLastWrittenGroupId(int groupId) {
    Rebuild.Group rebuilt = environment.context().map().findRebuiltGroup(groupId);
    return rebuilt == null || findLastSeenIndex(groupId) > Rebuild.STATE_INDEX
        ? groupId
        : findLastWrittenGroupId(rebuilt.source().groupId());
  }

  private void addStoredShard(
      ShardReplay.Workspace workspace,
      ShardReplay.Result result,
      ShardRoute route,
      Origin origin,
      List<String> damagedStreams) {
    List<String> names =
        damagedStreams.stream()
            .filter(name -> route.containsHash(StreamHash.hashName(name)))
            .toList();
    int listedCount = Math.min(names.size(), NodeSurvey.MAX_LISTED_STREAMS);
    List<String> unlistedNames = names.subList(listedCount, names.size());
    if (!unlistedNames.isEmpty()) {
      notes.add(
          "%d more streams of shard %d have lost records than the report names. The node logs them during the rebuild"
              .formatted(unlistedNames.size(), route.id()));
    }
    if (task.action() == NodeSurvey.Action.SEAL) {
      unlistedNames.forEach(name -> LOG.warn("The salvaged stream {} has lost records", name));
    }
    SalvagedShard shard =
        new SalvagedShard(
            route,
            origin,
            result.log(),
            result.history(),
            findLastSeenIndex(route.id()),
            List.copyOf(names.subList(0, listedCount)),
            unlistedNames.size());
    shards.add(shard);
    storedShards.add(new StoredShard(shard, workspace.store(), result.route()));
  }

  /** Loads {@code backup} only if a log of the same history has its last position. */
  private void extendBackup(NodeSurvey.BackupState backup, Runnable callback) {
    readExecutor.submit(
        () ->
            Optional.ofNullable(
                SalvagedLog.findBackupStart(
                    backup.route().id(), backup.source().last(), backup.history(), logs)),
        start -> {
          if (start.isEmpty()) {
            callback.run();
            return;
          }
          backupLoader.loadRows(
              backup,
              rows -> replayBackup(backup, rows, start.get(), callback),
              failure -> {
                notes.add(
                    "its logs cannot extend the backup of shard %d: %s"
                        .formatted(backup.route().id(), failure.getMessage()));
                callback.run();
              });
        });
  }

  private void replayBackup(
      NodeSurvey.BackupState backup, Rows rows, SalvagedLog.Start start, Runnable callback) {
    int groupId = backup.route().id();
    notes.add(
        "shard %d continues from index %d in the backup, with the later entries of the logs"
            .formatted(groupId, start.getPosition().index()));
    readExecutor.submit(
        () ->
            Map.entry(
                requireNonNull(ShardRow.read(rows.store(), rows.route())),
                new SalvagedLog(groupId, start, logs)),
        opened -> {
          ShardReplay.Workspace workspace =
              createWorkspace(createContext(rows.store()), rows.store(), logs);
          new ShardReplay(workspace, opened.getKey(), opened.getValue())
              .run(
                  result -> addBackupResult(workspace, backup.route(), rows.route().id(), result),
                  callback);
        });
  }

  /** The rows keep the id and the range of the base, {@code baseId}, which may precede splits. */
  private void addBackupResult(
      ShardReplay.Workspace workspace, ShardRoute backup, int baseId, ShardReplay.Result result) {
    long startHash = Math.max(backup.startHash(), result.route().startHash());
    long endHash = Math.min(backup.endHash(), result.route().endHash());
    if (startHash >= endHash) {
      return;
    }
    int groupId = result.route().id() == baseId ? backup.id() : result.route().id();
    // A child's feed is then under its parent's start hash, so the state is not an exact replica.
    LogSummary log = groupId == result.route().id() ? result.log() : result.log().withoutVoters();
    addStoredShard(
        workspace,
        new ShardReplay.Result(result.route(), log, result.history(), result.coveredIds()),
        new ShardRoute(groupId, startHash, endHash, List.of()),
        Origin.DAMAGED_FILES,
        List.of());
  }

  /** Reads the entries twice, because they replace the replica's own only if they reach further. */
  private void extendReplica(ShardRoute route, Runnable callback) {
    if (environment.context().replication().getGroupStatus(route.id()) == null) {
      callback.run();
      return;
    }
    GroupReplacer replacer = environment.context().replication().getReplacer();
    SalvagedLog.Start start = replacer.getSalvageStart(route.id());
    LogSummary current = replacer.summarizeLog(route.id());
    readExecutor.submit(
        () -> summarizeLog(new SalvagedLog(route.id(), start, logs)),
        salvaged -> {
          boolean isLater = !current.last().isAtLeast(salvaged.last());
          if (isLater && task.action() == NodeSurvey.Action.SEAL) {
            readExecutor.submit(
                () -> {
                  SalvagedLog log = new SalvagedLog(route.id(), start, logs);
                  return Map.entry(log, log.findProvenIndex());
                },
                opened ->
                    appendEntries(
                        route,
                        opened.getKey(),
                        opened.getValue(),
                        () -> {
                          addReplica(route, salvaged);
                          callback.run();
                        }));
          } else {
            addReplica(route, isLater ? salvaged : current);
            callback.run();
          }
        });
  }

  private void addReplica(ShardRoute route, LogSummary log) {
    shards.add(
        new SalvagedShard(
            route,
            Origin.REPLICA,
            log,
            CommitHistory.EMPTY,
            findLastSeenIndex(route.id()),
            List.of(),
            0));
  }

  private static LogSummary summarizeLog(SalvagedLog log) {
    while (!log.readEntries().isEmpty()) {
      // Only the end matters.
    }
    return log.summarize();
  }

  /**
   * The log of a child proves that its split has committed. The next salvage extends that child.
   */
  private void appendEntries(
      ShardRoute route, SalvagedLog log, long provenIndex, Runnable callback) {
    readExecutor.submit(
        log::readEntries,
        entries -> {
          if (entries.isEmpty()) {
            callback.run();
            return;
          }
          long commitIndex = Math.min(provenIndex, entries.get(entries.size() - 1).index());
          for (LogEntry entry : entries) {
            ShardRoute child =
                ShardReplica.findChildRoute(SalvagedLog.getStateMachinePayload(entry), route);
            if (child != null
                && SalvagedLog.findFirstStart(child.id(), entry.index(), logs.current()) != null) {
              commitIndex = Math.max(commitIndex, entry.index());
            }
          }
          GroupReplacer replacer = environment.context().replication().getReplacer();
          if (replacer.extendSealedLog(route.id(), entries, commitIndex)) {
            replacer.whenDurable(() -> appendEntries(route, log, provenIndex, callback));
          } else {
            fail("the damaged logs contradict the replica of shard " + route.id());
          }
        });
  }

  private ShardContext createContext(KeyValueStore store) {
    ShardContext context =
        new ShardContext(
            environment.context().loop(),
            store,
            writeExecutor,
            readExecutor,
            readExecutor,
            environment.replicaSettings(),
            () -> Long.MAX_VALUE);
    context.startTimer();
    contexts.add(context);
    return context;
  }

  private ShardReplay.Workspace createWorkspace(
      ShardContext context, KeyValueStore store, SalvageLogs usableLogs) {
    return new ShardReplay.Workspace(
        environment.context().loop(), context, store, writeExecutor, readExecutor, usableLogs);
  }

  private boolean isRequested(ShardRoute route) {
    return task.groups().stream()
        .anyMatch(
            group -> route.startHash() < group.endHash() && group.startHash() < route.endHash());
  }

  private long findLastSeenIndex(int groupId) {
    return logs.current().stream()
        .mapToLong(log -> log.getGroup(groupId).getLastIndex())
        .reduce(0, Math::max);
  }
}
