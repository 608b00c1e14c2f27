package io.epochstream.temporal;

import io.temporal.common.interceptors.WorkerInterceptor;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowOutboundCallsInterceptorBase;
import io.temporal.worker.WorkerFactory;
import io.temporal.worker.WorkerFactoryOptions;
import java.lang.reflect.Field;
import java.lang.reflect.InaccessibleObjectException;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Intercepts a workflow's local activity calls next to the SDK, where no other interceptor can have
 * delayed or replaced their outcomes.
 */
final class LocalActivityInterceptor extends WorkerInterceptorBase {
  private static final Logger LOG = LoggerFactory.getLogger(LocalActivityInterceptor.class);

  /**
   * Makes this the last interceptor of {@code factory}, which is the innermost for outbound calls.
   * No plugin hook can change the list after later plugins have extended it, so this reorders the
   * array that {@code factory} shares with its workers. Call it before they start.
   */
  void moveToLastIndex(WorkerFactory factory) {
    try {
      Field field = WorkerFactory.class.getDeclaredField("factoryOptions");
      field.setAccessible(true);
      List<WorkerInterceptor> interceptors =
          Arrays.asList(((WorkerFactoryOptions) field.get(factory)).getWorkerInterceptors());
      int index = interceptors.indexOf(this);
      // A later plugin may have wrapped this interceptor.
      if (index >= 0) {
        Collections.rotate(interceptors.subList(index, interceptors.size()), -1);
      }
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      LOG.warn(
          "Cannot read WorkerFactory.factoryOptions, so a later plugin's workflow interceptor"
              + " must not delay or replace the outcome of a local activity that writes",
          e);
    }
  }

  @Override
  public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
    return new WorkflowInboundCallsInterceptorBase(next) {
      @Override
      public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
        super.init(
            new WorkflowOutboundCallsInterceptorBase(outboundCalls) {
              @Override
              public <R> LocalActivityOutput<R> executeLocalActivity(LocalActivityInput<R> input) {
                WorkflowInterceptor instance = WorkflowInterceptor.getCurrentInstance();
                return instance == null
                    ? outboundCalls.executeLocalActivity(input)
                    : instance.observeLocalActivity(input, outboundCalls);
              }
            });
      }
    };
  }
}
