// Resumes from heartbeat details. A retry starts without records, so the details hold them too.
import { constants, deflateSync, inflateSync } from "node:zlib";
import { Context } from "@temporalio/activity";
import { parseJson, serializeRecord } from "../json.js";
import { getOutput } from "./activity-output.js";
import { decodePosition, POSITION_HEADER } from "./position.js";

const MAX_CHECKPOINT_BYTES = 1 << 20;
/**
 * Temporal terminates a workflow whose state exceeds 8 MiB. The n-th oldest of its pending activities had at least
 * n - 1 concurrent ones, so 2,000 shares of this size add up to under 6 MiB in base64.
 */
const COMPRESSED_BUDGET_BYTES = 1 << 19;

interface Checkpoint<Progress> {
  epochstreamCheckpoint: 1;
  progress: Progress;
  /** Present if `progress` had a `bigint`, which the SDK's JSON would round. */
  progressJson?: string;
  /** One JSON text per line, in the zlib format and then in base64. */
  records: string;
  /** Names the records that an agent framework must not restore too. */
  tags?: string[];
}

/**
 * Writes the records of an earlier attempt's last checkpoint again, and returns its progress, or undefined if
 * there is no checkpoint or its progress is null. Call it before the first write.
 */
export function restoreCheckpoint<Progress = unknown>(): Progress | undefined {
  const output = getOutput("restoreCheckpoint");
  if (output.hasCheckpoints || output.nextSequence > 0 || output.findSavepoint()) {
    throw new Error("restoreCheckpoint must be called once, before any write and outside any savepoint");
  }
  output.hasCheckpoints = true;
  output.retainedRecords ??= new Map();
  const details = Context.current().info.heartbeatDetails as Checkpoint<Progress> | undefined;
  // A caller usually starts from the beginning after a null progress, and so writes all records again.
  if (details?.epochstreamCheckpoint !== 1 || details.progress === null) {
    return undefined;
  }
  for (const json of inflateSync(Buffer.from(details.records, "base64"))
    .toString()
    .split("\n")
    .filter(Boolean)) {
    // A refused write fails the attempt.
    output.appendJson(json).catch(() => {});
  }
  output.restoredTags = new Set(details.tags);
  return details.progressJson === undefined
    ? details.progress
    : (parseJson(details.progressJson) as Progress);
}

/**
 * Sends a heartbeat with `progress`, which is a JSON value, and the attempt's records so far. It omits the
 * records of savepoints and LangGraph graphs that are still running.
 */
export function saveCheckpoint(progress: unknown): void {
  const output = getOutput("saveCheckpoint");
  if (!output.hasCheckpoints) {
    throw new Error("saveCheckpoint needs an earlier restoreCheckpoint, or a retry would lose the records");
  }
  if ([...output.openSavepoints].some((savepoint) => output.findSavepoint()?.isWithin(savepoint))) {
    throw new Error("saveCheckpoint cannot run in a savepoint, which may yet be rolled back");
  }
  const running = [...output.openSavepoints, ...(output.framework?.listUnsettledSavepoints() ?? [])];
  const tags = new Set([...output.restoredTags, ...(output.framework?.listCheckpointTags(running) ?? [])]);
  const lines = Buffer.from(output.listRecords(undefined, running).join("\n"));
  if (lines.length > MAX_CHECKPOINT_BYTES) {
    throw new RangeError(
      `the attempt's records have ${lines.length} bytes, but a checkpoint holds at most ${MAX_CHECKPOINT_BYTES}; split the work into several activities`,
    );
  }
  const compressed = deflateSync(lines, { level: constants.Z_BEST_SPEED });
  const header = output.headers[POSITION_HEADER];
  const concurrentCount = header ? decodePosition(header).concurrentTasks.length : 0;
  const maxBytes = Math.floor(COMPRESSED_BUDGET_BYTES / (concurrentCount + 1));
  if (compressed.length > maxBytes) {
    throw new RangeError(
      `the attempt's records have ${compressed.length} bytes compressed, but beside ${concurrentCount} concurrent activities a checkpoint holds at most ${maxBytes}; split the work into several activities, or run fewer at a time`,
    );
  }
  // The SDK encodes the details later, when the caller may have changed `progress`.
  const progressJson = serializeRecord(progress);
  const copy: unknown = JSON.parse(progressJson);
  const checkpoint: Checkpoint<unknown> = {
    epochstreamCheckpoint: 1,
    progress: copy,
    ...(hasBigInt(progress) && { progressJson }),
    records: compressed.toString("base64"),
    ...(tags.size > 0 && { tags: [...tags] }),
  };
  Context.current().heartbeat(checkpoint);
}

function hasBigInt(value: unknown): boolean {
  return (
    typeof value === "bigint" ||
    (typeof value === "object" && value !== null && Object.values(value).some(hasBigInt))
  );
}
