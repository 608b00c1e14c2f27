package io.epochstream.server.option;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * Path checks that throw an {@link IllegalArgumentException} with the option, its value and the
 * remedy. A null path is an option that is not set.
 */
public final class OptionPaths {
  private OptionPaths() {}

  /** Does not open {@code file}, which may be a pipe. */
  public static void checkReadableFile(String option, @Nullable Path file) {
    checkReadableFile(option, file, "correct the path");
  }

  public static void checkReadableFile(
      String option, @Nullable Path file, String missingFileRemedy) {
    if (file != null) {
      checkArgument(
          !Files.notExists(file), "%s %s does not exist; %s", option, file, missingFileRemedy);
      checkNotDirectory(option, file);
      checkArgument(
          Files.isReadable(file),
          "%s %s is not readable by user %s; correct the path or its permissions",
          option,
          file,
          System.getProperty("user.name"));
    }
  }

  /** Accepts a missing {@code file} if it and its parent directories can be created. */
  public static void checkWritableFile(String option, Path file) {
    checkNotDirectory(option, file);
    Path existingPath = findNearestExistingPath(file);
    if (!existingPath.equals(file.toAbsolutePath())) {
      checkDirectory(option, file, existingPath);
    }
    checkWritable(option, file, existingPath);
  }

  public static void checkExistingDirectory(String option, Path directory) {
    checkArgument(
        !Files.notExists(directory), "%s %s does not exist; correct the path", option, directory);
    checkDirectory(option, directory, findNearestExistingPath(directory));
  }

  /** Accepts a missing {@code directory} if it can be created. */
  public static void checkWritableDirectory(String option, @Nullable Path directory) {
    if (directory != null) {
      Path existingPath = findNearestExistingPath(directory);
      checkDirectory(option, directory, existingPath);
      checkWritable(option, directory, existingPath);
    }
  }

  private static void checkNotDirectory(String option, Path file) {
    checkArgument(!Files.isDirectory(file), "%s %s is a directory; specify a file", option, file);
  }

  private static void checkDirectory(String option, Path value, Path existingPath) {
    checkArgument(
        Files.isDirectory(existingPath),
        "%s is not a directory; specify a directory",
        formatSubject(option, value, existingPath));
  }

  private static void checkWritable(String option, Path value, Path existingPath) {
    checkArgument(
        Files.isWritable(existingPath),
        "%s is not writable by user %s; correct the path or its permissions",
        formatSubject(option, value, existingPath),
        System.getProperty("user.name"));
  }

  private static String formatSubject(String option, Path value, Path existingPath) {
    return existingPath.equals(value.toAbsolutePath())
        ? option + " " + value
        : "%s %s is under %s, which".formatted(option, value, existingPath);
  }

  /**
   * Returns the absolute form of {@code path} if it exists, or else of its nearest ancestor that
   * does.
   */
  private static Path findNearestExistingPath(Path path) {
    Path absolutePath = path.toAbsolutePath();
    Path parent = absolutePath.getParent();
    return parent == null || Files.exists(absolutePath, LinkOption.NOFOLLOW_LINKS)
        ? absolutePath
        : findNearestExistingPath(parent);
  }
}
