package io.epochstream.server.node;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochstream.controller.ControllerReplica;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.controller.metadata.ClusterMapFile;
import io.epochstream.controller.metadata.ShardDescriptor;
import io.epochstream.protocol.ShardRoute;
import io.epochstream.protocol.StreamHash;
import io.epochstream.replication.GroupSalvage;
import io.epochstream.replication.Membership;
import io.epochstream.shard.ShardReplica;
import io.epochstream.shard.store.ShardDeletion;
import io.epochstream.shard.store.ShardRow;
import io.epochstream.shard.store.SnapshotPageReader;
import io.epochstream.shard.store.SnapshotPageWriter;
import io.epochstream.storage.Disk;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.KeyValueStore;
import io.epochstream.storage.StorageOwner;
import io.epochstream.storage.wal.OfflineLogWriter;
import io.epochstream.storage.wal.ScannedGroup;
import io.epochstream.storage.wal.ScannedLog;
import io.epochstream.storage.wal.SnapshotMarker;
import io.epochstream.storage.wal.WriteAheadLog;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Rebuilds the log and the store of a stopped node from the intact parts of damaged ones. It works
 * on a copy, and the damaged files stay unchanged in the node's {@link Quarantine}.
 *
 * <p>The node may have run since any earlier damage or salvage, with all its groups or only some.
 * So each group takes the stored state from which the logs reach furthest, whether that is in the
 * current files or in quarantine.
 */
public final class DirectorySalvage {
  private static final String OUTPUT_NAME = "salvage.tmp";

  /** The name of a complete output, which must replace the current files. */
  private static final String READY_NAME = "salvage.ready";

  /** The name of that output once the current files are in quarantine. */
  private static final String INSTALLING_NAME = "salvage.installing";

  /**
   * A directory with a copy of the output's log, first in the output and then in the newest
   * quarantine entry. It shows a later salvage which entries this one retained, also after the
   * installed log is damaged or truncated.
   */
  private static final String LOG_COPY_NAME = "output-log";

  private static final Comparator<Candidate> BY_QUALITY =
      Comparator.comparing((Candidate candidate) -> candidate.plan().last())
          .thenComparing(Candidate::hasState)
          .thenComparing(candidate -> candidate.listDamagedStreams().isEmpty());

  private final Request request;
  private final Consumer<String> report;
  private final NodeIdentity identity;
  private final ClusterMap map;
  private final Path outputDirectory;

  /** Newest first. */
  private final List<SalvageSource> sources = new ArrayList<>();

  private final List<GroupSalvage.NodeLogs> peerLogs = new ArrayList<>();
  private final GroupSalvage.NodeLogs localLogs = createNodeLogs();
  private final Map<Integer, GroupSalvage> groupSalvages = new TreeMap<>();
  private final Map<Integer, Candidate> selections = new TreeMap<>();

  /** The shards that the node rebuilds from their logs by repeating splits. */
  private final Set<Integer> replayedShardIds = new HashSet<>();

  /** The shards that {@link #hasMovedAway} has excluded from some source. */
  private final Set<Integer> movedShardIds = new HashSet<>();

  /** One way to rebuild a group. With {@code hasState} it keeps the state in {@code source}. */
  private record Candidate(
      int groupId, SalvageSource source, GroupSalvage.Plan plan, boolean hasState) {
    @Nullable ShardRow findRow() {
      return source.getRows().get(groupId);
    }

    List<String> listDamagedStreams() {
      return hasState ? source.listDamagedStreams(groupId) : List.of();
    }

    boolean hasStateIn(ShardRoute range) {
      ShardRow row = findRow();
      return hasState
          && row != null
          && row.route().startHash() < range.endHash()
          && range.startHash() < row.route().endHash();
    }
  }

  /**
   * An operator's parameters.
   *
   * @param peerDirectories data directories of other stopped nodes, whose logs fill the gaps
   * @param keepsDamagedShards whether a shard that has lost records stays, instead of being copied
   *     from a peer. The only copy of a shard always stays
   * @param installsResult false to only report
   */
  public record Request(
      Path dataDirectory,
      List<Path> peerDirectories,
      boolean keepsDamagedShards,
      boolean installsResult) {}

  private DirectorySalvage(Request request, DataDirectory directory, Consumer<String> report) {
    this.request = request;
    this.report = report;
    identity = directory.readIdentity();
    map = ClusterMapFile.readMap(directory.getDisk());
    outputDirectory = request.dataDirectory().resolve(OUTPUT_NAME);
  }

  /** Salvages the current files and those in quarantine. Blocks. */
  public static void salvageDirectory(Request request, Consumer<String> report) throws IOException {
    Path path = request.dataDirectory();
    try (DataDirectory directory = DataDirectory.openExisting("--data-dir", path)) {
      DirectorySalvage salvage = new DirectorySalvage(request, directory, report);
      deleteDirectory(salvage.outputDirectory);
      try {
        salvage.writeOutput();
        if (request.installsResult()) {
          salvage.copyOutputLog();
          NodeIdentity.upgradeFile(directory.getDisk());
          renameDirectory(salvage.outputDirectory, READY_NAME);
          completeInstallation(path);
        }
      } finally {
        deleteDirectory(salvage.outputDirectory);
      }
    }
  }

  /**
   * Installs the output of a salvage in the locked {@code dataDirectory}, if there is any. Each
   * step can be repeated after a crash. Blocks.
   */
  static void completeInstallation(Path dataDirectory) throws IOException {
    Path readyOutput = dataDirectory.resolve(READY_NAME);
    if (Files.exists(readyOutput)) {
      Quarantine quarantine = new Quarantine(dataDirectory);
      List<Path> damagedEntries = quarantine.listEntries(Quarantine.Kind.DAMAGED);
      for (Path entry : damagedEntries) {
        // addLog reads from the format version which release has salvaged the entry.
        NodeIdentity.upgradeFile(new FileDisk(entry));
        quarantine.markSalvaged(entry);
      }
      quarantine.addEntry(
          damagedEntries.isEmpty() ? Quarantine.Kind.SALVAGED : Quarantine.Kind.REPLACED,
          "replaced by 'cluster salvage'");
      renameDirectory(readyOutput, INSTALLING_NAME);
    }
    Path output = dataDirectory.resolve(INSTALLING_NAME);
    if (Files.exists(output)) {
      List<Path> entries = new Quarantine(dataDirectory).listNewestFirst();
      if (!entries.isEmpty() && Files.exists(output.resolve(LOG_COPY_NAME))) {
        DataDirectory.moveLog(output.resolve(LOG_COPY_NAME), entries.get(0).resolve(LOG_COPY_NAME));
      }
      DataDirectory.moveLogAndStore(output, dataDirectory);
      Disk disk = new FileDisk(dataDirectory);
      LostLogFile.deleteFrom(disk);
      updatePreviousStamp(disk);
      deleteDirectory(output);
      disk.syncDirectory();
    }
  }

  /**
   * Records that all files have the current stamp, which a relocation keeps as the previous one.
   * {@code previousStamp} stays non-null, by which a repeated relocation detects that the node has
   * not started.
   */
  private static void updatePreviousStamp(Disk disk) {
    NodeIdentity identity = NodeIdentity.readFrom(disk);
    if (identity == null || identity.previousStamp() == null) {
      return;
    }
    StorageOwner owner = identity.toStorageOwner();
    ClusterMapFile.Contents mapFile = ClusterMapFile.Contents.readFrom(disk);
    if (mapFile != null
        && mapFile.clusterId().isEmpty()
        && owner.acceptsStamp(StorageOwner.NO_STAMP)) {
      identity.createMapFile(mapFile.records()).writeTo(disk);
    }
    identity.withPreviousStamp(owner.stamp()).writeTo(disk);
  }

  private void writeOutput() throws IOException {
    SalvageSource base;
    try (Closer resources = Closer.create()) {
      openSources(resources);
      openPeerLogs(resources);
      sources.forEach(this::selectCandidates);
      List<ShardRoute> replayedRanges = selectReplays();
      base = Collections.max(sources, Comparator.comparingLong(this::countSelectedStates));
      mergeStores(base, replayedRanges);
      OfflineLogWriter output =
          resources.register(
              new OfflineLogWriter(new FileDisk(outputDirectory), identity.toStorageOwner()));
      for (Candidate selection : selections.values()) {
        getGroupSalvage(selection.groupId())
            .writeGroup(
                selection.plan(),
                output,
                base.store,
                Lists.transform(sources, source -> source.store));
      }
      base.store.flush();
      sources.stream()
          .flatMap(source -> listGroupIds(source).stream())
          .distinct()
          .sorted()
          .forEach(this::reportGroup);
    }
    new FileDisk(base.storeCopyPath).syncDirectory();
    renameDirectory(base.storeCopyPath, DataDirectory.STORE_NAME);
  }

  private void copyOutputLog() {
    Disk output = new FileDisk(outputDirectory);
    Disk copy = new FileDisk(outputDirectory.resolve(LOG_COPY_NAME));
    WriteAheadLog.listFileNames(output).forEach(name -> output.copyFile(name, copy));
    copy.syncDirectory();
  }

  private void openSources(Closer resources) throws IOException {
    for (Path directory : listSourceDirectories(request.dataDirectory())) {
      report.accept("Reading " + directory);
      SalvageSource source =
          resources.register(
              openSource(
                  directory,
                  () ->
                      new SalvageSource(
                          directory,
                          readOwner(identity, directory),
                          identity.toStorageOwner().stamp(),
                          identity.hasRelocatedStamp(),
                          outputDirectory.resolve("store-" + sources.size()),
                          report)));
      sources.add(source);
      addOutputLog(localLogs, identity, directory, resources);
      addLog(localLogs, request.dataDirectory(), directory, source.log);
      report.accept("Damaged or missing ranges in the log: " + source.log.getGapCount());
      if (source.log.getGapCount() > 0) {
        report.accept(
            "They may have held acknowledged writes beyond the indexes below, which are lost unless a peer has them");
      }
    }
  }

  private void openPeerLogs(Closer resources) throws IOException {
    for (Path peerDirectory : request.peerDirectories()) {
      DataDirectory peer = DataDirectory.openExisting("--peer-dir", peerDirectory);
      resources.register(peer::close);
      NodeIdentity peerIdentity = peer.readIdentity();
      checkArgument(
          peerIdentity.clusterId().equals(identity.clusterId()),
          "--peer-dir %s belongs to another cluster",
          peerDirectory);
      GroupSalvage.NodeLogs logs = createNodeLogs();
      peerLogs.add(logs);
      for (Path directory : listSourceDirectories(peerDirectory)) {
        addOutputLog(logs, peerIdentity, directory, resources);
        addLog(
            logs,
            peerDirectory,
            directory,
            resources.register(openSource(directory, () -> scanLog(peerIdentity, directory))));
      }
    }
  }

  private interface SourceOpener<T> {
    T openSource() throws IOException;
  }

  /** Replaces the error of an unknown stamp, whose advice would discard the current files. */
  private static <T> T openSource(Path directory, SourceOpener<T> opener) throws IOException {
    try {
      return opener.openSource();
    } catch (StorageOwner.ForeignStampException e) {
      if (NodeIdentity.readFrom(new FileDisk(directory)) != null) {
        throw e;
      }
      var failure =
          new IllegalStateException(
              directory
                  + " has no valid node.json, and its files are from before a relocation or from another node. Move it out of the data directory, and repeat the salvage without it");
      failure.addSuppressed(e);
      throw failure;
    }
  }

  private static GroupSalvage.NodeLogs createNodeLogs() {
    return new GroupSalvage.NodeLogs(new ArrayList<>(), new ArrayList<>(), new HashSet<>());
  }

  /**
   * Adds the log that a salvage wrote when it replaced {@code sourceDirectory}, if its copy is
   * intact. A gap in the copy would count as a possible continuation of the older logs.
   */
  private static void addOutputLog(
      GroupSalvage.NodeLogs logs, NodeIdentity identity, Path sourceDirectory, Closer resources)
      throws IOException {
    Path copyDirectory = sourceDirectory.resolve(LOG_COPY_NAME);
    if (!Files.isDirectory(copyDirectory)) {
      return;
    }
    StorageOwner owner = readOwner(identity, sourceDirectory);
    ScannedLog log =
        resources.register(
            openSource(sourceDirectory, () -> new ScannedLog(new FileDisk(copyDirectory), owner)));
    if (log.getGapCount() == 0) {
      logs.replacedLogs().add(log);
    }
  }

  private static void addLog(
      GroupSalvage.NodeLogs logs, Path dataDirectory, Path sourceDirectory, ScannedLog log) {
    if (!isReplaced(dataDirectory, sourceDirectory)) {
      logs.currentLogs().add(log);
      return;
    }
    logs.replacedLogs().add(log);
    // Release 0.2.0 discarded a whole segment if its header was damaged.
    if (log.hasRecoveredHeader()
        && NodeIdentity.mayPredateRelease030(new FileDisk(sourceDirectory))) {
      logs.partiallyReadLogs().add(log);
    }
  }

  /** Returns whether a salvage of {@code dataDirectory} has replaced {@code sourceDirectory}. */
  private static boolean isReplaced(Path dataDirectory, Path sourceDirectory) {
    return !sourceDirectory.equals(dataDirectory)
        && !new Quarantine(dataDirectory)
            .listEntries(Quarantine.Kind.DAMAGED)
            .contains(sourceDirectory);
  }

  private static List<Path> listSourceDirectories(Path dataDirectory) {
    return Stream.concat(
            Stream.of(dataDirectory), new Quarantine(dataDirectory).listNewestFirst().stream())
        .toList();
  }

  private static Set<Integer> listGroupIds(SalvageSource source) {
    Set<Integer> groupIds = new TreeSet<>(source.log.getGroupIds());
    groupIds.addAll(source.getRows().keySet());
    if (source.getAppliedIndex(ClusterMap.CONTROLLER_GROUP_ID) > 0) {
      groupIds.add(ClusterMap.CONTROLLER_GROUP_ID);
    }
    return groupIds;
  }

  /** Visits a parent before its children, whose ranges it may cover in another source. */
  private void selectCandidates(SalvageSource source) {
    for (int groupId : listGroupIds(source)) {
      boolean keepsState = isAlwaysRetained(source, groupId) || request.keepsDamagedShards();
      Candidate candidate =
          createCandidate(groupId, source, keepsState ? source.getAppliedIndex(groupId) : 0);
      if (candidate != null && mayStartInDiscardedHistory(candidate)) {
        report.accept(
            "Shard %d has another history in %s, or no later log confirms it, so its state at index %d is ignored"
                .formatted(groupId, source.directory, candidate.plan().start().index()));
        Candidate replay = createCandidate(groupId, source, 0);
        candidate = replay == null || mayStartInDiscardedHistory(replay) ? null : replay;
      }
      Candidate previous = selections.get(groupId);
      if (candidate == null || (previous != null && BY_QUALITY.compare(candidate, previous) <= 0)) {
        continue;
      }
      if (hasMovedAway(candidate)) {
        movedShardIds.add(groupId);
      } else if (previous != null && contradictsState(candidate, previous)) {
        report.accept(
            "Shard %d has another history in %s, which is ignored because the node has since continued without it"
                .formatted(groupId, source.directory));
      } else if (!overlapsSelectedState(candidate)) {
        selections.put(groupId, candidate);
      }
    }
  }

  private boolean isAlwaysRetained(SalvageSource source, int groupId) {
    return source.listDamagedStreams(groupId).isEmpty() || map.getReplicationFactor() == 1;
  }

  private boolean mayStartInDiscardedHistory(Candidate candidate) {
    return getGroupSalvage(candidate.groupId())
        .mayStartInDiscardedHistory(candidate.plan(), candidate.source().log);
  }

  /**
   * Returns whether an earlier salvage has replaced {@code candidate}, and a leader of a later term
   * has reported members without this node. The log may have lost the replica's tombstone.
   */
  private boolean hasMovedAway(Candidate candidate) {
    Path directory = candidate.source().directory;
    ShardDescriptor shard = map.findShard(candidate.groupId());
    return shard != null
        && !shard.membership().contains(identity.node().id())
        && shard.version().term() > candidate.plan().last().term()
        && isReplaced(request.dataDirectory(), directory);
  }

  /**
   * Returns whether the log of {@code older} lacks the position of the stored state of {@code
   * newer}. That state is committed, so a higher term in {@code older} is from a lost history.
   */
  private static boolean contradictsState(Candidate older, Candidate newer) {
    SnapshotMarker state = newer.plan().start();
    ScannedGroup olderLog = older.source().log.getGroup(older.groupId());
    return newer.hasState()
        && (older.plan().last().index() < state.index()
            || (olderLog.hasTerm(state.index())
                && olderLog.estimateTerm(state.index()) != state.term()));
  }

  /** Returns null if {@code source} has neither a state nor the start of a log. */
  private @Nullable Candidate createCandidate(
      int groupId, SalvageSource source, long appliedIndex) {
    GroupSalvage.Plan plan =
        getGroupSalvage(groupId).createPlan(source.log, source.store, appliedIndex);
    boolean hasStart =
        plan.last().index() > 0 || !source.log.getGroup(groupId).getMarkers().isEmpty();
    return hasStart
        ? new Candidate(groupId, source, plan, appliedIndex > 0 && plan.acceptsState())
        : null;
  }

  private boolean overlapsSelectedState(Candidate candidate) {
    ShardRow row = candidate.findRow();
    return candidate.hasState()
        && row != null
        && selections.values().stream()
            .anyMatch(
                other -> other.groupId() != candidate.groupId() && other.hasStateIn(row.route()));
  }

  /**
   * A shard that has split can only be replayed with the range that it had at index 0, and a child
   * only from its parent's split. Selects that for each founding shard whose logs allow it and that
   * lacks a state or has a descendant without one, and returns their ranges at index 0.
   */
  private List<ShardRoute> selectReplays() {
    List<ShardRoute> ranges = new ArrayList<>();
    if (selections.values().stream().allMatch(Candidate::hasState)) {
      return ranges;
    }
    for (ShardDescriptor shard : map.getShards()) {
      Map<Integer, Candidate> replays = new TreeMap<>();
      if (shard.id() != ClusterMap.CONTROLLER_GROUP_ID && shard.rangeIndex() > 0) {
        Set<Integer> childIds = addReplays(shard.id(), 0, replays);
        // The founding shards have consecutive ids in hash order, and precede all children.
        ShardDescriptor next = map.findShard(shard.id() + 1);
        boolean isLast =
            next == null || next.startHash() < shard.startHash() || childIds.contains(next.id());
        ShardRoute range =
            new ShardRoute(
                shard.id(),
                shard.startHash(),
                next == null || isLast ? StreamHash.END : next.startHash(),
                List.of());
        if (replays.keySet().stream().anyMatch(groupId -> !hasSelectedState(groupId))
            && selections.values().stream()
                .allMatch(
                    other -> !other.hasStateIn(range) || replays.containsKey(other.groupId()))) {
          selections.putAll(replays);
          replayedShardIds.addAll(replays.keySet());
          ranges.add(range);
        }
      }
    }
    return ranges;
  }

  /**
   * Adds {@code shardId} and its descendants to {@code replays}, as far as their logs are complete.
   * Returns the ids of the children that the log of {@code shardId} splits off.
   */
  private Set<Integer> addReplays(int shardId, long startIndex, Map<Integer, Candidate> replays) {
    Set<Integer> childIds = new HashSet<>();
    Candidate selection = selections.get(shardId);
    sources.stream()
        .map(source -> createCandidate(shardId, source, 0))
        .filter(Objects::nonNull)
        .filter(
            replay ->
                selection != null
                    && replay.plan().acceptsState()
                    && replay.plan().start().index() == startIndex
                    && replay.plan().last().compareTo(selection.plan().last()) >= 0
                    && replay.plan().last().index() >= getRangeIndex(shardId))
        .findFirst()
        .ifPresent(
            replay -> {
              replays.put(shardId, replay);
              getGroupSalvage(shardId)
                  .forEachDataEntry(
                      replay.plan(),
                      entry ->
                          ShardReplica.findChildShardId(entry.payload())
                              .ifPresent(
                                  childId -> {
                                    childIds.add(childId);
                                    addReplays(childId, entry.index(), replays);
                                  }));
            });
    return childIds;
  }

  private long getRangeIndex(int shardId) {
    ShardDescriptor shard = map.findShard(shardId);
    return shard == null ? 0 : shard.rangeIndex();
  }

  private boolean hasSelectedState(int groupId) {
    Candidate selection = selections.get(groupId);
    return selection != null && selection.hasState();
  }

  private long countSelectedStates(SalvageSource source) {
    return selections.values().stream()
        .filter(selection -> selection.hasState() && selection.source().equals(source))
        .count();
  }

  /** Leaves exactly the selected states in the store of {@code base}. */
  private void mergeStores(SalvageSource base, List<ShardRoute> replayedRanges) {
    for (ShardRow row : base.getRows().values()) {
      Candidate selection = selections.get(row.route().id());
      if (selection == null || !selection.hasState() || !selection.source().equals(base)) {
        boolean keepsRange =
            selections.values().stream().noneMatch(other -> other.hasStateIn(row.route()));
        new ShardDeletion(base.store, row, keepsRange).runToCompletion();
      }
    }
    for (ShardRoute range : replayedRanges) {
      new ShardDeletion(base.store, ShardRow.createInitial(range, 0), /* keepsRange= */ true)
          .runToCompletion();
    }
    for (Candidate selection : selections.values()) {
      ShardRow row = selection.findRow();
      if (selection.source().equals(base)) {
        continue;
      }
      if (selection.groupId() == ClusterMap.CONTROLLER_GROUP_ID) {
        ControllerReplica.copyState(selection.source().store, base.store);
      } else if (selection.hasState() && row != null) {
        copyShard(row, selection.source().store, base.store);
      }
    }
  }

  private static void copyShard(ShardRow row, KeyValueStore source, KeyValueStore target) {
    SnapshotPageWriter writer = new SnapshotPageWriter(target, row);
    try (SnapshotPageReader reader = new SnapshotPageReader(source, row.route())) {
      for (byte[] page = reader.readPage(); page.length > 0; page = reader.readPage()) {
        writer.writePage(page);
      }
    }
    writer.finish(row.appliedIndex());
  }

  private GroupSalvage getGroupSalvage(int groupId) {
    return groupSalvages.computeIfAbsent(groupId, this::createGroupSalvage);
  }

  private GroupSalvage createGroupSalvage(int groupId) {
    ShardDescriptor shard = map.findShard(groupId);
    return new GroupSalvage(
        groupId,
        localLogs,
        sources.stream()
            .collect(
                Collectors.toMap(
                    source -> source.log,
                    source ->
                        new GroupSalvage.StoredState(
                            source.getAppliedIndex(groupId), isAlwaysRetained(source, groupId)))),
        peerLogs,
        shard == null ? new Membership(List.of(), List.of()) : shard.membership(),
        shard == null ? 0 : shard.generation());
  }

  /** A damaged log may have lost the replica's return, so the map must then confirm the delete. */
  private boolean isDeleted(Candidate selection) {
    ShardDescriptor shard = map.findShard(selection.groupId());
    return selection.plan().isDeleted()
        && (sources.stream().allMatch(source -> source.log.getGapCount() == 0)
            || (shard != null && !shard.membership().contains(identity.node().id())));
  }

  private void reportGroup(int groupId) {
    Candidate selection = selections.get(groupId);
    if (selection == null) {
      report.accept(
          movedShardIds.contains(groupId)
              ? "Shard %d has moved to other nodes, and is left out".formatted(groupId)
              : "Shard %d has lost the start of its log, and is left out".formatted(groupId));
      return;
    }
    if (isDeleted(selection)) {
      report.accept(
          "Shard %d has moved to other nodes, and needs no state here".formatted(groupId));
      return;
    }
    for (String name : selection.listDamagedStreams()) {
      report.accept(
          "Stream %s has lost records, and reads of them fail. Trim or delete it"
              .formatted(quoteName(name)));
    }
    if (!selection.hasState()) {
      sources.stream()
          .map(source -> source.listDamagedStreams(groupId).size())
          .filter(streamCount -> streamCount > 0)
          .findFirst()
          .ifPresent(
              streamCount ->
                  report.accept(
                      "Shard %d has lost records of %d streams, so its stored state is left out"
                          .formatted(groupId, streamCount)));
    }
    long lastIndex = selection.plan().last().index();
    if (getGroupSalvage(groupId).hasOmittedSuccessor(selection.plan())) {
      report.accept(
          "Shard %d may have continued without the entries after index %d that an earlier salvage replaced, so they are left out"
              .formatted(groupId, lastIndex));
    }
    long lastSeenIndex =
        sources.subList(0, sources.indexOf(selection.source()) + 1).stream()
            .mapToLong(source -> source.log.getGroup(groupId).getLastIndex())
            .reduce(0, Math::max);
    long requiredIndex = Math.max(selection.plan().start().index(), getRangeIndex(groupId));
    boolean canStart =
        selection.hasState() || requiredIndex == 0 || replayedShardIds.contains(groupId);
    report.accept(
        (canStart
                ? "Shard %d is intact through index %d".formatted(groupId, lastIndex)
                : "Shard %d needs the state at index %d from a peer or from a split; its log ends at index %d"
                    .formatted(groupId, requiredIndex, lastIndex))
            + (sources.size() > 1 ? ", from " + selection.source().directory : "")
            + (lastSeenIndex > lastIndex
                ? "; the entries through %d are lost unless a peer has them"
                    .formatted(lastSeenIndex)
                : ""));
  }

  /** Returns a JSON string in ASCII, because the report's charset may lack other characters. */
  private static String quoteName(String name) {
    return new TextNode(name)
        .toString()
        .chars()
        .mapToObj(unit -> unit < 0x7F ? Character.toString(unit) : "\\u%04X".formatted(unit))
        .collect(Collectors.joining());
  }

  static ScannedLog scanLog(NodeIdentity identity, Path directory) {
    return new ScannedLog(new FileDisk(directory), readOwner(identity, directory));
  }

  /** Returns the owner that the files in {@code directory} had when they were put there. */
  private static StorageOwner readOwner(NodeIdentity identity, Path directory) {
    NodeIdentity earlier =
        Objects.requireNonNullElse(NodeIdentity.readFrom(new FileDisk(directory)), identity);
    return earlier.toStorageOwner();
  }

  private static void renameDirectory(Path directory, String name) throws IOException {
    Files.move(directory, directory.resolveSibling(name));
    new FileDisk(requireNonNull(directory.toAbsolutePath().getParent())).syncDirectory();
  }

  private static void deleteDirectory(Path directory) throws IOException {
    if (Files.exists(directory)) {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
