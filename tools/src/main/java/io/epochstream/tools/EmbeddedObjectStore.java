package io.epochstream.tools;

import io.epochstream.server.backup.BackupException;
import io.epochstream.server.backup.BackupStore;
import io.epochstream.server.node.NodeIdentity;
import io.epochstream.server.node.RestoreRequest;
import io.epochstream.storage.FileDisk;
import io.epochstream.storage.object.ObjectStore;
import io.epochstream.storage.object.ObjectStoreUrl;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The default object store of {@code dev}, in its data directory. A store belongs to one cluster
 * id, which a restore changes, so {@code objects} is followed by {@code objects-2} and so on.
 *
 * @param previousUrls the earlier stores, which may have offloaded records
 */
record EmbeddedObjectStore(String url, List<String> previousUrls) {
  private static final Pattern DIRECTORY_NAME =
      Pattern.compile("objects(?:-([2-9]|[1-9]\\d{1,8}))?");

  static EmbeddedObjectStore selectIn(Path dataDirectory, int nodeCount) throws IOException {
    List<String> urls = new ArrayList<>();
    int lastNumber = 0;
    for (int number : listStoreNumbers(dataDirectory)) {
      urls.add(formatUrl(getPath(dataDirectory, number)));
      lastNumber = number;
    }
    if (urls.isEmpty() || !isUsable(urls.get(urls.size() - 1), dataDirectory, nodeCount)) {
      urls.add(formatUrl(getPath(dataDirectory, lastNumber + 1)));
    }
    return new EmbeddedObjectStore(
        urls.get(urls.size() - 1), List.copyOf(urls.subList(0, urls.size() - 1)));
  }

  List<String> listServerOptions() {
    return Stream.concat(
            Stream.of("--object-store=" + url),
            previousUrls.stream().map(previousUrl -> "--previous-object-store=" + previousUrl))
        .toList();
  }

  /** Returns the numbers in ascending order. Deleted stores leave gaps. */
  private static List<Integer> listStoreNumbers(Path dataDirectory) throws IOException {
    if (!Files.isDirectory(dataDirectory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(dataDirectory)) {
      return paths
          .filter(Files::isDirectory)
          .map(path -> DIRECTORY_NAME.matcher(path.getFileName().toString()))
          .filter(Matcher::matches)
          .map(matcher -> matcher.group(1) == null ? 1 : Integer.parseInt(matcher.group(1)))
          .sorted()
          .toList();
    }
  }

  private static Path getPath(Path dataDirectory, int number) {
    return dataDirectory.resolve(number == 1 ? "objects" : "objects-" + number);
  }

  /** Commas separate the values of {@code --previous-object-store}. */
  private static String formatUrl(Path path) {
    return path.toAbsolutePath().normalize().toUri().toString().replace(",", "%2C");
  }

  /** Returns whether the store has no owner, or the one whose id the nodes will have. */
  private static boolean isUsable(String url, Path dataDirectory, int nodeCount) {
    String ownerId;
    try (ObjectStore objects = ObjectStoreUrl.parse(url).openStore()) {
      ownerId = BackupStore.openExisting(objects).getClusterId();
    } catch (BackupException e) {
      // The first node claims the store, or reports its damage.
      return true;
    }
    List<FileDisk> disks =
        IntStream.rangeClosed(1, nodeCount)
            .mapToObj(nodeId -> dataDirectory.resolve("node-" + nodeId))
            .filter(Files::isDirectory)
            .map(FileDisk::new)
            .toList();
    return disks.stream().noneMatch(RestoreRequest::existsOn)
        && disks.stream()
            .map(NodeIdentity::readFrom)
            .anyMatch(identity -> identity != null && identity.clusterId().equals(ownerId));
  }
}
