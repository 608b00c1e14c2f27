// Runs the fault table of docs/adapting-an-engine.md against the DBOS example.
import { execFile } from "node:child_process";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { DBOSClient } from "@dbos-inc/dbos-sdk";
import { afterAll, inject, test } from "vitest";
import { createWorkflowStream, DbosOutcomeSource } from "../examples/dbos/adapter.js";
import { EpochStreamClient } from "../src/index.js";
import { startPostgres } from "./support/postgres.js";
import { requireProgram } from "./support/programs.js";
import { followStream } from "./support/transcript.js";
import { startWorkerProcess } from "./support/worker-process.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
let postgres;
let databaseCount = 0;
afterAll(async () => (await postgres)?.stop());

/** Each test has its own database, so a worker recovers only that test's workflow. */
async function createFixture(context, scenario) {
  const initdbPath = requireProgram(context, "initdb");
  postgres ??= startPostgres(initdbPath);
  const database = `test${++databaseCount}`;
  const systemDatabaseUrl = (await postgres).getUrl(database);
  const stream = `dbos-test/${database}/output`;
  const dbos = await DBOSClient.create({ systemDatabaseUrl });
  const controller = new AbortController();
  let resolver;
  context.onTestFinished(async () => {
    controller.abort();
    await resolver;
    await dbos.destroy();
  });
  return {
    dbos,
    stream,
    systemDatabaseUrl,
    reader: followStream(context, client, stream),
    startWorker: (label, fault, maxRecoveryAttempts) =>
      startWorkerProcess(context, "dbos-worker.js", {
        systemDatabaseUrl,
        urls,
        stream,
        scenario,
        label,
        fault,
        maxRecoveryAttempts,
      }),
    startResolver(extraOptions) {
      const options = { prefix: stream, idleThresholdMs: 0, pollIntervalMs: 100, signal: controller.signal };
      resolver = client.runResolver(new DbosOutcomeSource(dbos), { ...options, ...extraOptions });
    },
  };
}

test.concurrent("recovery replaces a worker that is killed before its checkpoint", async (context) => {
  const { reader, startWorker } = await createFixture(context, "serial");
  context.expect(await startWorker("killed", "kill before checkpoint").exited).toBe("SIGKILL");
  startWorker("recovered");
  await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
});

test.concurrent("replay commits a step whose worker is killed after its checkpoint", async (context) => {
  const { reader, startWorker } = await createFixture(context, "serial");
  context.expect(await startWorker("killed", "kill before commit").exited).toBe("SIGKILL");
  startWorker("recovered");
  await reader.expectTranscript("killed 1", "recovered 2", "end:completed");
});

test.concurrent(
  "the next step delivers a lost commit, and the resolver delivers the last",
  async (context) => {
    const { reader, stream, startWorker, startResolver } = await createFixture(context, "serial");
    await startWorker("step", "drop commits").waitForMessage("returned");
    context.expect(await client.admin.describeStream(stream)).toMatchObject({ nextOffset: 1, closed: false });
    startResolver();
    await reader.expectTranscript("step 1", "step 2", "end:completed");
  },
);

test.concurrent("a paused worker adds nothing when it resumes during the recovery", async (context) => {
  const { reader, startWorker, startResolver } = await createFixture(context, "blocking");
  const zombie = startWorker("zombie", "pause before checkpoint");
  await zombie.waitForMessage("prepared");
  startResolver();
  const worker = startWorker("recovered");
  await reader.waitForRecord("recovered 2");
  zombie.kill("SIGCONT");
  await zombie.waitForMessage("returned");
  worker.send("resume");
  await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
});

test.concurrent("a retry that writes nothing withdraws the failed attempt", async (context) => {
  const { reader, startWorker } = await createFixture(context, "silentRetry");
  const worker = startWorker();
  await reader.waitForRecord("failed");
  worker.send("resume");
  await reader.expectTranscript("end:completed");
});

test.concurrent("an earlier parallel step writes after a later one has committed", async (context) => {
  const { reader, startWorker } = await createFixture(context, "parallel");
  startWorker();
  await reader.expectTranscript("fast", "late", "end:completed");
});

test.concurrent("cancellation withdraws the running step and closes the stream", async (context) => {
  const { dbos, stream, reader, startWorker, startResolver } = await createFixture(context, "blocking");
  startWorker("step");
  await reader.waitForRecord("step 2");
  startResolver();
  await dbos.cancelWorkflow(stream);
  await reader.expectTranscript("step 1", "end:canceled");
});

test.concurrent("the epoch increases when resumeWorkflow restarts the recovery count", async (context) => {
  const { dbos, stream, reader, startWorker } = await createFixture(context, "blocking");
  await startWorker("killed", "kill before checkpoint").exited;
  const worker = startWorker("recovered");
  await reader.waitForRecord("recovered 2");
  await dbos.resumeWorkflow(stream);
  await context.expect.poll(() => reader.log.slice(-2)).toEqual(["withdraw", "recovered 2"]);
  worker.send("resume");
  await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
});

test.concurrent("the example agent withdraws its first answer", async (context) => {
  const { systemDatabaseUrl } = await createFixture(context);
  const program = join(import.meta.dirname, "../examples/dbos/agent.js");
  const { stdout } = await promisify(execFile)(process.execPath, [program, systemDatabaseUrl, urls[0]]);
  context.expect(stdout).toMatch(/^The.* \[withdraw]\nThe capital is Canberra\..* \[end]\n$/s);
});

test.concurrent.for([undefined, "fail first opens"])(
  "a workflow that fails before its first step gets an end marker, with fault %s",
  async (fault, context) => {
    const { reader, startWorker, startResolver } = await createFixture(context, "earlyFailure");
    await startWorker("step", fault).waitForMessage("returned");
    startResolver({ sweepIdleThresholdMs: 100 });
    await reader.expectTranscript("end:failed");
  },
);

test.concurrent("a workflow that is canceled in its queue gets an end marker", async (context) => {
  const { dbos, stream, reader, startWorker, startResolver } = await createFixture(context, "serial");
  // A worker creates DBOS's tables.
  await startWorker("step").waitForMessage("returned");
  await reader.expectTranscript("step 1", "step 2", "end:completed");
  const workflowID = `${stream}/enqueued`;
  await dbos.enqueue({ workflowID, workflowName: "absent", queueName: "absent" });
  await createWorkflowStream(client, dbos, workflowID, workflowID);
  await dbos.cancelWorkflow(workflowID);
  startResolver({ sweepIdleThresholdMs: 100 });
  await followStream(context, client, workflowID).expectTranscript("end:canceled");
});

test.concurrent("a workflow that exceeds maxRecoveryAttempts gets an end marker", async (context) => {
  const { dbos, stream, reader, startWorker, startResolver } = await createFixture(context, "serial");
  const isDeadLetter = async () =>
    (await dbos.getWorkflow(stream)).status === "MAX_RECOVERY_ATTEMPTS_EXCEEDED";
  await startWorker("killed", "kill before checkpoint", 1).exited;
  await startWorker("killed", "kill before checkpoint", 1).exited;
  startWorker("killed", "kill before checkpoint", 1);
  await context.expect.poll(isDeadLetter).toBe(true);
  startResolver();
  await reader.expectTranscript("end:failed");
});

test.concurrent("a function that a step calls writes to that step's attempt", async (context) => {
  const { reader, startWorker } = await createFixture(context, "helperInStep");
  startWorker();
  await reader.expectTranscript("question", "tool 2", "answer", "end:completed");
});

test.concurrent("runStep outside workflow code throws, and writes nothing", async (context) => {
  const { reader, startWorker } = await createFixture(context, "nested");
  const worker = startWorker();
  await worker.waitForMessage("started");
  worker.send("resume");
  const callers = "plain step,sibling,plain step,sibling,own step,other stream's step,callback,unawaited";
  await reader.expectTranscript("model", callers, "end:completed");
  context.expect(reader.log).not.toContain("nested");
});

test.concurrent("a zombie's finally block does not fence its successor", async (context) => {
  const { reader, startWorker } = await createFixture(context, "finallyBlock");
  const zombie = startWorker("zombie");
  await reader.waitForRecord("zombie 1");
  zombie.kill("SIGSTOP");
  const worker = startWorker("recovered");
  await reader.waitForRecord("recovered 1");
  zombie.kill("SIGCONT");
  zombie.send("resume");
  await zombie.waitForMessage("returned");
  worker.send("resume");
  await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
});

test.concurrent("the next step withdraws a step whose result is not serializable", async (context) => {
  const { reader, startWorker } = await createFixture(context, "unserializableResult");
  startWorker();
  await reader.expectTranscript("caught", "end:completed");
});

test.concurrent("a step outlasts the cluster's default attempt timeout", async (context) => {
  const { reader, startWorker } = await createFixture(context, "blocking");
  const worker = startWorker("step", "short default timeout");
  await reader.waitForRecord("step 2");
  await setTimeout(2000);
  worker.send("resume");
  await reader.expectTranscript("step 1", "step 2", "end:completed");
});

test.concurrent("only its own database's resolver ends a deleted workflow's stream", async (context) => {
  const { dbos, stream, reader, startWorker, startResolver } = await createFixture(context, "blocking");
  const otherApplication = await createFixture(context, "serial");
  const worker = startWorker("step");
  await otherApplication.startWorker("step").waitForMessage("returned");
  await reader.waitForRecord("step 2");
  await dbos.deleteWorkflow(stream);
  worker.send("resume");
  await worker.waitForMessage("returned");
  const { reference } = await client.admin.describeStream(stream);
  const otherSource = new DbosOutcomeSource(otherApplication.dbos);
  context.expect(await otherSource.getEndReason(stream, reference)).toBeUndefined();
  startResolver({ sweepIdleThresholdMs: 100 });
  await reader.expectTranscript("step 1", "end:unknown");
});

test.concurrent(
  "a recovery withdraws a prepared attempt before its retry's first record",
  async (context) => {
    const { reader, startWorker } = await createFixture(context, "finallyBlock");
    const killedWorker = startWorker("killed", "kill before checkpoint");
    await reader.waitForRecord("killed 1");
    killedWorker.send("resume");
    await killedWorker.exited;
    startWorker("recovered");
    await reader.waitForRecord("recovered 1");
    context.expect(reader.log.slice(-3)).toEqual(["killed 1", "withdraw", "recovered 1"]);
  },
);

test.concurrent.for([
  ["0.2.0", undefined, ["recovered 2"]],
  ["0.2.0", "fail first claim", ["recovered 2"]],
  ["0.2.0", "end without a write", []],
  ["0.3.0", undefined, ["recovered 2"]],
  ["0.3.0 with clock ahead", undefined, ["recovered 2"]],
])(
  "a recovery withdraws a nested step of %s, with fault %s",
  async ([release, fault, expectedRecords], context) => {
    const { reader, startWorker, startResolver } = await createFixture(context, "releasedNestedStep");
    context.expect(await startWorker(release).exited).toBe("SIGKILL");
    startResolver({ sweepIdleThresholdMs: 100 });
    startWorker("recovered", fault);
    await reader.expectTranscript(...expectedRecords, "end:completed");
  },
);

test.concurrent(
  "a worker of 0.3.0 can write after a newer one has recovered its workflow",
  async (context) => {
    const { stream, startWorker } = await createFixture(context, "releasedNestedStep");
    await startWorker("0.3.0").exited;
    context.expect(await startWorker("killed", "kill before checkpoint").exited).toBe("SIGKILL");

    const nowMs = Date.now();
    const writer = await client.openAttempt({ stream, epoch: [nowMs + 3, 1, 1], startedAtMs: nowMs });

    context.expect(writer.id.stream).toBe(stream);
  },
);

/** Runs the scenario `serial` to its end, and forks it at its second step while no worker runs. */
async function forkSerialWorkflow(context, beforeFork) {
  const fixture = await createFixture(context, "serial");
  const { dbos, stream } = fixture;
  const worker = fixture.startWorker("original");
  await fixture.reader.expectTranscript("original 1", "original 2", "end:completed");
  await context.expect.poll(async () => (await dbos.getWorkflow(stream))?.status).toBe("SUCCESS");
  worker.kill("SIGKILL");
  await worker.exited;
  await beforeFork?.(stream);
  const forkId = await dbos.forkWorkflow(stream, 1, { newWorkflowID: `${stream}-fork` });
  return { ...fixture, forkId, forkReader: followStream(context, client, forkId) };
}

test.concurrent.for([undefined, "kill before checkpoint", "kill after copy"])(
  "a fork's stream has each inherited step once, with fault %s",
  async (fault, context) => {
    const { forkReader, startWorker } = await forkSerialWorkflow(context);
    if (fault !== undefined) {
      context.expect(await startWorker("killed", fault).exited).toBe("SIGKILL");
    }
    startWorker("fork");
    await forkReader.expectTranscript("original 1", "fork 2", "end:completed");
  },
);

test.concurrent("a recovered fork does not repeat a trimmed copy", async (context) => {
  const { forkId, startWorker, startResolver } = await forkSerialWorkflow(context);
  await startWorker("killed", "kill after copy").exited;
  await fetch(`${urls[0]}/v1/streams/trim`, {
    method: "POST",
    headers: { "Content-Type": "application/json" },
    body: JSON.stringify({ stream: forkId, offset: 1 }),
  });

  startWorker("fork");
  startResolver({ sweepIdleThresholdMs: 100 });

  const describeFork = () => client.admin.describeStream(forkId);
  await context.expect.poll(describeFork).toMatchObject({ closed: true });
  context.expect(await describeFork()).toMatchObject({ nextOffset: 1, endReason: "failed" });
});

test.concurrent("a fork fails if the records of an inherited step are deleted", async (context) => {
  const deleteStream = async (stream) => client.admin.deleteStream(await client.admin.describeStream(stream));
  const { forkReader, startWorker, startResolver } = await forkSerialWorkflow(context, deleteStream);
  startWorker("fork");
  startResolver({ sweepIdleThresholdMs: 100 });
  await forkReader.expectTranscript("end:failed");
});

test.concurrent("a recovery writes after the Postgres clock has gone back", async (context) => {
  const { reader, startWorker } = await createFixture(context, "serial");
  context.expect(await startWorker("killed", "kill before checkpoint").exited).toBe("SIGKILL");
  context.expect(await startWorker("killed", "kill with clock ahead").exited).toBe("SIGKILL");
  startWorker("recovered");
  await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
});

test.concurrent.for(["zombie", "recovered"])(
  "a zombie and its successor that claim the same run get distinct ones, if %s opens first",
  async (firstLabel, context) => {
    const { reader, startWorker } = await createFixture(context, "blocking");
    const zombie = startWorker("zombie", "pause before claim");
    await zombie.waitForMessage("claiming");
    // A running zombie could dequeue the recovery itself.
    zombie.kill("SIGSTOP");
    const recovered = startWorker("recovered", "pause before claim");
    await recovered.waitForMessage("claiming");
    zombie.kill("SIGCONT");
    if (firstLabel === "recovered") {
      recovered.send("resume");
      await reader.waitForRecord("recovered 2");
    }
    zombie.send("resume");
    await zombie.waitForMessage("returned");
    if (firstLabel === "zombie") {
      recovered.send("resume");
      await reader.waitForRecord("recovered 2");
    }
    recovered.send("resume");
    await reader.expectTranscript("recovered 1", "recovered 2", "end:completed");
  },
);

test.concurrent.for([
  ["kill before checkpoint", false],
  ["kill before commit", false],
  ["kill before checkpoint", true],
])(
  "a workflow that is deleted after %s ends with outcome-lost, isClosed %s",
  async ([fault, isClosed], context) => {
    const { dbos, stream, reader, startWorker, startResolver } = await createFixture(context, "serial");
    context.expect(await startWorker("killed", fault).exited).toBe("SIGKILL");
    await dbos.deleteWorkflow(stream);
    if (isClosed) {
      await client.admin.closeStream(await client.admin.describeStream(stream), "unknown");
    }
    startResolver({ sweepIdleThresholdMs: 100 });
    await reader.expectTranscript("end:outcome-lost");
  },
);
