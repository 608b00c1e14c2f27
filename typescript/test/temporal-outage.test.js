import { once } from "node:events";
import { createServer, request } from "node:http";
import { pipeline } from "node:stream";
import { setTimeout } from "node:timers/promises";
import { expect, onTestFinished, test, vi } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { HistoryReader } from "../src/temporal/history-reader.js";
import { expectFailure } from "./support/known-issues.js";
import { createFixture, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";

const SLOT_COUNT = 24;
/** Longer than a failover, and shorter than the request timeout. */
const OUTAGE_MS = 8_000;

/** Starts an HTTP proxy to a node. It refuses each request for which `getProblem` returns a problem. */
async function startRefusingProxy(context, getProblem) {
  const server = createServer((incoming, response) => {
    const { url, method, headers } = incoming;
    const problem = getProblem(method);
    if (problem) {
      response.writeHead(problem.status, { "Content-Type": "application/problem+json" });
      response.end(JSON.stringify(problem));
      return;
    }
    const upstream = request(new URL(url, urls[0]), { method, headers }, (result) =>
      pipeline(result, response.writeHead(result.statusCode, result.headers), () => {}),
    );
    pipeline(
      incoming,
      upstream.on("error", () => response.destroy()),
      () => {},
    );
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.onTestFinished(() => server.close().closeAllConnections());
  return `http://127.0.0.1:${server.address().port}`;
}

test.concurrent.for([
  ["an outage", () => ({ status: 503, code: "UNAVAILABLE" })],
  [
    "a full disk",
    (method) => (["GET", "HEAD"].includes(method) ? undefined : { status: 507, code: "STORAGE_FULL" }),
  ],
])("writing activities keep their only attempt through %s", async ([, getProblem], context) => {
  const { expect, scripts, testId, temporalClient, startWorker } = await createFixture(context);
  let hasRecovered = false;
  const url = await startRefusingProxy(context, (method) => (hasRecovered ? undefined : getProblem(method)));
  const plugin = new EpochStreamPlugin({
    urls: [url],
    streamPrefix: STREAM_PREFIX,
    writeTimeoutMs: 100_000,
  });
  await startWorker({ plugins: [plugin], maxConcurrentActivityTaskExecutions: SLOT_COUNT });
  let writeCount = 0;
  let hasSilentActivityRun = false;
  scripts.writing = () => {
    writeCount++;
    return write("record");
  };
  scripts.silent = () => void (hasSilentActivityRun = true);
  const runActivity = (name, index) =>
    temporalClient.workflow.execute("runSteps", {
      workflowId: `${testId}/${name}${index}`,
      taskQueue: "shared",
      args: [[["activity", name, { taskQueue: testId, retry: { maximumAttempts: 1 } }]]],
    });
  const writingResults = Promise.allSettled(
    Array.from({ length: SLOT_COUNT }, (_, index) => runActivity("writing", index)),
  );
  await expect.poll(() => writeCount).toBe(SLOT_COUNT);

  const silentResult = runActivity("silent", 0);
  await setTimeout(OUTAGE_MS);
  const hasRunDuringOutage = hasSilentActivityRun;
  hasRecovered = true;
  await silentResult;

  expect((await writingResults).map(({ status }) => status)).toEqual(Array(SLOT_COUNT).fill("fulfilled"));
  await expectFailure("Activities that wait for the cluster can fill a worker's slots", () =>
    expect(hasRunDuringOutage).toBe(true),
  );
});

test("a run of a recreated namespace gets its new id, and an earlier run needs no request", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  let id = "deleted";
  const history = new HistoryReader(() => ({ describeNamespace: async () => ({ namespaceInfo: { id } }) }));
  history.getRunInfo = async ({ runId }) => ({ firstRunId: runId });
  const getReference = (runId) => history.getReference({ namespace: "agents", workflowId: "chat", runId });
  const earlierReference = await getReference("earlier");

  id = "recreated";
  await vi.advanceTimersByTimeAsync(1_100);

  expect(await getReference("later")).toBe("temporal2/recreated/agents/later/later/chat");
  expect(await getReference("earlier")).toBe(earlierReference);
});
