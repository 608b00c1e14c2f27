/// <reference types="node" />
import { AsyncResource } from "node:async_hooks";
import { hostname } from "node:os";
import { fileURLToPath } from "node:url";
import type { Client, WorkflowService } from "@temporalio/client";
import type {
  BundleOptions,
  BundlerPlugin,
  InjectedSinks,
  Worker,
  WorkerOptions,
  WorkerPlugin,
} from "@temporalio/worker";
import { EpochStreamClient } from "../client.js";
import type { ClientOptions } from "../node-pool.js";
import { ActivityOutput, findStamp } from "./activity-output.js";
import { HistoryReader } from "./history-reader.js";
import { type Logger, OutcomeDelivery } from "./outcome-delivery.js";
import { IDENTITY_SUFFIX, StampCodec, wrapFailureConverter } from "./stamp.js";
import { type NamingOptions, WorkflowStreams } from "./workflow-streams.js";
import type { EpochStreamSinks } from "./workflow.js";

export interface PluginOptions extends ClientOptions, NamingOptions {
  /** Gets the failures of background requests. Default: `console`. */
  logger?: Logger;
}

/** A workflow handle, or the ids of an execution. Without a run id, it selects the latest execution. */
export interface Execution {
  workflowId: string;
  runId?: string;
  firstExecutionRunId?: string;
  signaledRunId?: string;
}

interface WorkerState {
  delivery: OutcomeDelivery;
  service?: WorkflowService;
}

const WORKFLOW_MODULE = fileURLToPath(new URL("workflow.js", import.meta.url));

/** Gives each workflow a stream that its activities write to. Several workers can share one plugin. */
export class EpochStreamPlugin implements WorkerPlugin, BundlerPlugin {
  readonly name = "io.epochstream";
  readonly client: EpochStreamClient;
  readonly #options: PluginOptions;
  /** By the worker's `StampCodec`, which is the only object that both worker hooks see. */
  readonly #workers = new WeakMap<object, WorkerState>();
  readonly #readers = new WeakMap<Client, WorkflowStreams>();

  constructor(options: PluginOptions) {
    this.client = new EpochStreamClient(options);
    this.#options = options;
  }

  /**
   * Returns the name of the stream that `execution` writes to, and creates the stream if necessary.
   * It needs write access and no worker. Rejects with `FENCED` if an ended workflow's stream is deleted.
   */
  getStreamName(temporalClient: Client, execution: Execution): Promise<string> {
    let streams = this.#readers.get(temporalClient);
    if (streams === undefined) {
      streams = new WorkflowStreams(
        this.client,
        new HistoryReader(() => temporalClient.workflowService),
        this.#options,
      );
      this.#readers.set(temporalClient, streams);
    }
    return streams.getStreamName({
      namespace: temporalClient.options.namespace,
      workflowId: execution.workflowId,
      runId: execution.runId ?? execution.firstExecutionRunId ?? execution.signaledRunId ?? "",
    });
  }

  configureBundler(options: BundleOptions): BundleOptions {
    return {
      ...options,
      workflowInterceptorModules: [...(options.workflowInterceptorModules ?? []), WORKFLOW_MODULE],
      webpackConfigHook(config) {
        const alias = { ...config.resolve?.alias, "epochstream/temporal$": WORKFLOW_MODULE };
        config.resolve = { ...config.resolve, alias };
        return options.webpackConfigHook?.(config) ?? config;
      },
    };
  }

  configureWorker(options: WorkerOptions): WorkerOptions {
    checkWorkerOptions(options);
    const history = new HistoryReader(() => state.service!);
    const streams = new WorkflowStreams(this.client, history, this.#options);
    const delivery = new OutcomeDelivery(
      this.client.admin,
      history,
      streams,
      this.#options.logger ?? console,
    );
    const state: WorkerState = { delivery };
    const codec = new StampCodec(findStamp);
    this.#workers.set(codec, state);
    const sinks: InjectedSinks<EpochStreamSinks> = {
      epochstream: {
        closeStream: {
          fn: ({ namespace, workflowId, runId }) => delivery.closeStream({ namespace, workflowId, runId }),
        },
      },
    };
    return {
      ...options,
      identity: (options.identity ?? `${process.pid}@${hostname()}`) + IDENTITY_SUFFIX,
      dataConverter: {
        ...options.dataConverter,
        payloadCodecs: [...(options.dataConverter?.payloadCodecs ?? []), codec],
      },
      interceptors: {
        ...options.interceptors,
        activity: [
          (context) => {
            removeIdentitySuffix(context.client);
            return { inbound: new ActivityOutput(context, streams, delivery) };
          },
          ...(options.interceptors?.activity ?? []),
        ],
      },
      sinks: { ...options.sinks, ...sinks },
    };
  }

  async runWorker(worker: Worker, next: (worker: Worker) => Promise<void>): Promise<void> {
    checkWorkerOptions(worker.options);
    const state = this.#workers.get(worker.options.dataConverter?.payloadCodecs?.at(-1) ?? {});
    if (state === undefined || !worker.options.identity.endsWith(IDENTITY_SUFFIX)) {
      throw new TypeError(
        "a later plugin changed identity or payloadCodecs; put EpochStreamPlugin last in plugins",
      );
    }
    state.service = worker.connection && bindAsyncContext(worker.connection.workflowService);
    const converter = worker.options.loadedDataConverter;
    converter.failureConverter = wrapFailureConverter(converter.failureConverter, findStamp);
    try {
      await next(worker);
    } finally {
      await state.delivery.drainTasks();
    }
  }
}

/**
 * Makes each call of `service` in the current asynchronous context. An activity's context has its cancellation
 * signal, which from SDK 1.29.0 on fails every call on the worker's connection.
 */
function bindAsyncContext(service: WorkflowService): WorkflowService {
  const context = new AsyncResource("epochstream");
  return new Proxy(service, {
    get: (target, methodName) => (request: unknown) =>
      context.runInAsyncScope(
        Reflect.get(target, methodName) as (request: unknown) => unknown,
        target,
        request,
      ),
  });
}

/**
 * The SDK gives activities a client with the worker's identity. Its completions carry no stamp, so with the
 * suffix they would look like ones whose stamp a proxy has removed.
 */
function removeIdentitySuffix({ activity: { options } }: Client): void {
  if (options.identity.endsWith(IDENTITY_SUFFIX)) {
    options.identity = options.identity.slice(0, -IDENTITY_SUFFIX.length);
  }
}

function checkWorkerOptions(options: Pick<WorkerOptions, "codecHeaders" | "dataConverter">): void {
  if (options.codecHeaders) {
    throw new TypeError("codecHeaders hides the epochstream header from the resolver; turn it off");
  }
  if (options.dataConverter?.externalStorage) {
    throw new TypeError(
      "dataConverter.externalStorage removes the epochstream stamp from results; store large payloads with a payload codec",
    );
  }
}
