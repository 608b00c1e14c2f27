/** Identifies a Temporal run. An empty `runId` selects the latest run of the workflow id. */
export interface Run {
  namespace: string;
  workflowId: string;
  runId: string;
}

/** What an attempt stores, so that any resolver can find its history. See docs/temporal-formats.md. */
export interface Reference {
  run: Run;
  /** Both ids are absent in the format `temporal1`. */
  namespaceId?: string;
  firstRunId?: string;
}

/** The state of a run chain's claim on a stream name, which the stream's reference stores. */
export type ClaimState = "tentative" | "revoked" | "confirmed";

const TAGS = { tentative: "temporal2-claim", revoked: "temporal2-revoked", confirmed: "temporal2" };
const NAMESPACE = "(?<namespace>(?:[^/%]|%[0-9A-Fa-f]{2})+)";
const EXECUTION = "(?<runId>[^/]+)/(?<workflowId>.+)";
const VERSION_2 = new RegExp(
  `^temporal2(?:-claim|-revoked)?/(?<namespaceId>[^/]*)/${NAMESPACE}/(?<firstRunId>[^/]+)/${EXECUTION}$`,
  "s",
);
const VERSION_1 = new RegExp(`^temporal1/${NAMESPACE}/${EXECUTION}$`, "s");

export function formatReference(
  { run, namespaceId, firstRunId }: Required<Reference>,
  state: ClaimState,
): string {
  return [
    TAGS[state],
    namespaceId,
    encodeURIComponent(run.namespace),
    firstRunId,
    run.runId,
    run.workflowId,
  ].join("/");
}

export function getClaimState(text: string): ClaimState {
  return (["tentative", "revoked"] as const).find((state) => text.startsWith(TAGS[state])) ?? "confirmed";
}

/** Returns `undefined` if another engine's adapter wrote `text`. */
export function parseReference(text: string): Reference | undefined {
  const fields = (VERSION_2.exec(text) ?? VERSION_1.exec(text))?.groups;
  if (fields === undefined) {
    return undefined;
  }
  const namespace = decodeURIComponent(fields.namespace!.replaceAll("+", " "));
  const run = { namespace, workflowId: fields.workflowId!, runId: fields.runId! };
  return { run, namespaceId: fields.namespaceId, firstRunId: fields.firstRunId };
}
