import { test } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { createFixture, plugin, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";
import { WORKFLOWS_PATH } from "./support/temporal-server.js";
import { followStream } from "./support/transcript.js";

/** Returns the new run's id. */
async function resetToFirstTask(temporalClient, handle) {
  const { events } = await handle.fetchHistory();
  const { runId } = await temporalClient.workflowService.resetWorkflowExecution({
    namespace: "default",
    workflowExecution: { workflowId: handle.workflowId },
    workflowTaskFinishEventId: events.find((event) => event.workflowTaskCompletedEventAttributes).eventId,
    requestId: crypto.randomUUID(),
  });
  return runId;
}

test.concurrent("continue-as-new keeps the stream and withdraws an orphaned activity", async (context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
  const latch = createLatch();
  scripts.orphan = () => write("unfinished").then(() => latch);
  const { handle, reader } = await startWorkflow([
    "run 1",
    ["race", ["orphan"], [["waitForSignal"]]],
    ["continueAsNew", ["run 2", ["waitForSignal"]]],
  ]);
  await reader.waitForRecord("unfinished");
  await handle.signal("resume");
  await reader.waitForRecord("run 2");
  expect(reader.log).toContain("withdraw");
  latch.release();
  await handle.signal("resume");
  await reader.expectTranscript("run 1", "run 2", "end:completed");
});

test.concurrent("a workflow retry appends, and only the last failure closes", async (context) => {
  const { startWorkflow } = await createFixture(context);
  const { reader } = await startWorkflow(["run", ["fail"]], {
    retry: { initialInterval: 10, maximumAttempts: 2 },
  });
  await reader.expectTranscript("run", "run", "end:failed");
});

test.concurrent("a reset run supersedes the later tasks of its base run", async (context) => {
  const { temporalClient, scripts, startWorkflow, createLatch } = await createFixture(context);
  const latch = createLatch();
  let runCount = 0;
  scripts.first = () => write(`run ${++runCount}`);
  scripts.second = () => runCount === 1 && write("unfinished").then(() => latch);
  const { handle, reader } = await startWorkflow(["first", "second"]);
  await reader.waitForRecord("unfinished");
  await resetToFirstTask(temporalClient, handle);
  latch.release();
  await reader.expectTranscript("run 1", "run 2", "end:completed");
});

test.concurrent("a reset of an ended workflow continues in another stream", async (context) => {
  const { expect, testId, temporalClient, scripts, startWorkflow, followExecution } =
    await createFixture(context);
  let runCount = 0;
  scripts.model = () => write(`run ${++runCount}`);
  const { handle, reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("run 1", "end:completed");
  for (const [record, suffix] of [
    ["run 2", ""],
    ["run 3", "~2"],
  ]) {
    const resetReader = await followExecution({
      workflowId: testId,
      runId: await resetToFirstTask(temporalClient, handle),
    });
    expect(resetReader.stream).toBe(`${STREAM_PREFIX}${testId}~${handle.firstExecutionRunId}${suffix}`);
    await resetReader.expectTranscript(record, "end:completed");
  }
});

test.concurrent("each execution of a reused workflow id has its own stream", async (context) => {
  const { startWorkflow, followExecution } = await createFixture(context);
  const first = await startWorkflow(["first"]);
  await first.reader.transcript;
  const second = await startWorkflow(["second"]);
  await (await followExecution(second.handle)).expectTranscript("second", "end:completed");
  await (await followExecution(first.handle)).expectTranscript("first", "end:completed");
});

/** Returns a running execution, after one that has taken the first name. */
async function startSecondExecution({ startWorkflow }, steps) {
  await (
    await startWorkflow(["first"])
  ).reader.transcript;
  return (await startWorkflow(steps)).handle;
}

async function deleteStream(name) {
  await plugin.client.admin.deleteStream(await plugin.client.admin.describeStream(name));
}

test.concurrent("a lookup that stalls during a delete agrees with a later lookup", async (context) => {
  const fixture = await createFixture(context);
  const { expect, testId, temporalClient, createLatch } = fixture;
  const handle = await startSecondExecution(fixture, [["waitForSignal"]]);
  const [stalled, resumed] = [createLatch(), createLatch()];
  const stalledPlugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX });
  stalledPlugin.client.openAttempt = (options) => {
    stalled.release();
    return resumed.then(() => plugin.client.openAttempt(options));
  };
  const stalledLookup = stalledPlugin.getStreamName(temporalClient, handle);
  await stalled;
  await deleteStream(STREAM_PREFIX + testId);
  const name = await plugin.getStreamName(temporalClient, handle);
  resumed.release();
  expect(await stalledLookup).toBe(name);
});

test.concurrent("concurrent lookups agree on one of two unconfirmed claims", async (context) => {
  const { expect, testId, temporalClient, startWorkflow } = await createFixture(context);
  const { handle } = await startWorkflow([["waitForSignal"]]);
  const runId = handle.firstExecutionRunId;
  const names = [STREAM_PREFIX + testId, `${STREAM_PREFIX}${testId}~${runId}`];
  const reference = `temporal2-claim/id/default/${runId}/${runId}/${testId}`;
  for (const stream of names) {
    await plugin.client.openAttempt({ stream, epoch: [0, 0, 1], startedAtMs: Date.now(), reference });
  }
  const lookups = Array.from({ length: 8 }, () => plugin.getStreamName(temporalClient, handle));
  expect(new Set(await Promise.all(lookups))).toEqual(new Set([names[0]]));
  expect((await plugin.client.admin.describeStream(names[1])).reference).toMatch(/^temporal2-revoked\//);
});

test.concurrent(
  "a worker and a reader agree after all streams of a workflow id are deleted",
  async (context) => {
    const fixture = await createFixture(context);
    const handle = await startSecondExecution(fixture, ["before", ["waitForSignal"], "after"]);
    const name = await plugin.getStreamName(fixture.temporalClient, handle);
    await fixture.expect
      .poll(() => plugin.client.admin.describeStream(name))
      .toMatchObject({ nextOffset: 1 });
    await deleteStream(name);
    await deleteStream(STREAM_PREFIX + fixture.testId);
    const reader = await fixture.followExecution(handle);
    await handle.signal("resume");
    await reader.expectTranscript("after", "end:completed");
  },
);

test.concurrent("a reset run keeps its stream when those of earlier runs are deleted", async (context) => {
  const { expect, testId, temporalClient, startWorkflow, followExecution } = await createFixture(context);
  const { handle, reader } = await startWorkflow(["record"]);
  await reader.transcript;
  const resetWorkflow = async () => ({
    workflowId: testId,
    runId: await resetToFirstTask(temporalClient, handle),
  });
  const second = await followExecution(await resetWorkflow());
  await second.transcript;
  const third = await resetWorkflow();
  const thirdName = await plugin.getStreamName(temporalClient, third);
  await deleteStream(STREAM_PREFIX + testId);
  await deleteStream(second.stream);
  expect(await plugin.getStreamName(temporalClient, third)).toBe(thirdName);
});

test.concurrent("a child does not recreate the deleted stream of its ended root", async (context) => {
  const { expect, testId, temporalClient, startWorkflow } = await createFixture(context);
  const { reader } = await startWorkflow(["root", ["abandonedChild", [["waitForSignal"], "child"]]]);
  await reader.transcript;
  await deleteStream(STREAM_PREFIX + testId);
  const child = temporalClient.workflow.getHandle(`${testId}#1`);
  await child.signal("resume");
  await child.result();
  expect(await plugin.client.admin.describeStream(STREAM_PREFIX + testId)).toBeUndefined();
  await followStream(context, plugin.client, STREAM_PREFIX + child.workflowId).expectTranscript(
    "child",
    "end:completed",
  );
});

test.concurrent("a workflow id that is no valid stream name gets a stream", async (context) => {
  const { testId, startWorkflow, followExecution } = await createFixture(context);
  const { handle } = await startWorkflow(["record"], { workflowId: `${testId}\t${"語".repeat(320)}` });
  await (await followExecution(handle)).expectTranscript("record", "end:completed");
});

test.concurrent.for(["running", "ended"])(
  "the reader of a workflow without output (%s) gets the end marker",
  async (state, context) => {
    const { startWorkflow, followExecution } = await createFixture(context);
    const { handle } = await startWorkflow([["waitForSignal"]]);
    const earlyReader = state === "running" ? await followExecution(handle) : undefined;
    await handle.signal("resume");
    await handle.result();
    await (earlyReader ?? (await followExecution(handle))).expectTranscript("end:completed");
  },
);

test.concurrent("children write to their root's stream, ahead of its reaction", async (context) => {
  const { startWorkflow } = await createFixture(context);
  const { reader } = await startWorkflow([
    [
      "child",
      [
        ["child", ["grandchild"]],
        ["continueAsNew", ["child"]],
      ],
    ],
    "root",
  ]);
  await reader.expectTranscript("grandchild", "child", "root", "end:completed");
});

test.concurrent("a child that outlives its root continues in its own stream", async (context) => {
  const { testId, temporalClient, startWorkflow, followExecution } = await createFixture(context);
  const { reader } = await startWorkflow(["root", ["abandonedChild", [["waitForSignal"], "child"]]]);
  await reader.expectTranscript("root", "end:completed");
  const child = temporalClient.workflow.getHandle(`${testId}#1`);
  const childReader = await followExecution(child);
  await child.signal("resume");
  await childReader.expectTranscript("child", "end:completed");
});

test.concurrent("a reader of a child's id does not change the child's stream name", async (context) => {
  const { expect, testId, temporalClient, startWorkflow, followExecution } = await createFixture(
    context,
    "resolved",
  );
  const { reader } = await startWorkflow([["child", ["child"]]]);
  await reader.expectTranscript("child", "end:completed");
  await followStream(context, plugin.client, `${STREAM_PREFIX}${testId}#1`).expectTranscript("end:completed");
  const { stream } = await followExecution(temporalClient.workflow.getHandle(`${testId}#1`));
  expect(stream).toBe(STREAM_PREFIX + testId);
});

test.concurrent("separateChildStreams gives a child its own stream", async (context) => {
  const { testId, startWorkflow, startWorker } = await createFixture(context);
  const plugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX, separateChildStreams: true });
  await startWorker({ workflowsPath: WORKFLOWS_PATH, plugins: [plugin] });
  const { reader } = await startWorkflow([["child", ["child"]], "root"], { taskQueue: testId });
  await reader.expectTranscript("root", "end:completed");
  await followStream(context, plugin.client, `${STREAM_PREFIX}${testId}#1`).expectTranscript(
    "child",
    "end:completed",
  );
});

test.concurrent(
  "random workflows with failures and replays commit once, in program order",
  async (context) => {
    const { expect, testId, scripts, startWorkflow, startWorker, followExecution } =
      await createFixture(context);
    await startWorker({ workflowsPath: WORKFLOWS_PATH, maxCachedWorkflows: 0 });
    const runSeed = async (seed) => {
      let state = seed * 7919;
      const nextInteger = (bound) => (state = (state * 48271) % 2147483647) % bound;
      const expectedRecords = [];
      const createActivity = (name) => {
        const fault = nextInteger(5);
        scripts[name] = async (attempt) => {
          await write(name);
          if (attempt === 1 && fault === 0) {
            throw new Error("injected failure before the prepare");
          }
          // An unserializable result fails the attempt after its prepare.
          return attempt === 1 && fault === 1 ? 1n : undefined;
        };
        return name;
      };
      const createOrderedActivity = () => {
        expectedRecords.push(`seed ${seed} step ${expectedRecords.length}`);
        return createActivity(expectedRecords.at(-1));
      };
      const createSteps = (length) =>
        Array.from({ length }, () =>
          nextInteger(3) === 0 ? ["child", [createOrderedActivity()]] : createOrderedActivity(),
        );
      const parallelRecord = createActivity(`seed ${seed} parallel`);
      const steps = [
        ...createSteps(nextInteger(4)),
        ["parallel", [parallelRecord], createSteps(4)],
        ["continueAsNew", createSteps(3)],
      ];
      const { handle } = await startWorkflow(steps, { workflowId: `${testId}/${seed}`, taskQueue: testId });
      const transcript = await (await followExecution(handle)).transcript;
      expect(transcript.toSpliced(transcript.indexOf(parallelRecord), 1)).toEqual([
        ...expectedRecords,
        "end:completed",
      ]);
    };
    await Promise.all([1, 2, 3, 4, 5, 6].map(runSeed));
  },
);
