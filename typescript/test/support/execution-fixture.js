import { createFixture, plugin, STREAM_PREFIX } from "./temporal-fixture.js";
import { followStream } from "./transcript.js";

const { admin } = plugin.client;

export async function deleteStream(name) {
  await admin.deleteStream(await admin.describeStream(name));
}

/** Adds to `createFixture` what the tests of resets, reused ids and children share. */
export async function createExecutionFixture(context, namespace) {
  const fixture = await createFixture(context, namespace);
  const { expect, temporalClient, testId } = fixture;
  const getHandle = (workflowId = testId) => temporalClient.workflow.getHandle(workflowId);
  const expectTranscript = (name, ...items) =>
    followStream(context, plugin.client, name).expectTranscript(...items);
  const getStreamName = (run) => plugin.getStreamName(temporalClient, run);
  return {
    ...fixture,
    baseName: STREAM_PREFIX + testId,
    /** The first child of the test's workflow. */
    child: { workflowId: `${testId}#1` },
    getHandle,
    getStreamName,
    expectTranscript,
    expectStream: async (run, ...items) => expectTranscript(await getStreamName(run), ...items),
    signalWorkflow: (workflowId) => getHandle(workflowId).signal("resume"),
    async startRun(steps) {
      const options = { workflowId: testId, taskQueue: "shared", args: [steps] };
      return {
        workflowId: testId,
        runId: (await temporalClient.workflow.start("runSteps", options)).firstExecutionRunId,
      };
    },
    waitForStream: (name, fields) => expect.poll(() => admin.describeStream(name)).toMatchObject(fields),
    /** Waits until the latest run has an event with `attributes`, and a workflow task has completed after it. */
    async waitForEvent(attributes, workflowId) {
      const hasEvent = async () => {
        const { events } = await getHandle(workflowId).fetchHistory();
        const index = events.findIndex((event) => event[attributes]);
        return index >= 0 && events.slice(index).some((event) => event.workflowTaskCompletedEventAttributes);
      };
      await expect.poll(hasEvent).toBe(true);
    },
  };
}
