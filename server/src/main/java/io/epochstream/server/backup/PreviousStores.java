package io.epochstream.server.backup;

import io.epochstream.storage.object.ObjectStore;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The clients of a backup's earlier prefixes. It is thread-safe, and every method blocks. */
final class PreviousStores implements AutoCloseable {
  private final Function<String, ObjectStore> storeOpener;
  private final Map<String, ObjectStore> clients = new ConcurrentHashMap<>();
  private final Map<String, BackupStore> stores = new ConcurrentHashMap<>();
  private final Map<String, List<String>> predecessorUrls = new ConcurrentHashMap<>();

  PreviousStores(Function<String, ObjectStore> storeOpener) {
    this.storeOpener = storeOpener;
  }

  /** Returns the prefixes that the latest base of {@code store} names as its predecessors. */
  static List<String> readPredecessorUrls(BackupStore store) {
    return store.listBases().stream()
        .max(Comparator.comparingLong(BaseId::timeMs))
        .flatMap(store::findReferences)
        .map(BaseReferences::previousUrls)
        .orElse(List.of());
  }

  /** Throws a {@link BackupException} if the prefix is deleted. */
  BackupStore openStore(String url) {
    BackupStore store = stores.get(url);
    if (store == null) {
      store = BackupStore.openExisting(clients.computeIfAbsent(url, storeOpener));
      stores.put(url, store);
    }
    return store;
  }

  /**
   * Returns the first result of {@code read} other than null. It searches the predecessors of
   * {@code firstUrls} too, because a cluster may have been restored before it had copied all
   * objects.
   */
  <T> @Nullable T findFirst(List<String> firstUrls, Function<BackupStore, @Nullable T> read) {
    List<String> urls = new ArrayList<>(firstUrls);
    UncheckedIOException failure = null;
    for (int index = 0; index < urls.size(); index++) {
      try {
        BackupStore store = openStore(urls.get(index));
        T found = read.apply(store);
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

  private List<String> listPredecessorUrls(String url, BackupStore store) {
    List<String> urls = predecessorUrls.get(url);
    if (urls == null) {
      urls = readPredecessorUrls(store);
      if (!urls.isEmpty()) {
        predecessorUrls.put(url, urls);
      }
    }
    return urls;
  }

  @Override
  public void close() {
    clients.values().forEach(ObjectStore::close);
  }
}
