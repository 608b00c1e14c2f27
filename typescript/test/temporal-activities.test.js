import { EventEmitter, once } from "node:events";
import { setTimeout } from "node:timers/promises";
import { activityInfo, cancellationSignal, CompleteAsyncError, heartbeat, sleep } from "@temporalio/activity";
import { ExternalStorage } from "@temporalio/common";
import { MemorySaver } from "@langchain/langgraph";
import { NativeConnection } from "@temporalio/worker";
import { test } from "vitest";
import { startCompletionProxy } from "../../conformance/adapters/completion-proxy.js";
import { getWriter, restoreCheckpoint, saveCheckpoint, savepoint, write } from "../dist/temporal/index.js";
import { buildGraph, Scenario } from "./support/langgraph-scenario.js";
import { createFixture, getRootFailure, plugin, STREAM_PREFIX } from "./support/temporal-fixture.js";
import { bundleWorkflows, WORKFLOWS_PATH } from "./support/temporal-server.js";

const SINGLE_ATTEMPT = { retry: { maximumAttempts: 1 } };

test.concurrent.for([
  ["a writing", ["attempt 2"]],
  ["a silent", []],
])("%s retry withdraws the failed attempt", async ([, retryRecords], context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
  const latch = createLatch();
  scripts.model = async (attempt) => {
    if (attempt === 1) {
      await write("attempt 1");
      await latch;
      throw new Error("injected failure");
    }
    retryRecords.forEach((record) => write(record));
  };
  const { reader } = await startWorkflow(["before", "model", "after"]);
  await reader.waitForRecord("attempt 1");
  await reader.waitForCommit("before");
  latch.release();
  await reader.expectTranscript("before", ...retryRecords, "after", "end:completed");
  expect(
    reader.log.filter((entry) => !["generation", "commit", "before"].includes(entry)).slice(0, 3),
  ).toEqual(["attempt 1", "withdraw", retryRecords[0] ?? "after"]);
});

test.concurrent("a retry continues from a checkpoint, without rolled-back records", async (context) => {
  const { scripts, startWorkflow } = await createFixture(context);
  scripts.model = async (attempt) => {
    for (let index = restoreCheckpoint() ?? 0; index < 4; index++) {
      await savepoint(() => write("rolled back").then(() => Promise.reject(new Error()))).catch(() => {});
      await write(`${index} in ${attempt}`);
      if (index === 2 && attempt === 1) {
        throw new Error("injected failure");
      }
      saveCheckpoint(index + 1);
    }
  };
  const { reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("0 in 1", "1 in 1", "2 in 2", "3 in 2", "end:completed");
});

test.concurrent.for([
  ["a bigint", { id: 2n ** 63n + 1n }, { id: 2n ** 63n + 1n }, ["first", "retry"]],
  ["null", null, undefined, ["retry"]],
])(
  "a checkpoint with %s as its progress repeats no record",
  async ([, saved, restored, records], context) => {
    const { expect, scripts, startWorkflow } = await createFixture(context);
    let progress;
    scripts.model = async (attempt) => {
      progress = restoreCheckpoint();
      await write(attempt === 1 ? "first" : "retry");
      if (attempt === 1) {
        saveCheckpoint(saved);
        throw new Error("injected failure");
      }
    };
    const { reader } = await startWorkflow(["model"]);
    await reader.expectTranscript(...records, "end:completed");
    expect(progress).toEqual(restored);
  },
);

test.concurrent("a retry resumes from the heartbeat details before the first write", async (context) => {
  const { expect, scripts, startWorkflow } = await createFixture(context);
  const firstIndexes = [];
  scripts.model = async (attempt) => {
    firstIndexes.push(activityInfo().heartbeatDetails ?? 0);
    for (let index = firstIndexes.at(-1); index < 5; index++) {
      if (index === 4 && attempt === 1) {
        throw new Error("injected failure");
      }
      await (index >= 2 && write(`${index} in ${attempt}`));
      heartbeat(index + 1);
    }
  };
  const { reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("2 in 2", "3 in 2", "4 in 2", "end:completed");
  expect(firstIndexes).toEqual([0, 2]);
});

test.concurrent("the details before the first write outlast later changes and retries", async (context) => {
  const { scripts, startWorkflow } = await createFixture(context);
  scripts.model = async (attempt) => {
    const details = activityInfo().heartbeatDetails ?? { jobId: `job ${attempt}` };
    if (attempt === 1) {
      heartbeat(details);
    }
    await write(details.jobId);
    heartbeat({ jobId: "changed" });
    if (attempt < 3) {
      throw new Error("injected failure");
    }
  };
  const { reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("job 1", "end:completed");
});

test.concurrent("a retry gets the details as Temporal would have stored them then", async (context) => {
  const { scripts, startWorkflow } = await createFixture(context);
  class RowId {
    #value = 1;
    toJSON = () => this.#value;
    advance = () => this.#value++;
  }
  scripts.model = async (attempt) => {
    const details = attempt === 1 ? { nextId: new RowId() } : activityInfo().heartbeatDetails;
    heartbeat(details);
    await write({ ...details });
    if (attempt === 1) {
      details.nextId.advance();
      heartbeat(details);
      throw new Error("injected failure");
    }
  };
  const { reader } = await startWorkflow(["model"]);
  await reader.expectTranscript({ nextId: 1 }, "end:completed");
});

test.concurrent("a shutdown before the first write does not complete an empty answer", async (context) => {
  const { testId, scripts, startWorkflow, startWorker, createLatch } = await createFixture(context);
  const waiting = createLatch();
  scripts.model = (attempt) => {
    waiting.release();
    return attempt === 1 ? sleep("1m").catch(() => {}) : write("answer");
  };
  const stopWorker = await startWorker();
  const { reader } = await startWorkflow([["activity", "model", { taskQueue: testId }]]);
  await waiting;
  await stopWorker();
  await startWorker();
  await reader.expectTranscript("answer", "end:completed");
});

test.concurrent.for([
  ["completes if its type has not written", [], "COMPLETED"],
  ["fails if its type has written", ["earlier"], "FAILED"],
])("a last attempt that returns at a shutdown %s", async ([, earlierScripts, expectedStatus], context) => {
  const { expect, testId, scripts, startWorkflow, startWorker, createLatch } = await createFixture(context);
  const waiting = createLatch();
  scripts.silent = () => {
    waiting.release();
    return sleep("1m").catch(() => {});
  };
  const stopWorker = await startWorker();
  const { handle } = await startWorkflow(
    [...earlierScripts, "silent"].map((name) => ["activity", name, { ...SINGLE_ATTEMPT, taskQueue: testId }]),
  );
  await waiting;
  await stopWorker();
  await expect.poll(async () => (await handle.describe()).status.name).toBe(expectedStatus);
});

test.concurrent("a retry that resumes a LangGraph graph commits each node once", async (context) => {
  const { scripts, startWorkflow } = await createFixture(context);
  const scenario = new Scenario("stream");
  const steps = [{ plan: scenario.createNode("Plan") }, { answer: scenario.createNode("Canberra", 1) }];
  const graph = buildGraph(steps, {}, { checkpointer: new MemorySaver() });
  scripts.model = (attempt) => scenario.runGraph(graph, attempt === 1 ? { text: "" } : null);
  const { reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("P", "lan", "C", "anberra", "end:completed");
});

test.concurrent("writes that are not awaited keep their order and their values", async (context) => {
  const { expect, scripts, startWorkflow } = await createFixture(context);
  let writeRecord;
  scripts.model = () => {
    writeRecord = getWriter();
    expect(() => write(undefined)).toThrow("record must be a JSON value");
    for (const record = { index: 0 }; record.index < 500; record.index++) {
      write(record);
    }
  };
  const { reader } = await startWorkflow([["activity", "model", SINGLE_ATTEMPT]]);
  await reader.expectTranscript(...Array.from({ length: 500 }, (_, index) => ({ index })), "end:completed");
  await expect(writeRecord("late")).rejects.toThrow("write after the activity runScript returned");
});

test.concurrent(
  "an ignored write after the activity's end is not an unhandled rejection",
  async (context) => {
    const { expect, scripts, startWorkflow } = await createFixture(context);
    let writeRecord;
    scripts.model = () => (writeRecord = getWriter())("token");
    const { reader } = await startWorkflow(["model"]);
    await reader.expectTranscript("token", "end:completed");
    const unhandledPromises = [];
    const recordRejection = (_, promise) => unhandledPromises.push(promise);
    process.on("unhandledRejection", recordRejection);
    context.onTestFinished(() => void process.off("unhandledRejection", recordRejection));

    const written = writeRecord("late");
    await new Promise(setImmediate);

    expect(unhandledPromises.includes(written)).toBe(false);
  },
);

test.concurrent(
  "parallel activities survive each other although every workflow task replays",
  async (context) => {
    const { testId, scripts, startWorkflow, startWorker, createLatch } = await createFixture(context);
    await startWorker({ workflowBundle: await bundleWorkflows([plugin]), maxCachedWorkflows: 0 });
    const [lateLatch, slowLatch] = [createLatch(), createLatch()];
    const model = new EventEmitter();
    scripts.late = () => lateLatch.then(() => write("late"));
    scripts.slow = async () => {
      model.on("token", getWriter());
      await write("slow 1");
      await slowLatch;
    };
    const { reader } = await startWorkflow([["parallel", ["late"], ["fast", "successor"], ["slow"]]], {
      taskQueue: testId,
    });
    await reader.waitForCommit("successor");
    await reader.waitForRecord("slow 1");
    model.emit("token", "slow 2");
    slowLatch.release();
    await reader.waitForCommit("slow 2");
    lateLatch.release();
    await reader.expectTranscript("fast", "successor", "slow 1", "slow 2", "late", "end:completed");
  },
);

test.concurrent("each activity of a wide fan-out commits once, before their successor", async (context) => {
  const { expect, startWorkflow } = await createFixture(context);
  const names = Array.from({ length: 100 }, (_, index) => `activity ${index}`);
  const { reader } = await startWorkflow([["parallel", ...names.map((name) => [name])], "successor"]);
  const transcript = await reader.transcript;
  expect(transcript.splice(-2)).toEqual(["successor", "end:completed"]);
  expect(transcript.sort()).toEqual(names.sort());
});

test.concurrent("a completion that Temporal buffers commits during the workflow task", async (context) => {
  const { scripts, startWorkflow, createLatch } = await createFixture(context, "unresolved");
  const [localStarted, localLatch] = [createLatch(), createLatch()];
  scripts.model = () => localStarted.then(() => write("buffered"));
  scripts.local = () => {
    localStarted.release();
    return localLatch;
  };
  const steps = [["parallel", ["model"], ["first", ["localActivity", "local"]]], "last"];
  const { reader } = await startWorkflow(steps, { workflowTaskTimeout: "2m" });
  await reader.waitForCommit("buffered");
  localLatch.release();
  await reader.expectTranscript("first", "buffered", "last", "end:completed");
});

test.concurrent("the plugin calls Temporal once per execution, apart from completions", async (context) => {
  const { expect, server, testId, startWorkflow } = await createFixture(context, "unresolved");
  const proxy = await startCompletionProxy(server.address);
  const connection = await NativeConnection.connect({ address: proxy.address });
  const stopWorker = await server.startWorker({
    connection,
    namespace: "unresolved",
    taskQueue: testId,
    workflowsPath: WORKFLOWS_PATH,
    activities: { runScript: write },
    plugins: [plugin],
  });
  context.onTestFinished(() =>
    stopWorker()
      .then(() => connection.close())
      .finally(proxy.stop),
  );
  const names = Array.from({ length: 10 }, (_, index) => `activity ${index}`);
  const { DescribeNamespace: sdkDescribeCount } = proxy.callCounts;

  const { reader } = await startWorkflow([...names, ["child", names], ["continueAsNew", names]], {
    taskQueue: testId,
  });

  await reader.expectTranscript(...names, ...names, ...names, "end:completed");
  const reads = Object.entries(proxy.callCounts).filter(([method]) =>
    /^(Describe|GetWorkflow|List)/.test(method),
  );
  expect(Object.fromEntries(reads)).toEqual({
    DescribeNamespace: expect.any(Number),
    GetWorkflowExecutionHistory: 1,
  });
  expect(proxy.callCounts.DescribeNamespace - (sdkDescribeCount ?? 0)).toBeLessThanOrEqual(2);
  expect(proxy.callCounts.RespondActivityTaskCompleted).toBe(3 * names.length);
});

test.concurrent("a result above 64 KiB commits without a resolver", async (context) => {
  const { expect, scripts, startWorkflow } = await createFixture(context, "unresolved");
  scripts.model = () => write("record").then(() => "x".repeat(100_000));
  const { handle, reader } = await startWorkflow(["model"]);
  await reader.expectTranscript("record", "end:completed");
  expect(await handle.result()).toHaveLength(100_000);
});

test.concurrent("a canceled activity that returns keeps its partial answer", async (context) => {
  const { scripts, startWorkflow } = await createFixture(context);
  scripts.model = async () => {
    await write("partial");
    try {
      for (;;) {
        heartbeat();
        await sleep(20);
      }
    } catch {
      await write("stopped");
    }
  };
  const options = { cancellationType: "WAIT_CANCELLATION_COMPLETED" };
  const { handle, reader } = await startWorkflow([
    ["cancelOnSignal", [["activity", "model", options]]],
    "after",
  ]);
  await reader.waitForRecord("partial");
  await handle.signal("resume");
  await reader.expectTranscript("partial", "stopped", "after", "end:completed");
});

test.concurrent.for([
  ["ABANDON", ["canceled"]],
  ["TRY_CANCEL", []],
])("after cancellation with %s, an activity commits %j", async ([cancellationType, records], context) => {
  const { scripts, startWorkflow, createLatch } = await createFixture(context);
  const [latch, lastLatch] = [createLatch(), createLatch()];
  scripts.model = () => write("canceled").then(() => latch);
  scripts.last = () => lastLatch;
  const { handle, reader } = await startWorkflow([
    ["cancelOnSignal", [["activity", "model", { cancellationType }]]],
    "after",
    "last",
  ]);
  await reader.waitForRecord("canceled");
  await handle.signal("resume");
  await reader.waitForCommit("after");
  latch.release();
  await (records.length > 0 ? reader.waitForCommit("canceled") : reader.waitForRecord("withdraw"));
  lastLatch.release();
  await reader.expectTranscript("after", ...records, "end:completed");
});

test.concurrent.for([
  [
    "completes asynchronously",
    () => Promise.reject(new CompleteAsyncError()),
    /cannot complete asynchronously/,
  ],
  ["exceeds Temporal's result size", () => "x".repeat(3 << 20), /limit/],
  ["has an unserializable result", () => 1n, /BigInt|convert/i],
])("an activity that %s is withdrawn", async ([, getResult, message], context) => {
  const { expect, scripts, startWorkflow } = await createFixture(context);
  scripts.model = () => write("not completed").then(getResult);
  const { handle, reader } = await startWorkflow([["activity", "model", SINGLE_ATTEMPT]]);
  expect(await getRootFailure(handle)).toMatch(message);
  await reader.expectTranscript("end:failed");
});

test.concurrent(
  "a closed stream fails the activity without retries, even if the rejection is ignored",
  async (context) => {
    const { expect, testId, scripts, startWorkflow } = await createFixture(context);
    scripts.model = () => void write("refused");
    const { handle, reader } = await startWorkflow(["start", ["waitForSignal"], "model"]);
    await reader.waitForCommit("start");
    const { admin } = plugin.client;
    await admin.closeStream(await admin.describeStream(STREAM_PREFIX + testId), "closed");
    await handle.signal("resume");
    expect(await getRootFailure(handle)).toContain("STREAM_CLOSED");
  },
);

test.concurrent("a completion by id from outside withdraws the attempt", async (context) => {
  const { testId, temporalClient, scripts, startWorkflow, createLatch } = await createFixture(context);
  const latch = createLatch();
  scripts.model = async () => {
    await write("overruled");
    await latch;
    await temporalClient.activity.complete(
      { workflowId: testId, activityId: activityInfo().activityId },
      null,
    );
  };
  const { handle, reader } = await startWorkflow(["first", "model", ["waitForSignal"]]);
  await reader.waitForRecord("overruled");
  latch.release();
  await reader.waitForRecord("withdraw");
  await handle.signal("resume");
  await reader.expectTranscript("first", "end:completed");
});

test.concurrent("the result passes through the worker's codec", async (context) => {
  const { expect, server, testId, scripts, startWorker, followExecution } = await createFixture(context);
  const envelopes = [];
  const codec = {
    encode: async (payloads) =>
      payloads.map((payload) => ({ metadata: {}, data: Uint8Array.of(envelopes.push(payload) - 1) })),
    decode: async (payloads) =>
      payloads.map(({ metadata, data }) => {
        expect(Object.keys(metadata)).toEqual([]);
        return envelopes[data[0]];
      }),
  };
  const dataConverter = { payloadCodecs: [codec] };
  await startWorker({ workflowsPath: WORKFLOWS_PATH, dataConverter });
  scripts.model = () => write("record").then(() => "result");
  const handle = await server
    .createClient({ dataConverter })
    .workflow.start("runSteps", { workflowId: testId, taskQueue: testId, args: [["model"]] });
  expect(await handle.result()).toBe("result");
  await (await followExecution(handle)).expectTranscript("record", "end:completed");
});

test.concurrent(
  "a workflow that started without the plugin replays, and its pending activity writes",
  async (context) => {
    const { testId, scripts, startWorkflow, startWorker, createLatch } = await createFixture(context);
    const stopOldWorker = await startWorker({
      workflowBundle: await bundleWorkflows([]),
      plugins: [],
      maxCachedWorkflows: 0,
    });
    const latch = createLatch();
    scripts.pending = async (attempt) => {
      await write(`attempt ${attempt}`);
      await latch;
      // The first attempt's result cannot be encoded. Only the history can decide the second's large one.
      return attempt === 1 ? 1n : "x".repeat(100_000);
    };
    const { reader } = await startWorkflow([["activity", "pending", { taskQueue: "shared" }], "after"], {
      taskQueue: testId,
    });
    await reader.waitForRecord("attempt 1");
    await stopOldWorker();
    await startWorker({ workflowsPath: WORKFLOWS_PATH });
    latch.release();
    await reader.expectTranscript("attempt 2", "after", "end:completed");
  },
);

test.concurrent("a worker that shuts down commits its last activity", async (context) => {
  const { testId, scripts, startWorkflow, startWorker } = await createFixture(context);
  const stopWorker = await startWorker({ shutdownGraceTime: "1m" });
  scripts.last = () => write("last").then(() => void stopWorker());
  const { reader } = await startWorkflow([["activity", "last", { taskQueue: testId }]]);
  await reader.expectTranscript("last", "end:completed");
});

test.concurrent.for([
  ["catches the cancellation from sleep", () => sleep("1m").catch(() => {}), ["retry"]],
  ["waits for its abort signal", () => once(cancellationSignal(), "abort"), ["retry"]],
  ["cannot notice the cancellation", undefined, ["first"]],
])(
  "at a shutdown, an activity that %s commits the whole output",
  async ([, waitForStop, records], context) => {
    const { testId, scripts, startWorkflow, startWorker, createLatch } = await createFixture(context);
    const [waiting, canceled] = [createLatch(), createLatch()];
    scripts.model = async (attempt) => {
      await sleep(1);
      await write(attempt === 1 ? "first" : "retry");
      if (attempt === 1) {
        const stopped = waitForStop?.() ?? canceled;
        waiting.release();
        await stopped;
      }
    };
    // The shutdown cancels this activity together with the other one.
    const observing = createLatch();
    scripts.observer = (attempt) => {
      observing.release();
      return attempt === 1 ? sleep("1m").catch(() => setTimeout(100).then(canceled.release)) : undefined;
    };
    const stopWorker = await startWorker();
    const steps = ["model", "observer"].map((name) => [["activity", name, { taskQueue: testId }]]);
    const { reader } = await startWorkflow([["parallel", ...steps]]);
    await Promise.all([waiting, observing]);
    await stopWorker();
    await startWorker();
    await reader.expectTranscript(...records, "end:completed");
  },
);

test.concurrent("a write from a local activity is refused", async (context) => {
  const { expect, startWorkflow } = await createFixture(context);
  const { handle } = await startWorkflow([["localActivity", "local"]]);
  expect(await getRootFailure(handle)).toContain("the local activity runScript cannot write");
});

test.concurrent("a write from workflow code fails the workflow task", async (context) => {
  const { expect, startWorkflow } = await createFixture(context);
  const { handle } = await startWorkflow([["write", "record"]]);
  const listFailures = async () =>
    (await handle.fetchHistory()).events
      .map((event) => event.workflowTaskFailedEventAttributes?.failure.message)
      .join();
  await expect.poll(listFailures).toContain("call write in an activity");
  await handle.terminate();
});

test("unsupported uses are refused with their remedy", ({ expect }) => {
  expect(() => write("record")).toThrow("must be called in an activity");
  expect(() => plugin.configureWorker({ codecHeaders: true })).toThrow("codecHeaders hides");
  const dataConverter = { externalStorage: { payloadSizeThreshold: 0 } };
  expect(() => plugin.configureWorker({ dataConverter })).toThrow("raise it to 16384");
});

test.concurrent("a result commits in its workflow's external storage", async (context) => {
  const { expect, server, testId, scripts, startWorker, followExecution } = await createFixture(context);
  const [storedPayloads, targets] = [[], []];
  const driver = {
    name: "memory",
    type: "memory",
    async store({ target }, payloads) {
      targets.push(target);
      return payloads.map((payload) => ({ claimData: { index: `${storedPayloads.push(payload) - 1}` } }));
    },
    retrieve: async (_, claims) => claims.map(({ claimData }) => storedPayloads[claimData.index]),
  };
  const dataConverter = { externalStorage: new ExternalStorage({ drivers: [driver] }) };
  await startWorker({ workflowsPath: WORKFLOWS_PATH, dataConverter });
  scripts.model = () => write("record").then(() => "x".repeat(3 << 20));
  const handle = await server
    .createClient({ dataConverter })
    .workflow.start("runSteps", { workflowId: testId, taskQueue: testId, args: [["model"]] });
  expect(await handle.result()).toHaveLength(3 << 20);
  expect(targets[0]).toMatchObject({ id: testId, runId: handle.firstExecutionRunId, type: "runSteps" });
  await (await followExecution(handle)).expectTranscript("record", "end:completed");
});

test.concurrent("a later plugin's interceptor and identity take effect", async (context) => {
  const { expect, testId, scripts, startWorker, startWorkflow } = await createFixture(context);
  const wrapResult = () => ({ inbound: { execute: async (input, next) => `wrapped ${await next(input)}` } });
  const configureWorker = (options) => ({
    ...options,
    identity: "later",
    interceptors: { activity: [wrapResult] },
  });
  await startWorker({ plugins: [plugin, { name: "later", configureWorker }] });
  scripts.model = () => write("record").then(() => "result");
  const { handle, reader } = await startWorkflow([["activity", "model", { taskQueue: testId }]]);
  await reader.expectTranscript("record", "end:completed");
  expect(await handle.result()).toBe("wrapped result");
  const completed = (await handle.fetchHistory()).events.find(
    (event) => event.activityTaskCompletedEventAttributes,
  );
  expect(completed.activityTaskCompletedEventAttributes.identity).toMatch(/^later epochstream1:[\d-]+$/);
});

test.concurrent(
  "a run writes after more abandoned activities than the limit on concurrent tasks",
  async (context) => {
    const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
    const resumed = createLatch();
    scripts.pending = () => resumed.then(() => write("pending"));
    scripts.closed = () => {};
    const { handle, reader } = await startWorkflow(
      [
        ["abandonActivities", "pending", 1, true],
        ["abandonActivities", "closed", 10, true],
        ["abandonActivities", "closed", 4096, false],
        ["activity", "activity", SINGLE_ATTEMPT],
        ["waitForSignal"],
      ],
      { workflowTaskTimeout: "1m" },
    );
    expect(
      await Promise.race([getRootFailure(handle), reader.waitForCommit("activity").then(() => "committed")]),
    ).toBe("committed");

    resumed.release();
    await reader.waitForCommit("pending");
    await handle.signal("resume");
    await reader.expectTranscript("activity", "pending", "end:completed");
  },
);

test.concurrent("the header does not grow with abandoned activities", async (context) => {
  const { expect, scripts, startWorkflow, createLatch } = await createFixture(context);
  const [resumed, finished] = [createLatch(), createLatch()];
  scripts.pending = () => resumed.then(() => write("pending"));
  scripts.canceled = () => write("canceled").then(() => finished);
  scripts.closed = () => {};
  scripts.last = () => finished;
  const detachedResumed = createLatch();
  scripts.detached = () => write("detached").then(() => detachedResumed);
  const { handle, reader } = await startWorkflow([
    ["abandonActivities", "pending", 1, true],
    ["cancelOnSignal", [["activity", "canceled", { cancellationType: "TRY_CANCEL" }]]],
    ["abandonActivities", "closed", 127, false],
    ...Array.from({ length: 30 }, () => [["abandonActivities", "closed", 1, false], "closed"]).flat(),
    ["abandonActivities", "detached", 1, true],
    "activity",
    "last",
  ]);
  await reader.waitForRecord("canceled");
  await handle.signal("resume");
  await reader.waitForCommit("activity");
  await reader.waitForRecord("withdraw");
  resumed.release();
  await reader.waitForCommit("pending");
  detachedResumed.release();
  await reader.waitForCommit("detached");
  finished.release();

  await reader.expectTranscript("activity", "pending", "detached", "end:completed");
  const byteCounts = (await handle.fetchHistory()).events.map(
    (event) => event.activityTaskScheduledEventAttributes?.header.fields.epochstream.data.length ?? 0,
  );
  expect(Math.max(...byteCounts)).toBeLessThan(128);
});
