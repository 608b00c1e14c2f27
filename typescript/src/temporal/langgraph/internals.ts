// The private parts of LangGraph that the integration uses. journal/langgraph-typescript.md says why.

export type Writes = [channel: string, value: unknown][];
export type Chunk = [namespace: string[], mode: string, payload: unknown];

export interface StreamEvent {
  event: string;
  run_id: string;
  data?: { chunk?: unknown };
}

export interface PregelTask {
  id: string;
  writes: Writes;
  proc: { invoke(input: unknown, config: unknown): Promise<unknown> };
}

export interface Checkpointer {
  getTuple(config: object): Promise<{ pendingWrites?: [string, string, unknown][] } | undefined>;
  put(config: object, checkpoint: object, metadata: object, newVersions: object): Promise<unknown>;
  putWrites(config: object, writes: Writes, taskId: string): Promise<void>;
}

export interface Cache {
  get(keys: unknown[]): Promise<unknown>;
  set(entries: { value: Writes }[]): Promise<void>;
  clear(namespaces: unknown[]): Promise<void>;
}

export interface CallbackHandler {
  name: string;
  /** Of the handler that `streamEvents` adds. */
  writer?: { write(event: StreamEvent): Promise<void> };
}

export interface LoopParameters {
  input: unknown;
  nodes: object;
  config: { signal?: AbortSignal };
  stream: { modes: Set<string>; push(chunk: Chunk): void };
  cache?: Cache;
  manager?: { inheritableHandlers: CallbackHandler[] };
}

/** One call of a graph. */
export interface PregelLoop {
  readonly checkpointPendingWrites: [taskId: string, channel: string, value: unknown][];
  readonly isResuming: boolean;
  step: number;
  config: { configurable?: { thread_id?: unknown; checkpoint_ns?: string } };
  checkpointer?: Checkpointer;
  tasks: Record<string, PregelTask>;
  tick(options: unknown): Promise<boolean>;
  acceptPush(...parameters: unknown[]): Promise<PregelTask | undefined>;
  scheduleErrorHandler(...parameters: unknown[]): PregelTask | undefined;
  putWrites(taskId: string, writes: Writes, isCached?: boolean): void;
  finishAndHandleError(error?: unknown): Promise<boolean>;
  _outputWrites(taskId: string, writes: Writes, isCached?: boolean): void;
  _emitValuesWithCheckpointMeta(entries: unknown): void;
}

export const LOOP_METHODS = [
  "tick",
  "acceptPush",
  "putWrites",
  "finishAndHandleError",
  "_outputWrites",
  "_emitValuesWithCheckpointMeta",
  "scheduleErrorHandler",
] as const;

const CONTROL_CHANNELS = ["__error__", "__error_source_node__", "__interrupt__", "__resume__"];

/** A resume skips a task with such writes, even if it failed afterwards, as in an edge. */
export function hasResult(writes: Writes): boolean {
  return writes.some(([channel]) => !CONTROL_CHANNELS.includes(channel));
}

/** Interrupts and commands for a parent graph are thrown, but are no failures. */
export function isControlFlow(error: unknown): boolean {
  return (error as { is_bubble_up?: boolean } | undefined)?.is_bubble_up === true;
}

type Method = (...parameters: never[]) => unknown;

/** Replaces a method of one object. `wrap` gets the original, bound to `owner`. */
export function wrapMethod<Name extends string, Owner extends Record<Name, Method>>(
  owner: Owner,
  name: Name,
  wrap: (original: Owner[Name]) => Owner[Name],
): void {
  owner[name] = wrap(owner[name].bind(owner) as Owner[Name]);
}
