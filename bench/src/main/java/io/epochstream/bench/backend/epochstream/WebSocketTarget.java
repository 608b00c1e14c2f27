package io.epochstream.bench.backend.epochstream;

import com.google.common.collect.Iterators;
import io.epochstream.bench.backend.Target;
import io.epochstream.bench.workload.Workload;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.runtime.netty.NettyEventLoop;
import io.epochstream.server.security.Credentials;
import java.net.URI;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/** Epochstream, with workers that each have one WebSocket, spread over the nodes as by a proxy. */
public final class WebSocketTarget extends EpochStreamTarget {
  private final AtomicInteger channelCount = new AtomicInteger();
  private final String token;

  public WebSocketTarget() {
    this(Credentials.NONE);
  }

  private WebSocketTarget(Credentials credentials) {
    super(credentials);
    token = credentials.token();
  }

  @Override
  public Target withCredentials(Credentials value) {
    return new WebSocketTarget(value);
  }

  @Override
  public String getName() {
    return "epochstream-websocket";
  }

  @Override
  public ClusterChannel openChannel(NettyEventLoop loop, List<URI> urls, Workload workload) {
    Iterator<URI> nextUrls = Iterators.cycle(urls);
    Iterators.advance(nextUrls, channelCount.getAndIncrement() % urls.size());
    return new SocketWriterChannel(
        getWorkerLoop(loop),
        super.openChannel(loop, urls, workload),
        listener -> {
          URI url = nextUrls.next();
          return new WriterSocket(loop, url, getSecurity(url), token, listener);
        });
  }
}
