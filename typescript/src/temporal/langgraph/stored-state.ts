// Notes the states that an activity reads, because it may return one without the graph's output.
import { findOutput } from "../activity-output.js";
import { getGraphs } from "./attempt-graphs.js";
import type { Checkpointer } from "./internals.js";

interface StoredState {
  config: { configurable?: { thread_id: string; checkpoint_ns?: string; checkpoint_id: string } };
  metadata?: object;
}

async function inspectState(checkpointer: unknown, { config, metadata }: StoredState): Promise<void> {
  const [output, fields] = [findOutput(), config.configurable];
  if (!output || !metadata || !fields || fields.checkpoint_ns || typeof checkpointer !== "object") {
    return;
  }
  const [graphs, threadId] = [getGraphs(output), String(fields.thread_id)];
  if (graphs.inspectedThreads.has(threadId) || graphs.runs.some((run) => run.threadId === threadId)) {
    return;
  }
  graphs.inspectedThreads.set(threadId, []);
  // An activity that only ever reads the state has no output to lose.
  if (graphs.owner.supersedes(metadata, false)) {
    graphs.supersededThreadIds.add(threadId);
  }
  if (output.info.attempt > 1) {
    await graphs
      .getJournal(checkpointer as Checkpointer, fields.thread_id)
      .loadRows(fields.checkpoint_id, [], true);
    if (graphs.index.manifests.has(fields.checkpoint_id)) {
      graphs.inspectedThreads.set(threadId, graphs.listManifestEntries(fields.checkpoint_id));
    }
  }
}

export async function watchState(
  graph: { checkpointer?: unknown },
  getState: () => Promise<StoredState>,
): Promise<StoredState> {
  const state = await getState();
  await inspectState(graph.checkpointer, state);
  return state;
}

export async function* watchStateHistory(
  graph: { checkpointer?: unknown },
  getStates: () => AsyncIterable<StoredState>,
): AsyncIterable<StoredState> {
  for await (const state of getStates()) {
    await inspectState(graph.checkpointer, state);
    yield state;
  }
}

export async function watchCheckpoint(
  checkpointer: object,
  getCheckpoint: () => Promise<unknown>,
  [config]: unknown[],
): Promise<unknown> {
  const saved = findOutput() && (await (checkpointer as Checkpointer).getTuple(config as object));
  if (saved === undefined) {
    return getCheckpoint();
  }
  await inspectState(checkpointer, saved);
  return saved.checkpoint;
}
