package io.epochstream.server.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.hash.Hashing;
import io.epochstream.controller.metadata.ClusterMap;
import io.epochstream.core.tier.BlockLocation;
import io.epochstream.core.tier.ObjectId;
import io.epochstream.server.backup.BackupStore.Kind;
import io.epochstream.shard.tier.UnreadableBlockException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The record objects of a cluster: those under its own prefix, and those that it has yet to copy
 * from the prefixes of the clusters that it was restored from. It is thread-safe.
 */
public final class RecordObjects {
  private final @Nullable BackupStore ownStore;
  private final BackupEnvironment environment;
  private final PreviousStores previousStores;
  private volatile ImmutableList<String> previousUrls;

  public RecordObjects(@Nullable BackupStore ownStore, BackupEnvironment environment) {
    this.ownStore = ownStore;
    this.environment = environment;
    previousStores = new PreviousStores(environment.storeOpener());
    previousUrls = ImmutableList.copyOf(environment.previousUrls());
  }

  /** Returns the name of {@code id}, which is the same under every prefix and sorts by hash. */
  static String formatName(ObjectId id) {
    return KeyFields.formatName(
        id.firstHash(),
        id.lastHash(),
        id.origin(),
        id.shardId(),
        id.deadlineMs(),
        id.offsetCount(),
        id.nonce());
  }

  /** Returns null unless {@link #formatName} wrote {@code name}. */
  static @Nullable ObjectId parseName(String name) {
    long[] fields = KeyFields.parseNumbers(name, 7);
    return fields == null || fields[0] > fields[1]
        ? null
        : new ObjectId(
            fields[2], (int) fields[3], fields[0], fields[1], fields[4], fields[5], fields[6]);
  }

  static long computeOrigin(String clusterId) {
    return Integer.toUnsignedLong(Hashing.crc32c().hashString(clusterId, UTF_8).asInt());
  }

  /** Takes the earlier prefixes from the node's options and from the restores in {@code map}. */
  void updatePreviousUrls(ClusterMap map) {
    Stream<String> restoredUrls =
        map.getRebuilds().stream()
            .flatMap(rebuild -> rebuild.groups().stream())
            .map(group -> group.source().backup().url());
    previousUrls =
        Stream.concat(environment.previousUrls().stream(), restoredUrls)
            .filter(url -> !url.isEmpty() && !url.equals(environment.url()))
            .distinct()
            .collect(ImmutableList.toImmutableList());
  }

  List<String> getPreviousUrls() {
    return previousUrls;
  }

  /** See {@link ObjectTier#readBlock}. */
  public byte[] readBlock(BlockLocation location) {
    String name = formatName(location.object());
    Function<BackupStore, byte @Nullable []> read =
        store ->
            store.objects.getObjectRange(
                store.getKey(Kind.RECORDS, name), location.position(), location.storedBytes());
    byte[] stored = ownStore == null ? null : read.apply(ownStore);
    if (stored == null) {
      stored = previousStores.findFirst(previousUrls, read);
    }
    if (stored == null) {
      throw new UnreadableBlockException(
          "the record object %s is missing. If the cluster had another --object-store, pass that to --previous-object-store"
              .formatted(name));
    }
    try {
      return BlockFormat.decodeBlock(name, location.position(), stored);
    } catch (BackupException e) {
      throw new UnreadableBlockException("the record object " + e.getMessage());
    }
  }

  /** Copies an object from an earlier prefix. Returns false if none has an intact copy. Blocks. */
  boolean copyObject(String name) {
    byte[] contents =
        previousStores.findFirst(
            previousUrls,
            store -> {
              byte[] found = store.objects.getObject(store.getKey(Kind.RECORDS, name));
              if (found != null) {
                var unused = BlockFormat.decodeObject(name, found);
              }
              return found;
            });
    if (contents != null) {
      requireNonNull(ownStore).objects.putObject(ownStore.getKey(Kind.RECORDS, name), contents);
    }
    return contents != null;
  }

  /** Returns the earlier prefixes that this cluster itself has written. Blocks. */
  List<BackupStore> openOwnPreviousStores() {
    List<BackupStore> stores = new ArrayList<>();
    for (String url : environment.previousUrls()) {
      try {
        BackupStore store = previousStores.openStore(url);
        if (store.getClusterId().equals(requireNonNull(ownStore).getClusterId())) {
          stores.add(store);
        }
      } catch (BackupException e) {
        // The prefix is deleted, so no node offloads to it.
      }
    }
    return stores;
  }

  void closePreviousStores() {
    previousStores.close();
  }
}
