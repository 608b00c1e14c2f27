package io.epochstream.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.AsyncClient;
import io.epochstream.client.OutcomeSource;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.client.tail.TtlRenewer;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.Response;
import io.epochstream.protocol.StreamInfo;
import java.time.Duration;
import java.util.concurrent.Flow;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TtlRenewalTest {
  private static final String EXPIRING = "expiring";

  private final SimulatedCluster cluster = ClusterFixture.startCluster(1);
  private final ScriptedClient client = new ScriptedClient(cluster);

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void javaReaderRenewsTheTtlUntilItCancels() {
    client.createStream(EXPIRING, 4_000);
    SimulatedClient host = cluster.addClient("reader");
    AsyncClient reader =
        new AsyncClient(host.loop, host.openChannel(ChannelOptions.DEFAULT), OutcomeSource.NONE);
    Flow.Subscription subscription =
        cluster.awaitResult(
            "the subscription",
            host.loop,
            callback ->
                reader
                    .createPublisher(EXPIRING, TailView.COMMITTED, TailPosition.NOW)
                    .subscribe(new IdleSubscriber(callback)));

    cluster.runFor(Duration.ofSeconds(20));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);

    subscription.cancel();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Refused.class);
  }

  @Test
  void failedRenewalIsRetriedBeforeTheStreamExpires() {
    client.createStream(EXPIRING, 20_000);
    StreamInfo stream =
        ((Response.Described) client.sendRequest(new Query.Describe(EXPIRING))).stream();
    SimulatedClient host = cluster.addClient("reader");
    ClusterChannel channel =
        host.openChannel(ChannelOptions.DEFAULT.withRequestTimeout(Duration.ofSeconds(1)));
    host.loop.execute(() -> TtlRenewer.start(host.loop, channel, stream));

    cluster.runFor(Duration.ofSeconds(9));
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", true));
    cluster.runFor(Duration.ofSeconds(4));
    cluster.network.resetConnections("reader", 1);
    cluster.nodes.forEach(node -> ClusterFixture.setDisconnected(cluster, node, "reader", false));
    cluster.runFor(Duration.ofSeconds(6));
    host.kill();
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(client.sendRequest(new Query.Describe(EXPIRING)))
        .isInstanceOf(Response.Described.class);
  }

  private record IdleSubscriber(Consumer<Flow.Subscription> callback)
      implements Flow.Subscriber<TailEvent> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      subscription.request(Long.MAX_VALUE);
      callback.accept(subscription);
    }

    @Override
    public void onNext(TailEvent event) {}

    @Override
    public void onError(Throwable error) {}

    @Override
    public void onComplete() {}
  }
}
