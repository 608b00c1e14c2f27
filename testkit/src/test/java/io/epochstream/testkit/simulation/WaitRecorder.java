package io.epochstream.testkit.simulation;

import static io.epochstream.testkit.simulation.ScriptedClient.STREAM;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Comparators;
import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.client.tail.TailEvent;
import io.epochstream.client.tail.TailHub;
import io.epochstream.client.tail.TailListener;
import io.epochstream.client.tail.TailPosition;
import io.epochstream.client.tail.TailView;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ContentKind;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.PlainProducer;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Response;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Appends one record at a time, and measures until it is acknowledged and each tail has it. */
final class WaitRecorder {
  private static final String CONTENT_TYPE = ContentKind.DEFAULT_CONTENT_TYPE;

  private final SimulatedCluster cluster;
  private final SimulatedClient writer;
  private final ClusterChannel channel;
  private final List<Long> sendNanosByOffset = new ArrayList<>();
  private final List<Tail> tails = new ArrayList<>();
  private final Map<String, Duration> maxWaitByHost = new TreeMap<>();

  /** Opens a tail on each of {@code readerNodes}, as its HTTP gateway would. */
  WaitRecorder(SimulatedCluster cluster, List<SimulatedNode> readerNodes) {
    this.cluster = cluster;
    writer = cluster.addClient("writer");
    channel = writer.openChannel(ChannelOptions.DEFAULT);
    sendCommand(
        new Command.Create(STREAM, CONTENT_TYPE, Expiry.NEVER, RecordBatch.of(List.of()), false));
    for (SimulatedNode node : readerNodes) {
      GatewayChannel.Gateway gateway = requireNonNull(node.findGateway());
      Tail tail = new Tail(node.getHost());
      tails.add(tail);
      TailHub hub = new TailHub(gateway.loop(), gateway.channel());
      gateway
          .loop()
          .execute(() -> hub.openCursor(STREAM, TailView.COMMITTED, TailPosition.START, tail));
    }
    runAppends(Duration.ofSeconds(1));
  }

  void runAppends(Duration duration) {
    long endNanos = cluster.scheduler.getNowNanos() + duration.toNanos();
    while (cluster.scheduler.getNowNanos() < endNanos) {
      int offset = sendNanosByOffset.size();
      sendNanosByOffset.add(cluster.scheduler.getNowNanos());
      PlainProducer producer = new PlainProducer("writer", 0, offset);
      sendCommand(
          new Command.PlainAppend(
              STREAM, CONTENT_TYPE, RecordBatch.ofStrings("{}"), false, null, producer));
      recordWait("writer", offset);
      cluster.runFor(Duration.ofMillis(50));
    }
  }

  /** Waits until each tail has every record, and returns the longest wait on each host. */
  Map<String, Duration> finish() {
    cluster.awaitCondition(
        "the tails",
        () -> tails.stream().allMatch(tail -> tail.nextOffset == sendNanosByOffset.size()));
    return maxWaitByHost;
  }

  private void sendCommand(Command command) {
    Response response =
        cluster.awaitResult("a response", writer.loop, callback -> channel.send(command, callback));
    assertThat(response).isInstanceOf(Response.Written.class);
  }

  private void recordWait(String host, int offset) {
    maxWaitByHost.merge(
        host,
        Duration.ofNanos(cluster.scheduler.getNowNanos() - sendNanosByOffset.get(offset)),
        Comparators::max);
  }

  private final class Tail implements TailListener {
    private final String host;
    private int nextOffset;

    Tail(String host) {
      this.host = host;
    }

    @Override
    public void onEvent(TailEvent event) {
      if (event instanceof TailEvent.Records records) {
        assertThat(records.offset()).isEqualTo(nextOffset);
        recordWait(host, nextOffset);
        nextOffset += records.records().getRecordCount();
      }
    }

    @Override
    public void onFailure(Response.Refused refusal) {
      throw new AssertionError("the tail on " + host + " failed with " + refusal);
    }
  }
}
