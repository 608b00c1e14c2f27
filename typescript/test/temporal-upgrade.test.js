// Workflows that started under a release. `node adapters/run.js --upgrade-from` in conformance/ runs a real one.
import { readFileSync } from "node:fs";
import { gunzipSync } from "node:zlib";
import { Worker } from "@temporalio/worker";
import { test } from "vitest";
import { createExecutionFixture } from "./support/execution-fixture.js";
import { stageRecords } from "./support/streams.js";
import { strictCodec } from "./support/strict-codec.js";
import { plugin } from "./support/temporal-fixture.js";
import { WORKFLOWS_PATH } from "./support/temporal-server.js";

const TASKS_PER_ACTIVITY = 2 ** 27;
const WAIT = ["waitForSignal"];

// Each file has the runs of `runSteps` that a worker of that release executed. Release 0.1.0 had no TypeScript plugin.
test.concurrent.for(["without-plugin", "0.2.0", "0.3.0"])(
  "the histories of %s replay",
  async (release, { expect }) => {
    const histories = JSON.parse(
      gunzipSync(readFileSync(`${import.meta.dirname}/released-histories/${release}.json.gz`)),
    );
    const options = {
      workflowsPath: WORKFLOWS_PATH,
      plugins: [plugin],
      dataConverter: { payloadCodecs: [strictCodec] },
    };
    const errors = [];
    for await (const { error } of Worker.runReplayHistories(options, histories)) {
      errors.push(error);
    }
    expect(errors).toEqual([undefined, undefined, undefined]);
  },
);

const stampIdentity = (writer) => ({ identity: `1@host epochstream1:${writer}` });
const stampResult = (writer) => ({
  identity: "1@host epochstream1:result",
  result: {
    payloads: [
      {
        metadata: {
          encoding: Buffer.from("binary/null"),
          ...(writer && { "epochstream-writer": Buffer.from(writer) }),
        },
      },
    ],
  },
});
const encodeHeaderVersion2 = (number) => ({
  metadata: { encoding: Buffer.from("binary/plain") },
  data: Buffer.from(`02${(number * TASKS_PER_ACTIVITY).toString(16).padStart(16, "0")}`, "hex"),
});
const encodeHeaderVersion3 = (number) => ({
  metadata: { encoding: Buffer.from("json/plain") },
  data: Buffer.from(`"3:${number}:"`),
});
/** The HTTP API refuses the references of release 0.3.0. The resolver's `UpgradeTest` stores those. */
const formatReference = ({ runId, workflowId }) => `temporal1/default/${runId}/${workflowId}`;
const FORMATS = {
  "0.1.0": {
    encodeHeader: encodeHeaderVersion2,
    stampCompletion: stampIdentity,
  },
  "0.3.0": {
    encodeHeader: encodeHeaderVersion3,
    stampCompletion: stampResult,
  },
};

/**
 * Starts `runSteps` with the activity "released" and `laterSteps`, and sends the requests with which a released
 * worker schedules, prepares and completes that activity. The worker dies before its commit.
 */
async function startReleasedWorkflow(fixture, { encodeHeader, stampCompletion }, laterSteps) {
  const { temporalClient, testId, baseName, startWorkflow } = fixture;
  const service = temporalClient.workflowService;
  const namespace = "default";
  const pollTask = (method) =>
    temporalClient.withDeadline(Date.now() + 60_000, () =>
      service[method]({ namespace, taskQueue: { name: testId } }),
    );
  const scheduleActivity = async (number, name) => {
    const scheduleActivityTaskCommandAttributes = {
      activityId: String(number),
      activityType: { name: "runScript" },
      input: { payloads: [temporalClient.options.loadedDataConverter.payloadConverter.toPayload(name)] },
      taskQueue: { name: testId },
      header: { fields: { epochstream: encodeHeader(number) } },
      startToCloseTimeout: { seconds: 120 },
    };
    const { taskToken } = await pollTask("pollWorkflowTaskQueue");
    const commands = [{ commandType: 1, scheduleActivityTaskCommandAttributes }];
    await service.respondWorkflowTaskCompleted({ namespace, taskToken, commands });
  };

  const { handle, reader } = await startWorkflow(["released", ...laterSteps], {
    taskQueue: testId,
    workflowTaskTimeout: "2m",
  });
  const run = { workflowId: testId, runId: handle.firstExecutionRunId };
  await scheduleActivity(1, "released");
  const { taskToken } = await pollTask("pollActivityTaskQueue");
  const runNumber = Number((await handle.fetchHistory()).events[0].taskId);
  const reference = formatReference(run);
  const epoch = [runNumber, TASKS_PER_ACTIVITY, Date.now() * 1000 + 1];
  const writer = await stageRecords(plugin.client, baseName, epoch, ["released"], { reference });
  await writer.prepare();
  await service.respondActivityTaskCompleted({ namespace, taskToken, ...stampCompletion(writer.id.writer) });
  const upgradeWorker = () => fixture.startWorker({ workflowsPath: WORKFLOWS_PATH });
  return { run, reader, scheduleActivity, upgradeWorker };
}

test.concurrent.for(Object.keys(FORMATS))(
  "a workflow of release %s continues in its stream",
  async (release, context) => {
    const fixture = await createExecutionFixture(context);
    const laterSteps = ["pending", "upgraded", ["child", ["child"]], ["continueAsNew", ["next run"]]];
    const { run, reader, scheduleActivity, upgradeWorker } = await startReleasedWorkflow(
      fixture,
      FORMATS[release],
      laterSteps,
    );
    await scheduleActivity(2, "pending");

    await upgradeWorker();

    await reader.expectTranscript("released", "pending", "upgraded", "child", "next run", "end:completed");
    fixture.expect(reader.log).not.toContain("superseded");
    fixture.expect(await fixture.getStreamName(run)).toBe(fixture.baseName);
  },
);

test.concurrent.for(Object.keys(FORMATS))(
  "a workflow of release %s without later output ends its stream",
  async (release, context) => {
    const fixture = await createExecutionFixture(context);
    const { reader, upgradeWorker } = await startReleasedWorkflow(fixture, FORMATS[release], []);
    await upgradeWorker();
    await reader.expectTranscript("released", "end:completed");
  },
);

test.concurrent.for(["running", "terminated"])(
  "a reset of a %s workflow of a release keeps its records",
  async (state, context) => {
    const fixture = await createExecutionFixture(context);
    const { run, reader, upgradeWorker } = await startReleasedWorkflow(fixture, FORMATS["0.3.0"], [
      WAIT,
      "after",
    ]);
    await upgradeWorker();
    await reader.waitForCommit("released");
    await fixture.waitForEvent("activityTaskCompletedEventAttributes");
    if (state === "terminated") {
      await fixture.getHandle().terminate();
    }

    const laterRun = await fixture.resetRun(run, "findLast");

    await fixture.signalWorkflow();
    await fixture.expectStream(laterRun, "released", "after", "end:completed");
    if (state === "running") {
      await reader.expectTranscript("released", "after", "end:completed");
    }
  },
);

test.concurrent("a later execution does not write to the ended stream of a release", async (context) => {
  const fixture = await createExecutionFixture(context);
  const { reader, upgradeWorker } = await startReleasedWorkflow(fixture, FORMATS["0.3.0"], []);
  await upgradeWorker();
  await reader.transcript;
  await fixture.expectStream(await fixture.startRun(["later"]), "later", "end:completed");
  await fixture.expectTranscript(fixture.baseName, "released", "end:completed");
});

test.concurrent(
  "a completion whose result has lost its stamp ends the stream with outcome-lost",
  async (context) => {
    const fixture = await createExecutionFixture(context);
    const { reader } = await startReleasedWorkflow(
      fixture,
      { ...FORMATS["0.3.0"], stampCompletion: () => stampResult() },
      [],
    );
    await fixture.getHandle().terminate();
    await reader.expectTranscript("end:outcome-lost");
  },
);
