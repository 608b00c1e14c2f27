// Compares an activity's committed records with those of the same program without faults.
// The reference runs outside any activity, and its leaves have the labels of the final state. The records must be equal as a
// multiset, and also in order if nothing runs in parallel. EPOCHSTREAM_DIFFERENTIAL_SEEDS=100-600 selects other seeds.
import { MemorySaver } from "@langchain/langgraph";
import { PostgresSaver } from "@langchain/langgraph-checkpoint-postgres";
import { MockActivityEnvironment } from "@temporalio/testing";
import { DefaultLogger } from "@temporalio/worker";
import { expect, test } from "vitest";
import { InMemoryOutput } from "../dist/temporal/index.js";
import { Execution, Program } from "./support/graph-program.js";
import { ModelError } from "./support/langgraph-scenario.js";
import { startPostgres } from "./support/postgres.js";
import { requireProgram } from "./support/programs.js";
import { isRootCheckpoint, RecordingSaver } from "./support/recording-saver.js";

const [FIRST_SEED, END_SEED] = (process.env.EPOCHSTREAM_DIFFERENTIAL_SEEDS ?? "0-15").split("-").map(Number);
const SEEDS = Array.from({ length: END_SEED - FIRST_SEED }, (_, index) => FIRST_SEED + index);
/** At some timings, these have tasks or a replay that outlive their loop or their caller. */
const REGRESSION_SEEDS = [194, 2053, 2426, 3256, 9107];
const SILENT_LOGGER = new DefaultLogger("ERROR");

/** Injects a fault at every point of one program. */
class Experiment {
  differences = [];
  #referenceRecords = new Map();

  constructor(seed, createStorage) {
    this.program = new Program(seed);
    this.random = this.program.random;
    this.createStorage = createStorage;
  }

  async createSaver(saves, concurrentSaves) {
    return new RecordingSaver(await this.createStorage(), this.random, saves, concurrentSaves);
  }

  /** Returns the committed records. */
  async runAttempt(execution, saver, attempt = 1, method = "null", resumesItself = false) {
    const [{ program }, output] = [this, new InMemoryOutput()];
    const graph = program.buildGraph(execution, saver);
    const runGraph = async (name) =>
      program.runGraph(execution, graph, ...(await program.prepareResume(graph, name)));
    const resumeGraph = (error) => {
      ignoreInjectedError(error);
      execution.failureCounts = {};
      return runGraph(method);
    };
    const environment = new MockActivityEnvironment(
      { attempt },
      { interceptors: [output.interceptor], logger: SILENT_LOGGER },
    );
    try {
      await environment.run(() => (resumesItself ? runGraph("null").catch(resumeGraph) : runGraph(method)));
    } finally {
      await saver.close();
    }
    return output.getRecords();
  }

  async runFirstAttempt(execution) {
    const saver = await this.createSaver();
    await this.runAttempt(execution, saver).catch(ignoreInjectedError);
    return saver.saves;
  }

  async checkRetry(fault, saves, concurrentSaves = []) {
    const method = concurrentSaves.length > 0 ? "null" : this.random.choose(this.program.resumeMethods);
    const saver = await this.createSaver(saves, concurrentSaves);
    await this.compareRecords(
      `${fault}, resume by ${method}`,
      saver,
      await this.runAttempt(new Execution(), saver, 2, method),
    );
    if (concurrentSaves.length === 0 && this.random.drawBoolean(0.25)) {
      const count = saves.length + this.random.drawInteger(saver.saves.length - saves.length + 1);
      const lastSaver = await this.createSaver(saver.saves.slice(0, count));
      await this.compareRecords(
        `${fault}, resume by ${method}, kill`,
        lastSaver,
        await this.runAttempt(new Execution(), lastSaver, 3),
      );
    }
  }

  async getReferenceRecords(labels) {
    if (!this.#referenceRecords.has(String(labels))) {
      const reference = new Execution({ referenceLabels: labels });
      const graph = this.program.buildGraph(reference, new RecordingSaver(new MemorySaver(), this.random));
      await this.program.runGraph(reference, graph, { labels: [] }, this.program.config);
      this.#referenceRecords.set(String(labels), reference.referenceRecords);
    }
    return this.#referenceRecords.get(String(labels));
  }

  async compareRecords(description, saver, committedRecords) {
    const { program } = this;
    const { values } = await program.buildGraph(new Execution(), saver).getState(saver.lastConfig);
    // Numbering the surviving tries lets most cases share one reference.
    const numbered = new Map(
      values.labels.toSorted().map((label, index) => [label, `${label.split("#")[0]}#${index}`]),
    );
    // A subgraph also returns its input, which an update changes by ending a step, or the graph, early.
    const isComparable = (record) => !description.includes("by update") || !program.isInputLabel(record);
    const normalizeRecords = (list) =>
      program.style === "buffer" ? list.join("").split(" ") : list.filter(isComparable);
    const records = normalizeRecords(
      committedRecords.map((record) =>
        record.replace(/leaf\d+#[0-9a-f]{6}/g, (label) => numbered.get(label) ?? label),
      ),
    );
    const expected = normalizeRecords(await this.getReferenceRecords([...numbered.values()]));
    // A node's records race with the loop's, and an update can make a leaf run twice.
    const isOrdered =
      program.maxWidth === 1 && program.style !== "mixed" && numbered.size === program.leafNames.length;
    const [missing, extra] = [subtractRecords(expected, records), subtractRecords(records, expected)];
    if (missing.length > 0 || extra.length > 0) {
      this.differences.push(`${description}: missing [${missing}], extra [${extra}]`);
    } else if (isOrdered && String(records) !== String(expected)) {
      this.differences.push(`${description}: got [${records}], expected [${expected}]`);
    }
  }

  /** Returns the number of the loop's records. */
  async checkKills() {
    const failingNames = this.program.leafNames.filter(
      () => this.program.hasRetries && this.random.drawBoolean(0.2),
    );
    const execution = new Execution({
      failureCounts: Object.fromEntries(failingNames.map((name) => [name, 1])),
    });
    const saves = await this.runFirstAttempt(execution);
    for (let count = 1; count <= saves.length; count++) {
      const earlierSaves = saves.slice(0, count);
      await this.checkRetry(`kill after save ${count}`, earlierSaves);
      // A retry that finds no checkpoint passes new input, which is no resume.
      if (earlierSaves.some(isRootCheckpoint) && this.random.drawBoolean(0.2)) {
        await this.checkRetry(`overlap from save ${count}`, earlierSaves, saves.slice(count));
      }
    }
    return execution.loopRecordCount;
  }

  async checkErrors(recordCount) {
    for (const name of this.program.leafNames) {
      await this.checkRetry(
        `error in ${name}`,
        await this.runFirstAttempt(new Execution({ failureCounts: { [name]: Infinity } })),
      );
    }
    for (const kind of ["loop error", "abort"]) {
      for (let number = 1; number <= recordCount; number++) {
        await this.checkRetry(
          `${kind} at record ${number}`,
          await this.runFirstAttempt(new Execution({ loopFault: { kind, number } })),
        );
      }
    }
  }

  async checkResumesInOneAttempt() {
    // The loop cannot roll back its buffer.
    for (const name of this.program.style === "buffer" ? [] : this.program.leafNames) {
      const [saver, method] = [await this.createSaver(), this.random.choose(this.program.resumeMethods)];
      const records = await this.runAttempt(
        new Execution({ failureCounts: { [name]: Infinity } }),
        saver,
        1,
        method,
        true,
      );
      await this.compareRecords(`error in ${name}, resume by ${method} in the attempt`, saver, records);
    }
  }
}

function ignoreInjectedError(error) {
  if (!hasInjectedCause(error)) throw error;
}

function hasInjectedCause(error) {
  return (
    error instanceof ModelError ||
    (error?.errors ?? [error?.cause]).some((cause) => cause && hasInjectedCause(cause))
  );
}

function subtractRecords(records, others) {
  const remaining = [...others];
  return records.filter(
    (record) => !remaining.includes(record) || !remaining.splice(remaining.indexOf(record), 1),
  );
}

async function runExperiment(seed, createStorage) {
  const experiment = new Experiment(seed, createStorage);
  await experiment.checkErrors(await experiment.checkKills());
  await experiment.checkResumesInOneAttempt();
  const { differences, program } = experiment;
  expect(differences.length, [program, ...differences.slice(0, 3)].join("\n")).toBe(0);
}

test.for([...SEEDS, ...REGRESSION_SEEDS])(
  "the records of program %d equal those of a run without faults",
  { timeout: 600_000 },
  (seed) => runExperiment(seed, () => new MemorySaver()),
);

test("the records are exact with Postgres", { timeout: 600_000 }, async (context) => {
  const postgres = await startPostgres(requireProgram(context, "initdb"));
  const saver = PostgresSaver.fromConnString(postgres.getUrl("postgres"));
  // The pool's end does not wait for its connections, which the server's shutdown may then terminate.
  saver.pool.on("error", () => {});
  context.onTestFinished(() => saver.end().finally(() => postgres.stop()));
  await saver.setup();
  for (const seed of SEEDS.filter((_, index) => index % 15 === 4)) {
    await runExperiment(seed, () => saver.deleteThread("1").then(() => saver));
  }
});
