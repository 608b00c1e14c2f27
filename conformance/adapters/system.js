import { mkdirSync, openSync } from "node:fs";
import { join } from "node:path";
import { Client } from "@temporalio/client";
import { startLocalCluster, startProcess } from "../local-cluster.js";
import { startTemporalServer } from "./temporal-server.js";
import { WorkerProcess } from "./worker-process.js";

const NAMESPACE = "conformance";
const STREAM_PREFIX = "adapters/";
const WORKERS_PER_LANGUAGE = 2;

/**
 * Starts Temporal, a cluster, a resolver and each language's workers. Their logs go to `directory`.
 * `addResource` gets each process, whose `stop` the caller must call even if this function fails.
 */
export async function startSystem({ productDirectory, server, languages }, directory, addResource) {
  const openLog = (name) => openSync(join(directory, `${name}.log`), "a");
  const getStdio = (name) => ["ignore", openLog(name), openLog(name)];
  const launcherPath = join(productDirectory, "bin/epochstream");
  const temporal = addResource(await startTemporalServer(server, NAMESPACE, directory, openLog("temporal")));
  const cluster = addResource(await startLocalCluster({ launcherPath, stdio: getStdio("cluster") }));
  const urls = cluster.nodes.map((node) => node.httpUrl);
  const resolverOptions = [
    `--url=${urls.join()}`,
    `--temporal-address=${temporal.address}`,
    `--namespace=${NAMESPACE}`,
    `--stream-prefix=${STREAM_PREFIX}`,
  ];
  addResource(startProcess(launcherPath, ["resolver", ...resolverOptions], getStdio("resolver")));

  /** The completion faults that have not occurred yet, by step id. */
  const pendingFaults = new Map();
  const faultCounts = {};
  const takeFault = (stepId) => {
    const fault = pendingFaults.get(stepId);
    if (pendingFaults.delete(stepId) && fault !== "none") {
      faultCounts[fault] = (faultCounts[fault] ?? 0) + 1;
    }
    return fault;
  };
  const workers = [];
  async function startWorker(language, taskQueue) {
    const cacheDirectory = join(directory, language);
    mkdirSync(cacheDirectory, { recursive: true });
    const config = {
      temporalAddress: temporal.address,
      namespace: NAMESPACE,
      streamPrefix: STREAM_PREFIX,
      taskQueue,
      urls,
      cacheDirectory,
      productDirectory,
    };
    const worker = addResource(await WorkerProcess.start(language, config, openLog(language), takeFault));
    workers.push(worker);
    return worker;
  }

  // These workers get no tasks, and so no faults.
  const lookupWorkers = [];
  for (const language of languages) {
    lookupWorkers.push(await startWorker(language, "unused"));
    for (let index = 0; index < WORKERS_PER_LANGUAGE; index++) {
      await startWorker(language, language);
    }
  }

  const { EpochStreamClient, StreamState } = await import(join(productDirectory, "typescript/dist/index.js"));
  return {
    client: new EpochStreamClient({ urls }),
    StreamState,
    temporalClient: new Client({ connection: temporal.connection, namespace: NAMESPACE }),
    streamPrefix: STREAM_PREFIX,
    languages: languages.map((taskQueue, index) => ({
      taskQueue,
      optionalOperations: lookupWorkers[index].optionalOperations,
    })),
    pendingFaults,
    faultCounts,
    listCrashes: () => workers.flatMap((worker) => worker.crash ?? []),
    async getStreamName(run) {
      const names = new Set(await Promise.all(lookupWorkers.map((worker) => worker.getStreamName(run))));
      if (names.size > 1) {
        throw new Error(`the languages ${languages} name different streams: ${JSON.stringify([...names])}`);
      }
      return [...names][0];
    },
  };
}
