package io.epochstream.temporal;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.temporal.common.interceptors.ActivityInboundCallsInterceptor;
import io.temporal.common.interceptors.WorkerInterceptorBase;
import io.temporal.common.interceptors.WorkflowInboundCallsInterceptor;

/** Gives each workflow instance and each activity attempt its writer. */
final class OutputInterceptor extends WorkerInterceptorBase {
  private final EarlyResumption earlyResumption;
  private final WorkflowInternals internals = new WorkflowInternals();
  private final WorkflowStreams streams;
  private final OutputRegistry outputs;
  private final PreparedActivities activities;
  private final ObjectMapper objectMapper;

  /** Runs in each write, and throws if the worker cannot commit records. */
  private final Runnable configurationCheck;

  OutputInterceptor(
      EarlyResumption earlyResumption,
      WorkflowStreams streams,
      OutputRegistry outputs,
      PreparedActivities activities,
      ObjectMapper objectMapper,
      Runnable configurationCheck) {
    this.earlyResumption = earlyResumption;
    this.streams = streams;
    this.outputs = outputs;
    this.activities = activities;
    this.objectMapper = objectMapper;
    this.configurationCheck = configurationCheck;
  }

  @Override
  public WorkflowInboundCallsInterceptor interceptWorkflow(WorkflowInboundCallsInterceptor next) {
    return new WorkflowInterceptor(
        next,
        earlyResumption,
        internals,
        outputs,
        this::serializeRecord,
        streams.separatesChildStreams());
  }

  @Override
  public ActivityInboundCallsInterceptor interceptActivity(ActivityInboundCallsInterceptor next) {
    return new ActivityInterceptor(
        next, streams, outputs, activities, this::serializeRecord, objectMapper);
  }

  private byte[] serializeRecord(Object record) {
    configurationCheck.run();
    return EpochStream.serializeRecord(objectMapper, record);
  }
}
