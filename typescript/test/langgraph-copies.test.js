// Graphs of a LangGraph copy other than the one that epochstream imports.
import { execFile } from "node:child_process";
import { cp, mkdtemp, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { promisify } from "node:util";
import { build } from "esbuild";
import { expect, test } from "vitest";

const PACKAGE_DIRECTORY = join(import.meta.dirname, "..");

/** Prints the committed records, or the activity's error. A record is an item's length, which no text check finds. */
const PROGRAM = `
import { Annotation, START, StateGraph } from "@langchain/langgraph";
import { MockActivityEnvironment } from "@temporalio/testing";
import { InMemoryOutput, write } from ${JSON.stringify(join(PACKAGE_DIRECTORY, "dist/temporal/index.js"))};

const cities = ["Canberra", "Sydney"];
function answer(state, { writer }) {
  writer(cities.pop());
  if (cities.length > 0) throw new Error("the model is overloaded");
}
const retryPolicy = { initialInterval: 1, jitter: false, logWarning: false };
const builder = new StateGraph(Annotation.Root({ question: Annotation() }));
const graph = builder.addNode("answer", answer, { retryPolicy }).addEdge(START, "answer").compile();

async function answerQuestion() {
  if (process.argv[2] === "stream") {
    for await (const text of await graph.stream({}, { streamMode: "custom" })) await write(text.length);
  } else {
    for await (const { name, data } of graph.streamEvents({}, { version: "v2", streamMode: "custom" })) {
      if (name === "LangGraph" && data.chunk) await write(data.chunk.length);
    }
  }
}
const output = new InMemoryOutput();
const environment = new MockActivityEnvironment({}, { interceptors: [output.interceptor] });
console.log(JSON.stringify(await environment.run(answerQuestion).then(() => output.getRecords(), (error) => error.message)));
`;

async function createProject(context) {
  // Within the package, the program can import its other dependencies.
  const directory = await mkdtemp(join(PACKAGE_DIRECTORY, "node_modules/.project-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  await writeFile(join(directory, "program.mjs"), PROGRAM);
  return directory;
}

async function runProgram(...parameters) {
  const { stdout } = await promisify(execFile)(process.execPath, parameters);
  return JSON.parse(stdout.trim().split("\n").at(-1));
}

test("the first call of a second copy is followed", async (context) => {
  const directory = await createProject(context);
  const path = "node_modules/@langchain/langgraph";
  const filter = (source) => !/\.(map|c?ts)$/.test(source);
  await cp(join(PACKAGE_DIRECTORY, path), join(directory, path), { recursive: true, filter });
  for (const method of ["stream", "streamEvents"]) {
    expect(await runProgram(join(directory, "program.mjs"), method)).toEqual([8]);
  }
});

test.for([[[]], [["@langchain/core"]]])(
  "a bundle with the external packages %j cannot write",
  async ([names], context) => {
    const directory = await createProject(context);
    const [entryPoint, outfile] = ["program.mjs", "bundle.mjs"].map((name) => join(directory, name));
    const external = ["@temporalio/*", join(PACKAGE_DIRECTORY, "dist/*"), ...names];
    await build({
      entryPoints: [entryPoint],
      outfile,
      bundle: true,
      platform: "node",
      format: "esm",
      external,
    });
    expect(await runProgram(outfile, "stream")).toContain("a bundled or separate copy of LangGraph");
  },
);
