package io.epochstream.testkit.cluster;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.jar.Attributes;
import java.util.jar.JarFile;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Derives the class path of a node from the class path of this JVM. */
final class NodeClassPath {
  private static final List<String> TOOL_PACKAGES =
      List.of("io/epochstream/testkit/", "io/epochstream/bench/", "io/epochstream/tools/");

  private NodeClassPath() {}

  static String formatWithTools() {
    return joinEntries(streamEntries());
  }

  static String formatWithoutTools() {
    return joinEntries(
        streamEntries()
            .flatMap(entry -> isToolEntry(entry) ? streamManifestEntries(entry) : Stream.of(entry))
            .filter(entry -> !isToolEntry(entry)));
  }

  private static Stream<Path> streamEntries() {
    return Splitter.on(File.pathSeparator)
        .omitEmptyStrings()
        .splitToStream(System.getProperty("java.class.path"))
        .map(entry -> Path.of(entry).toAbsolutePath());
  }

  private static Stream<Path> streamManifestEntries(Path entry) {
    if (!Files.isRegularFile(entry)) {
      return Stream.empty();
    }
    try (JarFile jar = new JarFile(entry.toFile())) {
      return Optional.ofNullable(jar.getManifest())
          .map(manifest -> manifest.getMainAttributes().getValue(Attributes.Name.CLASS_PATH))
          .stream()
          .flatMap(Splitter.on(' ').omitEmptyStrings()::splitToStream)
          .map(url -> Path.of(entry.toUri().resolve(url)));
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the manifest of " + entry, e);
    }
  }

  private static boolean isToolEntry(Path entry) {
    if (!Files.isRegularFile(entry)) {
      return TOOL_PACKAGES.stream().map(entry::resolve).anyMatch(Files::exists);
    }
    try (JarFile jar = new JarFile(entry.toFile())) {
      return TOOL_PACKAGES.stream().anyMatch(name -> jar.getEntry(name) != null);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read the class path entry " + entry, e);
    }
  }

  private static String joinEntries(Stream<Path> entries) {
    return entries.map(Path::toString).collect(Collectors.joining(File.pathSeparator));
  }
}
