// Runs a scripted agent whose model call fails once, and prints what a reader of its stream receives.
import { setTimeout } from "node:timers/promises";
import { DBOS, DBOSClient } from "@dbos-inc/dbos-sdk";
import { EpochStreamClient } from "epochstream";
import { DbosOutcomeSource, openWorkflowStream } from "./adapter.js";

const [systemDatabaseUrl, urls] = process.argv.slice(2);
if (!systemDatabaseUrl || !urls) {
  console.error("usage: node examples/dbos/agent.js POSTGRES_URL EPOCHSTREAM_URL");
  process.exit(2);
}
const client = new EpochStreamClient({ urls });
const dbos = await DBOSClient.create({ systemDatabaseUrl });

/** @param {(record: string) => Promise<void>} write */
async function callModel(write) {
  const fails = DBOS.stepStatus?.currentAttempt === 1;
  for (const token of ["The", " capital", " is", fails ? " Sydney" : " Canberra."]) {
    await write(token);
    await setTimeout(200);
  }
  if (fails) {
    throw new Error("scripted failure of the model's first attempt");
  }
}

const answerQuestion = DBOS.registerWorkflow(async function answerQuestion() {
  // A fork has the same arguments but another id, and needs its own stream.
  const output = await openWorkflowStream(client, dbos, `dbos/${DBOS.workflowID}`);
  await output.runStep(callModel, { name: "callModel", retriesAllowed: true, close: true });
});

DBOS.setConfig({ name: "epochstream-agent", systemDatabaseUrl, logLevel: "error" });
await DBOS.launch();
const shutdown = new AbortController();
const resolver = client.runResolver(new DbosOutcomeSource(dbos), {
  prefix: "dbos/",
  signal: shutdown.signal,
});

const workflow = await DBOS.startWorkflow(answerQuestion)();
const stream = `dbos/${workflow.workflowID}`;
for await (const event of client.readEvents(stream, { view: "provisional" })) {
  process.stdout.write("records" in event ? event.records.join("") : ` [${event.type}]\n`);
}
await workflow.getResult();

shutdown.abort();
await resolver;
await Promise.all([DBOS.shutdown(), dbos.destroy()]);
