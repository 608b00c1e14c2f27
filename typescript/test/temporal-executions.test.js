// Each execution has its own stream, and each reset or retry its own generation of it.
import { test } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { createExecutionFixture, deleteStream } from "./support/execution-fixture.js";
import { createFixture, plugin, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";
import { WORKFLOWS_PATH } from "./support/temporal-server.js";

const { admin } = plugin.client;
const WAIT = ["waitForSignal"];
const createContinuations = (runCount, lastSteps) =>
  runCount === 0 ? lastSteps : [["continueAsNew", createContinuations(runCount - 1, lastSteps)]];

test.concurrent("continue-as-new keeps the stream and withdraws an orphaned activity", async (context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context, "unresolved");
  const latch = createLatch();
  scripts.orphan = () => write("unfinished").then(() => latch);
  const { handle, reader } = await startWorkflow([
    "run 1",
    ["race", ["orphan"], [WAIT]],
    ["continueAsNew", ["run 2", WAIT]],
  ]);
  await reader.waitForRecord("unfinished");
  await handle.signal("resume");
  await reader.waitForRecord("run 2");
  expect(reader.log).toContain("withdraw");
  latch.release();
  await handle.signal("resume");
  await reader.expectTranscript("run 1", "run 2", "end:completed");
});

test.concurrent("the run number counts continue-as-new, and needs no task id", async (context) => {
  const { expect, startRun, getStreamName } = await createExecutionFixture(context, "unresolved");
  const epochs = [];
  for await (const event of plugin.client.readEvents(
    await getStreamName(await startRun(["a", ...createContinuations(2, ["b"])])),
  )) {
    epochs.push(...(event.epoch?.slice(0, 1) ?? []));
  }
  expect(epochs).toEqual([0, 2]);
});

test.concurrent(
  "a workflow retry replaces the failed run's records, and only the last failure closes",
  async (context) => {
    const { expect, scripts, startWorkflow } = await createFixture(context);
    let runCount = 0;
    scripts.model = () => write(`attempt ${++runCount}`);
    const retry = { initialInterval: 10, maximumAttempts: 2 };
    const { reader } = await startWorkflow(["earlier run", ["continueAsNew", ["model", ["fail"]]]], {
      retry,
    });
    await reader.expectTranscript("earlier run", "attempt 2", "end:failed");
    expect(reader.log).toContain("superseded");
  },
);

test.concurrent("cron runs continue one stream", async (context) => {
  const { expect, scripts, startWorkflow } = await createFixture(context);
  let runCount = 0;
  scripts.model = () => write(++runCount);
  const { handle, reader } = await startWorkflow(["model"], { cronSchedule: "@every 1s" });
  await reader.waitForCommit(3);
  await handle.terminate();
  expect((await reader.transcript).slice(0, 3)).toEqual([1, 2, 3]);
  expect(reader.state.endReason).toBe("terminated");
});

test.concurrent(
  "a reset keeps the earlier tasks, and withdraws the later ones of its base run",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { scripts, startWorkflow, createLatch, resetRun } = fixture;
    const latch = createLatch();
    let attemptCount = 0;
    scripts.second = () => (++attemptCount === 1 ? write("unfinished").then(() => latch) : write("repeated"));
    const { handle, reader } = await startWorkflow(["first", "second"]);
    await reader.waitForRecord("unfinished");
    await resetRun(handle, "findLast");
    await reader.waitForCommit("repeated");
    latch.release();
    await reader.expectTranscript("first", "repeated", "end:completed");
  },
);

test.concurrent(
  "each reset of an ended workflow has a stream, whichever others are deleted",
  async (context) => {
    const { expect, baseName, scripts, startRun, resetRun, getStreamName, expectStream, expectTranscript } =
      await createExecutionFixture(context);
    let runCount = 0;
    scripts.model = () => write(`run ${++runCount}`);
    const runs = [await startRun(["model"])];
    await expectStream(runs[0], "run 1", "end:completed");
    while (runs.length < 10) {
      runs.push(await resetRun(runs[0]));
      await expectStream(runs.at(-1), `run ${runs.length}`, "end:completed");
    }
    const names = await Promise.all(runs.map(getStreamName));
    expect(names).toEqual(runs.map(({ runId }) => `${baseName}\u001f${runId}`));
    await expectStream(runs[0], "run 1", "end:completed");

    await Promise.all(names.slice(0, -1).map(deleteStream));

    const lookups = runs.map((run) => getStreamName(run).catch((error) => error.code));
    expect(await Promise.all(lookups)).toEqual([...Array(9).fill("FENCED"), names.at(-1)]);
    await expectTranscript(baseName, "run 10", "end:completed");
    expect(await Promise.all(names.slice(0, -1).map((name) => admin.describeStream(name)))).toEqual(
      Array(9).fill(undefined),
    );
  },
);

test.concurrent("a reset run without own output ends, with the records that it inherits", async (context) => {
  const { startRun, resetRun, signalWorkflow, waitForEvent, followExecution, expectStream } =
    await createExecutionFixture(context);
  const run = await startRun(["record", WAIT]);
  const reader = await followExecution(run);
  await waitForEvent("activityTaskCompletedEventAttributes");
  const laterRun = await resetRun(run, "findLast");
  await signalWorkflow();
  await reader.expectTranscript("record", "end:completed");
  await expectStream(laterRun, "record", "end:completed");
});

test.concurrent("a reset between many runs without output forks the stream", async (context) => {
  const {
    expect,
    testId,
    startRun,
    resetRun,
    signalWorkflow,
    getHandle,
    getStreamName,
    waitForStream,
    expectStream,
  } = await createExecutionFixture(context);
  const run = await startRun([
    "first",
    ...createContinuations(17, ["repeated", WAIT, ...createContinuations(17, ["last"])]),
  ]);
  const name = await getStreamName(run);
  await waitForStream(name, { nextOffset: 2 });
  await getHandle().terminate();
  await resetRun({ workflowId: testId, runId: (await getHandle().describe()).runId });
  await signalWorkflow();
  await getHandle().result();

  expect(await getStreamName({ workflowId: testId })).not.toBe(name);
  await expectStream({ workflowId: testId }, "first", "repeated", "last", "end:completed");
  expect(await admin.describeStream(name)).toMatchObject({ closed: true, nextOffset: 2 });
});

test.concurrent("a later run keeps its stream when it is reset after the close", async (context) => {
  const { expect, testId, startRun, resetRun, getHandle, getStreamName, expectStream } =
    await createExecutionFixture(context);
  const firstRun = await startRun(["first run", ["continueAsNew", []]]);
  await expectStream(firstRun, "first run", "end:completed");
  const run = { workflowId: testId, runId: (await getHandle().describe()).runId };
  const laterRun = await resetRun(run);
  expect(await getStreamName(laterRun)).not.toBe(await getStreamName(firstRun));
  expect(await getStreamName(run)).toBe(await getStreamName(firstRun));
  await expectStream(laterRun, "first run", "end:completed");
});

test.concurrent.for(["first", "second"])(
  "a delayed close does not end the stream of another reset from the %s run",
  async (baseRun, context) => {
    const { startRun, resetRun, getHandle, getStreamName, signalWorkflow, waitForStream, expectStream } =
      await createExecutionFixture(context);
    const firstRun = await startRun(["before", WAIT, "after"]);
    const firstName = await getStreamName(firstRun);
    await waitForStream(firstName, { nextOffset: 1 });
    const secondRun = await resetRun(firstRun);
    const secondName = await getStreamName(secondRun);
    await waitForStream(secondName, { nextOffset: 1 });
    await getHandle().terminate();
    const thirdRun = await resetRun(baseRun === "first" ? firstRun : secondRun);

    for (const name of [firstName, secondName]) {
      await admin.closeStream(await admin.describeStream(name), "terminated");
    }

    await signalWorkflow();
    await expectStream(thirdRun, "before", "after", "end:completed");
  },
);

test.concurrent("a run that ended without a stream does not get the stream of its reset", async (context) => {
  const { expect, startRun, resetRun, getHandle, getStreamName, signalWorkflow, waitForEvent, expectStream } =
    await createExecutionFixture(context);
  const run = await startRun([WAIT, "record"]);
  await waitForEvent("workflowExecutionStartedEventAttributes");
  await getHandle().terminate();
  const laterRun = await resetRun(run);
  await signalWorkflow();
  await expectStream(laterRun, "record", "end:completed");

  const name = await getStreamName(run);

  expect(name).not.toBe(await getStreamName(laterRun));
  await expect.poll(() => admin.describeStream(name)).toMatchObject({ nextOffset: 0, closed: true });
});

test.concurrent.for([["record"], [["child", ["record"]]]])(
  "a reset reports the deleted records of the step %j",
  async ([step], context) => {
    const {
      expect,
      startRun,
      resetRun,
      getHandle,
      getStreamName,
      signalWorkflow,
      waitForStream,
      expectStream,
      expectTranscript,
      baseName,
    } = await createExecutionFixture(context);
    const run = await startRun([step, "last", WAIT, "after"]);
    const name = await getStreamName(run);
    await waitForStream(name, { nextOffset: 2 });
    await expect.poll(async () => (await getHandle().describe()).raw.pendingWorkflowTask).toBeFalsy();
    await deleteStream(name);
    await getHandle().terminate();
    const laterRun = await resetRun(run, "findLast");
    await signalWorkflow();

    await expectStream(laterRun, "end:data-lost");
    await getHandle().result();
    await expectTranscript(baseName, "after", "end:completed");
    expect(await getStreamName(run)).toBe(name);
  },
);

test.concurrent(
  "each execution of a reused workflow id has its own stream, and the plain name selects the last",
  async (context) => {
    const { baseName, startRun, expectStream, expectTranscript } = await createExecutionFixture(
      context,
      "unresolved",
    );
    const first = await startRun(["first"]);
    await expectStream(first, "first", "end:completed");
    await expectStream(await startRun(["second"]), "second", "end:completed");
    await expectStream(first, "first", "end:completed");
    await expectTranscript(baseName, "second", "end:completed");
  },
);

test.concurrent("a deleted stream does not return after its workflow id is reused", async (context) => {
  const { expect, startRun, getStreamName, expectStream } = await createExecutionFixture(context);
  for (const steps of [["record"], [["child", ["record"]]], []]) {
    const run = await startRun(steps);
    await expectStream(run, ...steps.map(() => "record"), "end:completed");
    const name = await getStreamName(run);
    await deleteStream(name);
    await expectStream(await startRun(["later"]), "later", "end:completed");

    await expect(getStreamName(run)).rejects.toMatchObject({ code: "FENCED" });
    expect(await admin.describeStream(name)).toBeUndefined();
  }
});

test.concurrent.for([
  ["one run", "before", [WAIT]],
  ["one run", "after", [WAIT]],
  ["two runs", "before", [WAIT, ["continueAsNew", []]]],
  ["a child", "before", [WAIT, ["child", []]]],
  ["a reset", "before", [WAIT]],
])(
  "an execution with %s and no output ends, if an earlier stream is deleted %s its end",
  async ([shape, deleteTime, steps], context) => {
    const { startRun, resetRun, getHandle, getStreamName, signalWorkflow, expectStream } =
      await createExecutionFixture(context);
    const earlierRun = await startRun(["first"]);
    await expectStream(earlierRun, "first", "end:completed");
    const deleteEarlierStream = async (time) =>
      time === deleteTime && deleteStream(await getStreamName(earlierRun));
    const firstRun = await startRun(steps);
    const run = shape === "a reset" ? await resetRun(firstRun) : firstRun;
    await deleteEarlierStream("before");
    await signalWorkflow();
    await getHandle().result();
    await deleteEarlierStream("after");

    await expectStream(run, "end:completed");
  },
);

test.concurrent(
  "an execution without output ends after its id is reused, beside the later one",
  async (context) => {
    const { baseName, startRun, getHandle, signalWorkflow, waitForStream, expectStream, expectTranscript } =
      await createExecutionFixture(context);
    const run = await startRun([]);
    await getHandle().result();
    await startRun(["second", WAIT, "last"]);
    await waitForStream(baseName, { nextOffset: 1 });
    await expectStream(run, "end:completed");
    await signalWorkflow();
    await expectTranscript(baseName, "second", "last", "end:completed");
  },
);

test.concurrent.for(["running", "ended"])(
  "the reader of a workflow without output (%s) gets the end marker",
  async (state, context) => {
    const { startWorkflow, followExecution } = await createFixture(context);
    const { handle, reader } = await startWorkflow([WAIT]);
    const earlyReader = state === "running" ? await followExecution(handle) : undefined;
    await handle.signal("resume");
    await handle.result();
    await (earlyReader ?? (await followExecution(handle))).expectTranscript("end:completed");
    await reader.expectTranscript("end:completed");
  },
);

test.concurrent(
  "a workflow without output ends after its first run's history is deleted",
  async (context) => {
    const { expect, startRun, getHandle, followExecution, deleteHistory, signalWorkflow } =
      await createExecutionFixture(context);
    const run = await startRun([["continueAsNew", [WAIT]]]);
    const reader = await followExecution(run);
    await expect.poll(async () => (await getHandle().describe()).runId).not.toBe(run.runId);
    await deleteHistory(run);
    await signalWorkflow();
    await reader.expectTranscript("end:completed");
  },
);

test.concurrent("a stream that was created in advance ends without a write", async (context) => {
  const { expect, baseName, startRun, expectTranscript } = await createExecutionFixture(context);
  const headers = { "Content-Type": "application/json", "Stream-TTL": "86400" };
  const reply = await fetch(`${urls[0]}/v1/stream/${encodeURIComponent(baseName)}`, {
    method: "PUT",
    headers,
  });
  expect(reply.status).toBe(201);
  await startRun([["fail"]]);
  await expectTranscript(baseName, "end:failed");
});

test.concurrent.for([["after"], [["child", ["after"]]]])(
  "the step %j writes again after a running workflow's stream is deleted",
  async ([step], context) => {
    const { startRun, getHandle, getStreamName, signalWorkflow, waitForStream, expectStream } =
      await createExecutionFixture(context);
    const run = await startRun(["before", WAIT, step]);
    await waitForStream(await getStreamName(run), { nextOffset: 1 });
    await deleteStream(await getStreamName(run));
    await signalWorkflow();
    await getHandle().result();
    await expectStream(run, "after", "end:completed");
  },
);

test.concurrent("a zombie does not take over the stream of the next execution", async (context) => {
  const fixture = await createExecutionFixture(context);
  const { baseName, scripts, startRun, getHandle, createLatch, signalWorkflow, waitForStream } = fixture;
  const [started, resumed, finished] = [createLatch(), createLatch(), createLatch()];
  scripts.zombie = async () => {
    started.release();
    await resumed;
    await write("zombie").finally(finished.release);
  };
  await startRun(["first", WAIT, "zombie"]);
  await waitForStream(baseName, { nextOffset: 1 });
  await deleteStream(baseName);
  await signalWorkflow();
  await started;
  await getHandle().terminate();
  const secondRun = await startRun(["before", WAIT, "after"]);
  await waitForStream(await fixture.getStreamName(secondRun), { nextOffset: 1 });

  resumed.release();
  await finished;

  await signalWorkflow();
  await fixture.expectTranscript(baseName, "before", "after", "end:completed");
});

test.concurrent("a lookup reads one event, also of a long chain, and creates nothing", async (context) => {
  const { expect, baseName, testId, startRun, getHandle, temporalClient } = await createExecutionFixture(
    context,
    "unresolved",
  );
  const firstRun = await startRun(createContinuations(5, []));
  await getHandle().result();
  const { runId } = await getHandle().describe();
  const methods = [];
  const workflowService = new Proxy(temporalClient.workflowService, {
    get: (service, method) => (methods.push(method), service[method].bind(service)),
  });
  const runCall = (_, sendCall) => sendCall();
  const connection = { workflowService, withAbortSignal: runCall, withDeadline: runCall };

  const name = await plugin.getStreamName(
    { connection, options: temporalClient.options },
    { workflowId: testId, runId },
  );

  expect(name).toBe(`${baseName}\u001f${firstRun.runId}`);
  expect(methods.sort()).toEqual(["describeNamespace", "getWorkflowExecutionHistory"]);
  expect(await admin.describeStream(name)).toBeUndefined();
});

test.concurrent(
  "without a resolver, a reset run's lookup fails with an error that names it",
  async (context) => {
    const { expect, startRun, resetRun, temporalClient } = await createExecutionFixture(
      context,
      "unresolved",
    );
    const run = await resetRun(await startRun([WAIT]));
    const lookupPlugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX, writeTimeoutMs: 500 });
    await expect(lookupPlugin.getStreamName(temporalClient, run)).rejects.toThrow(/NOT_SEEDED.*resolver/);
  },
);

test.concurrent("a workflow id that is no valid stream name gets a stream", async (context) => {
  const { testId, startWorkflow, followExecution } = await createFixture(context);
  const { handle } = await startWorkflow(["record"], { workflowId: `${testId}\t${"語".repeat(320)}` });
  await (await followExecution(handle)).expectTranscript("record", "end:completed");
});

test.concurrent("workflows that replay at every task commit once, in program order", async (context) => {
  const { testId, scripts, startWorkflow, startWorker, resetRun } = await createFixture(context);
  await startWorker({ workflowsPath: WORKFLOWS_PATH, maxCachedWorkflows: 0 });
  scripts.flaky = (attempt) => write(`flaky ${attempt}`).then(() => (attempt === 1 ? 1n : undefined));
  const steps = [
    "first",
    ["child", ["flaky", ["continueAsNew", ["child"]]]],
    ["continueAsNew", ["last run", WAIT, "end"]],
  ];
  const { handle, reader } = await startWorkflow(steps, { taskQueue: testId });
  await reader.waitForCommit("last run");
  await resetRun({ workflowId: testId, runId: (await handle.describe()).runId });
  await handle.signal("resume");
  await reader.expectTranscript("first", "flaky 2", "child", "last run", "end", "end:completed");
});
