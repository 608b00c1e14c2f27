package io.epochstream.bench.backend.epochstream;

import com.google.common.base.Suppliers;
import com.google.common.net.HostAndPort;
import io.epochstream.bench.backend.CpuAllocation;
import io.epochstream.bench.backend.Deployment;
import io.epochstream.bench.backend.ReaderTransport;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.cluster.RoutingChannel;
import io.epochstream.runtime.EventLoop;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.runtime.netty.NettyNetwork;
import io.epochstream.runtime.netty.TransportSecurity;
import io.epochstream.server.security.Credentials;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Epochstream, with workers on the Java client's defaults and readers on server-sent events. */
public class EpochStreamTarget implements Target {
  private final Map<NettyEventLoop, CoarseTimerLoop> workerLoops = new ConcurrentHashMap<>();
  private final Credentials credentials;
  private final Supplier<TransportSecurity> tls;

  public EpochStreamTarget() {
    this(Credentials.NONE);
  }

  EpochStreamTarget(Credentials credentials) {
    this.credentials = credentials;
    tls = Suppliers.memoize(() -> TransportSecurity.createTlsClient(credentials.tlsCaFile()));
  }

  @Override
  public Target withCredentials(Credentials value) {
    return new EpochStreamTarget(value);
  }

  final TransportSecurity getSecurity(URI url) {
    return url.getScheme().equals("https") ? tls.get() : TransportSecurity.NONE;
  }

  final EventLoop getWorkerLoop(NettyEventLoop loop) {
    return workerLoops.computeIfAbsent(loop, CoarseTimerLoop::new);
  }

  @Override
  public String getName() {
    return "epochstream";
  }

  @Override
  public Deployment startServers(
      Workload workload, Topology topology, CpuAllocation cpus, Path dataDirectory)
      throws IOException {
    return new LocalDeployment(workload, topology, cpus, dataDirectory);
  }

  @Override
  public Deployment attachToServers(List<URI> urls) {
    return new RemoteDeployment(urls, new NodeApi(credentials));
  }

  @Override
  public ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls, Workload workload) {
    List<HostAndPort> seeds =
        urls.stream().map(url -> HostAndPort.fromString(url.getAuthority())).toList();
    return new RoutingChannel(
        getWorkerLoop(loop),
        new NettyNetwork(loop, getSecurity(urls.get(0)))
            .withSocketInitializer(EphemeralPorts::useWholeRange),
        seeds,
        ChannelOptions.DEFAULT.withToken(credentials.token()));
  }

  @Override
  public ReaderTransport createReaderTransport(
      NettyEventLoop loop, List<URI> urls, Workload workload) {
    return new SseTransport(loop, credentials.token(), this::getSecurity);
  }
}
