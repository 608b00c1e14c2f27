import { once } from "node:events";
import { createServer, request } from "node:http";
import { pipeline } from "node:stream";
import { setTimeout } from "node:timers/promises";
import { NativeConnection } from "@temporalio/worker";
import { expect, onTestFinished, test, vi } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { TemporalCalls } from "../dist/temporal/temporal-calls.js";
import { expectFailure } from "./support/known-issues.js";
import { startProxy } from "./support/proxy.js";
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
  await expectFailure(
    "Activities that wait for the cluster can fill a worker's slots",
    /expected false to be true/,
    () => expect(hasRunDuringOutage).toBe(true),
  );
});

test.concurrent.for(["child", "abandonedChild"])(
  "the first write of a worker, for a %s, needs no answer from Temporal",
  async (operation, context) => {
    const fixture = await createFixture(context);
    const { expect, scripts, server, testId, temporalClient } = fixture;
    let isTemporalDown = false;
    const proxy = await startProxy(`http://${server.address}`, async function* (chunks) {
      for await (const chunk of chunks) {
        if (isTemporalDown) return;
        yield chunk;
      }
    });
    const connection = await NativeConnection.connect({ address: new URL(proxy.url).host });
    context.onTestFinished(() => connection.close());
    await fixture.startWorker({ connection });
    const [hasStarted, mayWrite, mayReturn] = Array.from({ length: 3 }, fixture.createLatch);
    scripts.writeInOutage = async () => {
      hasStarted.release();
      await mayWrite;
      await write("child");
      await mayReturn;
    };
    const activity = ["activity", "writeInOutage", { taskQueue: testId, retry: { maximumAttempts: 1 } }];
    // An abandoned child outlasts its root's continue-as-new.
    await fixture.startWorkflow([
      [operation, [activity]],
      ["continueAsNew", []],
    ]);
    await hasStarted;
    const reader = await fixture.followExecution({ workflowId: `${testId}#1` });
    if (operation === "abandonedChild") {
      await temporalClient.workflow.getHandle(testId).result();
    }

    isTemporalDown = true;
    proxy.closeConnections();
    mayWrite.release();
    await expect.poll(fixture.listAttemptStates).toEqual(["open"]);
    isTemporalDown = false;
    mayReturn.release();

    await reader.expectTranscript("child", "end:completed");
  },
);

test("the namespace's id is read again after a minute, and stays in use while Temporal fails", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  const describeNamespace = vi.fn();
  const connection = {
    workflowService: { describeNamespace },
    withAbortSignal: (_, sendCall) => sendCall(),
    withDeadline: (_, sendCall) => sendCall(),
  };
  const calls = new TemporalCalls({ connection, options: { namespace: "agents" } });
  const getIdAfter = (delayMs) =>
    vi.advanceTimersByTimeAsync(delayMs).then(async () => (await calls.describeNamespace()).id);

  describeNamespace.mockRejectedValue(new Error("outage"));
  await expect(getIdAfter(0)).rejects.toThrow("outage");
  describeNamespace.mockResolvedValue({ namespaceInfo: { id: "deleted" } });
  expect(await getIdAfter(0)).toBe("deleted");
  describeNamespace.mockRejectedValue(new Error("outage"));
  expect(await getIdAfter(61_000)).toBe("deleted");
  describeNamespace.mockResolvedValue({ namespaceInfo: { id: "recreated" } });
  expect(await getIdAfter(0)).toBe("recreated");
  expect(await getIdAfter(59_000)).toBe("recreated");
  expect(describeNamespace).toHaveBeenCalledTimes(4);
});
