// Kills and pauses real worker processes, beside a real `epochstream resolver`.
import { Context } from "@temporalio/activity";
import { join } from "node:path";
import { test } from "vitest";
import { createUnavailableError } from "../dist/error.js";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { createFixture, getRootFailure, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";

/** Long enough for a loaded worker to reach its fault, since the retry waits for this timeout. */
const FAULTY_ACTIVITY_TIMEOUT = "8s";
const FAILURE_CONVERTER_PATH = join(import.meta.dirname, "support/failure-converter.cjs");

async function startOnFaultyWorker(fixture, fault, laterSteps) {
  const worker = fixture.startFaultyWorker(fault);
  const startToCloseTimeout = fault === "kill after completion" ? "1m" : FAULTY_ACTIVITY_TIMEOUT;
  const activity = ["activity", "healthy", { taskQueue: fixture.testId, startToCloseTimeout }];
  const workflow = await fixture.startWorkflow([activity, ...laterSteps]);
  if (fault.startsWith("kill")) {
    fixture.expect(await worker.exited).toBe("SIGKILL");
  } else {
    await worker.waitForMessage("prepared");
  }
  return { worker, ...workflow };
}

test.concurrent.for([
  ["a writing", ["healthy"]],
  ["a silent", []],
])("%s retry replaces a worker that is killed before completion", async ([, records], context) => {
  const fixture = await createFixture(context);
  fixture.scripts.healthy = () => records.forEach((record) => write(record));
  const { reader } = await startOnFaultyWorker(fixture, "kill before completion", ["successor"]);
  fixture.expect(await fixture.listAttemptStates()).toEqual(["prepared"]);
  await fixture.startWorker();
  await reader.expectTranscript(...records, "successor", "end:completed");
});

test.concurrent(
  "an activity whose worker is killed after completion precedes the next run",
  async (context) => {
    const fixture = await createFixture(context);
    const { handle, reader } = await startOnFaultyWorker(fixture, "kill after completion", [
      ["waitForSignal"],
      ["continueAsNew", ["successor"]],
    ]);
    await handle.signal("resume");
    await reader.expectTranscript("faulty", "successor", "end:completed");
  },
);

test.concurrent(
  "without a resolver, the successor of a lost commit fails with an error that names it",
  async (context) => {
    const fixture = await createFixture(context, "unresolved");
    const { expect, testId, startWorker } = fixture;
    const taskQueue = `${testId} successor`;
    await startWorker({
      taskQueue,
      plugins: [new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX, writeTimeoutMs: 3_000 })],
    });
    const successor = ["activity", "successor", { taskQueue, retry: { maximumAttempts: 1 } }];
    const { handle, reader } = await startOnFaultyWorker(fixture, "kill after completion", [successor]);
    expect(await getRootFailure(handle)).toMatch(/IN_DOUBT.*resolver/);
    expect(reader.state.committed).toEqual([]);
  },
);

test.concurrent(
  "a completion by id from another activity withdraws a killed worker's attempt",
  async (context) => {
    const { expect, scripts, testId, startWorkflow, startFaultyWorker } = await createFixture(context);
    const worker = startFaultyWorker("kill before completion");
    scripts.completeById = async () => {
      await worker.exited;
      await Context.current().client.activity.complete({ workflowId: testId, activityId: "faulty" }, null);
    };
    const { handle, reader } = await startWorkflow([
      ["parallel", [["activity", "faulty", { taskQueue: testId, activityId: "faulty" }]], ["completeById"]],
      ["activity", "successor", { retry: { maximumAttempts: 1 } }],
    ]);
    expect(await getRootFailure(handle)).toBeUndefined();
    await reader.expectTranscript("successor", "end:completed");
  },
);

test.concurrent("a killed worker's canceled activity does not block its successor", async (context) => {
  const { expect, testId, startWorkflow, startFaultyWorker } = await createFixture(context);
  const worker = startFaultyWorker("kill before completion");
  const options = { taskQueue: testId, cancellationType: "TRY_CANCEL", startToCloseTimeout: "1h" };
  const { handle, reader } = await startWorkflow([
    ["cancelOnSignal", [["activity", "faulty", options]]],
    ["activity", "successor", { retry: { maximumAttempts: 1 } }],
  ]);
  expect(await worker.exited).toBe("SIGKILL");
  await handle.signal("resume");
  await reader.expectTranscript("successor", "end:completed");
});

test.concurrent(
  "a prepared attempt whose history is deleted ends its stream with outcome-lost",
  async (context) => {
    const { expect, server, testId, startWorkflow, startFaultyWorker, deleteHistory } = await createFixture(
      context,
      "unresolved",
    );
    const worker = startFaultyWorker("kill before completion");
    const { handle, reader } = await startWorkflow(["first", ["activity", "faulty", { taskQueue: testId }]]);
    expect(await worker.exited).toBe("SIGKILL");
    await deleteHistory(handle);
    // The prefix keeps this resolver from the other tests' streams.
    const resolver = server.startResolver({
      urls,
      streamPrefix: STREAM_PREFIX + testId,
      namespace: "unresolved",
    });
    context.onTestFinished(resolver.stop);
    await reader.expectTranscript("first", "end:outcome-lost");
  },
);

test.concurrent("a paused worker adds nothing when it resumes", async (context) => {
  const fixture = await createFixture(context);
  const { worker, handle, reader } = await startOnFaultyWorker(fixture, "pause before completion", [
    ["waitForSignal"],
  ]);
  await fixture.startWorker();
  await reader.waitForCommit("healthy");
  worker.kill("SIGCONT");
  await worker.waitForMessage("answered");
  await handle.cancel();
  await reader.expectTranscript("healthy", "end:canceled");
});

test.concurrent("a zombie that writes beside its retry in one process is fenced", async (context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
  const [retryStarted, zombieRefused] = [createLatch(), createLatch()];
  let refusal;
  scripts.model = async (attempt) => {
    await write(attempt === 1 ? "zombie" : "retry");
    if (attempt > 1) {
      retryStarted.release();
      return zombieRefused;
    }
    await retryStarted;
    while (refusal === undefined) {
      await write("late").catch((error) => (refusal = error));
      await new Promise((resolve) => setTimeout(resolve, 10));
    }
    zombieRefused.release();
  };
  const { reader } = await startWorkflow([
    ["activity", "model", { startToCloseTimeout: FAULTY_ACTIVITY_TIMEOUT }],
  ]);
  await reader.expectTranscript("retry", "end:completed");
  expect(refusal.code).toBe("FENCED");
  expect(reader.log).not.toContain("late");
});

test.concurrent(
  "the resolver commits an activity whose worker is killed after completion",
  async (context) => {
    const fixture = await createFixture(context);
    const { reader } = await startOnFaultyWorker(fixture, "kill after completion", []);
    await reader.expectTranscript("faulty", "end:completed");
  },
);

test.concurrent("the resolver withdraws a killed worker's attempt after a silent retry", async (context) => {
  const fixture = await createFixture(context);
  fixture.scripts.healthy = () => {};
  const { reader } = await startOnFaultyWorker(fixture, "kill before completion", []);
  await fixture.startWorker();
  await reader.expectTranscript("end:completed");
});

test.concurrent("termination withdraws the running activity and closes the stream", async (context) => {
  const { scripts, startWorkflow, createLatch } = await createFixture(context);
  const latch = createLatch();
  scripts.model = () => write("unfinished").then(() => latch);
  const { handle, reader } = await startWorkflow(["start", "model"]);
  await reader.waitForRecord("unfinished");
  await handle.terminate();
  await reader.expectTranscript("start", "end:terminated");
});

test.concurrent("an execution timeout closes an idle stream", async (context) => {
  const { startWorkflow } = await createFixture(context);
  const { reader } = await startWorkflow(["start", ["waitForSignal"]], { workflowExecutionTimeout: "12s" });
  await reader.expectTranscript("start", "end:timed-out");
});

test.concurrent.for([
  ["is unserializable", () => 1n],
  ["is unserializable, with encoded failures,", () => 1n, FAILURE_CONVERTER_PATH],
  ["is too large", () => "x".repeat(3 << 20)],
  ["is returned after the timeout", (retryStarted) => retryStarted],
])(
  "a retry whose result %s is withdrawn while its activity is pending",
  async ([, getResult, failureConverterPath], context) => {
    const { expect, testId, scripts, startWorker, startWorkflow, createLatch, listAttemptStates } =
      await createFixture(context);
    if (failureConverterPath) {
      await startWorker({ dataConverter: { failureConverterPath } });
    }
    const [staged, retryStarted, withdrawn] = [createLatch(), createLatch(), createLatch()];
    scripts.model = async (attempt) => {
      if (attempt === 1) {
        throw new Error("injected failure");
      }
      if (attempt === 2) {
        await write("not completed");
        await staged;
        return getResult(retryStarted);
      }
      retryStarted.release();
      return withdrawn;
    };
    const { reader } = await startWorkflow([
      [
        "activity",
        "model",
        { heartbeatTimeout: FAULTY_ACTIVITY_TIMEOUT, taskQueue: failureConverterPath && testId },
      ],
    ]);
    await reader.waitForRecord("not completed");
    staged.release();
    await expect.poll(listAttemptStates, { timeout: 30_000 }).toEqual([]);
    withdrawn.release();
    await reader.expectTranscript("end:completed");
  },
);

function extendTimeout(temporalClient, seconds) {
  const { namespace, workflowExecution: execution, activityId: id } = Context.current().info;
  return temporalClient.workflowService.updateActivityOptions({
    namespace,
    execution,
    id,
    activityOptions: { startToCloseTimeout: { seconds } },
    updateMask: { paths: ["start_to_close_timeout"] },
  });
}

test.concurrent("an attempt outlasts its original timeout after an extension", async (context) => {
  const { scripts, startWorkflow, temporalClient } = await createFixture(context);
  scripts.model = async (attempt) => {
    if (attempt > 1) {
      return write("retry");
    }
    await extendTimeout(temporalClient, 120);
    await write("before");
    await Context.current().sleep(Context.current().info.startToCloseTimeoutMs + 2_000);
    await write("after");
  };
  const { reader } = await startWorkflow([
    ["activity", "model", { startToCloseTimeout: FAULTY_ACTIVITY_TIMEOUT }],
  ]);
  await reader.expectTranscript("before", "after", "end:completed");
});

// The retry writes nothing and the stream stays open, so only the timeout can fence.
test.concurrent.for(["original", "extended"])(
  "an attempt that keeps writing is fenced after its %s timeout",
  async (timeoutKind, context) => {
    const { expect, scripts, startWorkflow, createLatch, temporalClient } = await createFixture(context);
    const refused = createLatch();
    let refusal;
    scripts.model = async (attempt) => {
      if (attempt > 1) {
        return refused;
      }
      if (timeoutKind === "extended") {
        await extendTimeout(temporalClient, 11);
      }
      while (refusal === undefined) {
        await write("record").catch((error) => (refusal = error));
        await new Promise((resolve) => setTimeout(resolve, 50));
      }
      refused.release();
    };
    const { reader } = await startWorkflow([
      ["activity", "model", { startToCloseTimeout: FAULTY_ACTIVITY_TIMEOUT }],
    ]);
    await reader.expectTranscript("end:completed");
    expect(refusal.code).toBe("FENCED");
  },
);

test.concurrent(
  "an attempt that outlasts its timeout adds nothing while its retry waits",
  async (context) => {
    const { expect, scripts, startWorkflow, createLatch, listAttemptStates } = await createFixture(context);
    const withdrawn = createLatch();
    let writeResult;
    scripts.model = async () => {
      await write("before");
      await withdrawn;
      while (writeResult === undefined) {
        await write("after").catch((error) => (writeResult = error.code));
        await new Promise((resolve) => setTimeout(resolve, 10));
      }
    };
    const options = { startToCloseTimeout: "3s", retry: { initialInterval: "10m" } };
    const { reader } = await startWorkflow([["activity", "model", options]]);
    await reader.waitForRecord("withdraw");
    withdrawn.release();
    await expect.poll(() => writeResult).toBe("FENCED");
    expect(await listAttemptStates()).toEqual([]);
    expect(reader.log).not.toContain("after");
  },
);

test.concurrent("an attempt that fails during an outage is withdrawn by its timeout", async (context) => {
  const { expect, scripts, startWorker, startWorkflow, createLatch, listAttemptStates, testId } =
    await createFixture(context);
  const [staged, abortFailed] = [createLatch(), createLatch()];
  const workerPlugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX });
  const openAttempt = workerPlugin.client.openAttempt.bind(workerPlugin.client);
  let writer;
  workerPlugin.client.openAttempt = async (options) => (writer = await openAttempt(options));
  await startWorker({ plugins: [workerPlugin] });
  scripts.model = async () => {
    await write("partial");
    await staged;
    writer.abort = () => {
      delete writer.abort;
      abortFailed.release();
      return Promise.reject(createUnavailableError("injected outage that exceeds writeTimeoutMs"));
    };
    throw new Error("injected failure");
  };
  await startWorkflow([
    [
      "activity",
      "model",
      { taskQueue: testId, startToCloseTimeout: FAULTY_ACTIVITY_TIMEOUT, retry: { initialInterval: "10m" } },
    ],
  ]);
  await expect.poll(listAttemptStates).toHaveLength(1);

  staged.release();
  await abortFailed;

  await expect.poll(listAttemptStates, { timeout: 15_000 }).toEqual([]);
});
