package io.epochstream.server.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class HeapPrefaulterTest {
  private static final int ARRAY_COUNT = 1_000;

  /** Grows the heap to within the lookahead of its maximum, and counts the intact arrays. */
  public static void main(String[] arguments) throws InterruptedException {
    HeapPrefaulter.start();
    int[][] arrays = new int[ARRAY_COUNT][];
    for (int i = 0; i < arrays.length; i++) {
      arrays[i] = new int[32_000];
      Arrays.fill(arrays[i], -1);
      Thread.sleep(1);
    }
    System.out.println(
        "intact: "
            + Arrays.stream(arrays)
                .filter(array -> Arrays.stream(array).allMatch(value -> value == -1))
                .count());
  }

  @Test
  void growingHeapKeepsItsContent() throws Exception {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+UseZGC",
                "-Xms16m",
                "-Xmx176m",
                "-cp",
                System.getProperty("java.class.path"),
                HeapPrefaulterTest.class.getName())
            .redirectErrorStream(true)
            .start();

    assertThat(new String(process.getInputStream().readAllBytes(), UTF_8))
        .contains("intact: " + ARRAY_COUNT)
        .doesNotContain("Exception in thread");
    assertThat(process.waitFor()).isZero();
  }
}
