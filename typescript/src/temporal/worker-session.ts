import type { Worker } from "@temporalio/worker";
import type { EpochStreamClient } from "../client.js";
import { hasCode } from "../error.js";
import { awaitCallback } from "../timeout.js";
import type { Run, Scope } from "./scope.js";
import { computeAddress, type NamingOptions } from "./stream-address.js";
import { TemporalCalls } from "./temporal-calls.js";

export type Logger = Record<"warn" | "error", (message: string, attributes: Record<string, unknown>) => void>;

const SHUTDOWN_TIMEOUT_MS = 3_000;

/** The plugin's state for one running worker. The resolver repeats every background task that fails here. */
export class WorkerSession {
  readonly calls: TemporalCalls;
  readonly #tasks = new Set<Promise<unknown>>();

  constructor(
    readonly worker: Worker,
    readonly client: EpochStreamClient,
    readonly options: NamingOptions & { logger?: Logger },
  ) {
    this.calls = new TemporalCalls(worker);
  }

  /** Closes the stream of `scope` once Temporal has accepted the closing command of `run`. */
  closeStream(run: Run, scope: Scope): void {
    this.startTask({ workflowExecution: run }, async () => {
      const event = await this.calls.waitForClosingEvent(run);
      if (event === undefined) {
        return;
      }
      const { stream, seed, reference } = computeAddress(
        this.options,
        await this.calls.describeNamespace(),
        run,
        scope,
      );
      const [reason, attributes] =
        Object.entries({
          completed: event.workflowExecutionCompletedEventAttributes,
          failed: event.workflowExecutionFailedEventAttributes,
          canceled: event.workflowExecutionCanceledEventAttributes && { newExecutionRunId: "" },
        }).find(([, attributes]) => attributes) ?? [];
      const isLastRun = reason !== undefined && !attributes!.newExecutionRunId;
      const description = isLastRun ? await this.client.admin.describeStream(stream) : undefined;
      if (description && !description.closed) {
        await this.client.admin.closeStream(description, reason!);
      }
      // Only the resolver knows which stream a successor, or a generation that it seeds or redirects, uses.
      if (!isLastRun || seed === "required" || description?.next) {
        await this.client.admin.requestResolution({ stream, reference });
      }
    });
  }

  startTask({ workflowExecution }: { workflowExecution?: Run }, runTask: () => Promise<unknown>): void {
    const logger = this.options.logger ?? console;
    const task = runTask()
      .catch((error: unknown) =>
        hasCode(error, "OUTCOME_CONFLICT")
          ? logger.error("An outcome in Temporal contradicts epochstream", { ...workflowExecution, error })
          : logger.warn("An epochstream outcome is left to the resolver", { ...workflowExecution, error }),
      )
      .finally(() => this.#tasks.delete(task));
    this.#tasks.add(task);
  }

  /** Gives the last commits and closes time to arrive. */
  async drainTasks(): Promise<void> {
    await awaitCallback(Promise.all(this.#tasks), SHUTDOWN_TIMEOUT_MS, () => new Error()).catch(() => {});
  }
}
