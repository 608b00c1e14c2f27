import type { Info } from "@temporalio/activity";
import type { Savepoint } from "../../savepoint.js";
import { hashText } from "../stream-address.js";
import type { Checkpointer } from "./internals.js";

const CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000";
const CHANNEL = "epochstream1";

export interface StoredOutput {
  /** Names the graph's call: its parent task and its namespace. */
  graphId: string;
  step: number;
  /** Orders the outputs of one step. */
  position: number;
  /** A functional task, which the graph's caller task starts. */
  isCall: boolean;
  records: string[];
  /** The stream items that had not become records, each with the index of its queue. */
  items: [queueIndex: number, value: unknown, id: string][];
  /** The other outputs' items that a loop may have buffered, and then written in `records`. */
  writtenItemIds: string[];
  /** The other tasks whose text `records` repeat. They must not run again after its restore. */
  batchedTaskIds: string[];
  /** The error message for a resume that restores this output. */
  refusal?: string;
}

interface Change {
  id: string;
  key: string;
  /** Absent in a deletion. */
  output?: StoredOutput;
}

let changeCount = 0;

/**
 * The output of one activity's graph tasks on one thread. Its changes are the pending writes of one empty checkpoint,
 * in a namespace of its own. So the graph's state is unchanged, and deleting the thread deletes the log.
 */
export class TaskLog {
  readonly outputs = new Map<string, StoredOutput>();
  /** By key, what holds an output in this attempt. `true` needs no restore either, but cannot be rolled back. */
  readonly savepoints = new Map<string, Savepoint | true>();
  readonly loaded: Promise<void>;
  readonly #checkpointer: Checkpointer;
  readonly #configurable: { thread_id: unknown; checkpoint_ns: string };
  readonly #idPrefix: string;
  #hasCheckpoint = false;
  #unsavedChanges: Change[] = [];
  #lastSave: Promise<void> = Promise.resolve();

  /** `restoredTags` name the outputs that a heartbeat checkpoint has restored. */
  constructor(checkpointer: Checkpointer, threadId: unknown, info: Info, restoredTags: ReadonlySet<string>) {
    this.#checkpointer = checkpointer;
    const namespace = `epochstream-${hashText(`${info.workflowExecution?.runId}/${info.activityId}`)}`;
    this.#configurable = { thread_id: threadId, checkpoint_ns: namespace };
    // An activity reset restarts the attempt counter, so the counter only breaks ties.
    this.#idPrefix = [info.currentAttemptScheduledTimestampMs, info.attempt].map(padNumber).join("-");
    this.loaded = this.#loadChanges(restoredTags);
  }

  /** Whether this attempt has the records of that output. */
  isVisible(key: string): boolean {
    const savepoint = this.savepoints.get(key);
    return savepoint === true || savepoint?.isRolledBack === false;
  }

  formatTag(key: string): string {
    return hashText(JSON.stringify([this.#configurable.thread_id, key]));
  }

  /** Deletes the output if `output` is undefined. */
  setOutput(key: string, output: StoredOutput | undefined): void {
    if (output !== undefined || this.outputs.has(key)) {
      const change = { id: `${this.#idPrefix}-${padNumber(changeCount++)}`, key, ...(output && { output }) };
      this.#applyChange(change);
      this.#unsavedChanges.push(change);
    }
  }

  /** Resolves once all changes so far are stored. After a failure, each call rejects. */
  saveChanges(): Promise<void> {
    return (this.#lastSave = this.#lastSave.then(async () => {
      const changes = this.#unsavedChanges.splice(0);
      if (changes.length === 0) {
        return;
      }
      if (!this.#hasCheckpoint) {
        const versions = { channel_values: {}, channel_versions: {}, versions_seen: {} };
        const checkpoint = { v: 4, id: CHECKPOINT_ID, ts: new Date().toISOString(), ...versions };
        const metadata = { source: "update", step: -1, parents: {} };
        await this.#checkpointer.put({ configurable: this.#configurable }, checkpoint, metadata, {});
        this.#hasCheckpoint = true;
      }
      await this.#checkpointer.putWrites(this.#createConfig(), [[CHANNEL, changes]], changes[0]!.id);
    }));
  }

  async #loadChanges(restoredTags: ReadonlySet<string>): Promise<void> {
    const stored = await this.#checkpointer.getTuple(this.#createConfig());
    this.#hasCheckpoint = stored !== undefined;
    const changes = (stored?.pendingWrites ?? []).flatMap(([, , value]) => value as Change[]);
    for (const change of changes.sort((left, right) => (left.id < right.id ? -1 : 1))) {
      this.#applyChange(change);
      // This attempt may have written it through another instance of the checkpointer.
      if (change.id.startsWith(this.#idPrefix) || restoredTags.has(this.formatTag(change.key))) {
        this.savepoints.set(change.key, true);
      }
    }
  }

  #applyChange({ key, output }: Change): void {
    if (output === undefined) {
      this.outputs.delete(key);
    } else {
      this.outputs.set(key, output);
    }
  }

  #createConfig(): object {
    return { configurable: { ...this.#configurable, checkpoint_id: CHECKPOINT_ID } };
  }
}

function padNumber(value: number): string {
  return String(value).padStart(15, "0");
}
