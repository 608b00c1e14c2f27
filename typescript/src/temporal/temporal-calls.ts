import type { Info } from "@temporalio/activity";
import {
  AsyncCompletionClient,
  type Client,
  type ConnectionLike,
  type WorkflowService,
} from "@temporalio/client";
import type { ActivityFunctionWithOptions } from "@temporalio/common";
import type { temporal } from "@temporalio/proto";
import type { Worker } from "@temporalio/worker";
import type { Run } from "./scope.js";
import type { Namespace } from "./stream-address.js";

type Completion = temporal.api.workflowservice.v1.IRespondActivityTaskCompletedRequest;
type HistoryEvent = temporal.api.history.v1.IHistoryEvent;
export type NamespaceDescription = Namespace & { maxResultBytes: number };

/** Exceeds the 20 s for which Temporal holds a long poll. */
const CALL_TIMEOUT_MS = 30_000;
const NAMESPACE_CACHE_MS = 60_000;
const FILTER_CLOSE_EVENT = 2;
const REVERSE_PAGE_SIZE = 16;

/** All calls that the plugin makes to Temporal, for one worker or client. */
export class TemporalCalls {
  readonly #getConnection: () => ConnectionLike;
  readonly #namespace: string;
  #cachedNamespace: { description: Promise<NamespaceDescription>; expiresAtMs: number } | undefined;

  constructor(owner: Worker | Client) {
    // An application can replace a worker's connection.
    this.#getConnection = () => owner.connection!;
    this.#namespace = owner.options.namespace;
  }

  /** While Temporal does not answer, the last description stays in use. */
  describeNamespace(): Promise<NamespaceDescription> {
    const previous = this.#cachedNamespace;
    if (previous !== undefined && performance.now() < previous.expiresAtMs) {
      return previous.description;
    }
    const name = this.#namespace;
    const description = this.#sendCall((service) => service.describeNamespace({ namespace: name })).then(
      ({ namespaceInfo }) => {
        const maxResultBytes = Number(namespaceInfo!.limits?.blobSizeLimitError ?? 0) || Infinity;
        return { name, id: namespaceInfo!.id!, maxResultBytes };
      },
      (error: unknown) => {
        this.#cachedNamespace = previous;
        if (previous === undefined) {
          throw error;
        }
        return previous.description;
      },
    );
    this.#cachedNamespace = { description, expiresAtMs: performance.now() + NAMESPACE_CACHE_MS };
    return description;
  }

  async findLatestRunId(workflowId: string): Promise<string> {
    const request = { namespace: this.#namespace, execution: { workflowId } };
    const reply = await this.#sendCall((service) => service.describeWorkflowExecution(request));
    return reply.workflowExecutionInfo!.execution!.runId!;
  }

  async readFirstEvent(run: Run): Promise<HistoryEvent> {
    return (await this.#readEvent(run, { maximumPageSize: 1 }))!;
  }

  /** Resolves to `undefined` if the run is still open at the end of one long poll. */
  waitForClosingEvent(run: Run): Promise<HistoryEvent | undefined> {
    return this.#readEvent(run, { waitNewEvent: true, historyEventFilterType: FILTER_CLOSE_EVENT });
  }

  async sendCompletion(completion: Completion): Promise<void> {
    await this.#sendCall((service) => service.respondActivityTaskCompleted(completion));
  }

  /** Returns whether the history has a completion with `identity` since the attempt `activity` was scheduled. */
  async hasCompletionEvent(activity: Info, identity: string): Promise<boolean> {
    const request = {
      namespace: this.#namespace,
      execution: activity.workflowExecution,
      maximumPageSize: REVERSE_PAGE_SIZE,
    };
    let nextPageToken: Uint8Array | undefined;
    do {
      const page = await this.#sendCall((service) =>
        service.getWorkflowExecutionHistoryReverse({ ...request, nextPageToken }),
      );
      for (const event of page.history?.events ?? []) {
        if (event.activityTaskCompletedEventAttributes?.identity === identity) {
          return true;
        }
        if (
          event.workflowTaskStartedEventAttributes &&
          Number(event.eventTime!.seconds) * 1000 + (event.eventTime!.nanos ?? 0) / 1e6 <
            activity.currentAttemptScheduledTimestampMs
        ) {
          return false;
        }
      }
      nextPageToken = page.nextPageToken;
    } while (nextPageToken?.length);
    return false;
  }

  async #readEvent({ workflowId, runId }: Run, fields: object): Promise<HistoryEvent | undefined> {
    // Without `skipArchival`, a production server answers INVALID_ARGUMENT for a deleted run.
    const request = {
      namespace: this.#namespace,
      execution: { workflowId, runId },
      skipArchival: true,
      ...fields,
    };
    return (await this.#sendCall((service) => service.getWorkflowExecutionHistory(request))).history
      ?.events?.[0];
  }

  /** Replaces the abort signal of the calling activity, whose cancellation would otherwise fail the call. */
  #sendCall<Reply>(callMethod: (service: WorkflowService) => Promise<Reply>): Promise<Reply> {
    const connection = this.#getConnection();
    return connection.withAbortSignal(new AbortController().signal, () =>
      connection.withDeadline(Date.now() + CALL_TIMEOUT_MS, () => callMethod(connection.workflowService)),
    );
  }
}

/** Returns the request with which the SDK's own client would complete the activity, without sending it. */
export async function encodeCompletion(
  { options }: Worker,
  activity: Info,
  result: unknown,
): Promise<Completion> {
  const { activityType, activityId, namespace, taskToken, workflowExecution } = activity;
  const definition = options.activities.get(activityType) ?? options.activities.get("default");
  let completion!: Completion;
  const workflowService = {
    respondActivityTaskCompleted: (request: Completion) => void (completion = request),
  };
  const connection = { workflowService } as unknown as ConnectionLike;
  const { identity, loadedDataConverter: dataConverter, payloadCache } = options;
  /** A task token does not name the workflow, which the SDK's worker passes to external storage. */
  class CompletionEncoder extends AsyncCompletionClient {
    protected override storageTargetFor() {
      const { workflowId: id, runId } = workflowExecution!;
      return { kind: "workflow" as const, namespace, id, runId, type: activity.workflowType };
    }
  }
  await new CompletionEncoder({ connection, namespace, identity, dataConverter, payloadCache }).complete(
    taskToken,
    result,
    {
      serializationContext: {
        type: "activity",
        namespace,
        activityId,
        workflowId: workflowExecution?.workflowId,
        isLocal: false,
      },
      typeInfo: (definition as Partial<ActivityFunctionWithOptions<[], unknown>>).activityDefinitionOptions
        ?.typeInfo,
    },
  );
  return completion;
}
