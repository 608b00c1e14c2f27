// Measures the time from each activity's Completed event to its records at a committed reader, and the
// plugin's calls to Temporal. It starts its own servers: npm run build && node test/temporal-latency.js
import assert from "node:assert/strict";
import { setTimeout } from "node:timers/promises";
import { EpochStreamPlugin, write } from "epochstream/temporal";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { toMilliseconds } from "../dist/temporal/history-reader.js";
import { startTemporalServer, WORKFLOWS_PATH } from "./support/temporal-server.js";

const RECORDS_PER_ACTIVITY = 10;
const WORKLOADS = [
  { name: "warm-up", workflowCount: 10, activityCount: 20, meanDurationMs: 100 },
  { name: "serial", workflowCount: 40, activityCount: 25, meanDurationMs: 800 },
  { name: "long history", workflowCount: 1, activityCount: 200, meanDurationMs: 50, signalCount: 3000 },
  { name: "fan-out", workflowCount: 1, activityCount: 500, meanDurationMs: 2000, isParallel: true },
];

async function runScript(name) {
  const intervalMs = (Number(name.split("/")[1]) * (0.5 + Math.random())) / RECORDS_PER_ACTIVITY;
  for (let index = 0; index < RECORDS_PER_ACTIVITY; index++) {
    await write(name);
    await setTimeout(intervalMs);
  }
  return name;
}

/** Returns the latency of each activity, after checking the stream against the history. */
async function runWorkflow({ activityCount, meanDurationMs, signalCount = 0, isParallel }) {
  const names = Array.from({ length: activityCount }, (_, index) => `${index}/${meanDurationMs}`);
  const steps = isParallel ? [["parallel", ...names.map((name) => [name])]] : names;
  const workflowId = crypto.randomUUID();
  const handle = await temporalClient.workflow.start("runSteps", {
    workflowId,
    taskQueue: "latency",
    args: [[["waitForSignal"], ...steps]],
  });
  for (let index = 0; index < signalCount; index++) {
    await handle.signal("padding");
  }
  await handle.signal("resume");
  const records = [];
  const receiveTimes = new Map();
  for await (const event of plugin.client.readEvents(workflowId)) {
    records.push(...(event.records ?? []));
    receiveTimes.set(event.records?.[0], Date.now());
  }
  const expectedRecords = names.flatMap((name) => Array(RECORDS_PER_ACTIVITY).fill(name));
  assert.deepEqual(
    isParallel ? records.sort() : records,
    isParallel ? expectedRecords.sort() : expectedRecords,
  );
  return (await handle.fetchHistory()).events.flatMap(
    ({ eventTime, activityTaskCompletedEventAttributes: completed }) =>
      completed
        ? receiveTimes.get(JSON.parse(completed.result.payloads[0].data)) - toMilliseconds(eventTime)
        : [],
  );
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
// The SDK's own calls do not pass through this object.
const service = server.workerConnection.workflowService;
const sendCall = service.rpcImpl;
let callCount;
service.rpcImpl = (...args) => {
  callCount++;
  return sendCall(...args);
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
      `${workload.name}: ${latencies.length} attempts, ${(callCount / latencies.length).toFixed(2)} calls each, p50 ${p50} ms, p99 ${p99} ms, max ${max} ms`,
    );
  }
} finally {
  await stopWorker();
  await Promise.all([server.stop(), cluster.stop()]);
}
