package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a main class or a source file in another JVM. */
final class JavaPrograms {
  static final String CLASS_PATH = System.getProperty("java.class.path");

  /** Temporal's test environments need the SDK of their own version. */
  static final String TESTING_SDK_CLASS_PATH =
      Stream.concat(
              Stream.of(Path.of("target", "testing-sdk").toAbsolutePath() + File.separator + "*"),
              Splitter.on(File.pathSeparator)
                  .splitToStream(CLASS_PATH)
                  .filter(entry -> !new File(entry).getName().startsWith("temporal-")))
          .collect(Collectors.joining(File.pathSeparator));

  private JavaPrograms() {}

  static void assertProgramSucceeds(Path outputDirectory, String classPath, String... arguments)
      throws IOException, InterruptedException {
    Path outputFile = outputDirectory.resolve("output.txt");
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    List<String> command = new ArrayList<>(List.of(java, "-cp", classPath));
    command.addAll(List.of(arguments));
    Process process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile())
            .start();
    try {
      boolean hasSucceeded = process.waitFor(2, TimeUnit.MINUTES) && process.exitValue() == 0;
      assertThat(hasSucceeded).as("%s", Files.readString(outputFile)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
