package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Ascii;
import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.epochstream.protocol.Fields;
import io.epochstream.storage.object.ObjectStore;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one cluster's backup. Every method blocks. A damaged object, or a missing one that
 * must exist, causes a {@link BackupException}.
 *
 * <pre>
 * cluster.json                 the id of the only cluster that may write here
 * ID/heads/SHARD               a {@link ShardHead}
 * ID/log/SHARD/NAME            a {@link LogObject}
 * ID/bases/SHARD/NAME          the {@link BaseManifest} of a {@link BaseId}
 * ID/pages/SHARD/NAME.NUMBER   that base's snapshot pages
 * ID/horizons/TIME             empty; objects that only earlier states need may be deleted
 * ID/records/NAME              offloaded records; see {@link RecordObjects}
 * ID/limits/BYTES              empty; a limit on names that the cluster has since lowered
 * ID/probes/NODE               empty; see {@link SharingProbe}
 * </pre>
 */
public final class BackupStore {
  static final String OWNER_KEY = "cluster.json";

  private static final String OWNER_FORMAT = "{\"formatVersion\":1,\"clusterId\":\"%s\"}\n";
  private static final Pattern OWNER_PATTERN =
      Pattern.compile("\\{\"formatVersion\":1,\"clusterId\":\"([\\w.-]+)\"}\n");
  private static final int LOG_BLOCK_BYTES = 256 << 10;
  private static final ObjectMapper MAPPER = new ObjectMapper();

  final ObjectStore objects;
  private final String clusterId;

  /** The directories of a backup. */
  enum Kind {
    HEADS,
    LOG,
    BASES,
    PAGES,
    HORIZONS,
    RECORDS,
    LIMITS,
    PROBES
  }

  public BackupStore(ObjectStore objects, String clusterId) {
    this.objects = objects;
    this.clusterId = clusterId;
  }

  /** Opens the backup of whichever cluster owns {@code objects}. */
  public static BackupStore openExisting(ObjectStore objects) {
    String ownerId = readOwnerId(objects);
    if (ownerId == null) {
      throw new BackupException("the object store has no backup: " + OWNER_KEY + " is missing");
    }
    return new BackupStore(objects, ownerId);
  }

  private static @Nullable String readOwnerId(ObjectStore objects) {
    byte[] contents = objects.getObject(OWNER_KEY);
    if (contents == null) {
      return null;
    }
    Matcher matcher = OWNER_PATTERN.matcher(new String(contents, UTF_8));
    if (!matcher.matches()) {
      throw new BackupException(
          OWNER_KEY + " in the object store is damaged, or of a later release");
    }
    return matcher.group(1);
  }

  public String getClusterId() {
    return clusterId;
  }

  /** Makes this cluster the store's owner unless it has one, and throws if that is another. */
  void claimStore() {
    Optional<String> conflict = tryClaimStore();
    if (conflict.isPresent()) {
      throw new BackupException(conflict.get());
    }
  }

  /** Like {@link #claimStore}, but returns the description of a conflict. */
  public Optional<String> tryClaimStore() {
    String ownerId = readOwnerId(objects);
    if (ownerId == null) {
      objects.putObjectIfAbsent(OWNER_KEY, OWNER_FORMAT.formatted(clusterId).getBytes(UTF_8));
      ownerId = openExisting(objects).clusterId;
    }
    return ownerId.equals(clusterId)
        ? Optional.empty()
        : Optional.of(
            "the object store holds the backup of cluster %s, and this is cluster %s. Give --object-store a prefix that no other cluster has used; a restored cluster needs a new one too. If this one has its offloaded records, keep it, and pass it to --previous-object-store"
                .formatted(ownerId, clusterId));
  }

  String getKey(Kind kind, String path) {
    return clusterId + "/" + Ascii.toLowerCase(kind.name()) + "/" + path;
  }

  /** Returns the part of {@code key} after the directory of {@code kind}. */
  String getPath(Kind kind, String key) {
    return key.substring(getKey(kind, "").length());
  }

  String getPagesKey(BaseId base, int objectIndex) {
    return getKey(Kind.PAGES, base.toPath() + "." + objectIndex);
  }

  /** Lists the keys after {@code startAfter} lazily, one page at a time. */
  Iterable<String> iterateKeys(String prefix, String startAfter) {
    Iterable<List<String>> pages = () -> streamPages(prefix, startAfter).iterator();
    return Iterables.concat(pages);
  }

  private Stream<List<String>> streamPages(String prefix, String startAfter) {
    return Stream.iterate(
        objects.listNextKeys(prefix, startAfter),
        page -> !page.isEmpty(),
        page -> objects.listNextKeys(prefix, page.get(page.size() - 1)));
  }

  /** Omits the keys for which {@code parser} returns null. */
  private <T> List<T> listObjects(
      Kind kind, String directory, Function<String, @Nullable T> parser) {
    return Streams.stream(iterateKeys(getKey(kind, directory), ""))
        .map(key -> parser.apply(getPath(kind, key)))
        .filter(Objects::nonNull)
        .toList();
  }

  List<BaseId> listBases() {
    return listObjects(Kind.BASES, "", BaseId::parsePath);
  }

  List<BaseId> listBases(int shardId) {
    return listObjects(Kind.BASES, shardId + "/", BaseId::parsePath);
  }

  /**
   * Lazily lists the shard's objects that end after {@code afterIndex}, by ascending last index.
   */
  Iterable<LogObject> listLog(int shardId, long afterIndex) {
    String prefix = getKey(Kind.LOG, shardId + "/");
    return () ->
        Streams.stream(iterateKeys(prefix, prefix + KeyFields.formatName(afterIndex + 1)))
            .flatMap(key -> Stream.ofNullable(LogObject.parsePath(getPath(Kind.LOG, key))))
            .iterator();
  }

  Set<String> listPageKeys(int shardId) {
    return new HashSet<>(objects.listKeys(getKey(Kind.PAGES, shardId + "/"), ""));
  }

  List<Integer> listShardIds() {
    return listObjects(Kind.HEADS, "", Ints::tryParse);
  }

  Set<Integer> listProbeIds() {
    return Set.copyOf(listObjects(Kind.PROBES, "", Ints::tryParse));
  }

  void writeProbe(int nodeId) {
    var unused = writeBlocks(getKey(Kind.PROBES, Integer.toString(nodeId)), List.of());
  }

  /** Returns the highest limit on names, or 0 if the cluster has never lowered it. */
  int readHighestNameLimit() {
    return listObjects(Kind.LIMITS, "", Ints::tryParse).stream().reduce(0, Math::max);
  }

  void writeNameLimit(int maxNameBytes) {
    claimStore();
    var unused = writeBlocks(getKey(Kind.LIMITS, Integer.toString(maxNameBytes)), List.of());
  }

  /** Returns the time from which all states are retained, or 0 if nothing was ever deleted. */
  long readHorizonMs() {
    return listHorizons().stream().reduce(0L, Math::max);
  }

  private List<Long> listHorizons() {
    return listObjects(Kind.HORIZONS, "", Longs::tryParse);
  }

  /** Each horizon has its own key, so that a late write cannot lower it. */
  void raiseHorizon(long timeMs) {
    var unused = writeBlocks(getKey(Kind.HORIZONS, Long.toString(timeMs)), List.of());
    objects.deleteObjects(
        listHorizons().stream()
            .filter(earlierMs -> earlierMs < timeMs)
            .map(earlierMs -> getKey(Kind.HORIZONS, earlierMs.toString()))
            .toList());
  }

  @Nullable ShardHead findHead(int shardId) {
    String key = getKey(Kind.HEADS, Integer.toString(shardId));
    byte[] contents = objects.getObject(key);
    return contents == null
        ? null
        : decodeJson(key, BlockFormat.decodeObject(key, contents), ShardHead.class);
  }

  /** Like {@link #findHead}, but returns null for a damaged head too. */
  @Nullable ShardHead findIntactHead(int shardId) {
    try {
      return findHead(shardId);
    } catch (BackupException e) {
      // A verification reports the damage when it reads all objects.
      return null;
    }
  }

  void writeHead(ShardHead head) {
    writeJson(getKey(Kind.HEADS, Integer.toString(head.shardId())), head);
  }

  void createHeadIfAbsent(int shardId, long startHash) {
    String key = getKey(Kind.HEADS, Integer.toString(shardId));
    objects.putObjectIfAbsent(key, encodeJson(key, ShardHead.createEmpty(shardId, startHash)));
  }

  public BaseManifest readManifest(BaseId base) {
    return decodeManifest(base, readBlocks(getKey(Kind.BASES, base.toPath())));
  }

  BaseManifest decodeManifest(BaseId base, List<byte[]> blocks) {
    return decodeJson(getKey(Kind.BASES, base.toPath()), blocks, BaseManifest.class);
  }

  /** Returns nothing if the manifest is damaged or has expired. */
  Optional<BaseReferences> findReferences(BaseId base) {
    try {
      return Optional.of(readManifest(base).references());
    } catch (BackupException e) {
      return Optional.empty();
    }
  }

  /** Returns those of the record objects {@code sortedNames} that this prefix lacks. */
  Set<String> listMissingRecords(List<String> sortedNames) {
    Set<String> missing = new LinkedHashSet<>(sortedNames);
    String prefix = getKey(Kind.RECORDS, "");
    String lastKey = "";
    for (String name : sortedNames) {
      String key = prefix + name;
      while (lastKey.compareTo(key) < 0) {
        // Skips the objects of the shards between two names.
        String startAfter = Comparators.max(lastKey, key.substring(0, key.length() - 1));
        List<String> keys = objects.listNextKeys(prefix, startAfter);
        if (keys.isEmpty()) {
          return missing;
        }
        keys.forEach(listed -> missing.remove(getPath(Kind.RECORDS, listed)));
        lastKey = keys.get(keys.size() - 1);
      }
    }
    return missing;
  }

  void writeManifest(BaseId base, BaseManifest manifest) {
    writeJson(getKey(Kind.BASES, base.toPath()), manifest);
  }

  public List<byte[]> readPages(BaseId base, int objectIndex) {
    return readBlocks(getPagesKey(base, objectIndex));
  }

  /** Returns the stored size. */
  long writePages(BaseId base, int objectIndex, List<byte[]> pages) {
    return writeBlocks(getPagesKey(base, objectIndex), pages);
  }

  /** Returns what a state machine gets for each index of {@code object}. */
  public List<byte[]> readEntries(LogObject object) {
    return splitEntries(readBlocks(getKey(Kind.LOG, object.toPath())));
  }

  static List<byte[]> splitEntries(List<byte[]> blocks) {
    List<byte[]> entries = new ArrayList<>();
    for (byte[] block : blocks) {
      for (ByteBuf input = Unpooled.wrappedBuffer(block); input.isReadable(); ) {
        entries.add(Fields.readBytes(input));
      }
    }
    return entries;
  }

  /** Returns the stored size. A split follows its child's head, so that a lost child shows. */
  long writeEntries(LogObject object, List<byte[]> entries) {
    if (object.childId() != 0) {
      createHeadIfAbsent(object.childId(), object.splitHash());
    }
    List<byte[]> blocks = new ArrayList<>();
    ByteBuf block = Unpooled.buffer();
    for (int i = 0; i < entries.size(); i++) {
      Fields.writeBytes(block, entries.get(i));
      if (block.readableBytes() >= LOG_BLOCK_BYTES || i == entries.size() - 1) {
        blocks.add(ByteBufUtil.getBytes(block));
        block.clear();
      }
    }
    return writeBlocks(getKey(Kind.LOG, object.toPath()), blocks);
  }

  private List<byte[]> readBlocks(String key) {
    byte[] contents = objects.getObject(key);
    if (contents == null) {
      throw new BackupException(key + " is missing");
    }
    return BlockFormat.decodeObject(key, contents);
  }

  private long writeBlocks(String key, List<byte[]> blocks) {
    byte[] contents = BlockFormat.encodeObject(key, blocks);
    objects.putObject(key, contents);
    return contents.length;
  }

  private static <T> T decodeJson(String key, List<byte[]> blocks, Class<T> type) {
    try {
      return MAPPER.readValue(blocks.get(0), type);
    } catch (IOException e) {
      throw new BackupException("%s is invalid: %s".formatted(key, e.getMessage()));
    }
  }

  private void writeJson(String key, Object value) {
    objects.putObject(key, encodeJson(key, value));
  }

  private static byte[] encodeJson(String key, Object value) {
    try {
      return BlockFormat.encodeObject(key, List.of(MAPPER.writeValueAsBytes(value)));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("cannot encode " + value, e);
    }
  }
}
