// Workflows that mix Java and TypeScript.
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { promisify } from "node:util";
import { afterAll, beforeAll, test } from "vitest";
import { write } from "../dist/temporal/index.js";
import { createFixture, STREAM_PREFIX, urls } from "./support/temporal-fixture.js";

const classDirectory = mkdtempSync(join(tmpdir(), "epochstream-java-worker-"));
// The manifest lists the current dependencies. target/lib may also hold the jars of earlier versions.
const resolverJar = join(import.meta.dirname, "../../resolver/target/epochstream-resolver.jar");
const classPath = [classDirectory, resolverJar].join(delimiter);
const HALT_EXIT_CODE = 3;

const getJdkProgram = (name) => (process.env.JAVA_HOME ? join(process.env.JAVA_HOME, "bin", name) : name);

beforeAll(async () => {
  const sources = [
    "support/JavaWorker.java",
    "../../temporal/src/test/java/io/epochstream/temporal/TestInterceptors.java",
  ];
  const options = [
    "-proc:none",
    "-cp",
    classPath,
    "-sourcepath",
    "../../temporal/src/main/java",
    "-d",
    classDirectory,
  ];
  await promisify(execFile)(getJdkProgram("javac"), [...options, ...sources], { cwd: import.meta.dirname });
});
afterAll(() => rmSync(classDirectory, { recursive: true }));

function startJavaWorker(context, { server, testId }, haltingResponse = "none") {
  const taskQueue = `${testId} java`;
  const jvmOptions = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "-cp", classPath];
  const child = spawn(
    getJdkProgram("java"),
    [...jvmOptions, "JavaWorker", urls.join(), server.address, taskQueue, STREAM_PREFIX, haltingResponse],
    { stdio: ["ignore", "ignore", "inherit"] },
  );
  const exitCode = once(child, "exit").then(([code]) => code);
  context.onTestFinished(() => child.kill("SIGKILL"));
  return { taskQueue, exitCode };
}

test.concurrent("a Java workflow follows a TypeScript activity whose worker is killed", async (context) => {
  const fixture = await createFixture(context);
  const { taskQueue } = startJavaWorker(context, fixture);
  const worker = fixture.startFaultyWorker("kill after completion");
  const latch = fixture.createLatch();
  fixture.scripts.late = () => latch.then(() => write("late")).then(() => "result");
  const { handle, reader } = await fixture.startWorkflow(fixture.testId, { taskQueue });
  fixture.expect(await worker.exited).toBe("SIGKILL");
  await reader.waitForCommit("java after");
  latch.release();
  await reader.expectTranscript("java before", "faulty", "java after", "late", "end:completed");
  fixture.expect(await handle.result()).toBe("result");
});

test.concurrent("a TypeScript activity follows a Java activity whose worker is killed", async (context) => {
  const fixture = await createFixture(context);
  const { taskQueue, exitCode } = startJavaWorker(context, fixture, "RespondActivityTaskCompletedResponse");
  const latch = fixture.createLatch();
  fixture.scripts.late = () => latch.then(() => write("late"));
  const { reader } = await fixture.startWorkflow([
    ["parallel", ["late"], [["activity", "java", { taskQueue }], "successor"]],
  ]);
  fixture.expect(await exitCode).toBe(HALT_EXIT_CODE);
  await reader.waitForCommit("successor");
  latch.release();
  await reader.expectTranscript("java", "successor", "late", "end:completed");
});

test.concurrent(
  "a TypeScript activity follows a Java workflow task whose worker is killed",
  async (context) => {
    const fixture = await createFixture(context);
    const { taskQueue, exitCode } = startJavaWorker(context, fixture, "RespondWorkflowTaskCompletedResponse");
    fixture.scripts.late = () => {};
    const { reader } = await fixture.startWorkflow("shared", { taskQueue });
    fixture.expect(await exitCode).toBe(HALT_EXIT_CODE);
    await fixture.expect.poll(() => reader.state.committed).toEqual(["java before", "first"]);
  },
);

test.concurrent(
  "a Java child finds the stream of a TypeScript root with a reused workflow id",
  async (context) => {
    const fixture = await createFixture(context);
    const { taskQueue } = startJavaWorker(context, fixture);
    fixture.scripts.late = () => {};
    await (
      await fixture.startWorkflow(["earlier execution"])
    ).reader.transcript;
    const { handle } = await fixture.startWorkflow([["javaChild", taskQueue], "root"]);
    const reader = await fixture.followExecution(handle);
    await reader.expectTranscript("java before", "first", "java after", "root", "end:completed");
  },
);
