// Resumes from heartbeat details. A retry starts without records, so the details hold them too.
import { Context } from "@temporalio/activity";
import { serializeRecord } from "../json.js";
import { iterateSequences } from "../savepoint.js";
import { getOutput } from "./activity-output.js";

/** In base64, this stays below Temporal's default payload limit of 2 MiB. */
const MAX_CHECKPOINT_BYTES = 1 << 20;

interface Checkpoint<Progress> {
  epochstreamCheckpoint: 1;
  progress: Progress;
  /** The base64 of one JSON text per line. */
  records: string;
}

/**
 * Writes the records of an earlier attempt's last checkpoint again, and returns its progress, or undefined if
 * there is no checkpoint. Call it before the first write.
 */
export function restoreCheckpoint<Progress = unknown>(): Progress | undefined {
  const output = getOutput("restoreCheckpoint");
  if (output.hasCheckpoints || output.nextSequence > 0 || output.findSavepoint()) {
    throw new Error("restoreCheckpoint must be called once, before any write and outside any savepoint");
  }
  output.hasCheckpoints = true;
  output.retainedRecords ??= new Map();
  const details = Context.current().info.heartbeatDetails as Checkpoint<Progress> | undefined;
  if (details?.epochstreamCheckpoint !== 1) {
    return undefined;
  }
  for (const json of Buffer.from(details.records, "base64").toString().split("\n").filter(Boolean)) {
    // A refused write fails the attempt.
    output.appendJson(json).catch(() => {});
  }
  return details.progress;
}

/**
 * Sends a heartbeat with `progress`, which is a JSON value, and the attempt's records so far. It omits the
 * records of savepoints that are still running beside the caller.
 */
export function saveCheckpoint(progress: unknown): void {
  const output = getOutput("saveCheckpoint");
  if (!output.hasCheckpoints) {
    throw new Error("saveCheckpoint needs an earlier restoreCheckpoint, or a retry would lose the records");
  }
  const records = new Map(output.retainedRecords);
  for (const savepoint of output.openSavepoints) {
    if (output.findSavepoint()?.isWithin(savepoint)) {
      throw new Error("saveCheckpoint cannot run in a savepoint, which may yet be rolled back");
    }
    for (const sequence of iterateSequences(savepoint.listSequences())) {
      records.delete(sequence);
    }
  }
  const lines = Buffer.from([...records.values()].join("\n"));
  if (lines.length > MAX_CHECKPOINT_BYTES) {
    throw new RangeError(
      `the attempt's records have ${lines.length} bytes, but a checkpoint holds at most ${MAX_CHECKPOINT_BYTES}; split the work into several activities`,
    );
  }
  // The SDK encodes the details later, when the caller may have changed `progress`.
  const copy: unknown = JSON.parse(serializeRecord(progress));
  const checkpoint: Checkpoint<unknown> = {
    epochstreamCheckpoint: 1,
    progress: copy,
    records: lines.toString("base64"),
  };
  Context.current().heartbeat(checkpoint);
}
