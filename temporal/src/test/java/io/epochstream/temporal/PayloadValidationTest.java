package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.activity.LocalActivityOptions;
import io.temporal.api.common.v1.Payload;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.converter.CodecDataConverter;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.common.converter.PayloadValidationException;
import io.temporal.failure.ApplicationFailure;
import io.temporal.payload.codec.PayloadCodec;
import io.temporal.workflow.Workflow;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A codec refuses to decode a completed local activity's result. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class PayloadValidationTest extends TemporalTestBase {

  @Test
  void localActivityWithAnInvalidResultKeepsItsRecords() throws Exception {
    var converter =
        new CodecDataConverter(
            DefaultDataConverter.newDefaultInstance(), List.of(new ValidatingCodec()));
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(),
            createPluginBuilder().build(),
            workflowId,
            WorkflowClientOptions.newBuilder().setDataConverter(converter).build());
    worker.addScript("local", () -> EpochStream.write("local"));
    var options =
        LocalActivityOptions.newBuilder().setStartToCloseTimeout(Duration.ofMinutes(1)).build();

    startWorkflow(
        () -> {
          var result =
              Workflow.newUntypedLocalActivityStub(options)
                  .executeAsync("RunWithResult", byte[].class, "local", 8);
          EpochStream.write(
              result.getFailure() instanceof ApplicationFailure ? "invalid" : "other");
        });

    assertThat(readStream()).containsExactly("local", "invalid", "end:completed");
  }

  /** Refuses to decode a byte array. */
  private static final class ValidatingCodec implements PayloadCodec {
    @Override
    public List<Payload> encode(List<Payload> payloads) {
      return payloads;
    }

    @Override
    public List<Payload> decode(List<Payload> payloads) {
      for (Payload payload : payloads) {
        if (payload.getMetadataOrThrow("encoding").toStringUtf8().equals("binary/plain")) {
          throw PayloadValidationException.newPayloadValidationException("injected violation");
        }
      }
      return payloads;
    }
  }
}
