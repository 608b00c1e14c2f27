// Measures the time from each activity's return to its records at a committed reader, and the plugin's calls
// to Temporal. It starts its own servers: npm run build && node test/temporal-latency.js
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { EpochStreamPlugin, write } from "epochstream/temporal";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { startTemporalServer, WORKFLOWS_PATH } from "./support/temporal-server.js";

const RECORDS_PER_ACTIVITY = 10;
const LOCAL_ACTIVITY_MS = 7_000;
const WORKLOADS = [
  { name: "warm-up", workflowCount: 10, activityCount: 20, meanDurationMs: 100 },
  { name: "one activity", workflowCount: 40, activityCount: 1, meanDurationMs: 800 },
  { name: "serial", workflowCount: 40, activityCount: 25, meanDurationMs: 800 },
  { name: "fan-out", workflowCount: 1, activityCount: 500, meanDurationMs: 2000, isParallel: true },
  {
    name: "beside a local activity",
    workflowCount: 20,
    activityCount: 1,
    meanDurationMs: 1500,
    hasLocalActivity: true,
  },
];

const returnTimesMs = new Map();

async function runScript(name) {
  if (name === "local") {
    return setTimeout(LOCAL_ACTIVITY_MS);
  } else if (name === "silent") {
    return;
  }
  const intervalMs = (Number(name.split("/")[1]) * (0.5 + Math.random())) / RECORDS_PER_ACTIVITY;
  for (let index = 0; index < RECORDS_PER_ACTIVITY; index++) {
    await write(name);
    await setTimeout(intervalMs);
  }
  returnTimesMs.set(name, performance.now());
}

/** Returns the latency of each activity, after checking the stream's records. */
async function runWorkflow({ activityCount, meanDurationMs, isParallel, hasLocalActivity }) {
  const names = Array.from({ length: activityCount }, () => `${crypto.randomUUID()}/${meanDurationMs}`);
  const steps = isParallel ? [["parallel", ...names.map((name) => [name])]] : names;
  const workflowId = crypto.randomUUID();
  await temporalClient.workflow.start("runSteps", {
    workflowId,
    taskQueue: "latency",
    // The silent activity lets Temporal start the writing one before the local activity holds the workflow task.
    args: [hasLocalActivity ? [["parallel", steps, ["silent", ["localActivity", "local"]]]] : steps],
  });
  const records = [];
  const receiveTimesMs = new Map();
  for await (const event of plugin.client.readEvents(workflowId)) {
    records.push(...(event.records ?? []));
    receiveTimesMs.set(event.records?.[0], performance.now());
  }
  const expectedRecords = names.flatMap((name) => Array(RECORDS_PER_ACTIVITY).fill(name));
  assert.deepEqual(
    isParallel ? records.sort() : records,
    isParallel ? expectedRecords.sort() : expectedRecords,
  );
  return names.map((name) => Math.round(receiveTimesMs.get(name) - returnTimesMs.get(name)));
}

const [cluster, server] = await Promise.all([startLocalCluster(), startTemporalServer("temporal")]);
const plugin = new EpochStreamPlugin({ urls: cluster.nodes.map((node) => node.httpUrl) });
const temporalClient = server.createClient();
const stopWorker = await server.startWorker({
  taskQueue: "latency",
  workflowsPath: WORKFLOWS_PATH,
  activities: { runScript },
  plugins: [plugin],
});
// The SDK's own calls do not pass through this object. A completion replaces one of those.
const service = server.workerConnection.workflowService;
const sendCall = service.rpcImpl;
let callCount;
service.rpcImpl = (method, ...args) => {
  callCount += method.name === "RespondActivityTaskCompleted" ? 0 : 1;
  return sendCall(method, ...args);
};

try {
  for (const workload of WORKLOADS) {
    callCount = 0;
    const results = await Promise.all(
      Array.from({ length: workload.workflowCount }, () => runWorkflow(workload)),
    );
    const latencies = results.flat().sort((left, right) => left - right);
    const [p50, p99, max] = [0.5, 0.99, 1].map(
      (quantile) => latencies[Math.ceil(quantile * latencies.length) - 1],
    );
    console.log(
      `${workload.name}: ${callCount} calls for ${workload.workflowCount} executions and ${latencies.length} attempts, p50 ${p50} ms, p99 ${p99} ms, max ${max} ms`,
    );
  }
} finally {
  await stopWorker();
  await Promise.all([server.stop(), cluster.stop()]);
}
