import { spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";

const LAUNCHER = fileURLToPath(new URL("../bin/epochstream", import.meta.url));
// The launcher may have to build the project first.
const START_TIMEOUT_MS = 600_000;

/** Starts a three-node cluster, provides `nodeUrls` to the tests, and returns its teardown. */
export default async function startCluster(project) {
  const dataDirectory = await mkdtemp(join(tmpdir(), "epochstream-conformance-"));
  const clusterFile = join(dataDirectory, "cluster.json");
  const cluster = spawn(LAUNCHER, ["dev", "--nodes", "3", "--port", "0", "--data-dir", dataDirectory], {
    stdio: ["ignore", "inherit", "inherit"],
  });
  const exited = once(cluster, "exit");
  const stopCluster = async () => {
    cluster.kill("SIGTERM");
    await exited;
    await rm(dataDirectory, { recursive: true, force: true });
  };

  const deadlineMs = Date.now() + START_TIMEOUT_MS;
  while (!existsSync(clusterFile)) {
    if (cluster.exitCode !== null || Date.now() > deadlineMs) {
      await stopCluster();
      throw new Error(`epochstream dev did not write ${clusterFile} (exit code ${cluster.exitCode})`);
    }
    await setTimeout(100);
  }
  const { nodes } = JSON.parse(await readFile(clusterFile, "utf8"));
  project.provide("nodeUrls", nodes.map((node) => node.httpUrl));
  return stopCluster;
}
