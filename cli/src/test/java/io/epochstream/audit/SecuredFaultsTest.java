package io.epochstream.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.LocalCluster;
import io.epochstream.testkit.cluster.LocalClusterSettings;
import io.epochstream.testkit.cluster.NodeProcess;
import io.epochstream.testkit.fault.FaultInjectingNode;
import io.epochstream.testkit.fault.FaultInjector;
import io.epochstream.testkit.fault.FaultInjector.Fault;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs {@link MixedLoad} over TLS, with tokens that expire every few seconds, while each node fails
 * in turn. It needs {@code openssl}, and takes a few minutes.
 */
@EnabledIfSystemProperty(named = "audit.large", matches = "true")
@Timeout(value = 20, unit = TimeUnit.MINUTES)
class SecuredFaultsTest {
  private static final String TOKEN_SECRET = "t".repeat(32);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(3);

  /** The command in docs/security.md, for the loopback address. */
  private static final String CERTIFICATE_COMMAND =
      "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 365"
          + " -subj /CN=epochstream -addext subjectAltName=IP:127.0.0.1"
          + " -keyout tls.key -out tls.crt";

  @Test
  void keepsEveryPromiseWithTlsAndExpiringTokens(@TempDir Path directory) throws Exception {
    Path configFile = Files.createFile(directory.resolve("server.toml"));
    try (LocalCluster cluster = startCluster(directory, configFile)) {
      FaultInjector injector = new FaultInjector(cluster);
      ClientSecurity security = new ClientSecurity(TOKEN_SECRET, enableTls(cluster, configFile));
      List<URI> urls =
          cluster.getUrls().stream()
              .map(url -> URI.create("https://" + url.getAuthority()))
              .toList();
      awaitReadyNodes(urls, security);
      try (MixedLoad load = new MixedLoad(urls, security, /* retriesReaderStart= */ true)) {
        load.awaitJavaReaders();
        load.startTimedCommits();
        for (Map.Entry<String, Callable<Fault>> entry : listMinorityFaults(injector).entrySet()) {
          System.out.println(Instant.now() + " " + entry.getKey());
          Fault fault = entry.getValue().call();
          Thread.sleep(FAULT_DURATION.toMillis());
          fault.close();
          awaitReadyNodes(urls, security);
          load.awaitProgress();
        }
        load.checkVisibility();
        System.out.println(Instant.now() + " power loss on all nodes");
        injector.cutPower(injector.getMachines(), /* erasesDisks= */ false).close();
        awaitReadyNodes(urls, security);
        load.awaitProgress();
        load.stopAndVerify();
      }
      assertThat(injector.getCrashes()).isEmpty();
    }
  }

  private static Map<String, Callable<Fault>> listMinorityFaults(FaultInjector injector) {
    List<List<String>> machines = injector.getMachines().stream().map(List::of).toList();
    Map<String, Callable<Fault>> faults = new LinkedHashMap<>();
    faults.put("pause", () -> injector.pauseMachines(machines.get(0)));
    faults.put(
        "isolation", () -> injector.partitionMachines(machines.get(1), /* dropsInbound= */ true));
    faults.put("slow disk", () -> injector.slowDisks(machines.get(2), Duration.ofMillis(700)));
    faults.put(
        "graceful restart",
        () -> {
          NodeProcess node = injector.getNodesOf(machines.get(0)).get(0);
          node.stop();
          return node::start;
        });
    faults.put("disk loss", () -> injector.cutPower(machines.get(1), /* erasesDisks= */ true));
    faults.put(
        "outbound partition",
        () -> injector.partitionMachines(machines.get(2), /* dropsInbound= */ false));
    return faults;
  }

  private static LocalCluster startCluster(Path directory, Path configFile) throws IOException {
    // The test kit parses its server options, among which it does not accept --config.
    List<String> commandPrefix =
        List.of("sh", "-c", "exec \"$@\" --config=\"$0\"", configFile.toString());
    List<String> serverOptions =
        List.of(
            "--io-threads=1",
            "--outage-log-bytes=0",
            "--checkpoint-bytes=" + (1 << 20),
            "--token-audience=" + ClientSecurity.TOKEN_AUDIENCE,
            "--token-secret-file=" + Files.writeString(directory.resolve("token"), TOKEN_SECRET),
            "--cluster-secret-file="
                + Files.writeString(directory.resolve("cluster"), "c".repeat(32)));
    return LocalCluster.start(
        LocalClusterSettings.of(directory)
            .withLauncher(FaultInjectingNode.class.getName(), machineIndex -> commandPrefix)
            .withOptions(List.of("-Xmx384m", "-XX:TieredStopAtLevel=1"), serverOptions));
  }

  /**
   * Restarts the nodes with TLS, and returns the certificate file. They cannot start with it,
   * because the test kit probes their readiness in plaintext.
   */
  private static Path enableTls(LocalCluster cluster, Path configFile) throws Exception {
    Process openssl =
        new ProcessBuilder("sh", "-c", CERTIFICATE_COMMAND)
            .directory(configFile.resolveSibling(".").toFile())
            .start();
    assertThat(openssl.waitFor()).as("exit code of %s", CERTIFICATE_COMMAND).isZero();
    Path certificateFile = configFile.resolveSibling("tls.crt");
    cluster.getNodes().forEach(NodeProcess::kill);
    Files.writeString(
        configFile,
        "tls-certificate = '%1$s'%ntls-ca = '%1$s'%ntls-key = '%2$s'%n"
            .formatted(certificateFile, configFile.resolveSibling("tls.key")));
    cluster.getNodes().forEach(NodeProcess::start);
    return certificateFile;
  }

  private static void awaitReadyNodes(List<URI> urls, ClientSecurity security) {
    urls.forEach(url -> new HttpApi(List.of(url), security).get("/readyz").requireSuccess());
  }
}
