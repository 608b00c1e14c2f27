package io.epochstream.temporal;

import io.nexusrpc.handler.OperationContext;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.NexusOperationInboundCallsInterceptor;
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

/**
 * Intercepts the calls of activities and local activities next to the SDK, where no other
 * interceptor can change their outcomes or headers.
 */
final class SdkBoundaryInterceptor extends WorkerInterceptorBase {

  /**
   * Disables this interceptor at its registered index, where a later plugin may have wrapped it.
   */
  private volatile boolean isMoved;

  /**
   * Makes this act after the last interceptor of {@code factory}: innermost for outbound calls, and
   * outermost for inbound calls. No plugin hook can change the list after later plugins have
   * extended it, so this modifies the array that {@code factory} shares with its workers. Call it
   * before they start.
   */
  void moveToLastIndex(WorkerFactory factory) {
    try {
      Field field = WorkerFactory.class.getDeclaredField("factoryOptions");
      field.setAccessible(true);
      WorkerInterceptor[] interceptors =
          ((WorkerFactoryOptions) field.get(factory)).getWorkerInterceptors();
      int lastIndex = interceptors.length - 1;
      if (lastIndex >= 0) {
        interceptors[lastIndex] = new CompositeInterceptor(interceptors[lastIndex]);
        isMoved = true;
      }
    } catch (ArrayStoreException e) {
      throw new IllegalStateException(
          "a later plugin passed an array of its own interceptor class to setWorkerInterceptors;"
              + " EpochStreamPlugin needs a WorkerInterceptor[] or WorkerInterceptorBase[]",
          e);
    } catch (ReflectiveOperationException | InaccessibleObjectException e) {
      throw new IllegalStateException(
          "EpochStreamPlugin cannot access WorkerFactory.factoryOptions in this version of the"
              + " Temporal SDK. Use io.temporal:temporal-sdk:1.42.0",
          e);
    }
  }

  @Override
  public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
    return isMoved ? next : new WorkflowObserver(next);
  }

  /** Extends the base class so that it can be an element of a {@code WorkerInterceptorBase[]}. */
  private static final class CompositeInterceptor extends WorkerInterceptorBase {
    private final WorkerInterceptor delegate;

    CompositeInterceptor(WorkerInterceptor delegate) {
      this.delegate = delegate;
    }

    @Override
    public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
      return new WorkflowObserver(delegate.interceptWorkflow(next));
    }

    @Override
    public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
      return new LocalHeaderInterceptor(delegate.interceptActivity(next));
    }

    @Override
    public NexusOperationInboundCallsInterceptor interceptNexusOperation(
        OperationContext context, NexusOperationInboundCallsInterceptor next) {
      return delegate.interceptNexusOperation(context, next);
    }
  }

  private static final class WorkflowObserver extends WorkflowInboundCallsInterceptorBase {
    WorkflowObserver(WorkflowInboundCallsInterceptor next) {
      super(next);
    }

    @Override
    public void init(WorkflowOutboundCallsInterceptor outboundCalls) {
      super.init(
          new WorkflowOutboundCallsInterceptorBase(outboundCalls) {
            @Override
            public <R> ActivityOutput<R> executeActivity(ActivityInput<R> input) {
              WorkflowInterceptor instance = WorkflowInterceptor.getCurrentInstance();
              return instance == null
                  ? outboundCalls.executeActivity(input)
                  : instance.observeActivity(input, outboundCalls);
            }

            @Override
            public <R> LocalActivityOutput<R> executeLocalActivity(LocalActivityInput<R> input) {
              WorkflowInterceptor instance = WorkflowInterceptor.getCurrentInstance();
              return instance == null
                  ? outboundCalls.executeLocalActivity(input)
                  : instance.observeLocalActivity(input, outboundCalls);
            }
          });
    }
  }
}
