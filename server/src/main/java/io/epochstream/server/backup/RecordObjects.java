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
import io.epochstream.storage.object.ObjectStore;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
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
  private final Map<String, ObjectStore> previousClients = new ConcurrentHashMap<>();
  private final Map<String, BackupStore> previousStores = new ConcurrentHashMap<>();
  private final Map<String, List<String>> predecessorUrls = new ConcurrentHashMap<>();
  private volatile ImmutableList<String> previousUrls;

  public RecordObjects(@Nullable BackupStore ownStore, BackupEnvironment environment) {
    this.ownStore = ownStore;
    this.environment = environment;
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
      stored = findInPreviousStores(read);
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
        findInPreviousStores(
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
        BackupStore store = openPreviousStore(url);
        if (store.getClusterId().equals(requireNonNull(ownStore).getClusterId())) {
          stores.add(store);
        }
      } catch (BackupException e) {
        // The prefix is deleted, so no node offloads to it.
      }
    }
    return stores;
  }

  /** A cluster may have been restored before its predecessor had copied all objects. */
  private byte @Nullable [] findInPreviousStores(Function<BackupStore, byte @Nullable []> read) {
    List<String> urls = new ArrayList<>(previousUrls);
    UncheckedIOException failure = null;
    for (int index = 0; index < urls.size(); index++) {
      try {
        BackupStore store = openPreviousStore(urls.get(index));
        byte[] found = read.apply(store);
        if (found != null) {
          return found;
        }
        listPredecessorUrls(urls.get(index), store).stream()
            .filter(url -> !urls.contains(url))
            .forEach(urls::add);
      } catch (UncheckedIOException e) {
        failure = e;
      } catch (BackupException e) {
        // The prefix is deleted or damaged, and the caller reports the object as missing.
      }
    }
    if (failure != null) {
      throw failure;
    }
    return null;
  }

  private BackupStore openPreviousStore(String url) {
    BackupStore store = previousStores.get(url);
    if (store == null) {
      store =
          BackupStore.openExisting(previousClients.computeIfAbsent(url, environment.storeOpener()));
      previousStores.put(url, store);
    }
    return store;
  }

  private List<String> listPredecessorUrls(String url, BackupStore store) {
    List<String> urls = predecessorUrls.get(url);
    if (urls == null) {
      urls =
          store.listBases().stream()
              .max(Comparator.comparingLong(BaseId::timeMs))
              .map(base -> store.readManifest(base).references().previousUrls())
              .orElse(List.of());
      predecessorUrls.put(url, urls);
    }
    return urls;
  }

  void closePreviousStores() {
    previousClients.values().forEach(ObjectStore::close);
  }
}
