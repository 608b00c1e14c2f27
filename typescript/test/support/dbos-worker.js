// A DBOS process for dbos.test.js. Its records start with `label`, and it injects `fault` into its first step.
import { AsyncLocalStorage } from "node:async_hooks";
import { once } from "node:events";
import { DBOS, DBOSClient } from "@dbos-inc/dbos-sdk";
import { EpochStreamClient, EpochStreamError } from "epochstream";
import { openWorkflowStream } from "../../examples/dbos/adapter.js";

const { systemDatabaseUrl, urls, stream, scenario, label, fault, maxRecoveryAttempts } = JSON.parse(
  process.argv[2],
);
const client = new EpochStreamClient({ urls });
const dbos = await DBOSClient.create({ systemDatabaseUrl });
const RETRIES = { retriesAllowed: true, intervalSeconds: 0.01 };
// Has the effect of a process-wide job queue, whose callbacks run outside the workflow's async context.
const runInRootContext = AsyncLocalStorage.snapshot();

const openAttempt = client.openAttempt.bind(client);
let failureCount = { "fail first opens": 2, "fail first claim": 1 }[fault] ?? 0;
let isClaimPaused = fault === "pause before claim";
client.openAttempt = async (options) => {
  if (failureCount-- > 0) {
    throw new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail: "injected" });
  }
  if (isClaimPaused) {
    isClaimPaused = false;
    process.send("claiming");
    await once(process, "message");
  }
  // Has the effect of the server option --attempt-timeout-ms=1.
  const defaults = fault === "short default timeout" ? { timeoutMs: 1 } : {};
  const writer = await openAttempt({ ...defaults, ...options });
  if (options.epoch[1] === 0) {
    return writer;
  }
  const prepare = writer.prepare.bind(writer);
  writer.prepare = async (options) => {
    await prepare(options);
    if (["kill before checkpoint", "kill with clock ahead"].includes(fault)) {
      process.kill(process.pid, "SIGKILL");
    } else if (fault === "kill after copy") {
      await writer.commit();
      process.kill(process.pid, "SIGKILL");
    } else if (fault === "pause before checkpoint") {
      await new Promise((resolve) => process.send("prepared", resolve));
      process.kill(process.pid, "SIGSTOP");
    }
  };
  return writer;
};
if (fault === "kill before commit") {
  client.admin.deliverOutcome = () => process.kill(process.pid, "SIGKILL");
} else if (fault === "drop commits") {
  client.admin.deliverOutcome = async () => {};
} else if (fault === "kill with clock ahead") {
  // Has the effect of a Postgres clock that was 10 minutes ahead at this execution's dequeue.
  const getWorkflow = dbos.getWorkflow.bind(dbos);
  dbos.getWorkflow = async (workflowId) => {
    const workflow = await getWorkflow(workflowId);
    return { ...workflow, dequeuedAt: workflow.dequeuedAt + 600_000 };
  };
}

/** With the label of a release, prepares a nested step's attempt as that release's adapter did, and dies. */
async function prepareReleasedAttempt() {
  const nowMs = Date.now();
  const fields = {
    "0.2.0": { epoch: [0, 1, nowMs * 1000], reference: `dbos1/0/${stream}` },
    "0.3.0 with clock ahead": {
      epoch: [nowMs + 600_000, 1, 1],
      reference: `dbos2//${Number.MAX_SAFE_INTEGER}/${stream}`,
    },
    "0.3.0": { epoch: [nowMs, 1, 1], reference: `dbos2//${Number.MAX_SAFE_INTEGER}/${stream}` },
  }[label];
  if (fields) {
    const writer = await openAttempt({ stream, startedAtMs: nowMs, ...fields });
    await writer.append("tool");
    await writer.prepare();
    process.kill(process.pid, "SIGKILL");
  }
}

const scenarios = {
  async serial(output) {
    await output.runStep((write) => write(`${label} 1`), { name: "first" });
    await output.runStep((write) => write(`${label} 2`), { name: "second", close: true });
  },
  async earlyFailure() {
    throw new Error("injected failure");
  },
  async silentRetry(output) {
    const failOnce = async (write) => {
      if (DBOS.stepStatus.currentAttempt === 1) {
        await write("failed");
        await once(process, "message");
        throw new Error("injected failure");
      }
    };
    await output.runStep(failOnce, { name: "first", close: true, ...RETRIES });
  },
  async parallel(output) {
    // The retry opens only after the later step has committed.
    const writeLate = async (write) => {
      await fast;
      if (DBOS.stepStatus.currentAttempt === 1) {
        throw new Error("injected failure");
      }
      await write("late");
    };
    const late = output.runStep(writeLate, { name: "late", close: true, ...RETRIES });
    const fast = output.runStep((write) => write("fast"), { name: "fast" });
    await late;
  },
  async helperInStep(output) {
    const callTool = (write) => write(`tool ${DBOS.stepStatus.currentAttempt}`);
    const callModel = async (write) => {
      await write("question");
      await DBOS.runStep(() => callTool(write), { name: "tool" });
      if (DBOS.stepStatus.currentAttempt === 1) {
        throw new Error("injected failure");
      }
      await write("answer");
    };
    await output.runStep(callModel, { name: "first", close: true, ...RETRIES });
  },
  /** Each call of `runNestedStep` must be refused. The last step writes the errors. */
  async nested(output) {
    const otherOutput = await openWorkflowStream(client, dbos, `${stream}-other`);
    const errors = [];
    const runNestedStep = (caller) =>
      output
        .runStep((write) => write("nested"), { name: "tool", close: true })
        .catch(
          ({ message }) =>
            void (/runStep tool must be called in the code of workflow/.test(message) && errors.push(caller)),
        );
    const failOnce = async () => {
      await Promise.all([runNestedStep("plain step"), runNestedStep("sibling")]);
      if (DBOS.stepStatus.currentAttempt === 1) {
        throw new Error("injected failure");
      }
    };
    await DBOS.runStep(failOnce, { name: "plain", ...RETRIES });
    await output.runStep((write) => write("model").then(() => runNestedStep("own step")), { name: "own" });
    await otherOutput.runStep(() => runNestedStep("other stream's step"), { name: "other" });
    await DBOS.runStep(() => runInRootContext(runNestedStep, "callback"), { name: "callback" });
    let unawaited;
    const startUnawaited = async () =>
      void (unawaited = once(process, "message").then(() => runNestedStep("unawaited")));
    await output.runStep(startUnawaited, { name: "unawaited" });
    process.send("started");
    await unawaited;
    await output.runStep((write) => write(errors.join()), { name: "last", close: true });
  },
  /** The killed execution prepares what an earlier adapter's nested step did, and the recovery omits that. */
  async releasedNestedStep(output) {
    await DBOS.runStep(() => prepareReleasedAttempt(), { name: "first" });
    if (fault !== "end without a write") {
      await output.runStep((write) => write(`${label} 2`), { name: "second", close: true });
    }
  },
  async finallyBlock(output) {
    const writeAndBlock = async (write) => {
      await write(`${label} 1`);
      await once(process, "message");
    };
    try {
      await output.runStep(writeAndBlock, { name: "first" });
    } finally {
      await output.runStep((write) => write(`${label} 2`), { name: "second", close: true });
    }
  },
  async unserializableResult(output) {
    const returnUnserializable = async (write) => {
      await write("failed");
      return {
        get value() {
          throw new Error("injected failure");
        },
      };
    };
    await output
      .runStep(returnUnserializable, { name: "first" })
      .catch(() => output.runStep((write) => write("caught"), { name: "second", close: true }));
  },
  async blocking(output) {
    await output.runStep((write) => write(`${label} 1`), { name: "first" });
    const writeAndBlock = async (write) => {
      await write(`${label} 2`);
      await once(process, "message");
    };
    await output.runStep(writeAndBlock, { name: "second", close: true });
  },
};

const runScenario = DBOS.registerWorkflow(
  async function runScenario() {
    try {
      const isReleasedAdapter = /^\d/.test(label);
      await scenarios[scenario](
        isReleasedAdapter || (await openWorkflowStream(client, dbos, DBOS.workflowID)),
      );
    } finally {
      process.send("returned");
    }
  },
  { maxRecoveryAttempts },
);
DBOS.setConfig({ name: "test", systemDatabaseUrl, logLevel: "error" });
await DBOS.launch();
await DBOS.startWorkflow(runScenario, { workflowID: stream })();
