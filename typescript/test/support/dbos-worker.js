// A DBOS process for dbos.test.js. Its records start with `label`, and it injects `fault` into its first step.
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

const openAttempt = client.openAttempt.bind(client);
let failureCount = fault === "fail first opens" ? 2 : 0;
client.openAttempt = async (options) => {
  if (failureCount-- > 0) {
    throw new EpochStreamError({ status: 503, code: "UNAVAILABLE", detail: "injected" });
  }
  // Has the effect of the server option --attempt-timeout-ms=1.
  const defaults = fault === "short default timeout" ? { timeoutMs: 1 } : {};
  const writer = await openAttempt({ ...defaults, ...options });
  const prepare = writer.prepare.bind(writer);
  writer.prepare = async (options) => {
    await prepare(options);
    if (fault === "kill before checkpoint") {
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
