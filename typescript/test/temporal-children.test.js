// A child's stream is decided at its start, and follows its root's resets.
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "vitest";
import { createToken } from "../dist/index.js";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { createExecutionFixture, deleteStream } from "./support/execution-fixture.js";
import { plugin, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";
import { WORKFLOWS_PATH } from "./support/temporal-server.js";
import { followStream } from "./support/transcript.js";

const { admin } = plugin.client;
const WAIT = ["waitForSignal"];
const CHILD_STARTED = "childWorkflowExecutionStartedEventAttributes";
const CHILD_COMPLETED = "childWorkflowExecutionCompletedEventAttributes";

test.concurrent("children write to their root's stream, ahead of its reaction", async (context) => {
  const { expect, child, startRun, getStreamName, expectStream } = await createExecutionFixture(
    context,
    "unresolved",
  );
  const run = await startRun([
    [
      "child",
      [
        ["child", ["grandchild"]],
        ["continueAsNew", ["child"]],
      ],
    ],
    ["child", []],
    "root",
  ]);
  await expectStream(run, "grandchild", "child", "root", "end:completed");
  for (const workflowId of [child.workflowId, `${child.workflowId}#1`, `${run.workflowId}#2`]) {
    expect(await getStreamName({ workflowId })).toBe(await getStreamName(run));
  }
});

test.concurrent("a sharing child needs no grant for its own workflow id", async (context) => {
  const { expect, server, testId, baseName, temporalClient } = await createExecutionFixture(
    context,
    "unresolved",
  );
  const [secret, audience] = [crypto.randomUUID(), "children"];
  const directory = await mkdtemp(join(tmpdir(), "epochstream-secret-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const serverOptions = [`--token-audience=${audience}`];
  for (const [name, text] of Object.entries({ token: secret, cluster: crypto.randomUUID() })) {
    await writeFile(join(directory, name), text, { mode: 0o600 });
    serverOptions.push(`--${name}-secret-file=${join(directory, name)}`);
  }
  const cluster = await startLocalCluster({ nodeCount: 1, serverOptions });
  context.onTestFinished(cluster.stop);
  const token = await createToken({
    secret,
    audience,
    ttlSeconds: 600,
    grants: [{ action: "write", stream: baseName }],
  });
  const workerPlugin = new EpochStreamPlugin({
    urls: cluster.nodes[0].httpUrl,
    token,
    streamPrefix: STREAM_PREFIX,
  });
  const workerOptions = {
    taskQueue: testId,
    workflowsPath: WORKFLOWS_PATH,
    activities: { runScript: write },
  };
  context.onTestFinished(
    await server.startWorker({ ...workerOptions, namespace: "unresolved", plugins: [workerPlugin] }),
  );

  await temporalClient.workflow.execute("runSteps", {
    workflowId: testId,
    taskQueue: testId,
    args: [[["child", ["child"]]]],
  });

  const name = await workerPlugin.getStreamName(temporalClient, { workflowId: `${testId}#1` });
  expect(name.startsWith(`${baseName}\u001f`)).toBe(true);
  await followStream(context, workerPlugin.client, name).expectTranscript("child", "end:completed");
});

test.concurrent(
  "a reader of a child's id ends, and does not change the child's stream name",
  async (context) => {
    const { expect, child, startRun, getStreamName, expectStream, expectTranscript } =
      await createExecutionFixture(context);
    const run = await startRun([["child", ["child"]]]);
    await expectStream(run, "child", "end:completed");
    await expectTranscript(STREAM_PREFIX + child.workflowId, "end:completed");
    expect(await getStreamName(child)).toBe(await getStreamName(run));
  },
);

test.concurrent("separateChildStreams gives a child its own stream", async (context) => {
  const { testId, child, temporalClient, startWorkflow, startWorker, expectTranscript } =
    await createExecutionFixture(context, "unresolved");
  const plugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX, separateChildStreams: true });
  await startWorker({ workflowsPath: WORKFLOWS_PATH, plugins: [plugin] });
  const { reader } = await startWorkflow([["child", ["child"]], "root"], { taskQueue: testId });
  await reader.expectTranscript("root", "end:completed");
  await expectTranscript(STREAM_PREFIX + child.workflowId, "child", "end:completed");
  await expectTranscript(await plugin.getStreamName(temporalClient, child), "child", "end:completed");
});

test.concurrent("a child with a retry policy has its own stream, without its failed run", async (context) => {
  const { child, startRun, expectStream } = await createExecutionFixture(context);
  const run = await startRun([
    ["child", ["child", ["failOnce"]], { retry: { initialInterval: 10 } }],
    "root",
  ]);
  await expectStream(run, "root", "end:completed");
  await expectStream(child, "child", "end:completed");
});

test.concurrent(
  "an abandoned child has one stream, through its root's end, delete and reset",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { expect, child, startRun, resetRun, getHandle, getStreamName, signalWorkflow, expectStream } =
      fixture;
    const run = await startRun([
      ["abandonedChild", ["first", WAIT, ["continueAsNew", [["child", ["second"]]]]]],
      "root",
      WAIT,
    ]);
    await fixture.waitForEvent("activityTaskCompletedEventAttributes");
    const name = await getStreamName(child);
    await fixture.waitForStream(name, { nextOffset: 1 });
    await getHandle().terminate();
    await expectStream(run, "root", "end:terminated");
    const laterRun = await resetRun(run, "findLast");
    await getStreamName(laterRun);
    const rootName = await getStreamName(run);
    await deleteStream(rootName);

    await signalWorkflow(child.workflowId);

    await fixture.expectTranscript(name, "first", "second", "end:completed");
    expect(await getStreamName(child)).toBe(name);
    expect(await admin.describeStream(rootName)).toBeUndefined();
    await signalWorkflow();
    await expectStream(laterRun, "root", "end:completed");
    await deleteStream(name);
    await expect(getStreamName(child)).rejects.toMatchObject({ code: "FENCED" });
  },
);

test.concurrent.for([
  ["an activity", ["after"]],
  ["its own child", [["child", ["after"]]]],
  ["a later run", [["continueAsNew", ["after"]]]],
])(
  "a child that two resets inherit writes to the last generation from %s",
  async ([, laterSteps], context) => {
    const fixture = await createExecutionFixture(context);
    const { child, startRun, resetRun, getStreamName, signalWorkflow, expectStream } = fixture;
    const run = await startRun([["child", ["before", WAIT, ...laterSteps]], "root"]);
    await fixture.waitForEvent(CHILD_STARTED);
    await fixture.waitForStream(await getStreamName(run), { nextOffset: 1 });
    await getStreamName(await resetRun(run, "findLast"));
    const lastRun = await resetRun(run, "findLast");
    await getStreamName(lastRun);

    await signalWorkflow(child.workflowId);

    await expectStream(lastRun, "before", "after", "root", "end:completed");
    await expectStream(child, "before", "after", "root", "end:completed");
  },
);

test.concurrent(
  "an inherited child's running attempt is repeated in the reset run's stream",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { child, scripts, createLatch, startWorkflow, resetRun, signalWorkflow } = fixture;
    const latch = createLatch();
    scripts.model = () =>
      write("start")
        .then(() => latch)
        .then(() => write("end"));
    const { handle, reader } = await startWorkflow([["child", ["model", WAIT, "last"]], "root"]);
    await reader.waitForRecord("start");
    await fixture.waitForEvent(CHILD_STARTED);
    const run = await resetRun(handle, "findLast");
    await fixture.getStreamName(run);
    latch.release();
    await signalWorkflow(child.workflowId);
    await reader.expectTranscript("start", "end", "last", "root", "end:completed");
  },
);

test.concurrent(
  "a child that a reset discards adds nothing, until a second reset inherits it",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { expect, child, startRun, resetRun, getHandle, getStreamName, signalWorkflow, waitForEvent } =
      fixture;
    const run = await startRun([
      WAIT,
      "root",
      ["backgroundChild", ["before", WAIT, "after"]],
      ["child", [WAIT]],
    ]);
    await waitForEvent("workflowExecutionStartedEventAttributes");
    await signalWorkflow();
    await fixture.waitForStream(await getStreamName(run), { nextOffset: 2 });
    await waitForEvent(CHILD_STARTED);
    await expect.poll(() => getHandle(`${run.workflowId}#2`).describe()).toBeDefined();
    // This run waits for a signal, and Temporal lets the children of its base run continue.
    const secondName = await getStreamName(await resetRun(run));
    await signalWorkflow(child.workflowId);
    await getHandle(child.workflowId).result();
    expect(await admin.describeStream(secondName)).toMatchObject({ nextOffset: 0, closed: false });

    const thirdRun = await resetRun(run, "findLast");
    await getStreamName(thirdRun);
    await getHandle().terminate();

    await fixture.expectStream(thirdRun, "root", "before", "after", "end:terminated");
  },
);

test.concurrent(
  "a reset run gets the records of a child that started after the reset point",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { expect, testId, temporalClient, getHandle, signalWorkflow } = fixture;
    const branch = [["child", [WAIT, "child"]]];
    const listChildStarts = async () =>
      (await getHandle().fetchHistory()).events.filter((event) => event[CHILD_STARTED]);
    await fixture.startRun(["root", ["parallel", branch, branch]]);
    await expect.poll(listChildStarts).toHaveLength(2);
    const [firstStart] = await listChildStarts();
    const { runId } = await temporalClient.workflowService.resetWorkflowExecution({
      namespace: "default",
      workflowExecution: { workflowId: testId },
      // Selects the task that the first child's start scheduled. Both children were initiated before it.
      workflowTaskFinishEventId: firstStart.eventId.add(2),
      requestId: crypto.randomUUID(),
    });
    await expect.poll(listChildStarts).toHaveLength(2);

    await Promise.all([1, 2].map((index) => signalWorkflow(`${testId}#${index}`)));

    await fixture.expectStream({ workflowId: testId, runId }, "root", "child", "child", "end:completed");
  },
);

test.concurrent(
  "a reset child gets its own stream, and its earlier run keeps the root's",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { expect, child, startRun, resetRun, getHandle, getStreamName, signalWorkflow, expectStream } =
      fixture;
    const run = await startRun([["child", ["child"]], WAIT]);
    await fixture.waitForEvent(CHILD_COMPLETED);
    const childRun = { ...child, runId: (await getHandle(child.workflowId).describe()).runId };

    const laterRun = await resetRun(childRun);

    await expectStream(laterRun, "child", "end:completed");
    expect(await getStreamName(laterRun)).toBe(`${STREAM_PREFIX}${child.workflowId}\u001f${laterRun.runId}`);
    expect(await getStreamName(childRun)).toBe(await getStreamName(run));
    await signalWorkflow();
    await expectStream(run, "child", "end:completed");
  },
);
