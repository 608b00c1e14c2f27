import { join } from "node:path";
import { Client, Connection } from "@temporalio/client";
import { bundleWorkflowCode, DefaultLogger, NativeConnection, Runtime, Worker } from "@temporalio/worker";
import { LAUNCHER, startProcess } from "../../../conformance/local-cluster.js";
import { findFreePort } from "./proxy.js";

export const WORKFLOWS_PATH = join(import.meta.dirname, "temporal-workflows.js");
const logger = new DefaultLogger("ERROR");
Runtime.install({ logger, shutdownSignals: [], telemetryOptions: { logging: { filter: "error" } } });

/** Runs Temporal's development server on a free port. It has the namespaces `default` and `unresolved`. */
export async function startTemporalServer(program) {
  const port = await findFreePort();
  process.env.TEMPORAL_VERSION_CHECK_DISABLED = "1";
  const options = [
    "--headless",
    "--ip=127.0.0.1",
    `--port=${port}`,
    "--namespace=unresolved",
    "--log-level=never",
    // The deletion of a history waits for these acknowledgements, by default for up to 30 s.
    '--dynamic-config-value=history.transferProcessorUpdateAckInterval="1s"',
    '--dynamic-config-value=history.visibilityProcessorUpdateAckInterval="1s"',
    "--dynamic-config-value=frontend.enableServerVersionCheck=false",
  ];
  const server = startProcess(program, ["server", "start-dev", ...options], ["ignore", "pipe", "inherit"]);
  await new Promise((resolve, reject) => {
    server.stdout.on("data", (output) => output.includes("Server:") && resolve());
    server.on("exit", (code) => reject(new Error(`the Temporal server exited with code ${code}`)));
  });
  const address = `127.0.0.1:${port}`;
  const [connection, workerConnection] = await Promise.all([
    Connection.connect({ address }),
    NativeConnection.connect({ address }),
  ]);
  return {
    address,
    workerConnection,
    createClient: (options) => new Client({ connection, ...options }),
    /** Runs `epochstream resolver`, and returns its process. */
    startResolver: ({ urls, streamPrefix = "", namespace = "default" }) =>
      startProcess(LAUNCHER, [
        "resolver",
        `--url=${urls.join()}`,
        `--temporal-address=${address}`,
        `--namespace=${namespace}`,
        `--stream-prefix=${streamPrefix}`,
      ]),
    /** Returns a function that stops the worker. */
    async startWorker(options) {
      // The SDK's default of 5 s can end a large workflow task on a busy machine, and that crashes Node.js.
      const defaults = { connection: workerConnection, isolateExecutionTimeout: "2m" };
      const worker = await Worker.create({ ...defaults, ...options });
      const stopped = worker.run();
      return () => {
        if (worker.getState() === "RUNNING") {
          worker.shutdown();
        }
        return stopped;
      };
    },
    stop: () => Promise.all([connection.close(), workerConnection.close()]).finally(server.stop),
  };
}

export function bundleWorkflows(plugins) {
  const ignoreModules = plugins.length === 0 ? ["epochstream/temporal"] : [];
  return bundleWorkflowCode({ ignoreModules, workflowsPath: WORKFLOWS_PATH, plugins, logger });
}
