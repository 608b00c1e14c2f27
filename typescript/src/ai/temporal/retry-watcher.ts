// After an abort, `streamText` has no results, so only its tracing channel tells which steps it has retried.
import { AsyncLocalStorage } from "node:async_hooks";
import { subscribe } from "node:diagnostics_channel";

interface SpanStart {
  type: string;
  event: { callId: string; stepNumber: number };
}

const currentWatcher = new AsyncLocalStorage<RetryWatcher>();
let isSubscribed = false;

/** Sees all calls of the SDK within `watchCalls`, including those of tools, so it can report too many retries. */
export class RetryWatcher {
  readonly #stepsByCallId = new Map<string, { index: number; requestCount: number }>();
  readonly #retriedStepIndexes = new Set<number>();

  watchCalls<Result>(action: () => Result): Result {
    if (!isSubscribed) {
      isSubscribed = true;
      subscribe("tracing:ai:telemetry:start", (span) => {
        const watcher = currentWatcher.getStore();
        return watcher && watcher.#addSpan(span as SpanStart);
      });
    }
    return currentWatcher.run(this, action);
  }

  /** A call whose telemetry is disabled reports no step. */
  mayHaveRetried(stepIndex: number): boolean {
    return this.#stepsByCallId.size === 0 || this.#retriedStepIndexes.has(stepIndex);
  }

  #addSpan({ type, event }: SpanStart): void {
    if (type === "step") {
      this.#stepsByCallId.set(event.callId, { index: event.stepNumber, requestCount: 0 });
    } else if (type === "languageModelCall") {
      const step = this.#stepsByCallId.get(event.callId);
      if (step !== undefined && ++step.requestCount > 1) {
        this.#retriedStepIndexes.add(step.index);
      }
    }
  }
}
