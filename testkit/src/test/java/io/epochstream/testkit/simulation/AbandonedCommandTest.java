package io.epochstream.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.client.cluster.ChannelOptions;
import io.epochstream.client.cluster.ClusterChannel;
import io.epochstream.protocol.Command;
import io.epochstream.protocol.ErrorCode;
import io.epochstream.protocol.Expiry;
import io.epochstream.protocol.Query;
import io.epochstream.protocol.RecordBatch;
import io.epochstream.protocol.Request;
import io.epochstream.protocol.Response;
import io.epochstream.testsupport.simulation.Scheduler;
import java.time.Duration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client gives up on an append whose packets are delayed, and appends through a follower. */
class AbandonedCommandTest {
  private static final String STREAM = "plain";

  private final Scheduler scheduler = new Scheduler(1);
  private final Trace trace = new Trace(scheduler, null);
  private final SimulatedCluster cluster =
      new SimulatedCluster(scheduler, trace, SimulationSettings.drawSettings(scheduler, 3, 3, 1));
  private final SimulatedClient client = cluster.addClient("writer");
  private ClusterChannel channel = client.openChannel(ChannelOptions.DEFAULT);

  @AfterEach
  void closeTrace() {
    trace.close();
  }

  /** With {@code changesChannel}, nothing links the two appends, as with two HTTP gateways. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failedAppendDoesNotApplyAfterTheNextOne(boolean changesChannel) {
    assertThat(countLateRecords(changesChannel)).isZero();
  }

  @Test
  void failedAppendAppliesLateWithoutItsDeadline() throws Exception {
    PlantedBug.NO_COMMAND_DEADLINE.runPlanted(
        () -> assertThat(countLateRecords(/* changesChannel= */ true)).isPositive());
  }

  private long countLateRecords(boolean changesChannel) {
    new ScriptedClient(cluster).commitRecord(1);
    sendRequest(new Command.Create(STREAM, "text/plain", Expiry.NEVER, RecordBatch.EMPTY, false));
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(appendRecord("0")).isInstanceOf(Response.Written.class);
    int leaderId = requireNonNull(cluster.placement.map.findShard(1)).membership().voters().get(0);
    var link = cluster.network.getLink("writer", cluster.getNode(leaderId).getHost());

    link.setConditions(1, 0);
    assertThat(((Response.Refused) appendRecord("1")).code()).isEqualTo(ErrorCode.UNAVAILABLE);
    if (changesChannel) {
      channel = client.openChannel(ChannelOptions.DEFAULT);
    }
    long expectedOffset = ((Response.Written) appendRecord("2")).stream().nextOffset();
    link.setConditions(0, 0);
    cluster.runFor(Duration.ofSeconds(20));
    long nextOffset =
        ((Response.Described) sendRequest(new Query.Describe(STREAM))).stream().nextOffset();

    return nextOffset - expectedOffset;
  }

  private Response appendRecord(String record) {
    return sendRequest(
        new Command.PlainAppend(
            STREAM, "text/plain", RecordBatch.ofStrings(record), false, null, null));
  }

  private Response sendRequest(Request request) {
    return cluster.awaitResult(
        "a response", client.loop, callback -> channel.send(request, callback));
  }
}
