import { createHash } from "node:crypto";
import type { SeedPolicy } from "../stream-admin.js";
import type { Run, Scope } from "./scope.js";

/** All workers of a workflow, its readers and the resolver must use the same values. */
export interface NamingOptions {
  /** Precedes the workflow id in each stream name. Set it if several namespaces share a cluster. */
  streamPrefix?: string;
  /**
   * Gives each child workflow its own stream. It is off by default, so that one reader sees all output.
   * Turn it on to read children separately. See journal/temporal-adapter.md.
   */
  separateChildStreams?: boolean;
}

export interface Namespace {
  name: string;
  id: string;
}

export interface StreamAddress {
  stream: string;
  seed: SeedPolicy;
  /** Lets a resolver find the history of the run. */
  reference: string;
}

const GENERATION_SEPARATOR = "\u001f";
/** Leaves room for a generation within the cluster's 1,024 bytes. */
const MAX_NAME_BYTES = 960;
const SHORTENED_NAME_BYTES = 900;

/** Returns the stream of `run`, whose scope is `scope`. */
export function computeAddress(
  options: NamingOptions,
  namespace: Namespace,
  run: Run,
  scope: Scope,
): StreamAddress {
  const { streamPrefix = "", separateChildStreams } = options;
  const name = streamPrefix + scope.workflowId;
  const isValid = !/\p{Cc}/u.test(name) && Buffer.byteLength(name) <= MAX_NAME_BYTES;
  const childMode = separateChildStreams ? "separate" : "shared";
  return {
    stream: (isValid ? name : shortenName(name)) + GENERATION_SEPARATOR + scope.generation,
    seed: scope.seeded || !isValid ? "required" : "if-plain",
    reference: [
      "temporal3",
      namespace.id,
      encodeURIComponent(namespace.name),
      childMode,
      run.runId,
      run.workflowId,
    ].join("/"),
  };
}

export function hashText(text: string): string {
  return createHash("sha256").update(text).digest("hex").slice(0, 16);
}

function shortenName(name: string): string {
  const printableName = name.replace(/\p{Cc}/gu, "_");
  // `encodeInto` writes only whole characters.
  const { read } = new TextEncoder().encodeInto(printableName, new Uint8Array(SHORTENED_NAME_BYTES));
  return `${printableName.slice(0, read)}~${hashText(name)}`;
}
