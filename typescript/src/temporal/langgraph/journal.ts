// A write-ahead log of one activity's graph output, in the graph's checkpointer.
import { randomUUID } from "node:crypto";
import { isDeepStrictEqual } from "node:util";
import { constants, deflateSync, inflateSync } from "node:zlib";
import type { AttemptGraphs } from "./attempt-graphs.js";
import { decodeEntry, encodeEntry, type Entry, type EntryRow, type Manifest } from "./entries.js";
import type { Checkpointer, CheckpointTuple, PendingWrite } from "./internals.js";
import { INCOMPATIBLE_CHANGES, LEGACY_CHANNEL, LegacyLog } from "./legacy-log.js";

/** LangGraph ignores the values of this channel, so one save holds a result and its manifest's id. */
export const MARKER_CHANNEL = "__no_writes__";
const CHECKPOINT_ID = "00000000-0000-6000-8000-000000000000";
const CHANNEL = "epochstream2";

type Batch = [entries: EntryRow[], manifests: Manifest[], loopRecords: [string, string[]][]];

/**
 * Its batches are the pending writes of one empty checkpoint, in a namespace of its own. So the graph's state is
 * unchanged, and deleting the thread deletes the journal. No row is ever replaced, so overlapping attempts need no order.
 */
export class Journal {
  legacyLog: LegacyLog | undefined;
  /** Whether a resume depends on it. Until then, it saves nothing. */
  isRequired = false;
  readonly #graphs: AttemptGraphs;
  readonly #threadId: unknown;
  readonly #rowIds = new Set<string>();
  readonly #unsavedEntries: Entry[] = [];
  readonly #unsavedManifests: Manifest[] = [];
  /** The entries of the activity's own loops whose records are not stored. */
  readonly #unhandledEntries = new Map<string, Entry>();
  #isLoaded = false;
  #exists = false;
  #lastSave: Promise<unknown> = Promise.resolve();

  constructor(
    graphs: AttemptGraphs,
    readonly checkpointer: Checkpointer,
    threadId: unknown,
  ) {
    this.#graphs = graphs;
    this.#threadId = threadId;
  }

  /** The next save stores it, with those of its ancestors and entries that are not stored. */
  addManifest(id: string, parentId: string | null, entries: Entry[], coversValues = false): void {
    const { index } = this.#graphs;
    const entryIds = entries.map((entry) => index.addEntry(entry).id);
    let manifest: Manifest | undefined = { id, parentId, entryIds, coversValues };
    for (; manifest && !this.#rowIds.has(manifest.id); manifest = index.manifests.get(manifest.parentId)) {
      index.manifests.set(manifest.id, manifest);
      this.#rowIds.add(manifest.id);
      this.#unsavedManifests.push(manifest);
      for (const entry of manifest.entryIds.map((entryId) => this.#graphs.getEntry(entryId))) {
        this.isRequired = true;
        if (this.#addEntry(entry)) {
          this.#unsavedEntries.push(entry);
        }
      }
    }
  }

  /** Returns whether the entry is new. */
  #addEntry(entry: Entry): boolean {
    const isNew = !this.#rowIds.has(entry.id);
    this.#rowIds.add(entry.id);
    if (isNew && entry.kind !== "records" && entry.depth === 0) {
      this.#unhandledEntries.set(entry.id, entry);
    }
    return isNew;
  }

  /** Must follow the read of the checkpoint, because an earlier attempt may still be saving. */
  async loadRows(checkpointId: string, writes: PendingWrite[], mayResume: boolean): Promise<void> {
    const graphs = this.#graphs;
    const manifestIds = [checkpointId, ...this.#findMarkedManifests(writes).values()];
    if (this.#isLoaded && manifestIds.every((id) => this.#rowIds.has(id))) {
      return;
    }
    const stored = await this.checkpointer.getTuple(this.#createConfig(graphs.namespace));
    const batches = (stored?.pendingWrites ?? []).map(
      ([, , text]) => JSON.parse(inflateSync(Buffer.from(text as string, "base64")).toString()) as Batch,
    );
    // A parallel subgraph may use a manifest as soon as it is indexed.
    for (const row of batches.flatMap(([rows]) => rows)) {
      const entry = graphs.index.entries.get(row[0]) ?? (await decodeEntry(this.checkpointer.serde, row));
      this.#addEntry(graphs.addLoadedEntry(entry));
    }
    for (const [, manifests, loopRecords] of batches) {
      this.#exists = this.isRequired = true;
      for (const manifest of manifests) {
        graphs.index.manifests.set(manifest.id, manifest);
        this.#rowIds.add(manifest.id);
      }
      for (const [entryId, records] of loopRecords) {
        graphs.index.loopRecords.set(entryId, records);
        this.#unhandledEntries.delete(entryId);
      }
    }
    if (mayResume && this.legacyLog === undefined) {
      const log = await this.checkpointer.getTuple(this.#createConfig(graphs.legacyNamespace));
      this.legacyLog ??= LegacyLog.loadChanges(graphs, this.#threadId, log?.pendingWrites ?? []);
    }
    this.#isLoaded = true;
  }

  /** Returns the manifest's id for each task whose result this activity has saved first. */
  #findMarkedManifests(writes: PendingWrite[]): Map<string, string> {
    const manifestIds = new Map<string, string>();
    for (const [taskId, channel, marker] of writes) {
      const manifestId = channel === MARKER_CHANNEL ? this.#graphs.parseMarker(marker) : undefined;
      if (manifestId !== undefined && !manifestIds.has(taskId)) {
        manifestIds.set(taskId, manifestId);
      }
    }
    return manifestIds;
  }

  /** Gives manifests to the checkpoints that `updateState` has saved up to `update`. */
  async linkUpdates(update: CheckpointTuple | undefined): Promise<void> {
    const { manifests } = this.#graphs.index;
    const isUpdate = update?.metadata?.source === "update" || update?.metadata?.source === "fork";
    if (!isUpdate || update.parentConfig === undefined || manifests.has(update.checkpoint.id)) {
      return;
    }
    const parent = await this.checkpointer.getTuple(update.parentConfig);
    await this.linkUpdates(parent);
    if (parent === undefined) {
      return;
    }
    // A copy is the sibling of its source, which it does not name.
    if (update.metadata!.step > parent.metadata!.step + 1 && manifests.has(parent.checkpoint.id)) {
      this.#graphs.failRestore('updateState has copied a checkpoint, with "__copy__"');
    }
    const writes = hasAppliedResults(update, parent) ? (parent.pendingWrites ?? []) : [];
    // The result of a functional task counts only as part of its caller's.
    const callIds = new Set(
      writes.filter(([, channel]) => channel === "__return__").map(([taskId]) => taskId),
    );
    const manifestIds = this.#findMarkedManifests(writes.filter(([taskId]) => !callIds.has(taskId)));
    const entries = [...manifestIds.values()].flatMap((id) => this.#graphs.listManifestEntries(id));
    if (entries.length > 0 || manifests.has(parent.checkpoint.id)) {
      this.addManifest(update.checkpoint.id, parent.checkpoint.id, entries);
    }
  }

  /** Resolves once all rows so far are stored. */
  saveRows(): Promise<void> {
    const save = this.#lastSave.then(() => this.#writeBatch());
    this.#lastSave = save.catch(() => {});
    return save;
  }

  async #writeBatch(): Promise<void> {
    const { namespace, legacyNamespace } = this.#graphs;
    const [entries, manifests] = [[...this.#unsavedEntries], [...this.#unsavedManifests]];
    const loopRecords = this.#graphs.collectLoopRecords(this.#unhandledEntries.values());
    if (!this.isRequired || (manifests.length === 0 && loopRecords.length === 0)) {
      return;
    }
    if (!this.#exists) {
      await this.#createNamespace(legacyNamespace);
      await this.checkpointer.putWrites(
        this.#createConfig(legacyNamespace),
        [[LEGACY_CHANNEL, INCOMPATIBLE_CHANGES]],
        CHANNEL,
      );
      await this.#createNamespace(namespace);
      this.#exists = true;
    }
    const batch: Batch = [await Promise.all(entries.map(encodeEntry)), manifests, loopRecords];
    // Some checkpointers store a write as text.
    const text = deflateSync(JSON.stringify(batch), { level: constants.Z_BEST_SPEED }).toString("base64");
    await this.checkpointer.putWrites(this.#createConfig(namespace), [[CHANNEL, text]], randomUUID());
    this.#unsavedEntries.splice(0, entries.length);
    this.#unsavedManifests.splice(0, manifests.length);
    loopRecords.forEach(([entryId]) => this.#unhandledEntries.delete(entryId));
  }

  async #createNamespace(namespace: string): Promise<void> {
    const configurable = { thread_id: this.#threadId, checkpoint_ns: namespace };
    const versions = { channel_values: {}, channel_versions: {}, versions_seen: {} };
    const checkpoint = { v: 4, id: CHECKPOINT_ID, ts: new Date().toISOString(), ...versions };
    await this.checkpointer.put(
      { configurable },
      checkpoint,
      { source: "update", step: -1, parents: {} },
      {},
    );
  }

  #createConfig(namespace: string): object {
    return {
      configurable: { thread_id: this.#threadId, checkpoint_ns: namespace, checkpoint_id: CHECKPOINT_ID },
    };
  }
}

/** An update applies the results of all pending tasks, or none. That consumes triggers, which a `Send` lacks. */
function hasAppliedResults(update: CheckpointTuple, parent: CheckpointTuple): boolean {
  const [seen, seenBefore] = [update, parent].map(({ checkpoint }) =>
    Object.fromEntries(
      Object.entries(checkpoint.versions_seen).filter(
        ([node, versions]) => node !== "__interrupt__" && Object.keys(versions).length > 0,
      ),
    ),
  );
  const hasChanged = (channel: string) =>
    update.checkpoint.channel_versions[channel] !== parent.checkpoint.channel_versions[channel];
  const channels = (parent.pendingWrites ?? [])
    .map(([, channel]) => channel)
    .filter((channel) => !channel.startsWith("__"));
  // In 1.4.0, an update leaves the versions as they are. It adds only its own node, unless it applies results.
  const newNodes = Object.keys(update.checkpoint.versions_seen).filter(
    (node) => !(node in parent.checkpoint.versions_seen),
  );
  return (
    !isDeepStrictEqual(seen, seenBefore) ||
    newNodes.length > 1 ||
    (hasChanged("__pregel_tasks") && channels.every(hasChanged))
  );
}
