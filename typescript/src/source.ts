import type { AttemptId } from "./events.js";

/** The task numbers between two activities are those of workflow tasks. */
export const TASKS_PER_ACTIVITY = 2 ** 27;

/** Who wrote an attempt through a Temporal plugin. */
export interface TemporalSource {
  kind: "workflow" | "activity";
  /** The first run of the child workflow that wrote it. Undefined for the stream's own workflow. */
  childRunId: string | undefined;
  /** Counts the activities of one run from 1, in the order of their scheduling. Retries keep it. */
  activityNumber: number | undefined;
}

/** Takes an event, or an element of `StreamState.getAttempts`. Returns undefined for a plain append. */
export function getTemporalSource({ producer, epoch: [, task] }: AttemptId): TemporalSource | undefined {
  if (producer.startsWith("activity/")) {
    // A worker without the plugin scheduled it.
    return { kind: "activity", childRunId: undefined, activityNumber: undefined };
  }
  const match = /^(?:workflow|child\/\d+\.(?:.*\/)?([^/#]+))(?:#.*)?$/.exec(producer);
  const activityNumber = task % TASKS_PER_ACTIVITY === 0 ? task / TASKS_PER_ACTIVITY : undefined;
  return match
    ? { kind: activityNumber ? "activity" : "workflow", childRunId: match[1], activityNumber }
    : undefined;
}
