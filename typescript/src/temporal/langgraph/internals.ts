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
  proc: { invoke(input: unknown, config: { signal?: AbortSignal }): Promise<unknown> };
}

export type PendingWrite = [taskId: string, channel: string, value: unknown];

export interface CheckpointTuple {
  config: object;
  checkpoint: {
    id: string;
    channel_versions: Record<string, unknown>;
    versions_seen: Record<string, object>;
  };
  metadata?: { source: string; step: number };
  parentConfig?: object;
  pendingWrites?: PendingWrite[];
}

export interface Serializer {
  dumpsTyped(value: unknown): Promise<[string, Uint8Array]>;
  loadsTyped(typeName: string, data: Uint8Array): Promise<unknown>;
}

export interface Checkpointer {
  serde: Serializer;
  getTuple(config: object): Promise<CheckpointTuple | undefined>;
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
  awaitHandlers?: boolean;
  ignoreLLM?: boolean;
  handleLLMNewToken?(...parameters: unknown[]): unknown;
  /** Of the handler for the stream mode `messages`. */
  seen?: object;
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
  readonly input: unknown;
  readonly checkpoint: CheckpointTuple["checkpoint"];
  readonly checkpointConfig: object;
  readonly checkpointMetadata: { source: string; step: number };
  readonly checkpointPendingWrites: PendingWrite[];
  readonly isResuming: boolean;
  readonly outputKeys: string | string[];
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
  _first(inputKeys: unknown): Promise<void>;
  _putCheckpoint(metadata: { source: string }): unknown;
}

export const LOOP_METHODS = [
  "tick",
  "acceptPush",
  "putWrites",
  "finishAndHandleError",
  "_outputWrites",
  "_emitValuesWithCheckpointMeta",
  "scheduleErrorHandler",
  "_first",
  "_putCheckpoint",
] as const;

export const CONTROL_CHANNELS = ["__error__", "__error_source_node__", "__interrupt__", "__resume__"];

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

/** Replaces a method of all instances of a class. `wrap` gets the instance, and its call of the original. */
export function wrapPrototypeMethod<Result>(
  owner: { prototype: object },
  name: string,
  wrap: (instance: object, callOriginal: () => Result, parameters: unknown[]) => Result,
): void {
  const methods = owner.prototype as Record<string, (...parameters: unknown[]) => Result>;
  const original = methods[name]!;
  methods[name] = function (...parameters) {
    return wrap(this, () => original.apply(this, parameters), parameters);
  };
}
