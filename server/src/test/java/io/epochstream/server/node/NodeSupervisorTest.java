package io.epochstream.server.node;

import static io.epochstream.server.node.DirectoryFixtures.createStream;
import static io.epochstream.server.node.DirectoryFixtures.sendRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.reflect.Reflection;
import io.epochstream.runtime.BlockingExecutor;
import io.epochstream.storage.CorruptStorageException;
import io.epochstream.storage.CorruptionMarker;
import io.epochstream.storage.Disk;
import io.epochstream.storage.DiskFile;
import io.epochstream.storage.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs one node whose writes of segment files fail while {@link #writeError} is set. */
class NodeSupervisorTest {
  private static final long LOW_FREE_BYTES = 2L << 30;
  private static final long AMPLE_FREE_BYTES = 100L << 30;

  @TempDir Path directory;

  private final CompletableFuture<Throwable> fatalFailure = new CompletableFuture<>();
  private final int port = LoopbackPorts.reserveFreePort();
  private final URI url = URI.create("http://127.0.0.1:" + port);
  private volatile long freeBytes = AMPLE_FREE_BYTES;
  private volatile String writeError = "";
  private volatile boolean failsOnClose;
  private volatile BlockingExecutor readExecutor;
  private NodeSupervisor supervisor;
  private FutureTask<Boolean> run;

  @BeforeEach
  void startNode() {
    new FoundingRequest(1, 1).writeTo(new FileDisk(directory));
    startSupervisor();
  }

  private void startSupervisor() {
    RuntimeDecorator decorator =
        new RuntimeDecorator() {
          @Override
          public Disk decorateSegmentDisk(Disk disk) {
            return injectFailures(Disk.class, disk);
          }

          @Override
          public NodeEnvironment decorateEnvironment(NodeEnvironment environment) {
            readExecutor = environment.readExecutor();
            return environment;
          }
        };
    supervisor =
        new NodeSupervisor(
            ServerOptions.parse(List.of("--data-dir=" + directory, "--port=" + port)),
            decorator,
            fatalFailure::complete);
    run =
        new FutureTask<>(
            () -> {
              supervisor.runNode(() -> {});
              return true;
            });
    new Thread(run, "supervisor").start();
    waitUntil(() -> sendRequest(url, "GET", "/readyz", "").statusCode() == 200);
  }

  @AfterEach
  void stopNode() throws Exception {
    supervisor.close();
    run.get(1, TimeUnit.MINUTES);
    LoopbackPorts.releasePort(port);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nodeWaitsForSpaceAndKeepsItsRecords(boolean failsOnClose) {
    this.failsOnClose = failsOnClose;
    Path reserve = directory.resolve(SpaceReserve.FILE_NAME);
    assertThat(reserve).doesNotExist();
    freeBytes = LOW_FREE_BYTES;
    waitUntil(() -> Files.size(reserve) == SpaceReserve.SIZE_BYTES);

    writeError = "No space left on device";
    createStream(url, "/v1/stream/before", "acknowledged");
    freeBytes = 0;

    waitUntil(() -> sendRequest(url, "GET", "/readyz", "").body().contains("the disk is full"));
    assertThat(sendRequest(url, "GET", "/healthz", "").statusCode()).isEqualTo(200);
    assertThat(reserve).doesNotExist();

    writeError = "";
    freeBytes = AMPLE_FREE_BYTES;
    waitUntil(() -> sendRequest(url, "GET", "/v1/stream/before", "").body().equals("acknowledged"));
    createStream(url, "/v1/stream/after", "record");
    assertThat(fatalFailure).isNotDone();
  }

  @Test
  void otherWriteErrorStopsTheProcess() throws Exception {
    writeError = "Input/output error";
    createStream(url, "/v1/stream/before", "acknowledged");

    assertThat(fatalFailure.get(1, TimeUnit.MINUTES)).hasRootCauseMessage(writeError);
  }

  @Test
  void rowWithoutAnotherCopyIsRepairedFromACompleteLog() throws Exception {
    createStream(url, "/v1/stream/damaged", "acknowledged");
    restartWithDamagedRecord();

    waitUntil(
        () -> sendRequest(url, "GET", "/v1/stream/damaged", "").body().equals("acknowledged"));
    assertThat(directory.resolve("quarantine")).doesNotExist();
    assertThat(fatalFailure).isNotDone();
  }

  @Test
  void firstRowAfterATrimIsRepairedFromACompleteLog() throws Exception {
    DirectoryFixtures.createTrimmedStream(url, "damaged", "acknowledged");
    restartWithDamagedRecord();

    assertThat(waitForRepairResult()).startsWith("acknowledged");
  }

  @Test
  void failedLogReplayIsRepeatedAndReportsNoLoss() throws Exception {
    createStream(url, "/v1/stream/damaged", "acknowledged");
    restartWithDamagedRecord();
    // The replay cannot create its directory, and deletes this file after its failure.
    Path blockingFile = Files.createFile(directory.resolve("salvage.tmp"));

    assertThat(waitForRepairResult()).isEqualTo("acknowledged");
    assertThat(blockingFile.toFile().isFile()).isFalse();
  }

  private void restartWithDamagedRecord() throws Exception {
    supervisor.close();
    run.get(1, TimeUnit.MINUTES);
    DirectoryFixtures.flipBit(directory.resolve("store/0000000000.chunks"), "acknowledged");
    startSupervisor();
  }

  private String waitForRepairResult() {
    return await()
        .atMost(Duration.ofMinutes(2))
        .until(
            () -> sendRequest(url, "GET", "/v1/stream/damaged", ""),
            response -> response.statusCode() != 429 && response.statusCode() != 503)
        .body();
  }

  @Test
  void damagedIndexRestartsTheNodeWithinItsProcess() {
    createStream(url, "/v1/stream/before", "acknowledged");

    readExecutor.submit(
        () -> {
          throw CorruptionMarker.recordCorruption(
              new FileDisk(directory.resolve(DataDirectory.STORE_NAME)),
              new CorruptStorageException("block checksum mismatch"));
        },
        unused -> {});

    waitUntil(() -> fatalFailure.isDone() || Files.exists(directory.resolve("quarantine")));
    assertThat(fatalFailure).isNotDone();
    waitUntil(() -> sendRequest(url, "GET", "/v1/node", "").statusCode() == 200);
    RebuildFixture.runRebuild(url, "acceptDataLoss=true");
    waitUntil(() -> sendRequest(url, "GET", "/v1/stream/before", "").body().equals("acknowledged"));
  }

  private <T> T injectFailures(Class<T> type, T delegate) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          String error = writeError;
          if (method.getName().equals("getFreeBytes")) {
            return freeBytes;
          } else if (method.getName().equals("write") && !error.isEmpty()) {
            throw new UncheckedIOException(new IOException(error));
          }
          try {
            Object result = method.invoke(delegate, arguments);
            if (method.getName().equals("close") && failsOnClose && !error.isEmpty()) {
              throw new UncheckedIOException(new IOException(error));
            }
            return result instanceof DiskFile file ? injectFailures(DiskFile.class, file) : result;
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        });
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(condition);
  }
}
