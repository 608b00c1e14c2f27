// The number of requests to Temporal does not grow with the number of runs without output. The cluster is
// real. Temporal is a mock, because the shared server starts only one run of a workflow id per second.
import { expect, test } from "vitest";
import { HistoryReader } from "../dist/temporal/history-reader.js";
import { StreamLocator } from "../dist/temporal/stream-locator.js";
import { WorkflowStreams } from "../dist/temporal/workflow-streams.js";
import { expectFailure } from "./support/known-issues.js";
import { plugin, STREAM_PREFIX } from "./support/temporal-fixture.js";

const [STATUS_RUNNING, STATUS_TERMINATED, STATUS_CONTINUED_AS_NEW] = [1, 5, 6];
const { admin } = plugin.client;

/** A run's id is its index. If the run at `terminatedIndex` is not the last, the next one is its reset run. */
function createChain(lastIndex, terminatedIndex) {
  const workflowId = crypto.randomUUID();
  const startTime = { seconds: Math.floor(Date.now() / 1000) };
  const chain = { baseName: STREAM_PREFIX + workflowId, requestCount: 0 };
  function listEvents(index) {
    const isReset = index === terminatedIndex + 1;
    const baseIndex = isReset ? terminatedIndex : index;
    const started = {
      firstExecutionRunId: "0",
      originalExecutionRunId: `${baseIndex}`,
      continuedExecutionRunId: baseIndex === 0 ? "" : `${baseIndex - 1}`,
    };
    const events = [{ workflowExecutionStartedEventAttributes: started }];
    if (isReset) {
      events.push({ workflowTaskFailedEventAttributes: { newRunId: `${index}` } });
    }
    if (index === terminatedIndex) {
      events.push({ workflowExecutionTerminatedEventAttributes: {} });
    } else if (index < lastIndex) {
      events.push({ workflowExecutionContinuedAsNewEventAttributes: { newExecutionRunId: `${index + 1}` } });
    }
    return events.map((event, offset) => ({
      ...event,
      taskId: 10 * (index + 1) + offset,
      eventTime: startTime,
    }));
  }
  function describeRun(index) {
    const defaultStatus = index === lastIndex ? STATUS_RUNNING : STATUS_CONTINUED_AS_NEW;
    const status = index === terminatedIndex ? STATUS_TERMINATED : defaultStatus;
    return {
      workflowExecutionInfo: { execution: { runId: `${index}` }, firstRunId: "0", startTime, status },
    };
  }
  const createMethod = (createResponse) => async (request) => {
    chain.requestCount++;
    return { nextPageToken: [], ...createResponse(Number(request.execution?.runId || lastIndex)) };
  };
  const service = {
    describeNamespace: createMethod(() => ({ namespaceInfo: { id: "mock" } })),
    describeWorkflowExecution: createMethod(describeRun),
    getWorkflowExecutionHistory: createMethod((index) => ({ history: { events: listEvents(index) } })),
    getWorkflowExecutionHistoryReverse: createMethod((index) => ({
      history: { events: listEvents(index).reverse() },
    })),
  };
  return Object.assign(chain, {
    getRun: (index) => ({ namespace: "default", workflowId, runId: `${index}` }),
    createHistory: () => new HistoryReader(() => service),
    createLocator: (history = chain.createHistory()) =>
      new StreamLocator(plugin.client, history, STREAM_PREFIX),
    locateStream: (index, history) =>
      chain.createLocator(history).locateStream(chain.getRun(index), Date.now()),
    /** Claims the stream as the first run did while it was the current run. */
    claimStream: () =>
      chain.locateStream(0, Object.assign(chain.createHistory(), { findCurrentRun: async (run) => run })),
  });
}

test("a write does not read every run", async () => {
  const chain = createChain(3000);
  await chain.claimStream();
  expect(await chain.locateStream(3000)).toBe(chain.baseName);
  expect(chain.requestCount).toBeLessThan(50);
});

test("a reset after a distant end gets another stream", async () => {
  const chain = createChain(3000, 2999);
  await chain.claimStream();
  expect(await chain.locateStream(3000)).not.toBe(chain.baseName);
  expect(await admin.describeStream(chain.baseName)).toMatchObject({ endReason: "terminated" });
  expect(chain.requestCount).toBeLessThan(50);
});

test("the lookup of a deleted stream does not read every run", async () => {
  const chain = createChain(3000, 3000);
  const stream = await admin.describeStream(await chain.locateStream(3000));
  await admin.closeStream(stream, "terminated");
  await admin.deleteStream(stream);
  const lookup = chain.createLocator().locateStreamForReader(chain.getRun(3000), Date.now());
  await expect(lookup).rejects.toMatchObject({ code: "FENCED" });
  await expectFailure(
    "After a delete, the lookup of an ended execution without a stream reads each of its runs",
    () => expect(chain.requestCount).toBeLessThan(50),
  );
});

// The lookup of the reset run finds the end. That of the last run, which interleaves, cannot.
test("the lookup of a reset run does not close the stream of its successor", async () => {
  const chain = createChain(100, 50);
  await chain.claimStream();
  const history = chain.createHistory();
  let name;
  history.findEndBeforeReset = async (...args) => {
    delete history.findEndBeforeReset;
    name = await chain.locateStream(100);
    return history.findEndBeforeReset(...args);
  };
  expect(await chain.locateStream(51, history)).toBe(name);
  expect(await admin.describeStream(name)).toMatchObject({ closed: false });
});

/** Resolves to the stream of a running child of the first run, which the run at `resetIndex` inherited. */
async function getInheritedChildStreamName(chain, resetIndex) {
  await chain.claimStream();
  const child = { namespace: "default", workflowId: crypto.randomUUID(), runId: "child" };
  const root = chain.getRun(0);
  const rootHistory = chain.createHistory();
  const history = Object.assign(chain.createHistory(), {
    describeRun: async (run) =>
      run.workflowId === child.workflowId
        ? { runId: "child", firstRunId: "child", isRunning: true }
        : rootHistory.describeRun(run),
    getRunInfo: async (run) =>
      run.workflowId === child.workflowId
        ? { runNumber: 11, firstRunId: "child", previousRunId: "", root, parent: root }
        : {
            ...(await rootHistory.getRunInfo(run)),
            inheritedChildRunIds: run.runId === `${resetIndex}` ? ["child"] : [],
          },
  });
  return new WorkflowStreams(plugin.client, history, { streamPrefix: STREAM_PREFIX }).getStreamName(child);
}

test("an inherited child leaves its root's open stream after an end within 64 runs", async () => {
  const chain = createChain(64, 63);
  expect(await getInheritedChildStreamName(chain, 64)).toBe(await chain.locateStream(64));
});

test("an inherited child leaves its root's open stream after a more distant end", async () => {
  const chain = createChain(65, 64);
  const name = await getInheritedChildStreamName(chain, 65);
  const resetName = await chain.locateStream(65);
  expect(name).toBe(resetName);
});

test("the lookup of a child does not read every run of a root without a reset", async () => {
  const chain = createChain(3000);
  expect(await getInheritedChildStreamName(chain)).toBe(chain.baseName);
  expect(chain.requestCount).toBeLessThan(50);
});
