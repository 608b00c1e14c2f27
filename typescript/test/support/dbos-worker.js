// A DBOS process for dbos.test.js. Its records start with `label`, and it injects `fault` into its first step.
import { AsyncLocalStorage } from "node:async_hooks";
import { EventEmitter, once } from "node:events";
import { setTimeout } from "node:timers/promises";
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
let failureCount = fault === "fail first opens" ? 2 : 0;
client.openAttempt = async (options) => {
  if (failureCount-- > 0) {
    throw new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail: "injected" });
  }
  // Has the effect of the server option --attempt-timeout-ms=1.
  const defaults = fault === "short default timeout" ? { timeoutMs: 1 } : {};
  const overrides = fault === "kill with dbos1 reference" ? { reference: `dbos1/0/${stream}` } : {};
  const writer = await openAttempt({ ...defaults, ...options, ...overrides });
  const prepare = writer.prepare.bind(writer);
  writer.prepare = async (options) => {
    await prepare(options);
    if (["kill before checkpoint", "kill with clock ahead", "kill with dbos1 reference"].includes(fault)) {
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
} else if (fault === "delay predecessor outcome") {
  client.openAttempt = (options) =>
    openAttempt({
      ...options,
      async getOutcome(attempt) {
        const outcome = await options.getOutcome(attempt);
        process.send("decided");
        await once(process, "message");
        return outcome;
      },
    });
} else if (fault === "kill with clock ahead") {
  // Has the effect of a Postgres clock that was 10 minutes ahead at this execution's dequeue.
  const getWorkflow = dbos.getWorkflow.bind(dbos);
  dbos.getWorkflow = async (workflowId) => {
    const workflow = await getWorkflow(workflowId);
    return { ...workflow, dequeuedAt: workflow.dequeuedAt + 600_000 };
  };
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
  async nested(output) {
    const callModel = async (write) => {
      const { currentAttempt } = DBOS.stepStatus;
      await write("question");
      await output.runStep((write) => write(`tool ${currentAttempt}`), { name: "tool", close: true });
      if (currentAttempt === 1) {
        throw new Error("injected failure");
      }
      await write("answer");
    };
    await output.runStep(callModel, { name: "first", ...RETRIES });
  },
  async nestedInPlainStep(output) {
    const callModel = async () => {
      const { currentAttempt } = DBOS.stepStatus;
      await output.runStep((write) => write(`tool ${currentAttempt}`), { name: "tool" });
      if (fault === "fail first attempt" && currentAttempt === 1) {
        throw new Error("injected failure");
      }
    };
    await DBOS.runStep(callModel, { name: "first", ...RETRIES });
    if (fault === "kill between steps") {
      process.kill(process.pid, "SIGKILL");
    }
    await output.runStep((write) => write(`${label} 2`), { name: "second", close: true });
  },
  async serialInPlainStep(output) {
    const callModel = async () => {
      await output.runStep((write) => write("tool 1"), { name: "tool" });
      await output.runStep((write) => write("tool 2"), { name: "tool" });
    };
    await DBOS.runStep(callModel, { name: "first", ...RETRIES });
  },
  async overlappingInPlainStep(output) {
    const callModel = async () => {
      const events = new EventEmitter();
      const sibling = once(events, "start").then(() =>
        output.runStep((write) => write("sibling"), { name: "sibling" }),
      );
      const failAfterSibling = async () => {
        events.emit("start");
        await sibling;
        throw new Error("injected failure");
      };
      await output.runStep(failAfterSibling, { name: "tool" }).catch(() => sibling);
    };
    await DBOS.runStep(callModel, { name: "first" });
  },
  async delayedCommitInPlainStep(output) {
    const events = new EventEmitter();
    const deliverOutcome = client.admin.deliverOutcome.bind(client.admin);
    // Delays the first commit until the parallel step has delivered a decided outcome, or for 2 s.
    client.admin.deliverOutcome = async (...commitArguments) => {
      client.admin.deliverOutcome = async (attempt, outcome) => {
        await deliverOutcome(attempt, outcome);
        events.emit(outcome);
      };
      events.emit("commit");
      await Promise.race([once(events, "failed"), once(events, "completed"), setTimeout(2000)]);
      await deliverOutcome(...commitArguments);
    };
    const callModel = () => output.runStep((write) => write("record"), { name: "tool" });
    await Promise.allSettled([
      DBOS.runStep(callModel, { name: "first" }),
      once(events, "commit").then(() => output.runStep((write) => write("record"), { name: "parallel" })),
    ]);
  },
  async staleListingInPlainStep(output) {
    const events = new EventEmitter();
    const deliverOutcome = client.admin.deliverOutcome.bind(client.admin);
    // The first commit completes between the parallel step's IN_DOUBT reply and its getOutcome call.
    client.admin.deliverOutcome = async (...commitArguments) => {
      client.admin.deliverOutcome = deliverOutcome;
      events.emit("commit");
      await once(events, "getOutcome");
      await deliverOutcome(...commitArguments);
    };
    client.openAttempt = (options) =>
      openAttempt({
        ...options,
        async getOutcome(attempt) {
          events.emit("getOutcome");
          await caller;
          return options.getOutcome(attempt);
        },
      });
    const callModel = () => output.runStep((write) => write("tool"), { name: "tool" });
    const caller = DBOS.runStep(callModel, { name: "first" });
    await once(events, "commit");
    await output.runStep((write) => write("parallel"), { name: "parallel" });
  },
  async nestedInOtherStream(output) {
    const otherOutput = await openWorkflowStream(client, dbos, `${stream}-other`);
    const callTools = async () => {
      await output.runStep((write) => write("tool 1"), { name: "tool" });
      await output.runStep((write) => write("tool 2"), { name: "tool" });
    };
    await otherOutput.runStep(callTools, { name: "first" });
    const callModel = async (write) => {
      await write("question");
      await otherOutput.runStep(callTools, { name: "tools" });
    };
    await output.runStep(callModel, { name: "second" });
  },
  async optionalInPlainStep(output) {
    const callModel = async () => {
      if (label === "killed") {
        await output.runStep((write) => write("tool"), { name: "tool" });
      }
    };
    await DBOS.runStep(callModel, { name: "first" });
    await output.runStep((write) => write(`${label} 2`), { name: "second", close: true });
  },
  async unawaitedInPlainStep(output) {
    const runTurn = async () => {
      const events = new EventEmitter();
      let tool;
      const callModel = async (write) => {
        await write("model");
        tool = output.runStep((write) => once(events, "returned").then(() => write("tool")), {
          name: "tool",
        });
      };
      await output.runStep(callModel, { name: "model" });
      events.emit("returned");
      await tool;
    };
    await DBOS.runStep(runTurn, { name: "first" });
  },
  async callbackInPlainStep(output) {
    const deliverOutcome = client.admin.deliverOutcome.bind(client.admin);
    client.admin.deliverOutcome = async () => {
      client.admin.deliverOutcome = deliverOutcome;
      throw new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail: "injected" });
    };
    const callTool = () => output.runStep((write) => write("tool"), { name: "tool" });
    await DBOS.runStep(() => runInRootContext(callTool), { name: "first", ...RETRIES });
  },
  async lateCommitInPlainStep(output) {
    const deliverOutcome = client.admin.deliverOutcome.bind(client.admin);
    // The first commit throws, and arrives between the next step's IN_DOUBT reply and its abort.
    client.admin.deliverOutcome = async (...commitArguments) => {
      client.admin.deliverOutcome = deliverOutcome;
      client.openAttempt = (options) =>
        openAttempt({
          ...options,
          getOutcome: (attempt) => deliverOutcome(...commitArguments).then(() => options.getOutcome(attempt)),
        });
      throw new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail: "injected" });
    };
    const callTool = () => output.runStep((write) => write("tool"), { name: "tool" });
    await DBOS.runStep(callTool, { name: "first" }).catch(() =>
      output.runStep((write) => write("summary"), { name: "second" }),
    );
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
      await scenarios[scenario](await openWorkflowStream(client, dbos, stream));
    } finally {
      process.send("returned");
    }
  },
  { maxRecoveryAttempts },
);
DBOS.setConfig({ name: "test", systemDatabaseUrl, logLevel: "error" });
await DBOS.launch();
await DBOS.startWorkflow(runScenario, { workflowID: stream })();
