// Computes a stream's expected content from Temporal's histories alone. It knows nothing of the plugins' formats.

const PARENT_CLOSE_POLICY_TERMINATE = 1;
const END_REASONS = {
  workflowExecutionCompletedEventAttributes: "completed",
  workflowExecutionFailedEventAttributes: "failed",
  workflowExecutionCanceledEventAttributes: "canceled",
  workflowExecutionTerminatedEventAttributes: "terminated",
  workflowExecutionTimedOutEventAttributes: "timed-out",
};

export function parsePayload(payload) {
  return JSON.parse(Buffer.from(payload.data));
}

/**
 * Returns what the stream of the ended run `lastRun` must hold:
 * - `attempts`: by attempt id, its `recordCount` and the ids of the `predecessors` that must precede it;
 * - `endReason`;
 * - `separateChildren`: the first runs of the descendants that have their own streams.
 *
 * @param {import("./history-cache.js").HistoryCache} histories
 */
export async function computeExpectedStream(histories, lastRun) {
  const attempts = new Map();
  const separateChildren = [];

  /** `completed` has the attempts that causally precede the next event. Returns it after the last event. */
  async function visitExecution(run, predecessors) {
    const completed = new Set(predecessors);
    for (const events of await listSurvivingRuns(histories, run)) {
      await visitRun(events, completed);
    }
    return completed;
  }

  async function visitRun(events, completed) {
    const predecessorsByEventId = new Map();
    const childAttemptsByEventId = new Map();
    const addAttempt = ({ attemptId, recordCount }, predecessors) => {
      if (recordCount > 0) {
        attempts.set(attemptId, { recordCount, predecessors });
        completed.add(attemptId);
      }
    };
    for (const event of events) {
      predecessorsByEventId.set(Number(event.eventId), [...completed]);
      const activity = event.activityTaskCompletedEventAttributes;
      const memo = event.workflowPropertiesModifiedEventAttributes?.upsertedMemo.fields.workflowWrite;
      const startedChild = event.childWorkflowExecutionStartedEventAttributes;
      const endedChild = event.childWorkflowExecutionCompletedEventAttributes;
      if (activity) {
        const predecessors = predecessorsByEventId.get(Number(activity.scheduledEventId));
        addAttempt(parsePayload(activity.result.payloads[0]), predecessors);
      } else if (memo) {
        addAttempt({ attemptId: parsePayload(memo), recordCount: 1 }, [...completed]);
      } else if (startedChild) {
        const eventId = Number(startedChild.initiatedEventId);
        const { parentClosePolicy, retryPolicy } =
          events[eventId - 1].startChildWorkflowExecutionInitiatedEventAttributes;
        if (parentClosePolicy === PARENT_CLOSE_POLICY_TERMINATE && !retryPolicy) {
          const childRun = await histories.waitForLastRun(startedChild.workflowExecution);
          childAttemptsByEventId.set(
            eventId,
            await visitExecution(childRun, predecessorsByEventId.get(eventId)),
          );
        } else {
          separateChildren.push(startedChild.workflowExecution);
        }
      } else if (endedChild) {
        childAttemptsByEventId.get(Number(endedChild.initiatedEventId))?.forEach((id) => completed.add(id));
      }
    }
  }

  await visitExecution(lastRun, []);
  const endReason = END_REASONS[(await histories.readEvents(lastRun)).at(-1).attributes];
  return { attempts, endReason, separateChildren };
}

/**
 * Returns the histories of `lastRun` and of the runs that it continues, oldest first. A retry replaces the run
 * that failed. A reset run's history already has a copy of the surviving events.
 */
async function listSurvivingRuns(histories, lastRun) {
  const runs = [];
  for (let run = lastRun, isReplaced = false; run.runId;) {
    const events = await histories.readEvents(run);
    if (!isReplaced) {
      runs.unshift(events);
    }
    const { attempt, continuedExecutionRunId } = events[0].workflowExecutionStartedEventAttributes;
    isReplaced = attempt > 1;
    run = { workflowId: run.workflowId, runId: continuedExecutionRunId };
  }
  return runs;
}

/** Returns the differences between the stream that a reader got and `expected`, as `{kind, detail}`. */
export function findViolations(expected, { records, endReason }) {
  const violations = [];
  const counts = new Map();
  const firstOffsets = new Map();
  for (const [offset, { attemptId, index }] of records.entries()) {
    const count = counts.get(attemptId) ?? 0;
    counts.set(attemptId, count + 1);
    firstOffsets.set(attemptId, firstOffsets.get(attemptId) ?? offset);
    if (count >= (expected.attempts.get(attemptId)?.recordCount ?? 0)) {
      violations.push({ kind: "extra", detail: `record ${index} of ${attemptId} at offset ${offset}` });
    } else if (index !== count || offset !== firstOffsets.get(attemptId) + count) {
      violations.push({ kind: "order", detail: `record ${index} of ${attemptId} at offset ${offset}` });
    }
  }
  for (const [attemptId, { recordCount, predecessors }] of expected.attempts) {
    const count = counts.get(attemptId) ?? 0;
    const laterPredecessor = predecessors.find((id) => firstOffsets.get(id) > firstOffsets.get(attemptId));
    if (count < recordCount) {
      violations.push({ kind: "missing", detail: `${attemptId} has ${count} of ${recordCount} records` });
    } else if (laterPredecessor) {
      violations.push({ kind: "order", detail: `${attemptId} precedes its predecessor ${laterPredecessor}` });
    }
  }
  if (endReason !== expected.endReason) {
    violations.push({
      kind: "end",
      detail: `the end reason is ${endReason}, expected ${expected.endReason}`,
    });
  }
  return violations;
}
