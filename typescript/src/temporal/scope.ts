// Computes where a run writes, from its first event alone. docs/temporal-formats.md specifies the rules.
// Workflow bundles include this file, so it uses no Node.js module.
import { defaultPayloadConverter, type Payload } from "@temporalio/common";

export const SCOPE_HEADER = "epochstream-scope";
/** The producer of the execution that owns a stream. */
export const OWNER_PRODUCER = "workflow";

export interface Run {
  workflowId: string;
  runId: string;
}

export interface Scope {
  /** The run that wrote the header. */
  runId: string;
  /** The id of the workflow that owns the stream. */
  workflowId: string;
  generation: string;
  producer: string;
  /** Counts continue-as-new. */
  run: number;
  /** Whether the resolver must first decide what the generation continues. */
  seeded: boolean;
  startedAtMs: number;
  /** Marks an activity that writes as a producer of its own. */
  detached?: boolean;
  /** The first run of the owner's execution, unless that run started the generation. */
  firstRunId?: string;
  /** Whether a retry of the workflow started the generation. */
  retried?: boolean;
}

/** The fields of a run's WorkflowExecutionStarted event. */
export interface RunStart extends Run {
  originalRunId: string | null | undefined;
  continuedFromRunId: string | null | undefined;
  hasParent: boolean;
  startedAtMs: number;
  header: Payload | undefined;
  firstRunId?: string;
  attempt?: number;
}

export function computeRunScope(start: RunStart, separateChildStreams: boolean): Scope {
  const { runId, originalRunId, continuedFromRunId, hasParent, firstRunId, attempt = 1 } = start;
  const header = start.header && decodeScope(start.header);
  const isReset = !!originalRunId && originalRunId !== runId;
  // Retries, cron runs and reset runs have a copy of an earlier run's header.
  if (header?.generation && !isReset) {
    if (continuedFromRunId === header.runId) {
      return { ...header, runId };
    }
    if (!continuedFromRunId && hasParent && /[./]$/.test(header.producer)) {
      return { ...header, runId, producer: header.producer + runId };
    }
  }
  const seeded = isReset || !!continuedFromRunId || (hasParent && !header && !separateChildStreams);
  return {
    ...startGeneration(start, header),
    seeded,
    startedAtMs: start.startedAtMs,
    ...(firstRunId && firstRunId !== runId && { firstRunId }),
    ...(attempt > 1 && { retried: true }),
  };
}

/** A header from another run is a copy that a reset has made. */
export function computeActivityScope(run: Run, payload: Payload | undefined): Scope {
  const header = payload && decodeScope(payload);
  return header?.runId === run.runId
    ? header
    : { ...startGeneration(run, header), detached: header?.detached };
}

/** Returns the header of a child that writes to the stream of `scope`. The child appends its run id to the producer. */
export function createChildScope(scope: Scope): Scope {
  const producer =
    scope.producer === OWNER_PRODUCER ? `child/${scope.run}.` : `${scope.producer.split("/", 2).join("/")}/`;
  return { ...scope, run: 0, producer };
}

/** The payload is a string, because Java's usual context propagator fails on a header of another type. */
export function encodeScope(scope: Partial<Scope>): Payload {
  return defaultPayloadConverter.toPayload(JSON.stringify(scope));
}

/** The header of a child with its own stream has only `runId`. */
function decodeScope(payload: Payload): Scope {
  return JSON.parse(defaultPayloadConverter.fromPayload<string>(payload)) as Scope;
}

function startGeneration({ workflowId, runId }: Run, header: Scope | undefined): Scope {
  const run = header?.run ?? 0;
  return {
    runId,
    workflowId,
    generation: runId,
    producer: OWNER_PRODUCER,
    run,
    seeded: true,
    startedAtMs: 0,
  };
}
