// Answers without an `answerId`, such as those of releases up to 0.3.0, do not record all effects of a stop.
import type { Answer, ToolResult } from "../actions.js";
import type { Call, CallTable } from "../call-table.js";
import type { Chunk } from "../chunks.js";
import { createResultChunk, STOPPED_TOOL_TEXT } from "../tool-parts.js";

/** An item of an `abort` chunk's `toolResults`: a result that the page added before the stop. */
type StoredResult = Pick<Call, "toolCallId" | "offset"> & { output?: unknown; errorText?: unknown };

/** Returns the results of the calls that a stop left open. An approval request stays open. */
export function createStopResults(table: CallTable, abortChunk?: Chunk): Chunk[] {
  const storedResults = readStoredResults(abortChunk);
  return table.calls.flatMap((call): Chunk[] => {
    const { toolCallId, state } = call;
    if (state === "ended" || table.findCall(toolCallId) !== call) {
      return [];
    }
    if (state === "denied") {
      return [{ type: "tool-output-denied", toolCallId }];
    }
    const stored = storedResults.find(
      (result) => result?.toolCallId === toolCallId && (result.offset ?? undefined) === call.offset,
    );
    if (stored) {
      return [createResultChunk(toolCallId, convertStoredResult(stored))];
    }
    return state === "approval-requested"
      ? []
      : [createResultChunk(toolCallId, { errorText: STOPPED_TOOL_TEXT })];
  });
}

/** Whether the backend has stored a stop, which the workflow may have ended too early to write. */
export function hasBackendStop({ answerId, isStopped = false }: Answer): boolean {
  return answerId === undefined && isStopped;
}

/**
 * Whether a completed answer whose committed records are `chunks` was stopped before or between its activities,
 * which writes no `abort` chunk. It then has calls, none of which waits for the page, and no later `finish`.
 */
export function hasUnrecordedStop({ answerId }: Answer, table: CallTable, chunks: Chunk[]): boolean {
  const lastChunk = chunks.findLast(({ type }) => type === "finish" || type.startsWith("tool-"));
  const isWaitingForPage = ({ state }: Call) => state === "available" || state === "approval-requested";
  return (
    answerId === undefined &&
    lastChunk?.type !== "finish" &&
    table.calls.length > 0 &&
    !table.calls.some(isWaitingForPage)
  );
}

/** The results come from a page, so they may be malformed. */
function readStoredResults(chunk: Chunk | undefined): (StoredResult | null)[] {
  return chunk && "toolResults" in chunk && Array.isArray(chunk.toolResults)
    ? (chunk.toolResults as StoredResult[])
    : [];
}

function convertStoredResult({ output, errorText }: StoredResult): ToolResult {
  return typeof errorText === "string" ? { errorText } : { output };
}
