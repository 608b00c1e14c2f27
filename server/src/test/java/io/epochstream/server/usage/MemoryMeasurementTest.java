package io.epochstream.server.usage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Measures known allocations in a JVM whose committed heap is mostly untouched. */
@EnabledOnOs(OS.LINUX)
class MemoryMeasurementTest {
  /** Prints the growth of the native memory and the live heap, in MiB. */
  static final class Probe {
    private static final List<Object> RETAINED = new ArrayList<>();

    private Probe() {}

    public static void main(String[] arguments) {
      long startBytes = NativeMemory.readResidentBytes();
      RETAINED.add(ByteBuffer.allocateDirect(64 << 20));
      // 100 MiB stay reachable, and 100 MiB become garbage.
      byte[][] arrays = new byte[100 << 10][];
      RETAINED.add(arrays);
      for (int i = 0; i < 2 * arrays.length; i++) {
        arrays[i % arrays.length] = new byte[1008];
      }
      System.out.println((NativeMemory.readResidentBytes() - startBytes) >> 20);
      System.out.println(JvmMemory.measureLiveHeapBytes() >> 20);
    }
  }

  @ParameterizedTest
  @CsvSource({"Shenandoah, true", "Z, true", "G1, false", "Serial, false"})
  void separatesNativeMemoryFromTheHeapWithoutAFullPause(
      String collector, boolean concurrent, @TempDir Path directory) throws IOException {
    Path log = directory.resolve("gc.log");
    Process probe =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:+Use" + collector + "GC",
                "-XX:ActiveProcessorCount=2",
                "-Xms1g",
                "-Xmx2g",
                "-Xlog:disable",
                "-Xlog:gc,safepoint:file=" + log,
                "-cp",
                System.getProperty("java.class.path"),
                Probe.class.getName())
            .redirectErrorStream(true)
            .start();
    String output = new String(probe.getInputStream().readAllBytes(), UTF_8);
    assumeFalse(output.contains("GC not supported"), output);
    assertThat(probe.onExit().join().exitValue()).as(output).isZero();

    List<Long> mebibytes =
        output.lines().filter(line -> line.matches("-?\\d+")).map(Long::valueOf).toList();
    assertThat(mebibytes.get(0)).as("native memory growth").isBetween(48L, 120L);
    if (concurrent) {
      assertThat(mebibytes.get(1)).as("live heap").isBetween(95L, 140L);
    }
    assertThat(Files.readString(log)).doesNotContain("Pause Full", "HeapInspection");
  }
}
