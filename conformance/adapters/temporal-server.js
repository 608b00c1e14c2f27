import { existsSync } from "node:fs";
import { writeFile } from "node:fs/promises";
import { homedir } from "node:os";
import { join } from "node:path";
import { Connection } from "@temporalio/client";
import { findFreePort } from "../free-port.js";
import { startProcess } from "../local-cluster.js";
import { waitUntil } from "./wait-until.js";

/** Where `install-temporal-server` puts Temporal's server binary. */
const SERVER_PATH = join(
  process.env.XDG_CACHE_HOME ?? join(homedir(), ".cache"),
  "epochstream/temporal-server/server",
);
const DYNAMIC_CONFIG = {
  "frontend.enableServerVersionCheck": false,
  // The deletion of a history waits for these acknowledgements, by default for up to 30 s.
  "history.transferProcessorUpdateAckInterval": "1s",
  "history.visibilityProcessorUpdateAckInterval": "1s",
};

export const hasProductionServer = () => existsSync(SERVER_PATH);

/** Starts the `development` or `production` server on free loopback ports, and creates `namespace`. */
export async function startTemporalServer(kind, namespace, directory, logDescriptor) {
  const port = await findFreePort();
  const address = `127.0.0.1:${port}`;
  process.env.TEMPORAL_VERSION_CHECK_DISABLED = "1";
  const [program, ...args] =
    kind === "production" ? await configureProductionServer(port, directory) : getDevelopmentCommand(port);
  const server = startProcess(program, args, ["ignore", logDescriptor, logDescriptor]);
  const connection = Connection.lazy({ address });
  const stop = () => connection.close().finally(server.stop);
  const service = connection.workflowService;
  const retryCall = (sendCall) =>
    waitUntil(() => sendCall().catch(() => false), `the Temporal server on ${address} answers`);
  try {
    await retryCall(() => service.getSystemInfo({}));
    await service.registerNamespace({ namespace, workflowExecutionRetentionPeriod: { seconds: 86_400 } });
    await retryCall(() => service.describeTaskQueue({ namespace, taskQueue: { name: "readiness" } }));
  } catch (error) {
    await stop();
    throw error;
  }
  return { address, connection, stop };
}

function getDevelopmentCommand(port) {
  return [
    ...["temporal", "server", "start-dev", "--headless", "--ip=127.0.0.1", `--port=${port}`],
    "--log-level=error",
    ...Object.entries(DYNAMIC_CONFIG).map(
      ([key, value]) => `--dynamic-config-value=${key}=${JSON.stringify(value)}`,
    ),
  ];
}

/**
 * Has the history shards, archival settings and dynamic defaults of Temporal's Docker image, on SQLite. Unlike the
 * development server, it answers a read of a deleted history with INVALID_ARGUMENT unless that skips the archive.
 */
async function configureProductionServer(port, directory) {
  const services = {};
  for (const name of ["frontend", "history", "matching", "worker"]) {
    const grpcPort = name === "frontend" ? port : await findFreePort();
    services[name] = { rpc: { grpcPort, membershipPort: await findFreePort(), bindOnIP: "127.0.0.1" } };
  }
  const sql = {
    pluginName: "sqlite",
    databaseName: "default",
    connectAddr: "localhost",
    connectProtocol: "tcp",
    connectAttributes: { mode: "memory", cache: "private" },
    maxConns: 1,
  };
  const archive = {
    state: "enabled",
    enableRead: true,
    provider: { filestore: { fileMode: "0666", dirMode: "0766" } },
  };
  const namespaceArchive = { state: "disabled", URI: `file://${directory}/archive` };
  const cluster = { enabled: true, initialFailoverVersion: 1, rpcAddress: `127.0.0.1:${port}` };
  const dynamicConfigPath = join(directory, "temporal-dynamic.yaml");
  const configPath = join(directory, "temporal.yaml");
  const config = {
    log: { stdout: true, level: "error" },
    persistence: {
      defaultStore: "sqlite",
      visibilityStore: "sqlite",
      numHistoryShards: 4,
      datastores: { sqlite: { sql } },
    },
    global: { membership: { broadcastAddress: "127.0.0.1" } },
    services,
    clusterMetadata: {
      failoverVersionIncrement: 10,
      masterClusterName: "active",
      currentClusterName: "active",
      clusterInformation: { active: cluster },
    },
    archival: { history: archive, visibility: archive },
    namespaceDefaults: { archival: { history: namespaceArchive, visibility: namespaceArchive } },
    dynamicConfigClient: { filepath: dynamicConfigPath, pollInterval: "60s" },
  };
  const dynamicConfig = Object.entries(DYNAMIC_CONFIG).map(([key, value]) => [key, [{ value }]]);
  // JSON is YAML.
  await writeFile(dynamicConfigPath, JSON.stringify(Object.fromEntries(dynamicConfig)));
  await writeFile(configPath, JSON.stringify(config));
  return [SERVER_PATH, "--config-file", configPath, "--allow-no-auth", "start"];
}
