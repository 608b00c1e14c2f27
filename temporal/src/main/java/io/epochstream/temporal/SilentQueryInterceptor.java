package io.epochstream.temporal;

import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptorBase;

/** Discards the writes of queries and update validators, which no history records. */
abstract class SilentQueryInterceptor extends WorkflowInboundCallsInterceptorBase {
  SilentQueryInterceptor(WorkflowInboundCallsInterceptor next) {
    super(next);
  }

  @Override
  public final QueryOutput handleQuery(QueryInput input) {
    return EpochStream.callWithWriter(record -> {}, () -> super.handleQuery(input));
  }

  @Override
  public final void validateUpdate(UpdateInput input) {
    EpochStream.callWithWriter(
        record -> {},
        () -> {
          super.validateUpdate(input);
          return input;
        });
  }
}
