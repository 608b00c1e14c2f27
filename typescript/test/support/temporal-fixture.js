import { Context } from "@temporalio/activity";
import { afterAll, inject } from "vitest";
import { EpochStreamPlugin, write } from "../../dist/temporal/index.js";
import { requireProgram } from "./programs.js";
import { startTemporalServer, WORKFLOWS_PATH } from "./temporal-server.js";
import { followStream } from "./transcript.js";
import { startWorkerProcess } from "./worker-process.js";

/** Each test file has its own Temporal server and resolver, on the shared cluster. */
export const STREAM_PREFIX = `temporal-${crypto.randomUUID().slice(0, 8)}/`;
export const urls = inject("nodeUrls");
export const plugin = new EpochStreamPlugin({ urls, streamPrefix: STREAM_PREFIX });

const RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL = 1;

/** By the UUID with which each workflow id of a test starts. */
const scriptsByTest = new Map();
const activities = {
  /** A name without a script writes itself. */
  runScript(name) {
    const { attempt, workflowExecution } = Context.current().info;
    const script = scriptsByTest.get(workflowExecution.workflowId.slice(0, 36))[name];
    return script ? script(attempt) : write(name);
  },
};

const resources = new Map();
/** Starts a resource once for all tests of the file, and calls its `stop` after them. */
function getSharedResource(name, startResource) {
  return resources.get(name) ?? resources.set(name, startResource()).get(name);
}
afterAll(async () => {
  const [server, ...dependents] = resources.values();
  await Promise.allSettled(dependents.map(async (resource) => (await resource).stop()));
  await (await server)?.stop();
});

/** The namespace `unresolved` has no resolver, so its tests show what workers do alone. */
export async function createFixture(context, namespace = "default") {
  const program = requireProgram(context, "temporal");
  const server = await getSharedResource("server", () => startTemporalServer(program));
  const workerOptions = { namespace, activities, plugins: [plugin], maxHeartbeatThrottleInterval: 50 };
  await getSharedResource(`worker ${namespace}`, async () => ({
    stop: await server.startWorker({ ...workerOptions, taskQueue: "shared", workflowsPath: WORKFLOWS_PATH }),
  }));
  if (namespace === "default") {
    getSharedResource("resolver", () => server.startResolver({ urls, streamPrefix: STREAM_PREFIX }));
  }
  const temporalClient = server.createClient({ namespace });
  const testId = crypto.randomUUID();
  const scripts = {};
  scriptsByTest.set(testId, scripts);

  const followExecution = async (execution) => {
    const stream = await plugin.getStreamName(temporalClient, execution);
    return { stream, ...followStream(context, plugin.client, stream) };
  };
  return {
    expect: context.expect,
    server,
    temporalClient,
    /** The default workflow id, and the task queue of the test's own workers. */
    testId,
    scripts,
    followExecution,
    /** The reader uses the plain name. */
    async startWorkflow(steps, options) {
      const handle = await temporalClient.workflow.start("runSteps", {
        workflowId: testId,
        taskQueue: "shared",
        args: [steps],
        ...options,
      });
      return { handle, reader: followStream(context, plugin.client, STREAM_PREFIX + testId) };
    },
    async startWorker(options) {
      const stopWorker = await server.startWorker({ ...workerOptions, taskQueue: testId, ...options });
      context.onTestFinished(stopWorker);
      return stopWorker;
    },
    startFaultyWorker: (fault) =>
      startWorkerProcess(context, "temporal-worker.js", {
        address: server.address,
        namespace,
        taskQueue: testId,
        urls,
        streamPrefix: STREAM_PREFIX,
        fault,
      }),
    /** Resets `run` to its first task, or with `findLast` to its last, without its signals. Returns the new run. */
    async resetRun({ workflowId, runId, firstExecutionRunId }, findMethod = "find") {
      const workflowExecution = { workflowId, runId: runId ?? firstExecutionRunId };
      const findTask = async () =>
        (await temporalClient.workflow.getHandle(workflowId, workflowExecution.runId).fetchHistory()).events[
          findMethod
        ]((event) => event.workflowTaskCompletedEventAttributes);
      await context.expect.poll(findTask).toBeDefined();
      const reply = await temporalClient.workflowService.resetWorkflowExecution({
        namespace,
        workflowExecution,
        workflowTaskFinishEventId: (await findTask()).eventId,
        resetReapplyExcludeTypes: [RESET_REAPPLY_EXCLUDE_TYPE_SIGNAL],
        requestId: crypto.randomUUID(),
      });
      return { workflowId, runId: reply.runId };
    },
    async deleteHistory({ workflowId, runId, firstExecutionRunId }) {
      const workflowExecution = { workflowId, runId: runId ?? firstExecutionRunId };
      await temporalClient.workflowService.deleteWorkflowExecution({ namespace, workflowExecution });
      const handle = temporalClient.workflow.getHandle(workflowId, workflowExecution.runId);
      await context.expect
        .poll(() => handle.describe().catch(({ name }) => name))
        .toBe("WorkflowNotFoundError");
    },
    /** Returns a promise that its `release` method or the end of the test resolves. */
    createLatch() {
      let release;
      const latch = new Promise((resolve) => (release = () => resolve()));
      context.onTestFinished(release);
      return Object.assign(latch, { release });
    },
    async listAttemptStates() {
      const prefix = STREAM_PREFIX + testId;
      const states = [];
      for await (const { state, recordCount } of plugin.client.admin.listAttempts({ prefix })) {
        if (recordCount > 0) {
          states.push(state);
        }
      }
      return states;
    },
  };
}

/** Resolves to the message of the innermost cause of a workflow's failure. */
export async function getRootFailure(handle) {
  let error = await handle.result().then(
    () => undefined,
    (failure) => failure,
  );
  while (error?.cause) {
    error = error.cause;
  }
  return error?.message;
}
