// No execution gets the stream, the records or the end marker of another one.
import { setTimeout as waitForDelay } from "node:timers/promises";
import { test, vi } from "vitest";
import { CandidateSearch } from "../dist/temporal/candidate-search.js";
import { HistoryReader } from "../dist/temporal/history-reader.js";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { StreamLocator } from "../dist/temporal/stream-locator.js";
import { WorkflowStreams } from "../dist/temporal/workflow-streams.js";
import { expectFailure } from "./support/known-issues.js";
import { commitRecords } from "./support/streams.js";
import { createFixture, plugin, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";
import { followStream } from "./support/transcript.js";

/** Exceeds the cluster's clock skew margin, for which a deleted name stays fenced. */
const FENCE_DURATION_MS = 2100;
const RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL = 1;
const [GRPC_PERMISSION_DENIED, GRPC_UNAVAILABLE] = [7, 14];
const { admin } = plugin.client;

async function createOwnershipFixture(context, namespace = "default") {
  const fixture = await createFixture(context, namespace);
  const { expect, temporalClient, testId } = fixture;
  const getHandle = (runId) => temporalClient.workflow.getHandle(testId, runId);
  const findTask = async (runId, findMethod, workflowId) =>
    (await temporalClient.workflow.getHandle(workflowId, runId).fetchHistory()).events[findMethod](
      (event) => event.workflowTaskCompletedEventAttributes,
    );
  return {
    ...fixture,
    baseName: STREAM_PREFIX + testId,
    getHandle,
    getStreamName: (runId) => plugin.getStreamName(temporalClient, { workflowId: testId, runId }),
    /** Resolves to the run id. */
    startExecution: async (steps) =>
      (
        await temporalClient.workflow.start("runSteps", {
          workflowId: testId,
          taskQueue: "shared",
          args: [steps],
        })
      ).firstExecutionRunId,
    /** Resets to the first task, or with `findLast` to the last, without the run's signals. Resolves to the new run's id. */
    async resetRun(runId, findMethod = "find", workflowId = testId) {
      await expect.poll(() => findTask(runId, findMethod, workflowId)).toBeDefined();
      const reply = await temporalClient.workflowService.resetWorkflowExecution({
        namespace,
        workflowExecution: { workflowId, runId },
        workflowTaskFinishEventId: (await findTask(runId, findMethod, workflowId)).eventId,
        resetReapplyExcludeTypes: [RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL],
        requestId: crypto.randomUUID(),
      });
      return reply.runId;
    },
    /** Signals after the first task, so that a reset to that task lacks the signal. */
    async signalAfterFirstTask(runId) {
      await expect.poll(() => findTask(runId, "find", testId)).toBeDefined();
      await getHandle(runId).signal("resume");
    },
    waitForStream: (name, fields) => expect.poll(() => admin.describeStream(name)).toMatchObject(fields),
    expectTranscript: (name, ...items) =>
      followStream(context, plugin.client, name).expectTranscript(...items),
  };
}

function getFencedCode(error) {
  if (error.code !== "FENCED") {
    throw error;
  }
  return error.code;
}

async function deleteStream(name) {
  await admin.deleteStream(await admin.describeStream(name));
}

test.concurrent("a child claims the deleted stream of its root again", async (context) => {
  const { expect, baseName, startExecution, getHandle, waitForStream, expectTranscript } =
    await createOwnershipFixture(context);
  const runId = await startExecution([["child", ["before"]], ["waitForSignal"], ["child", ["after"]]]);
  await waitForStream(baseName, { nextOffset: 1 });
  await deleteStream(baseName);
  await waitForDelay(FENCE_DURATION_MS);
  await getHandle().signal("resume");
  await getHandle().result();
  expect((await admin.describeStream(baseName)).reference).toContain(runId);
  await expectTranscript(baseName, "after", "end:completed");
});

test.concurrent("a zombie does not take over the stream of the next execution", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, baseName, scripts, startExecution, getHandle, getStreamName, createLatch } = fixture;
  const [started, resumed, finished] = [createLatch(), createLatch(), createLatch()];
  scripts.zombie = async () => {
    started.release();
    await resumed;
    await write("zombie").finally(finished.release);
  };
  await startExecution(["first", ["waitForSignal"], "zombie"]);
  await fixture.waitForStream(baseName, { nextOffset: 1 });
  await deleteStream(baseName);
  await waitForDelay(FENCE_DURATION_MS);
  await getHandle().signal("resume");
  await started;
  await getHandle().terminate();
  const secondRunId = await startExecution([["waitForSignal"], "second"]);
  expect(await getStreamName(secondRunId)).toBe(baseName);

  resumed.release();
  await finished;

  expect(await getStreamName(secondRunId)).toBe(baseName);
  await getHandle().signal("resume");
  await fixture.expectTranscript(baseName, "second", "end:completed");
});

test.concurrent("a reset run without own output keeps the stream that it ended", async (context) => {
  const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  const firstRunId = await startExecution([["waitForSignal"]]);
  expect(await getStreamName(firstRunId)).toBe(baseName);
  const runId = await resetRun(firstRunId);
  await getHandle().signal("resume");
  await waitForStream(baseName, { endReason: "completed" });
  expect(await getStreamName(runId)).toBe(baseName);
});

test.concurrent("a later run keeps its stream when it is reset after the close", async (context) => {
  const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  await startExecution(["first run", ["continueAsNew", []]]);
  await waitForStream(baseName, { endReason: "completed" });
  const { runId } = await getHandle().describe();
  expect(await getStreamName(await resetRun(runId))).not.toBe(baseName);
  expect(await getStreamName(runId)).toBe(baseName);
});

test.concurrent("a deleted stream does not return after its workflow id is reused", async (context) => {
  const { expect, baseName, startExecution, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  const runId = await startExecution(["first"]);
  await waitForStream(baseName, { closed: true });
  await deleteStream(baseName);
  await waitForDelay(FENCE_DURATION_MS);
  await startExecution(["second"]);
  await waitForStream(baseName, { closed: true });
  await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
});

test.concurrent("an execution without output gets a stream after its id is reused", async (context) => {
  const { expect, baseName, startExecution, getHandle, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  const runId = await startExecution([]);
  await getHandle().result();
  await startExecution(["second", ["waitForSignal"], "last"]);
  await waitForStream(baseName, { nextOffset: 1 });
  expect(await getStreamName(runId)).toBe(`${baseName}~${runId}`);
  await getHandle().signal("resume");
  await waitForStream(baseName, { nextOffset: 2, endReason: "completed" });
});

test.concurrent("a reset run keeps its stream behind any number of deleted names", async (context) => {
  const {
    expect,
    startExecution,
    signalAfterFirstTask,
    resetRun,
    getHandle,
    getStreamName,
    waitForStream,
    expectTranscript,
  } = await createOwnershipFixture(context);
  let runId = await startExecution([["waitForSignal"], "record"]);
  const earlierNames = [];
  while (earlierNames.length < 9) {
    earlierNames.push(await getStreamName(runId));
    await signalAfterFirstTask(runId);
    await waitForStream(earlierNames.at(-1), { closed: true });
    runId = await resetRun(runId);
  }
  const name = await getStreamName(runId);
  await Promise.all(earlierNames.map(deleteStream));
  expect(await getStreamName(runId)).toBe(name);
  await getHandle().signal("resume");
  await expectTranscript(name, "record", "end:completed");
});

test.concurrent("a stream that was created in advance ends without a write", async (context) => {
  const { expect, baseName, startExecution, expectTranscript } = await createOwnershipFixture(
    context,
    "resolved",
  );
  const reply = await fetch(`${urls[0]}/v1/stream/${encodeURIComponent(baseName)}`, {
    method: "PUT",
    headers: { "Content-Type": "application/json", "Stream-TTL": "86400" },
  });
  expect(reply.status).toBe(201);
  await startExecution([["fail"]]);
  await expectTranscript(baseName, "end:failed");
});

test.concurrent("a delayed close does not split the output of a reset run", async (context) => {
  const {
    expect,
    baseName,
    startExecution,
    resetRun,
    getHandle,
    getStreamName,
    waitForStream,
    expectTranscript,
  } = await createOwnershipFixture(context);
  const firstRunId = await startExecution(["before", ["waitForSignal"], "after"]);
  await waitForStream(baseName, { nextOffset: 1 });
  await getHandle().terminate();
  const runId = await resetRun(firstRunId);
  const name = await getStreamName(runId);

  await admin.closeStream(await admin.describeStream(baseName), "terminated");

  expect(await getStreamName(runId)).toBe(name);
  await getHandle().signal("resume");
  await expectTranscript(name, "before", "after", "end:completed");
  await expectTranscript(baseName, "before", "end:terminated");
});

test.concurrent.for([[[]], [[["continueAsNew", [["waitForSignal"]]]]]])(
  "a reset run with the later steps %j keeps a stream that release 0.2.0 closed",
  async ([laterSteps], context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName } =
      await createOwnershipFixture(context);
    const firstRunId = await startExecution([["waitForSignal"], ...laterSteps]);
    expect(await getStreamName(firstRunId)).toBe(baseName);
    const resetRunId = await resetRun(firstRunId);
    if (laterSteps.length > 0) {
      await getHandle().signal("resume");
      await expect.poll(async () => (await getHandle().describe()).runId).not.toBe(resetRunId);
    }
    await getHandle().terminate();
    const { runId } = await getHandle().describe();
    await admin.closeStream(await admin.describeStream(baseName), "terminated");

    expect(await getStreamName(runId)).toBe(baseName);
    expect(await getStreamName(await resetRun(firstRunId))).not.toBe(baseName);
    expect(await getStreamName(runId)).toBe(baseName);
  },
);

test.concurrent("a lookup does not depend on the shard of an unused name", async (context) => {
  const { expect, baseName, startExecution, getStreamName, temporalClient, testId } =
    await createOwnershipFixture(context);
  const runId = await startExecution([["waitForSignal"]]);
  await getStreamName(runId);
  const describeStream = (name) =>
    name === baseName ? admin.describeStream(name) : Promise.reject(new Error("the shard is unavailable"));
  const history = new HistoryReader(() => temporalClient.workflowService);
  const search = new CandidateSearch({ admin: { describeStream } }, history, STREAM_PREFIX);

  await expect(search.findClaims({ namespace: "default", workflowId: testId, runId })).resolves.toMatchObject(
    {
      claims: [{ stream: baseName }],
    },
  );
});

test.concurrent("a run whose stream is deleted does not get the stream of a later reset", async (context) => {
  const { expect, baseName, startExecution, resetRun, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  const firstRunId = await startExecution(["record"]);
  await waitForStream(baseName, { closed: true });
  const runId = await resetRun(firstRunId);
  const name = await getStreamName(runId);
  await deleteStream(baseName);

  await expect(getStreamName(firstRunId)).rejects.toMatchObject({ code: "FENCED" });
  expect(await getStreamName(runId)).toBe(name);
});

test.concurrent("a reset run gets a new stream after a termination by the server", async (context) => {
  const { expect, baseName, startExecution, resetRun, getStreamName, waitForStream, temporalClient, testId } =
    await createOwnershipFixture(context);
  const firstRunId = await startExecution(["record", ["waitForSignal"]]);
  await waitForStream(baseName, { nextOffset: 1 });
  await temporalClient.workflowService.terminateWorkflowExecution({
    namespace: "default",
    workflowExecution: { workflowId: testId },
    identity: "history-service",
  });

  expect(await getStreamName(await resetRun(firstRunId))).not.toBe(baseName);
});

test.concurrent(
  "an execution without output gets a stream after an earlier one is deleted",
  async (context) => {
    const { expect, baseName, scripts, startExecution, getHandle, getStreamName, waitForStream } =
      await createOwnershipFixture(context);
    scripts.noOutput = () => {};
    await startExecution(["first"]);
    await waitForStream(baseName, { closed: true });
    const runId = await startExecution([["waitForSignal"], ["continueAsNew", ["noOutput"]]]);
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await getHandle().signal("resume");
    await getHandle().result();

    await expect(getStreamName(runId)).resolves.toBe(baseName);
    await waitForStream(baseName, { nextOffset: 0, endReason: "completed" });
  },
);

test.concurrent(
  "the resolver ends an execution without output after an earlier one is deleted",
  async (context) => {
    const { baseName, scripts, startExecution, getHandle, waitForStream, expectTranscript } =
      await createOwnershipFixture(context, "resolved");
    scripts.noOutput = () => {};
    await startExecution(["first"]);
    await waitForStream(baseName, { closed: true });
    await startExecution([["waitForSignal"], "noOutput"]);
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await getHandle().signal("resume");
    await getHandle().result();

    await expectTranscript(baseName, "end:completed");
  },
);

test.concurrent("an earlier run keeps a shared stream after another stream is deleted", async (context) => {
  const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  await startExecution(["first"]);
  await waitForStream(baseName, { closed: true });
  const firstRunId = await startExecution(["second", ["waitForSignal"]]);
  const name = `${baseName}~${firstRunId}`;
  await waitForStream(name, { nextOffset: 1 });
  await deleteStream(baseName);
  await expect.poll(async () => (await getHandle().describe()).raw.pendingWorkflowTask).toBeFalsy();
  // This run never uses the stream, so the next reset's run continues it.
  const earlierRunId = await resetRun(firstRunId, "findLast");
  await getHandle().terminate();
  expect(await getStreamName(await resetRun(firstRunId))).toBe(name);

  await expect(getStreamName(earlierRunId)).resolves.toBe(name);
});

// A purge of unrelated tombstones refuses the same claim as the delete in this test.
test.concurrent.for(["child", "reset"])(
  "an execution with a %s and no output gets a stream after an earlier one is deleted",
  async (operation, context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
      await createOwnershipFixture(context);
    await startExecution(["first"]);
    await waitForStream(baseName, { closed: true });
    let runId = await startExecution([["waitForSignal"], ...(operation === "child" ? [["child", []]] : [])]);
    if (operation === "reset") {
      runId = await resetRun(runId);
    }
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await getHandle().signal("resume");
    await getHandle().result();

    await expect(getStreamName(runId)).resolves.toBe(baseName);
    await waitForStream(baseName, { nextOffset: 0, endReason: "completed" });
  },
);

test.concurrent("a lookup does not recreate a deleted stream with records of a child", async (context) => {
  const { expect, baseName, startExecution, getHandle, getStreamName, waitForStream } =
    await createOwnershipFixture(context);
  const runId = await startExecution([["child", ["record"]], ["waitForSignal"]]);
  await waitForStream(baseName, { nextOffset: 1 });
  await deleteStream(baseName);
  await waitForDelay(FENCE_DURATION_MS);
  await getHandle().signal("resume");
  await getHandle().result();

  await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
});

test.concurrent(
  "a first run without output does not recreate the deleted stream of its reset",
  async (context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
      await createOwnershipFixture(context);
    const firstRunId = await startExecution([["waitForSignal"], "record"]);
    await expect.poll(async () => (await getHandle().describe()).historyLength).toBeGreaterThanOrEqual(4);
    await getHandle().terminate();
    const resetRunId = await resetRun(firstRunId);
    await getHandle().signal("resume");
    await waitForStream(baseName, { nextOffset: 1, endReason: "completed" });
    await deleteStream(baseName);
    await getStreamName(await startExecution([["waitForSignal"]]));

    await expect(getStreamName(firstRunId)).rejects.toMatchObject({ code: "FENCED" });
    await expect(getStreamName(resetRunId)).rejects.toMatchObject({ code: "FENCED" });
    await getHandle().terminate();
  },
);

test.concurrent("a child or a terminated run does not get the stream of a later reset", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, baseName, resetRun, getHandle, getStreamName, waitForStream, temporalClient } = fixture;
  const firstRunId = await fixture.startExecution([["child", ["record"]], ["waitForSignal"]]);
  await expect
    .poll(
      async () =>
        (await getHandle().fetchHistory()).events.at(-4)?.childWorkflowExecutionCompletedEventAttributes,
    )
    .toBeTruthy();
  const secondRunId = await resetRun(firstRunId, "findLast");
  await getHandle().signal("resume");
  await waitForStream(baseName, { endReason: "completed" });
  expect(await getStreamName(await resetRun(secondRunId, "findLast"))).not.toBe(baseName);
  await deleteStream(baseName);

  await expect(getStreamName(firstRunId)).rejects.toMatchObject({ code: "FENCED" });
  const child = { workflowId: `${fixture.testId}#1` };
  await expect(plugin.getStreamName(temporalClient, child)).rejects.toMatchObject({ code: "FENCED" });
});

test.concurrent("an abandoned child does not write to the stream of a later reset", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, baseName, resetRun, getHandle, getStreamName, temporalClient } = fixture;
  const firstRunId = await fixture.startExecution([
    ["waitForSignal"],
    ["abandonedChild", [["waitForSignal"], "child"]],
    "record",
  ]);
  await fixture.signalAfterFirstTask(firstRunId);
  await getHandle().result();
  // The reset point precedes the child's start.
  const laterName = await getStreamName(await resetRun(firstRunId));
  await deleteStream(baseName);

  const child = temporalClient.workflow.getHandle(`${fixture.testId}#1`);
  await child.signal("resume");
  await child.result();

  expect(await admin.describeStream(laterName)).toMatchObject({ nextOffset: 0, closed: false });
  await fixture.expectTranscript(await plugin.getStreamName(temporalClient, child), "child", "end:completed");
});

// The second reset replaces the first run's `reset_run_id`.
test.concurrent(
  "a run with records keeps its stream after a lookup of its second reset run",
  async (context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
      await createOwnershipFixture(context);
    const firstRunId = await startExecution(["record", ["waitForSignal"]]);
    await expect
      .poll(
        async () => (await getHandle().fetchHistory()).events.at(-4)?.activityTaskCompletedEventAttributes,
      )
      .toBeTruthy();
    await resetRun(firstRunId, "findLast");
    await getHandle().signal("resume");
    await waitForStream(baseName, { endReason: "completed" });
    const thirdRunId = await resetRun(firstRunId, "findLast");
    await getHandle().terminate();
    await getStreamName(await resetRun(thirdRunId, "findLast"));

    await getStreamName(thirdRunId);

    expect(await getStreamName(firstRunId)).toBe(baseName);
  },
);

test.concurrent.for([
  ["before", "lookup"],
  ["before", "write"],
  ["after", "lookup"],
  ["after", "write"],
])(
  "a child of an ended root without a stream uses one stream after a reset to a task %s its start, starting with a %s",
  async ([resetPoint, firstOperation], context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, scripts, resetRun, getHandle, createLatch, temporalClient } = fixture;
    const [opened, resumed] = [createLatch(), createLatch()];
    scripts.first = async () => {
      await write("child").finally(opened.release);
      await resumed;
    };
    scripts.second = async () => {
      await opened;
      await write("child").finally(resumed.release);
    };
    const runId = await fixture.startExecution([
      ["waitForSignal"],
      ["abandonedChild", [["waitForSignal"], ["parallel", ["first"], ["second"]]]],
      ["activity", "blocked", { taskQueue: "without workers" }],
    ]);
    await fixture.signalAfterFirstTask(runId);
    await expect
      .poll(
        async () => (await getHandle().fetchHistory()).events.at(-1)?.activityTaskScheduledEventAttributes,
      )
      .toBeTruthy();
    await getHandle().terminate();
    const isInherited = resetPoint === "after";
    await resetRun(runId, isInherited ? "findLast" : "find");
    const child = temporalClient.workflow.getHandle(`${fixture.testId}#1`);
    const childName = isInherited ? baseName : STREAM_PREFIX + child.workflowId;
    if (firstOperation === "lookup") {
      expect(await plugin.getStreamName(temporalClient, child)).toBe(childName);
    }

    await child.signal("resume");
    await child.result();

    expect(
      await admin.describeStream(isInherited ? STREAM_PREFIX + child.workflowId : baseName),
    ).toBeUndefined();
    expect(await plugin.getStreamName(temporalClient, child)).toBe(childName);
    await fixture.waitForStream(childName, {
      nextOffset: 2,
      ...(isInherited ? { closed: false } : { endReason: "completed" }),
    });
  },
);

// An expiry also closes a stream before it deletes it.
test.concurrent(
  "an empty stream that was closed and deleted during its run gets an end marker",
  async (context) => {
    const { baseName, startExecution, getHandle, getStreamName, expectTranscript } =
      await createOwnershipFixture(context);
    const runId = await startExecution([["waitForSignal"]]);
    await admin.closeStream(await admin.describeStream(await getStreamName(runId)), "closed");
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await getHandle().signal("resume");
    await getHandle().result();

    await expectTranscript(await getStreamName(runId), "end:completed");
  },
);

test.concurrent(
  "the deleted empty stream of a reset run does not return as the first name",
  async (context) => {
    const {
      expect,
      startExecution,
      resetRun,
      getHandle,
      getStreamName,
      waitForStream,
      signalAfterFirstTask,
    } = await createOwnershipFixture(context);
    const names = [];
    let runId;
    for (let index = 0; index < 3; index++) {
      runId = await (index < 2 ? startExecution([["waitForSignal"]]) : resetRun(runId));
      names.push(await getStreamName(runId));
      await signalAfterFirstTask(runId);
      await getHandle().result();
      await waitForStream(await getStreamName(runId), { closed: true });
    }
    await Promise.all(names.map(deleteStream));
    await waitForDelay(FENCE_DURATION_MS);

    await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
  },
);

// If both resets start from the first run, no history links to the second run.
test.concurrent.for(["first", "second"])(
  "a delayed close does not end the stream of another reset from the %s run",
  async (baseRun, context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, temporalClient, testId } =
      await createOwnershipFixture(context);
    const firstRunId = await startExecution([["waitForSignal"]]);
    await getStreamName(firstRunId);
    const secondRunId = await resetRun(firstRunId);
    await expect.poll(async () => (await getHandle().describe()).raw.pendingWorkflowTask).toBeFalsy();
    await getHandle().terminate();
    const thirdRunId = await resetRun(baseRun === "first" ? firstRunId : secondRunId);
    const createHistory = () => new HistoryReader(() => temporalClient.workflowService);
    const locateStream = (history, runId) =>
      new StreamLocator(plugin.client, history, STREAM_PREFIX).locateStream(
        { namespace: "default", workflowId: testId, runId },
        Date.now(),
      );
    const history = createHistory();
    if (baseRun === "first") {
      // Stores the second run, as a resolver does, between the third run's search and its open.
      history.findEndBeforeReset = async (...args) => {
        delete history.findEndBeforeReset;
        await locateStream(createHistory(), secondRunId);
        return history.findEndBeforeReset(...args);
      };
    }
    const name = await locateStream(history, thirdRunId);

    await admin.closeStream(await admin.describeStream(baseName), "terminated");

    expect(await getStreamName(thirdRunId)).toBe(name);
  },
);

test.concurrent(
  "an execution without output gets a stream if an earlier one is deleted after its end",
  async (context) => {
    const { expect, baseName, startExecution, getHandle, getStreamName, waitForStream, expectTranscript } =
      await createOwnershipFixture(context);
    await startExecution(["first"]);
    await waitForStream(baseName, { closed: true });
    const runId = await startExecution([]);
    await getHandle().result();
    await deleteStream(baseName);

    const name = await getStreamName(runId).catch(getFencedCode);

    await expectFailure(
      "A deleted stream without records cannot be told from one that never existed",
      async () => {
        expect(name).not.toBe("FENCED");
        await expectTranscript(name, "end:completed");
      },
    );
  },
);

test.concurrent("a run that ended without a stream does not get the stream of its reset", async (context) => {
  const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, expectTranscript } =
    await createOwnershipFixture(context);
  const firstRunId = await startExecution([["waitForSignal"], "record"]);
  await expect.poll(async () => (await getHandle().describe()).historyLength).toBeGreaterThanOrEqual(4);
  await getHandle().terminate();
  await resetRun(firstRunId);
  await getHandle().signal("resume");
  await expectTranscript(baseName, "record", "end:completed");

  const name = await getStreamName(firstRunId);

  await expectFailure("A run that ended without a stream gets the stream of a later reset", async () => {
    expect(name).not.toBe(baseName);
    await expectTranscript(name, "end:terminated");
  });
});

test.concurrent(
  "a deleted stream without records does not return after its id is reused",
  async (context) => {
    const { expect, baseName, startExecution, getHandle, getStreamName } =
      await createOwnershipFixture(context);
    const runId = await startExecution([]);
    await getHandle().result();
    await deleteStream(await getStreamName(runId));
    expect(await getStreamName(await startExecution([["waitForSignal"]]))).toBe(baseName);

    const name = await getStreamName(runId).catch(getFencedCode);

    await expectFailure("A deleted stream without records cannot be told from one that never existed", () =>
      expect(name).toBe("FENCED"),
    );
  },
);

test.concurrent("a continued child of an ended root gets its own stream", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, temporalClient } = fixture;
  await fixture.startExecution([
    ["abandonedChild", [["waitForSignal"], ["continueAsNew", [["waitForSignal"], "child"]]]],
  ]);
  await fixture.getHandle().result();
  const child = temporalClient.workflow.getHandle(`${fixture.testId}#1`);
  const { workflowId, runId } = await child.describe();
  await child.signal("resume");
  await expect.poll(async () => (await child.describe()).runId).not.toBe(runId);

  const name = await plugin.getStreamName(temporalClient, { workflowId, runId });

  expect(name).toBe(STREAM_PREFIX + workflowId);
  await child.signal("resume");
  await fixture.expectTranscript(name, "child", "end:completed");
});

test.concurrent("a reset run gets the records of a child in its history", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, getHandle, temporalClient } = fixture;
  const waitForEvent = (attributes) =>
    expect.poll(async () => (await getHandle().fetchHistory()).events.at(-4)?.[attributes]).toBeTruthy();
  const runId = await fixture.startExecution([
    ["abandonedChild", [["waitForSignal"], "child"]],
    ["waitForSignal"],
    "parent",
  ]);
  await waitForEvent("childWorkflowExecutionStartedEventAttributes");
  await getHandle().terminate();
  const name = await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));

  await temporalClient.workflow.getHandle(`${fixture.testId}#1`).signal("resume");
  await expect
    .poll(async () =>
      (await getHandle().fetchHistory()).events.some(
        (event) => event.childWorkflowExecutionCompletedEventAttributes,
      ),
    )
    .toBe(true);
  await getHandle().signal("resume");
  await fixture.waitForStream(name, { endReason: "completed" });

  const { nextOffset } = await admin.describeStream(name);
  expect(nextOffset).toBe(2);
  expect(await plugin.getStreamName(temporalClient, { workflowId: `${fixture.testId}#1` })).toBe(name);
});

/** Starts a root and its abandoned child, and ends the root after the child has written one record to its stream. */
async function startChildWithRecord(fixture, laterSteps) {
  const { baseName, temporalClient, waitForStream } = fixture;
  await fixture.startExecution([["abandonedChild", ["first", ...laterSteps]], ["waitForSignal"]]);
  await waitForStream(baseName, { nextOffset: 1 });
  await fixture.getHandle().signal("resume");
  await waitForStream(baseName, { closed: true });
  const child = temporalClient.workflow.getHandle(`${fixture.testId}#1`);
  const getChildName = (runId) =>
    plugin.getStreamName(temporalClient, { workflowId: child.workflowId, runId });
  return { child, runId: (await child.describe()).runId, getChildName };
}

test.concurrent("a closed run of a continued child gets the stream with its records", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, baseName } = fixture;
  const { child, runId, getChildName } = await startChildWithRecord(fixture, [
    ["waitForSignal"],
    ["continueAsNew", [["waitForSignal"], "second"]],
  ]);
  await child.signal("resume");
  await expect.poll(async () => (await child.describe()).runId).not.toBe(runId);

  expect(await getChildName(runId)).toBe(baseName);

  await child.signal("resume");
  await fixture.expectTranscript(await getChildName(), "second", "end:completed");
  expect(await getChildName(runId)).toBe(baseName);
});

test.concurrent("an ended child does not get the stream of its reset", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { child, runId, getChildName } = await startChildWithRecord(fixture, []);
  await child.result();
  const resetRunId = await fixture.resetRun(runId, "find", child.workflowId);
  await child.result();

  fixture.expect(await getChildName(runId)).toBe(fixture.baseName);
  fixture.expect(await getChildName(resetRunId)).toBe(STREAM_PREFIX + child.workflowId);
});

test.concurrent.for([[[]], [[["continueAsNew", []]]]])(
  "an ended child with the later steps %j whose stream was deleted does not get its root's stream",
  async ([laterSteps], context) => {
    const fixture = await createOwnershipFixture(context);
    const { child, getChildName } = await startChildWithRecord(fixture, [
      ["waitForSignal"],
      "second",
      ...laterSteps,
    ]);
    await child.signal("resume");
    await child.result();
    await deleteStream(await getChildName());

    await fixture.expect(getChildName()).rejects.toMatchObject({ code: "FENCED" });
  },
);

test.concurrent(
  "a child without output gets its root's stream if its latest run is not found",
  async (context) => {
    const { expect, baseName, startExecution, getHandle, temporalClient, testId } =
      await createOwnershipFixture(context);
    await startExecution([["child", []]]);
    await getHandle().result();
    const { workflowId, runId } = await temporalClient.workflow.getHandle(`${testId}#1`).describe();
    const workflowService = Object.create(temporalClient.workflowService);
    workflowService.describeWorkflowExecution = ({ namespace, execution }) => {
      const isLatestChildRun = execution.workflowId === workflowId && !execution.runId;
      return temporalClient.workflowService.describeWorkflowExecution({
        namespace,
        execution: isLatestChildRun ? { workflowId, runId: crypto.randomUUID() } : execution,
      });
    };
    const streams = new WorkflowStreams(plugin.client, new HistoryReader(() => workflowService), {
      streamPrefix: STREAM_PREFIX,
    });

    expect(await streams.getStreamName({ namespace: "default", workflowId, runId })).toBe(baseName);
  },
);

test.concurrent.for([["record"], [["child", ["record"]]]])(
  "a run with the step %j whose stream was deleted before its end does not get the stream of a reset",
  async ([step], context) => {
    const { expect, baseName, startExecution, resetRun, getHandle, getStreamName, waitForStream } =
      await createOwnershipFixture(context);
    const runId = await startExecution([step, ["waitForSignal"]]);
    await waitForStream(baseName, { nextOffset: 1 });
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await getHandle().terminate();
    const resetRunId = await resetRun(runId);
    await getHandle().signal("resume");
    await waitForStream(baseName, { nextOffset: 1, endReason: "completed" });

    await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
    expect(await getStreamName(resetRunId)).toBe(baseName);
  },
);

/** Starts a root that starts an abandoned child with `childSteps`, writes one record and waits for a signal. */
async function startRootWithWaitingChild(fixture, childSteps) {
  const { expect, baseName, getHandle, temporalClient, testId } = fixture;
  const runId = await fixture.startExecution([
    ["abandonedChild", [["waitForSignal"], ...childSteps]],
    "root",
    ["waitForSignal"],
  ]);
  await fixture.waitForStream(baseName, { nextOffset: 1 });
  await expect
    .poll(async () => (await getHandle().fetchHistory()).events.at(-4)?.activityTaskCompletedEventAttributes)
    .toBeTruthy();
  const child = temporalClient.workflow.getHandle(`${testId}#1`);
  return { runId, child, completeChild: () => child.signal("resume").then(() => child.result()) };
}

test.concurrent(
  "an inherited child writes to a reset that preceded the close of its root's stream",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { runId, child, completeChild } = await startRootWithWaitingChild(fixture, ["child"]);
    await fixture.getHandle().terminate();
    const resetRunId = await fixture.resetRun(runId, "findLast");
    await completeChild();

    const name = await plugin.getStreamName(fixture.temporalClient, child);

    fixture.expect(name).toBe(await fixture.getStreamName(resetRunId));
    await fixture.expectTranscript(fixture.baseName, "root", "end:terminated");
    await fixture.waitForStream(name, { nextOffset: 1 });
  },
);

const createContinuations = (runCount) =>
  runCount === 0 ? [] : [["continueAsNew", createContinuations(runCount - 1)]];

test.concurrent.for([
  ["its own child", [["child", ["child"]]]],
  ["a run with 16 successors", ["child", ...createContinuations(16)]],
])("an ended inherited child gets the stream with the record of %s", async ([, childSteps], context) => {
  const fixture = await createOwnershipFixture(context);
  const { runId, child, completeChild } = await startRootWithWaitingChild(fixture, childSteps);
  await fixture.getHandle().terminate();
  const name = await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));
  await completeChild();
  await fixture.waitForStream(name, { nextOffset: 1 });

  fixture.expect(await plugin.getStreamName(fixture.temporalClient, child)).toBe(name);
});

test.concurrent(
  "a run with deleted records stays fenced after its child writes to a reset's stream",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, getStreamName } = fixture;
    const { runId, completeChild } = await startRootWithWaitingChild(fixture, ["child"]);
    await deleteStream(baseName);
    await waitForDelay(FENCE_DURATION_MS);
    await fixture.getHandle().terminate();
    const name = await getStreamName(await fixture.resetRun(runId, "findLast"));
    await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
    await completeChild();
    await fixture.waitForStream(name, { nextOffset: 1 });

    await expect(getStreamName(runId)).rejects.toMatchObject({ code: "FENCED" });
  },
);

test.concurrent("a child's reset run keeps its own stream despite a copied stamp", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, baseName, temporalClient, testId, waitForStream } = fixture;
  const blockedActivity = ["activity", "blocked", { taskQueue: "without workers" }];
  await fixture.startExecution([
    ["abandonedChild", ["first", ["waitForSignal"], "second", blockedActivity]],
    ["waitForSignal"],
  ]);
  await waitForStream(baseName, { nextOffset: 1 });
  const child = temporalClient.workflow.getHandle(`${testId}#1`);
  await expect
    .poll(async () => (await child.fetchHistory()).events.at(-4)?.activityTaskCompletedEventAttributes)
    .toBeTruthy();
  const { eventId } = (await child.fetchHistory()).events.at(-1);
  await fixture.getHandle().signal("resume");
  await waitForStream(baseName, { closed: true });
  await child.signal("resume");
  const name = await plugin.getStreamName(temporalClient, child);
  await waitForStream(name, { nextOffset: 1 });
  await temporalClient.workflowService.resetWorkflowExecution({
    namespace: "default",
    workflowExecution: { workflowId: child.workflowId },
    workflowTaskFinishEventId: eventId,
    resetReapplyExcludeTypes: [RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL],
    requestId: crypto.randomUUID(),
  });
  expect(await plugin.getStreamName(temporalClient, child)).toBe(name);
  await child.terminate();

  expect(await plugin.getStreamName(temporalClient, child)).toBe(name);
});

test.concurrent(
  "a worker without inheritance writes to the stream that a lookup returned",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    // Like release 0.2.0 after the close of the root's stream, this worker claims the child's own.
    const workerPlugin = new EpochStreamPlugin({
      urls,
      streamPrefix: STREAM_PREFIX,
      separateChildStreams: true,
    });
    await fixture.startWorker({ plugins: [workerPlugin] });
    fixture.scripts.model = () => write("child");
    const activity = ["activity", "model", { taskQueue: fixture.testId }];
    const { runId, child, completeChild } = await startRootWithWaitingChild(fixture, [activity]);
    await fixture.getHandle().terminate();
    await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));

    const name = await plugin.getStreamName(fixture.temporalClient, child);

    await completeChild();
    const writtenName = await workerPlugin.getStreamName(fixture.temporalClient, child);
    await fixture.waitForStream(writtenName, { nextOffset: 1 });
    await expectFailure("A worker of 0.2.0 does not write to an inherited child's stream", () =>
      fixture.expect(name).toBe(writtenName),
    );
  },
);

test.concurrent(
  "a reset run gets the records of a child that started after the reset point",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, getHandle, temporalClient, testId } = fixture;
    const branch = [["abandonedChild", [["waitForSignal"], "child"]]];
    const listEvents = async (attributes) =>
      (await getHandle().fetchHistory()).events.filter((event) => event[attributes]);
    const listChildStarts = () => listEvents("childWorkflowExecutionStartedEventAttributes");
    await fixture.startExecution(["root", ["parallel", branch, branch], ["waitForSignal"]]);
    await expect.poll(listChildStarts).toHaveLength(2);
    const [firstStart, secondStart] = await listChildStarts();
    await getHandle().terminate();
    const { runId } = await temporalClient.workflowService.resetWorkflowExecution({
      namespace: "default",
      workflowExecution: { workflowId: testId },
      // Selects the task that the first child's start scheduled. Both children were initiated before it.
      workflowTaskFinishEventId: firstStart.eventId.add(2),
      requestId: crypto.randomUUID(),
    });
    await expect.poll(listChildStarts).toHaveLength(2);
    const name = await fixture.getStreamName(runId);
    const { workflowId } = secondStart.childWorkflowExecutionStartedEventAttributes.workflowExecution;

    await temporalClient.workflow.getHandle(workflowId).signal("resume");
    await expect.poll(() => listEvents("childWorkflowExecutionCompletedEventAttributes")).toHaveLength(1);

    const childName = await plugin.getStreamName(temporalClient, { workflowId });
    expect(childName).toBe(name);
  },
);

test.concurrent(
  "an ended child keeps its stream after its abandoned child writes to a reset's",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, temporalClient } = fixture;
    const { runId, child, completeChild } = await startRootWithWaitingChild(fixture, [
      ["child", ["answer"]],
      ["abandonedChild", [["waitForSignal"], "later"]],
    ]);
    await completeChild();
    await fixture.getHandle().terminate();
    await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));
    expect(await plugin.getStreamName(temporalClient, child)).toBe(baseName);

    const grandchild = temporalClient.workflow.getHandle(`${child.workflowId}#2`);
    await grandchild.signal("resume");
    await grandchild.result();

    const name = await plugin.getStreamName(temporalClient, child);
    expect(name).toBe(baseName);
  },
);

test.concurrent("an inherited child writes to a second reset of the same base run", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { runId, child, completeChild } = await startRootWithWaitingChild(fixture, ["child"]);
  await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));
  await fixture.getHandle().terminate();
  const resetRunId = await fixture.resetRun(runId, "findLast");

  await completeChild();

  const resetName = await fixture.getStreamName(resetRunId);
  const name = await plugin.getStreamName(fixture.temporalClient, child);
  fixture.expect(name).toBe(resetName);
});

test.concurrent("an inherited child's reset run keeps its stream despite a copied stamp", async (context) => {
  const fixture = await createOwnershipFixture(context);
  const { expect, temporalClient, testId } = fixture;
  const runId = await fixture.startExecution([
    ["abandonedChild", ["first", ["waitForSignal"], "second"]],
    "root",
    ["waitForSignal"],
  ]);
  await fixture.waitForStream(fixture.baseName, { nextOffset: 2 });
  const child = temporalClient.workflow.getHandle(`${testId}#1`);
  await expect
    .poll(async () => (await child.fetchHistory()).events.at(-4)?.activityTaskCompletedEventAttributes)
    .toBeTruthy();
  const { eventId } = (await child.fetchHistory()).events.at(-1);
  await fixture.getHandle().terminate();
  const resetName = await fixture.getStreamName(await fixture.resetRun(runId, "findLast"));
  await child.signal("resume");
  await child.result();
  await temporalClient.workflowService.resetWorkflowExecution({
    namespace: "default",
    workflowExecution: { workflowId: child.workflowId },
    workflowTaskFinishEventId: eventId,
    resetReapplyExcludeTypes: [RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL],
    requestId: crypto.randomUUID(),
  });
  expect(await plugin.getStreamName(temporalClient, child)).toBe(resetName);

  await child.terminate();

  const name = await plugin.getStreamName(temporalClient, child);
  expect(name).toBe(resetName);
});

test.concurrent(
  "the lookup of a child does not describe each run before its root's reset",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, temporalClient, testId } = fixture;
    const successorCount = 8;
    let steps = ["root", ["waitForSignal"]];
    for (let index = 0; index < successorCount; index++) {
      steps = [["continueAsNew", steps]];
    }
    const runId = await fixture.startExecution([["abandonedChild", [["waitForSignal"]]], ...steps]);
    await fixture.waitForStream(baseName, { nextOffset: 1 });
    await fixture.resetRun(runId, "findLast");
    await fixture.waitForStream(baseName, { nextOffset: 2 });
    const history = new HistoryReader(() => temporalClient.workflowService);
    const streams = new WorkflowStreams(plugin.client, history, { streamPrefix: STREAM_PREFIX });
    const child = { namespace: "default", workflowId: `${testId}#1`, runId: "" };
    // Fills the caches. Each writing attempt of the child makes the same search.
    await streams.getStreamName(child);
    const describeRun = vi.spyOn(history, "describeRun");

    expect(await streams.getStreamName(child)).toBe(baseName);

    expect(describeRun.mock.calls.length).toBeLessThan(successorCount);
  },
);

test.concurrent(
  "a reset run keeps the stream that its child wrote to under release 0.2.0",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, temporalClient, testId } = fixture;
    const activity = ["activity", "model", { taskQueue: testId }];
    const runId = await fixture.startExecution([
      "root",
      ["waitForSignal"],
      ["child", [activity, ["waitForSignal"]]],
    ]);
    await fixture.waitForStream(baseName, { nextOffset: 1 });
    await expect
      .poll(
        async () =>
          (await fixture.getHandle().fetchHistory()).events.at(-4)?.activityTaskCompletedEventAttributes,
      )
      .toBeTruthy();
    await fixture.getHandle().terminate();
    const resetRunId = await fixture.resetRun(runId, "findLast");
    await fixture.getHandle().signal("resume");
    const child = temporalClient.workflow.getHandle(`${testId}#1`);
    await expect.poll(() => child.describe()).toBeDefined();
    // In release 0.2.0, a child's write leaves the reference of the stream at the terminated run.
    await commitRecords(plugin.client, baseName, [1, 0, 1], ["child"], {
      producer: `child/${(await child.describe()).runId}`,
    });
    const request = { namespace: "default", identity: "worker epochstream1:writer-without-owner" };
    const { taskToken } = await temporalClient.withDeadline(Date.now() + 70_000, () =>
      temporalClient.workflowService.pollActivityTaskQueue({ ...request, taskQueue: { name: testId } }),
    );
    await temporalClient.workflowService.respondActivityTaskCompleted({ ...request, taskToken });

    expect(await fixture.getStreamName(resetRunId)).toBe(baseName);

    await child.signal("resume");
    await fixture.expectTranscript(baseName, "root", "child", "end:completed");
  },
);

test.concurrent(
  "a reset run keeps the stream that a lookup returned under release 0.2.0",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, temporalClient, testId } = fixture;
    const runId = await fixture.startExecution([["waitForSignal"]]);
    await expect
      .poll(
        async () =>
          (await fixture.getHandle().fetchHistory()).events.at(-1).workflowTaskCompletedEventAttributes,
      )
      .toBeTruthy();
    const { namespaceInfo } = await temporalClient.workflowService.describeNamespace({
      namespace: "default",
    });
    await commitRecords(plugin.client, baseName, [1, 1, 1], ["root"], {
      reference: `temporal2/${namespaceInfo.id}/default/${runId}/${runId}/${testId}`,
    });
    await fixture.getHandle().terminate();
    // In release 0.2.0, a lookup of this run returns `baseName` and stores nothing.
    const resetRunId = await fixture.resetRun(runId);

    const name = await fixture.getStreamName(resetRunId);

    await expectFailure("An upgrade ends the stream that a reset run shared under release 0.2.0", () =>
      expect(name).toBe(baseName),
    );
  },
);

/** Opens attempts of `child` with the caches of a separate worker, whose calls to Temporal can fail. */
async function createChildWriter({ temporalClient }, child) {
  const run = { namespace: "default", workflowId: child.workflowId, runId: (await child.describe()).runId };
  const faults = [];
  const service = new Proxy(temporalClient.workflowService, {
    get: (target, method) => async (request) => {
      await faults.shift()?.();
      return target[method](request);
    },
  });
  // A worker reads the task from the activity's header, without a request.
  const history = Object.assign(new HistoryReader(() => service), { getScheduledEventId: async () => 5 });
  const streams = new WorkflowStreams(plugin.client, history, { streamPrefix: STREAM_PREFIX });
  let attemptCount = 0;
  return {
    /** Each of the next `callCount` calls to Temporal first awaits `runFault()`. */
    injectFault: (callCount, runFault) => faults.push(...Array(callCount).fill(runFault)),
    /** Resolves to the attempt's stream. */
    async openAndAbortAttempt({ startToCloseTimeoutMs = 3_600_000, signal } = {}) {
      const activity = {
        attempt: ++attemptCount,
        currentAttemptScheduledTimestampMs: Date.now(),
        startToCloseTimeoutMs,
      };
      const writer = await streams.openAttempt(run, activity, undefined, signal);
      await writer.abort();
      return writer.id.stream;
    },
  };
}

const failCall = (code) => Promise.reject(Object.assign(new Error("injected failure of Temporal"), { code }));

test.concurrent.for([
  ["unreachable", 3, () => failCall(GRPC_UNAVAILABLE)],
  ["slow", 1, () => waitForDelay(2500)],
])(
  "an inherited child avoids its root's old stream while Temporal is %s",
  async ([, callCount, runFault], context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName } = fixture;
    const { runId, child } = await startRootWithWaitingChild(fixture, []);
    const { injectFault, openAndAbortAttempt } = await createChildWriter(fixture, child);
    expect(await openAndAbortAttempt()).toBe(baseName);
    await fixture.getHandle().terminate();
    const resetRunId = await fixture.resetRun(runId, "findLast");

    injectFault(callCount, runFault);
    const name = await openAndAbortAttempt();

    expect(name).not.toBe(baseName);
    expect(name).toBe(await fixture.getStreamName(resetRunId));
  },
);

test.concurrent(
  "the write of a child outlasts outages of Temporal before and after its root continues",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { expect, baseName, temporalClient, testId } = fixture;
    await fixture.startExecution([
      ["abandonedChild", [["waitForSignal"]]],
      "first run",
      ["waitForSignal"],
      ["continueAsNew", ["second run", ["waitForSignal"]]],
    ]);
    await fixture.waitForStream(baseName, { nextOffset: 1 });
    const child = temporalClient.workflow.getHandle(`${testId}#1`);
    const { injectFault, openAndAbortAttempt } = await createChildWriter(fixture, child);
    expect(await openAndAbortAttempt()).toBe(baseName);
    injectFault(3, () => failCall(GRPC_UNAVAILABLE));
    expect(await openAndAbortAttempt()).toBe(baseName);
    await fixture.getHandle().signal("resume");
    await fixture.waitForStream(baseName, { nextOffset: 2 });

    injectFault(3, () => failCall(GRPC_UNAVAILABLE));

    expect(await openAndAbortAttempt()).toBe(baseName);
  },
);

test.concurrent(
  "a write stops waiting for Temporal at a timeout, a cancellation or a refusal",
  async (context) => {
    const fixture = await createOwnershipFixture(context);
    const { child } = await startRootWithWaitingChild(fixture, []);
    for (const [code, options] of [
      [GRPC_UNAVAILABLE, { startToCloseTimeoutMs: 100 }],
      [GRPC_UNAVAILABLE, { signal: AbortSignal.abort() }],
      [GRPC_PERMISSION_DENIED, {}],
    ]) {
      const { injectFault, openAndAbortAttempt } = await createChildWriter(fixture, child);
      await openAndAbortAttempt();
      injectFault(20, () => failCall(code));

      await fixture.expect(openAndAbortAttempt(options)).rejects.toMatchObject({ code });
    }
  },
);
