import { mkdirSync, openSync } from "node:fs";
import { basename, join } from "node:path";
import { Client } from "@temporalio/client";
import { startLocalCluster, startProcess } from "../local-cluster.js";
import { startTemporalServer } from "./temporal-server.js";
import { WorkerProcess } from "./worker-process.js";

const NAMESPACE = "conformance";
const WORKERS_PER_LANGUAGE = 2;

/** Temporal, a cluster, a resolver and each language's workers. Their data and logs go to one directory. */
export class System {
  streamPrefix = "adapters/";
  /** The completion faults that have not occurred yet, by step id. */
  pendingFaults = new Map();
  faultCounts = {};
  /** Each language's `taskQueue` and `optionalOperations`. */
  languages = [];
  temporalClient;
  /** The client and the `StreamState` class of the package under test. */
  client;
  StreamState;
  #options;
  #directory;
  #temporal;
  #servers = [];
  #workers = [];
  /** One for each language. They get no tasks, and so no faults. */
  #lookupWorkers = [];

  constructor(options, directory) {
    this.#options = options;
    this.#directory = directory;
  }

  /** Call `stopSystem` even if this fails. */
  async startSystem() {
    const { server, productDirectory, releaseDirectory } = this.#options;
    this.#temporal = await startTemporalServer(server, NAMESPACE, this.#directory, this.#openLog("temporal"));
    this.temporalClient = new Client({ connection: this.#temporal.connection, namespace: NAMESPACE });
    const urls = await this.#startProduct(releaseDirectory ?? productDirectory);
    const { EpochStreamClient, StreamState } = await import(
      join(productDirectory, "typescript/dist/index.js")
    );
    Object.assign(this, { client: new EpochStreamClient({ urls }), StreamState });
  }

  /** Kills the release's workers, and restarts its nodes and resolver with the product. */
  async upgradeProduct() {
    await this.#stopProduct();
    await this.#startProduct(this.#options.productDirectory);
  }

  async stopSystem() {
    await this.#stopProduct();
    await this.#temporal?.stop();
  }

  async getStreamName(run) {
    const names = new Set(await Promise.all(this.#lookupWorkers.map((worker) => worker.getStreamName(run))));
    if (names.size > 1) {
      throw new Error(`the languages name different streams: ${JSON.stringify([...names])}`);
    }
    return [...names][0];
  }

  listCrashes() {
    return this.#workers.flatMap((worker) => worker.crash ?? []);
  }

  /** Returns the nodes' URLs. */
  async #startProduct(productDirectory) {
    const getStdio = (name) => ["ignore", this.#openLog(name), this.#openLog(name)];
    const launcherPath = join(productDirectory, "bin/epochstream");
    const directory = join(this.#directory, "cluster");
    const cluster = await startLocalCluster({ launcherPath, directory, stdio: getStdio("cluster") });
    const urls = cluster.nodes.map((node) => node.httpUrl);
    const resolverOptions = [
      `--url=${urls.join()}`,
      `--temporal-address=${this.#temporal.address}`,
      `--namespace=${NAMESPACE}`,
      `--stream-prefix=${this.streamPrefix}`,
    ];
    this.#servers = [
      startProcess(launcherPath, ["resolver", ...resolverOptions], getStdio("resolver")),
      cluster,
    ];

    const { languages } = this.#options;
    for (const language of languages) {
      const cacheDirectory = join(this.#directory, "cache", basename(productDirectory), language);
      mkdirSync(cacheDirectory, { recursive: true });
      const config = { urls, productDirectory, cacheDirectory };
      this.#lookupWorkers.push(await this.#startWorker(language, { ...config, taskQueue: "unused" }));
      for (let index = 0; index < WORKERS_PER_LANGUAGE; index++) {
        await this.#startWorker(language, { ...config, taskQueue: language });
      }
    }
    this.languages = this.#lookupWorkers.map(({ optionalOperations }, index) => ({
      taskQueue: languages[index],
      optionalOperations,
    }));
    return urls;
  }

  async #startWorker(language, productConfig) {
    const { streamPrefix } = this;
    const config = {
      temporalAddress: this.#temporal.address,
      namespace: NAMESPACE,
      streamPrefix,
      ...productConfig,
    };
    const takeFault = (stepId) => {
      const fault = this.pendingFaults.get(stepId);
      if (this.pendingFaults.delete(stepId) && fault !== "none") {
        this.faultCounts[fault] = (this.faultCounts[fault] ?? 0) + 1;
      }
      return fault;
    };
    const worker = new WorkerProcess(language, this.#openLog(language));
    this.#workers.push(worker);
    await worker.startWorker(config, takeFault);
    return worker;
  }

  async #stopProduct() {
    this.#lookupWorkers = [];
    await Promise.all(this.#workers.splice(0).map((worker) => worker.stopWorker()));
    for (const server of this.#servers.splice(0)) {
      await server.stop();
    }
  }

  #openLog(name) {
    return openSync(join(this.#directory, `${name}.log`), "a");
  }
}
