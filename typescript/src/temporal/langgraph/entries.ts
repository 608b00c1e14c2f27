// The immutable rows of a journal, and the serialization of stream items.
import type { Serializer } from "./internals.js";
import type { Emission } from "./scopes.js";

export type EntryKind = "records" | "items" | "events";

/** No loop gets such an item again, because the activity has answered the interrupt. */
export const INTERRUPT_MODE = "interrupt";

/** The serializer's name for its format, and its result as text or in base64. Without a name, its error message. */
export type EncodedValue = [typeName: string | null, data: string];

export type EntryRow = [
  id: string,
  kind: EntryKind,
  depth: number,
  mode: string,
  isExact: boolean,
  ...EncodedValue,
];

/** A record that a task has written, or a stream item or event for one loop. */
export interface Entry {
  id: string;
  kind: EntryKind;
  /** The number of graphs around the loop that reads it. It is 0 for a record. */
  depth: number;
  mode: string;
  /** Whether deserialization returns an equal value. */
  isExact: boolean;
  /** The item, or a record's JSON. It is an `UnrestorableValue` if the serializer has failed. */
  value: unknown;
  encodedValue: Promise<EncodedValue> | EncodedValue;
  /** Its occurrences in the current attempt. */
  emissions: Emission[];
}

export class UnrestorableValue {
  constructor(readonly message: string) {}
}

/** The entries that one checkpoint adds to its parent's, or those of one task's result. */
export interface Manifest {
  id: string;
  parentId: string | null;
  entryIds: string[];
  /** Whether the ancestry accounts for the `values` item that a resume emits. */
  coversValues: boolean;
}

/** The entries and manifests that one attempt has created or loaded, by id. */
export class EntryIndex {
  readonly entries = new Map<string, Entry>();
  readonly manifests = new Map<string | null, Manifest>();
  /** By entry id, what the activity's own loop wrote for each item that it has handled. */
  readonly loopRecords = new Map<string, string[]>();

  /** Returns the indexed entry, which is an earlier one if the id is known. */
  addEntry(entry: Entry): Entry {
    return this.entries.get(entry.id) ?? (this.entries.set(entry.id, entry), entry);
  }

  /** Returns the ids of the entries of the manifest and of its ancestors, oldest first. */
  listEntryIds(manifestId: string | null): string[] {
    const manifests = [];
    for (let item = this.manifests.get(manifestId); item; item = this.manifests.get(item.parentId)) {
      manifests.push(item);
    }
    return [...new Set(manifests.reverse().flatMap(({ entryIds }) => entryIds))];
  }
}

export function listVisibleEmissions({ emissions }: Entry): Emission[] {
  return emissions.filter((emission) => emission.isVisible());
}

export function createRecordEntry(id: string, json: string): Entry {
  const fields = { depth: 0, mode: "", isExact: true, emissions: [] };
  return { id, kind: "records", ...fields, value: json, encodedValue: ["", json] };
}

/** The serializer reads `value` before this returns, so the loop may change it. */
export function createItemEntry(
  serde: Serializer,
  fields: Pick<Entry, "id" | "kind" | "depth" | "mode" | "value">,
): Entry {
  const isExact = isPlainValue(fields.value, []);
  return { ...fields, isExact, encodedValue: encodeValue(serde, fields.value), emissions: [] };
}

async function encodeValue(serde: Serializer, value: unknown): Promise<EncodedValue> {
  try {
    const [typeName, data] = await serde.dumpsTyped(value);
    return [typeName, Buffer.from(data).toString(selectEncoding(typeName))];
  } catch (error) {
    // It matters only to a resume that needs the item.
    return [null, String(error)];
  }
}

export async function encodeEntry({
  id,
  kind,
  depth,
  mode,
  isExact,
  encodedValue,
}: Entry): Promise<EntryRow> {
  return [id, kind, depth, mode, isExact, ...(await encodedValue)];
}

export async function decodeEntry(serde: Serializer, row: EntryRow): Promise<Entry> {
  const [id, kind, depth, mode, isExact, typeName, data] = row;
  if (kind === "records") {
    return createRecordEntry(id, data);
  }
  let value: unknown;
  try {
    value =
      typeName === null
        ? data
        : await serde.loadsTyped(typeName, Buffer.from(data, selectEncoding(typeName)));
  } catch (error) {
    value = String(error);
  }
  // Each item is an object, and LangGraph's serializer also reports a failure as a string.
  const isRestored = typeof value === "object";
  return {
    ...{ id, kind, depth, mode, isExact: isExact && isRestored },
    value: isRestored ? value : new UnrestorableValue(String(value)),
    encodedValue: [typeName, data],
    emissions: [],
  };
}

function selectEncoding(typeName: string): BufferEncoding {
  return typeName === "json" ? "utf8" : "base64";
}

/** The serializer keeps JSON values and messages, but not the classes of other objects. */
function isPlainValue(value: unknown, ancestors: object[]): boolean {
  if (typeof value !== "object" || value === null) {
    return typeof value === "number"
      ? Number.isFinite(value)
      : !["function", "symbol", "bigint"].includes(typeof value);
  }
  const { lc_namespace: namespace, artifact } = value as { lc_namespace?: unknown[]; artifact?: unknown };
  if (namespace?.[0] === "langchain_core" && namespace[1] === "messages") {
    return isPlainValue(artifact, ancestors);
  }
  const isContainer =
    Array.isArray(value) || [Object.prototype, null].includes(Object.getPrototypeOf(value) as object);
  const path = [...ancestors, value];
  return (
    isContainer &&
    !ancestors.includes(value) &&
    Object.values(value).every((member) => isPlainValue(member, path))
  );
}
