import { EpochStreamError } from "../error.js";
import type { Action, ActionResult, CallId, ToolResult } from "./actions.js";
import { createRandomId } from "./backend-request.js";
import type { Call } from "./call-table.js";

/** A tool that runs in the page. `abortSignal` aborts once the stream has another result for the call. */
export type PageTool = (input: never, context: { toolCallId: string; abortSignal: AbortSignal }) => unknown;

const TOO_LARGE_TEXT = "The tool's result is too large.";

/** Runs the page tools of one answer. It runs a call only if the workflow accepts this page's claim. */
export class PageToolRunner {
  readonly #tools: Record<string, PageTool>;
  readonly #sendAction: (action: Action) => Promise<ActionResult>;
  /** The calls that this page is claiming or running. They outlast a read. */
  readonly #runs = new Set<CallId & { controller: AbortController }>();

  constructor(tools: Record<string, PageTool>, sendAction: (action: Action) => Promise<ActionResult>) {
    this.#tools = tools;
    this.#sendAction = sendAction;
  }

  canRun({ toolName, state }: Call): boolean {
    return (state === "available" || state === "approved") && Object.hasOwn(this.#tools, toolName);
  }

  abortRuns(endedCall: CallId): void {
    for (const { toolCallId, reuseCount, controller } of this.#runs) {
      if (toolCallId === endedCall.toolCallId && reuseCount === endedCall.reuseCount) {
        controller.abort();
      }
    }
  }

  /** Rejects only if the backend fails. An error of the tool becomes the call's result. */
  async claimAndRun(call: Call): Promise<void> {
    const claim = { toolCallId: call.toolCallId, reuseCount: call.reuseCount, claimId: createRandomId() };
    const run = { ...claim, controller: new AbortController() };
    const { signal } = run.controller;
    this.#runs.add(run);
    let result: ToolResult;
    try {
      const { isAccepted } = await this.#sendAction({ type: "claim", ...claim });
      if (!isAccepted || signal.aborted) {
        return;
      }
      result = await this.#runTool(call, signal);
    } finally {
      this.#runs.delete(run);
    }
    if (!signal.aborted && (await this.#isRefusedAsTooLarge({ type: "result", ...claim, ...result }))) {
      await this.#sendAction({ type: "result", ...claim, errorText: TOO_LARGE_TEXT });
    }
  }

  async #runTool({ toolName, toolCallId, input }: Call, abortSignal: AbortSignal): Promise<ToolResult> {
    try {
      const output = await this.#tools[toolName]!(input as never, { toolCallId, abortSignal });
      // In `sendAction`, the TypeError for a value that is not JSON would count as a network error.
      return { output: JSON.parse(JSON.stringify(output) ?? "null") };
    } catch (error) {
      return { errorText: error instanceof Error ? error.message : String(error) };
    }
  }

  async #isRefusedAsTooLarge(action: Action): Promise<boolean> {
    try {
      const result = await this.#sendAction(action);
      return !result.isAccepted && result.reason === "too-large";
    } catch (error) {
      if (error instanceof EpochStreamError && error.problem.status === 413) {
        return true;
      }
      throw error;
    }
  }
}
