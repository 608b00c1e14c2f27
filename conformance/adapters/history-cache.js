import { setTimeout } from "node:timers/promises";

const POLL_INTERVAL_MS = 250;
const END_TIMEOUT_MS = 120_000;
/** How long a run may await an ended child before the driver concludes that Temporal has lost the result. */
const LOST_CHILD_TIMEOUT_MS = 10_000;
const STATUS_RUNNING = 1;

/** A workflow that has not ended in time. */
export class StallError extends Error {}

/** Reads one program's histories, and keeps those of closed runs, so that the oracle has them after a delete. */
export class HistoryCache {
  #temporalClient;
  #eventsByRunId = new Map();

  constructor(temporalClient) {
    this.#temporalClient = temporalClient;
  }

  async readEvents({ workflowId, runId }) {
    if (this.#eventsByRunId.has(runId)) {
      return this.#eventsByRunId.get(runId);
    }
    const { events } = await this.#temporalClient.workflow.getHandle(workflowId, runId).fetchHistory();
    if (isClosingEvent(events.at(-1))) {
      this.#eventsByRunId.set(runId, events);
    }
    return events;
  }

  listHistories() {
    return Object.fromEntries(this.#eventsByRunId);
  }

  /** Waits until the execution of `workflowId` has ended, and returns its last run. */
  async waitForLastRun({ workflowId }) {
    const handle = this.#temporalClient.workflow.getHandle(workflowId);
    const deadlineMs = performance.now() + END_TIMEOUT_MS;
    for (; performance.now() < deadlineMs; await setTimeout(POLL_INTERVAL_MS)) {
      const { runId, status, raw } = await handle.describe();
      if (status.code !== STATUS_RUNNING) {
        return { workflowId, runId };
      }
      if (await this.#awaitsOnlyLostChildren(raw)) {
        await handle.terminate("the result of an ended child never arrived");
      }
    }
    const { pendingActivities, pendingChildren } = (await handle.describe()).raw;
    throw new StallError(
      `${workflowId} has not ended after ${END_TIMEOUT_MS} ms: ${JSON.stringify({ pendingActivities, pendingChildren })}`,
    );
  }

  /** Temporal does not deliver a child's result to every run that a reset has given that child. */
  async #awaitsOnlyLostChildren({ pendingChildren, pendingActivities, pendingWorkflowTask }) {
    if (pendingChildren.length === 0 || pendingActivities.length > 0 || pendingWorkflowTask) {
      return false;
    }
    const children = await Promise.all(
      pendingChildren.map(({ workflowId }) =>
        this.#temporalClient.workflow
          .getHandle(workflowId)
          .describe()
          .catch(() => undefined),
      ),
    );
    const isLost = (child) => child?.closeTime && Date.now() - child.closeTime > LOST_CHILD_TIMEOUT_MS;
    const isAbandoned = (index) => pendingChildren[index].parentClosePolicy !== 1;
    return children.some(isLost) && children.every((child, index) => isLost(child) || isAbandoned(index));
  }
}

function isClosingEvent({ attributes }) {
  return /^workflowExecution(Completed|Failed|Canceled|Terminated|TimedOut|ContinuedAsNew)/.test(attributes);
}
