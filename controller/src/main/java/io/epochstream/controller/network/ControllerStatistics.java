package io.epochstream.controller.network;

/** The work of the controller's leader, {@code nodeId}, in its current term. */
public record ControllerStatistics(
    int nodeId,
    long term,
    long requestCount,
    long planningStepCount,
    long logEntryCount,
    long recordCount) {}
