package io.epochstream.temporal;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochstream.resolver.temporal.format.HeaderValues;
import io.epochstream.testkit.cluster.TemporalDevServer;
import io.temporal.api.common.v1.Payload;
import io.temporal.client.WorkflowClientOptions;
import io.temporal.common.SimplePlugin;
import io.temporal.common.converter.CodecDataConverter;
import io.temporal.common.converter.DefaultDataConverter;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptorBase;
import io.temporal.common.interceptors.Header;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.payload.codec.ZlibPayloadCodec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIf;

/** A later plugin's interceptor passes its own header entry to a local activity. */
@EnabledIf(
    value = TemporalDevServer.TEST_CONDITION,
    disabledReason = TemporalDevServer.MISSING_PROGRAM)
class LocalHeaderTest extends TemporalTestBase {
  private static final Payload TRACE_PAYLOAD = HeaderValues.encodeValue("trace".repeat(100));

  @Test
  void interceptorReceivesOnlyItsOwnEntryWithTheCodecApplied() {
    var interceptor = new TracingInterceptor();
    var codec = new ZlibPayloadCodec();
    var clientOptions =
        WorkflowClientOptions.newBuilder()
            .setDataConverter(
                new CodecDataConverter(DefaultDataConverter.STANDARD_INSTANCE, List.of(codec)))
            .setPlugins(SimplePlugin.newBuilder("later").addWorkerInterceptors(interceptor).build())
            .build();
    worker.close();
    worker =
        new TestWorker(
            servers.getTemporalTarget(), createPluginBuilder().build(), workflowId, clientOptions);
    worker.addScript("local", () -> EpochStream.write("local"));

    startWorkflow(() -> TestWorker.runLocalActivity("local", Duration.ofMinutes(1)));

    assertThat(readStream()).containsExactly("local", "end:completed");
    assertThat(interceptor.receivedHeader.getValues())
        .isEqualTo(Map.of("trace", codec.encode(List.of(TRACE_PAYLOAD)).get(0)));
    assertThat(interceptor.receivedHeader.getCodecDecodedValues())
        .isEqualTo(Map.of("trace", TRACE_PAYLOAD));
  }

  private static final class TracingInterceptor extends WorkerInterceptorBase {
    volatile Header receivedHeader;

    @Override
    public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
      return new ActivityInboundCallsInterceptorBase(next) {
        @Override
        public ActivityOutput execute(ActivityInput input) {
          receivedHeader = input.getHeader();
          return CompletableFuture.supplyAsync(
                  () -> super.execute(input), task -> new Thread(task).start())
              .join();
        }
      };
    }

    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowInboundCallsInterceptorBase(next) {
        @Override
        public void init(WorkflowOutboundCallsInterceptor outbound) {
          super.init(
              new WorkflowOutboundCallsInterceptorBase(outbound) {
                @Override
                public <R> LocalActivityOutput<R> executeLocalActivity(
                    LocalActivityInput<R> input) {
                  input.getHeader().putAll(Map.of("trace", TRACE_PAYLOAD), /* encode= */ true);
                  return super.executeLocalActivity(input);
                }
              });
        }
      };
    }
  }
}
