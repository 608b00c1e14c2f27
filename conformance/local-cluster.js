import { spawn, spawnSync } from "node:child_process";
import { once } from "node:events";
import { statSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { waitUntil } from "./adapters/wait-until.js";

export const LAUNCHER = fileURLToPath(new URL("../bin/epochstream", import.meta.url));
// The launcher may have to build the project first.
const START_TIMEOUT_MS = 600_000;

/** Starts a child process whose `stop` sends SIGTERM and waits for its exit. */
export function startProcess(command, args, stdio = ["ignore", "inherit", "inherit"]) {
  const child = spawn(command, args, { stdio });
  const exited = once(child, "exit");
  return Object.assign(child, {
    async stop() {
      child.kill("SIGTERM");
      await exited;
    },
  });
}

/** Stops `node` with SIGTERM, starts it again, and waits until it is ready. */
export async function restartGracefully(cluster, node) {
  process.kill(node.pid, "SIGTERM");
  await waitUntil(
    () => spawnSync("kill", ["-0", String(node.pid)]).status !== 0,
    `process ${node.pid} has exited`,
  );
  cluster.restartNode(node);
  const isReady = async () => (await fetch(`${node.httpUrl}/readyz`).catch(() => undefined))?.ok;
  await waitUntil(isReady, `${node.httpUrl} is ready`);
}

/**
 * Runs `epochstream dev` on free ports. `nodes` is that of cluster.json. Without `directory`, the data is in a
 * temporary one, which `stop` removes.
 */
export async function startLocalCluster({
  nodeCount = 3,
  serverOptions = [],
  launcherPath = LAUNCHER,
  stdio,
  directory,
} = {}) {
  const dataDirectory = directory ?? (await mkdtemp(join(tmpdir(), "epochstream-npm-")));
  const clusterFile = join(dataDirectory, "cluster.json");
  const previousWriteMs = statSync(clusterFile, { throwIfNoEntry: false })?.mtimeMs;
  const options = ["--nodes", String(nodeCount), "--port", "0", "--data-dir", dataDirectory];
  const launcher = startProcess(launcherPath, ["dev", ...options, "--", ...serverOptions], stdio);
  const processes = [launcher];
  const stop = async () => {
    await Promise.all(processes.map((child) => child.stop()));
    if (directory === undefined) {
      await rm(dataDirectory, { recursive: true, force: true });
    }
  };

  const deadlineMs = Date.now() + START_TIMEOUT_MS;
  while ([undefined, previousWriteMs].includes(statSync(clusterFile, { throwIfNoEntry: false })?.mtimeMs)) {
    if (launcher.exitCode !== null || Date.now() > deadlineMs) {
      await stop();
      throw new Error(`epochstream dev did not write ${clusterFile} (exit code ${launcher.exitCode})`);
    }
    await setTimeout(100);
  }
  const { formatVersion, nodes } = JSON.parse(await readFile(clusterFile, "utf8"));
  if (formatVersion !== 1) {
    await stop();
    throw new Error(`${clusterFile} has format version ${formatVersion}, expected 1`);
  }
  const restartNode = (node) => {
    const child = startProcess(node.command[0], node.command.slice(1), "ignore");
    processes.push(child);
    node.pid = child.pid;
  };
  return { nodes, restartNode, stop };
}
