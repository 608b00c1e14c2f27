/// <reference types="node" />
import { fileURLToPath } from "node:url";
import type { Client } from "@temporalio/client";
import type {
  BundleOptions,
  BundlerPlugin,
  InjectedSinks,
  ReplayWorkerOptions,
  Worker,
  WorkerOptions,
  WorkerPlugin,
} from "@temporalio/worker";
import { EpochStreamClient } from "../client.js";
import type { ClientOptions } from "../node-pool.js";
import { createOutputInterceptor } from "./activity-output.js";
import { createContextInterceptor } from "./attempt-context.js";
import { ClusterAttempt } from "./cluster-attempt.js";
import { installLangGraphHooks } from "./langgraph/hooks.js";
import { addStampCodec } from "./migration/result-stamp-codec.js";
import { computeRunScope, SCOPE_HEADER } from "./scope.js";
import { computeAddress, type NamingOptions } from "./stream-address.js";
import { TemporalCalls } from "./temporal-calls.js";
import { type Logger, WorkerSession } from "./worker-session.js";
import type { EpochStreamSinks } from "./workflow.js";

export interface PluginOptions extends ClientOptions, NamingOptions {
  /** Gets the failures of background requests. Default: `console`. */
  logger?: Logger;
}

/** A workflow handle, or the ids of an execution. Without a run id, it selects the latest run. */
export interface Execution {
  workflowId: string;
  runId?: string;
  firstExecutionRunId?: string;
  signaledRunId?: string;
}

/** Exceeds the size of the plugin's largest header. */
const MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES = 16 * 1024;

const getModulePath = (name: string) => fileURLToPath(new URL(name, import.meta.url));

/** Gives each workflow a stream that its activities write to. Several workers can share one plugin. */
export class EpochStreamPlugin implements WorkerPlugin, BundlerPlugin {
  readonly name = "io.epochstream";
  readonly client: EpochStreamClient;
  readonly #options: PluginOptions;
  readonly #hooksInstalled = installLangGraphHooks();
  /** By the worker's sink, which is the only object that both worker hooks see. */
  readonly #sessions = new WeakMap<object, WorkerSession>();
  readonly #callsByClient = new WeakMap<Client, TemporalCalls>();

  constructor(options: PluginOptions) {
    this.client = new EpochStreamClient(options);
    this.#options = options;
  }

  /**
   * Returns the name of the stream generation that `execution` writes to. It needs write access and no worker.
   * Rejects with `FENCED` if that stream has ended and been deleted.
   */
  async getStreamName(temporalClient: Client, execution: Execution): Promise<string> {
    const calls = this.#callsByClient.get(temporalClient) ?? new TemporalCalls(temporalClient);
    this.#callsByClient.set(temporalClient, calls);
    const { workflowId } = execution;
    const runId = execution.runId ?? execution.firstExecutionRunId ?? execution.signaledRunId;
    const run = { workflowId, runId: runId || (await calls.findLatestRunId(workflowId)) };
    const [event, namespace] = await Promise.all([calls.readFirstEvent(run), calls.describeNamespace()]);
    const started = event.workflowExecutionStartedEventAttributes!;
    const start = {
      ...run,
      originalRunId: started.originalExecutionRunId,
      continuedFromRunId: started.continuedExecutionRunId,
      hasParent: !!started.parentWorkflowExecution,
      startedAtMs: Number(event.eventTime!.seconds) * 1000,
      header: started.header?.fields?.[SCOPE_HEADER],
    };
    const scope = computeRunScope(start, !!this.#options.separateChildStreams);
    return this.client.admin.locateStream(computeAddress(this.#options, namespace, run, scope));
  }

  configureBundler(options: BundleOptions): BundleOptions {
    const moduleName = this.#options.separateChildStreams
      ? "workflow-with-separate-children.js"
      : "workflow.js";
    return {
      ...options,
      workflowInterceptorModules: [...(options.workflowInterceptorModules ?? []), getModulePath(moduleName)],
      webpackConfigHook(config) {
        const alias = { ...config.resolve?.alias, "epochstream/temporal$": getModulePath("workflow.js") };
        config.resolve = { ...config.resolve, alias };
        return options.webpackConfigHook?.(config) ?? config;
      },
    };
  }

  configureWorker(options: WorkerOptions): WorkerOptions {
    checkWorkerOptions(options);
    const epochstream: InjectedSinks<EpochStreamSinks>["epochstream"] = {
      closeStream: {
        fn: ({ workflowId, runId }, scope) =>
          this.#sessions.get(epochstream)?.closeStream({ workflowId, runId }, scope),
      },
    };
    return {
      ...addStampCodec(options),
      sinks: { ...options.sinks, epochstream } as InjectedSinks<EpochStreamSinks>,
    };
  }

  configureReplayWorker(options: ReplayWorkerOptions): ReplayWorkerOptions {
    return addStampCodec(options);
  }

  async runWorker(worker: Worker, next: (worker: Worker) => Promise<void>): Promise<void> {
    checkWorkerOptions(worker.options);
    const session = new WorkerSession(worker, this.client, this.#options);
    this.#sessions.set(worker.options.sinks?.epochstream ?? session, session);
    // An outage of Temporal must not fail the worker's first write. That write repeats a failed call.
    session.calls.describeNamespace().catch(() => {});
    const writingActivityTypes = new Set<string>();
    // Added last, it is outside every other plugin's interceptor, so that it completes with their final result.
    worker.options.interceptors.activity.unshift(
      createOutputInterceptor(this.#hooksInstalled, ({ info }, headers) => {
        writingActivityTypes.add(info.activityType);
        return new ClusterAttempt(session, info, headers);
      }),
      createContextInterceptor(writingActivityTypes, worker.options.loadedDataConverter.payloadConverter),
    );
    try {
      await next(worker);
    } finally {
      await session.drainTasks();
    }
  }
}

function checkWorkerOptions({
  codecHeaders,
  dataConverter,
}: Pick<WorkerOptions, "codecHeaders" | "dataConverter">): void {
  if (codecHeaders) {
    throw new TypeError("codecHeaders hides the epochstream headers from the resolver; turn it off");
  }
  const thresholdBytes = dataConverter?.externalStorage?.payloadSizeThreshold ?? Infinity;
  if (thresholdBytes < MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES) {
    throw new TypeError(
      `externalStorage.payloadSizeThreshold is ${thresholdBytes}, which hides the epochstream headers from the resolver; raise it to ${MIN_EXTERNAL_STORAGE_THRESHOLD_BYTES}`,
    );
  }
}
