import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "vitest";
import { createFixture, urls } from "./support/temporal-fixture.js";

const WORKFLOW = `
  import { proxyActivities } from "@temporalio/workflow";
  export const chat = () => proxyActivities({ startToCloseTimeout: "1m" }).answerQuestion("?");`;

test("the examples of docs/temporal-typescript.md run as one program", async (context) => {
  const { expect, server } = await createFixture(context, "unresolved");
  const manual = await readFile(join(import.meta.dirname, "../../docs/temporal-typescript.md"), "utf8");
  const examples = [...manual.matchAll(/```js\n(.*?)```/gs)].map(([, code]) => code).join("\n");
  // Within the package, the program can import it by name.
  const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const workflowsPath = join(directory, "workflows.js");
  await writeFile(workflowsPath, WORKFLOW);
  const renderedRecords = [];
  const variables = {
    urls,
    workflowsPath,
    connection: server.workerConnection,
    temporalClient: server.createClient(),
    model: { stream: () => ["Canberra"] },
    render: (records) => renderedRecords.push(records),
  };
  globalThis.manualVariables = variables;
  const program = `const { ${Object.keys(variables)} } = manualVariables;\n${examples}\nworker.shutdown();\nawait stopped;`;
  await writeFile(join(directory, "program.js"), program);

  await import(join(directory, "program.js"));

  expect(renderedRecords.at(-1)).toEqual([{ text: "Canberra" }]);
});
