// Kills and pauses real worker processes. The namespace `resolved` also has a real `epochstream resolver`.
import { Context } from "@temporalio/activity";
import { join } from "node:path";
import { test } from "vitest";
import { createUnavailableError } from "../dist/error.js";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { OutcomeDelivery } from "../dist/temporal/outcome-delivery.js";
import { HistoryReader } from "../src/temporal/history-reader.js";
import { getListedOutcome } from "../src/temporal/outcome-reader.js";
import { stageRecords } from "./support/streams.js";
import { createFixture, getRootFailure, plugin, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";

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
  "the successor commits an activity whose worker is killed after completion",
  async (context) => {
    const fixture = await createFixture(context);
    const { handle, reader } = await startOnFaultyWorker(fixture, "kill after completion", [
      ["waitForSignal"],
      ["continueAsNew", ["successor"]],
    ]);
    fixture.expect(await fixture.listAttemptStates()).toEqual(["prepared"]);
    await handle.signal("resume");
    await reader.expectTranscript("faulty", "successor", "end:completed");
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

test.concurrent("a paused worker adds nothing when it resumes", async (context) => {
  const fixture = await createFixture(context);
  const { worker, handle, reader } = await startOnFaultyWorker(fixture, "pause before completion", [
    ["waitForSignal"],
  ]);
  await fixture.startWorker();
  await reader.waitForCommit("healthy");
  worker.kill("SIGCONT");
  await worker.waitForMessage("failed");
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
    const fixture = await createFixture(context, "resolved");
    const { reader } = await startOnFaultyWorker(fixture, "kill after completion", []);
    await reader.expectTranscript("faulty", "end:completed");
  },
);

test.concurrent("the resolver withdraws a killed worker's attempt after a silent retry", async (context) => {
  const fixture = await createFixture(context, "resolved");
  fixture.scripts.healthy = () => {};
  const { reader } = await startOnFaultyWorker(fixture, "kill before completion", []);
  await fixture.startWorker();
  await reader.expectTranscript("end:completed");
});

test.concurrent("termination withdraws the running activity and closes the stream", async (context) => {
  const { scripts, startWorkflow, createLatch } = await createFixture(context, "resolved");
  const latch = createLatch();
  scripts.model = () => write("unfinished").then(() => latch);
  const { handle, reader } = await startWorkflow(["start", "model"]);
  await reader.waitForRecord("unfinished");
  await handle.terminate();
  await reader.expectTranscript("start", "end:terminated");
});

test.concurrent("an execution timeout closes an idle stream", async (context) => {
  const { startWorkflow } = await createFixture(context, "resolved");
  const { reader } = await startWorkflow(["start", ["waitForSignal"]], { workflowExecutionTimeout: "12s" });
  await reader.expectTranscript("start", "end:timed-out");
});

/**
 * Sends the requests of a Java worker of release 0.1.0 that dies before its commit: the header of version 2,
 * a `temporal1` reference, and a completion whose identity is the result of `getIdentity(writer)`.
 */
async function completeWithoutCommit({ temporalClient, testId, startWorkflow }, getIdentity) {
  const service = temporalClient.workflowService;
  const { namespace } = temporalClient.options;
  const pollTask = (method) =>
    temporalClient.withDeadline(Date.now() + 60_000, () =>
      service[method]({ namespace, taskQueue: { name: testId } }),
    );
  const scheduleActivity = async (number, name) => {
    const { taskToken } = await pollTask("pollWorkflowTaskQueue");
    const data = Buffer.from(`02${(number * 2 ** 27).toString(16).padStart(16, "0")}`, "hex");
    const scheduleActivityTaskCommandAttributes = {
      activityId: String(number),
      activityType: { name: "runScript" },
      input: {
        payloads: [temporalClient.options.loadedDataConverter.payloadConverter.toPayload("successor")],
      },
      taskQueue: { name },
      header: { fields: { epochstream: { metadata: { encoding: Buffer.from("binary/plain") }, data } } },
      startToCloseTimeout: { seconds: 120 },
    };
    await service.respondWorkflowTaskCompleted({
      namespace,
      taskToken,
      commands: [{ commandType: 1, scheduleActivityTaskCommandAttributes }],
    });
  };

  const { handle, reader } = await startWorkflow([], { taskQueue: testId, workflowTaskTimeout: "2m" });
  await scheduleActivity(1, testId);
  const { taskToken } = await pollTask("pollActivityTaskQueue");
  const epoch = [Number((await handle.fetchHistory()).events[0].taskId), 2 ** 27, Date.now() * 1000 + 1];
  const reference = `temporal1/${namespace}/${handle.firstExecutionRunId}/${testId}`;
  const writer = await stageRecords(plugin.client, STREAM_PREFIX + testId, epoch, ["released"], {
    reference,
  });
  await writer.prepare();
  await service.respondActivityTaskCompleted({
    namespace,
    taskToken,
    identity: getIdentity(writer.id.writer),
  });
  return { handle, reader, attempt: { ...writer.id, reference }, scheduleActivity };
}

test.concurrent.for(["default", "resolved"])(
  "an attempt in the formats of release 0.1.0 commits (namespace %s)",
  async (namespace, context) => {
    const fixture = await createFixture(context, namespace);
    const { reader, scheduleActivity } = await completeWithoutCommit(
      fixture,
      (writer) => `1@host epochstream1:${writer}`,
    );
    if (namespace === "resolved") {
      await reader.waitForCommit("released");
    }
    await scheduleActivity(2, "shared");
    await fixture.expect.poll(() => reader.state.committed).toEqual(["released", "successor"]);
  },
);

test.concurrent("neither language decides a completion whose result has lost its stamp", async (context) => {
  const fixture = await createFixture(context, "resolved");
  const { handle, reader, attempt } = await completeWithoutCommit(
    fixture,
    () => "1@host epochstream1:result",
  );
  await handle.terminate();
  const history = new HistoryReader(() => fixture.temporalClient.workflowService);
  fixture.expect(await getListedOutcome(history, attempt)).toBe("unknown");

  // The resolver has asked about this attempt by the time it has committed two later ones in turn.
  for (let index = 0; index < 2; index++) {
    const later = await completeWithoutCommit(
      await createFixture(context, "resolved"),
      (writer) => ` epochstream1:${writer}`,
    );
    await later.reader.waitForCommit("released");
  }
  fixture.expect(await fixture.listAttemptStates()).toEqual(["prepared"]);
  await plugin.client.admin.deliverOutcome(attempt, "completed");
  await reader.expectTranscript("released", "end:terminated");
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
    const [retryStarted, withdrawn] = [createLatch(), createLatch()];
    scripts.model = async (attempt) => {
      if (attempt === 1) {
        throw new Error("injected failure");
      }
      if (attempt === 2) {
        await write("not completed");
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

test.for([2, 33, 600])(
  "a reset can still complete attempt 1 of an activity whose pending attempt is %i",
  async (pendingAttempt, { expect }) => {
    const events = [{ eventId: 5, activityTaskScheduledEventAttributes: { activityId: "1" } }];
    const history = {
      readEventsInReverse: () => events,
      describeRun: () => ({ pendingActivities: [{ activityId: "1", attempt: pendingAttempt }] }),
    };
    const attempt = {
      producer: "activity/run/5",
      epoch: [1, 5, 7001],
      writer: "writer",
      reference: "temporal1/default/run/workflow",
    };
    expect(await getListedOutcome(history, attempt)).toBe("running");
  },
);

test.concurrent("a write after the timeout is fenced although the worker's abort failed", async (context) => {
  const { expect, scripts, startWorker, startWorkflow, createLatch, testId } = await createFixture(context);
  const abortFailed = createLatch();
  const workerPlugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX });
  const workerAdmin = workerPlugin.client.admin;
  workerAdmin.deliverOutcome = () => {
    delete workerAdmin.deliverOutcome;
    abortFailed.release();
    return Promise.reject(new Error("injected outage that exceeds writeTimeoutMs"));
  };
  await startWorker({ plugins: [workerPlugin] });
  let writeResult;
  scripts.model = async () => {
    await write("before");
    await abortFailed;
    writeResult = await write("after").then(
      () => "accepted",
      (error) => error.code,
    );
  };
  await startWorkflow([
    [
      "activity",
      "model",
      { taskQueue: testId, startToCloseTimeout: "3s", retry: { initialInterval: "10m" } },
    ],
  ]);
  await expect.poll(() => writeResult).toBeDefined();

  expect(writeResult).toBe("FENCED");
});

test.concurrent("a worker applies a timeout while Temporal does not answer", async ({ expect }) => {
  const outcomes = [];
  const delivery = new OutcomeDelivery(
    { deliverOutcome: async (attempt, outcome) => void outcomes.push(outcome) },
    new HistoryReader(() => ({ describeWorkflowExecution: () => new Promise(() => {}) })),
    undefined,
    console,
  );
  const run = { namespace: "default", workflowId: "workflow", runId: "run" };

  delivery.scheduleTimeout(run, { activityId: "1", attempt: 1, startToCloseTimeoutMs: 100 }, {}, () => {});

  await expect.poll(() => outcomes).toEqual(["failed"]);
});

test.concurrent("a worker repeats the abort of a timed-out attempt after an outage", async ({ expect }) => {
  const outcomes = [];
  const deliverOutcome = async (attempt, outcome) => {
    if (outcomes.push(outcome) === 1) {
      throw createUnavailableError("injected outage that exceeds writeTimeoutMs");
    }
  };
  const delivery = new OutcomeDelivery(
    { deliverOutcome },
    { readActivityTimeoutMs: async () => 0 },
    undefined,
    console,
  );

  delivery.scheduleTimeout({}, { startToCloseTimeoutMs: 100 }, {}, () => {});

  await expect.poll(() => outcomes).toEqual(["failed", "failed"]);
});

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
