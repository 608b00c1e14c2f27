// Detects a checkpoint whose output a reset or retry of the workflow has discarded.
import type { ActivityOutput } from "../activity-output.js";
import { decodePosition, POSITION_HEADER } from "../position.js";
import { computeActivityScope, type Scope, SCOPE_HEADER } from "../scope.js";

type OwnerFields = [
  workflowId: string,
  generation: string,
  run: number,
  taskNumber: number,
  scheduledAtMs: number,
  firstRunId: string,
];

/** The current activity's position in its workflow, which its checkpoints have in their metadata. */
export class CheckpointOwner {
  readonly taskNumber: number | undefined;
  readonly metadata: { epochstream?: string };
  readonly #workflowId: string;
  readonly #scope: Scope;
  readonly #firstRunId: string;

  constructor({ info, headers }: ActivityOutput) {
    const [header, { workflowId = "", runId = "" } = {}] = [headers[POSITION_HEADER], info.workflowExecution];
    this.taskNumber = header && decodePosition(header).task;
    this.#workflowId = workflowId;
    this.#scope = computeActivityScope({ workflowId, runId }, headers[SCOPE_HEADER]);
    this.#firstRunId = this.#scope.firstRunId ?? this.#scope.generation;
    const fields = [
      workflowId,
      this.#scope.generation,
      this.#scope.run,
      this.taskNumber,
      info.scheduledTimestampMs,
      this.#firstRunId,
    ];
    this.metadata = header ? { epochstream: JSON.stringify(fields) } : {};
  }

  /** Whether this activity, or optionally a later one, saved the checkpoint in a discarded run. */
  supersedes({ epochstream }: object & { epochstream?: string }, includesLater: boolean): boolean {
    if (epochstream === undefined || this.taskNumber === undefined) {
      return false;
    }
    const [workflowId, generation, run, taskNumber, scheduledAtMs, firstRunId] = JSON.parse(
      epochstream,
    ) as OwnerFields;
    const order = run - this.#scope.run || taskNumber - this.taskNumber;
    // Only a reset run has started before the activities of another generation.
    const isReset = scheduledAtMs >= this.#scope.startedAtMs;
    const isRetry = this.#scope.retried === true && firstRunId === this.#firstRunId;
    return (
      workflowId === this.#workflowId &&
      generation !== this.#scope.generation &&
      (isReset || isRetry) &&
      (includesLater ? order >= 0 : order === 0)
    );
  }
}
