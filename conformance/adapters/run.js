// The adapter conformance suite. README.md describes it.
import { mkdtempSync, readdirSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join, resolve } from "node:path";
import { parseArgs } from "node:util";
import { ProgramRun } from "./program-run.js";
import { generateProgram } from "./program.js";
import { System } from "./system.js";
import { hasProductionServer } from "./temporal-server.js";
import { Upgrade } from "./upgrade.js";
import { WORKERS_DIRECTORY } from "./worker-process.js";

const MAX_PRINTED_VIOLATIONS = 5;

function parseOptions() {
  const availableLanguages = readdirSync(WORKERS_DIRECTORY);
  const defaults = {
    languages: availableLanguages.join(),
    programs: "100",
    "first-seed": "1",
    concurrency: "12",
    server: hasProductionServer() || process.env.CI ? "production" : "development",
    product: join(import.meta.dirname, "../.."),
    "upgrade-from": "",
  };
  const definitions = Object.entries(defaults).map(([name, value]) => [
    name,
    { type: "string", default: value },
  ]);
  const { values } = parseArgs({ options: Object.fromEntries(definitions) });
  const checkChoice = (name, value, choices) => {
    if (!choices.includes(value)) {
      throw new TypeError(`--${name} has ${JSON.stringify(value)}, expected one of ${choices.join(", ")}`);
    }
    return value;
  };
  const parseCount = (name) => {
    if (!/^[1-9]\d*$/.test(values[name])) {
      throw new TypeError(`--${name} is ${JSON.stringify(values[name])}, expected a positive integer`);
    }
    return Number(values[name]);
  };
  if (values.server === "production" && !hasProductionServer()) {
    throw new TypeError(
      "--server production needs Temporal's server; run conformance/adapters/install-temporal-server",
    );
  }
  return {
    languages: values.languages.split(",").map((name) => checkChoice("languages", name, availableLanguages)),
    programCount: parseCount("programs"),
    firstSeed: parseCount("first-seed"),
    concurrency: parseCount("concurrency"),
    server: checkChoice("server", values.server, ["development", "production"]),
    productDirectory: resolve(values.product),
    releaseDirectory: values["upgrade-from"] ? resolve(values["upgrade-from"]) : undefined,
  };
}

/** Returns the number of programs with each kind of violation, and the totals of the runs' counts. */
async function runPrograms(system, { firstSeed, programCount, concurrency, releaseDirectory }, directory) {
  const upgrade = releaseDirectory && new Upgrade(system, programCount);
  const totals = { exact: 0 };
  const addCount = (name, count = 1) => (totals[name] = (totals[name] ?? 0) + count);
  let nextSeed = firstSeed;
  async function runRemainingPrograms() {
    while (nextSeed < firstSeed + programCount) {
      const seed = nextSeed++;
      const program = generateProgram(seed, system.languages, !!upgrade);
      program.faults.forEach((fault, stepId) => system.pendingFaults.set(stepId, fault));
      const run = new ProgramRun(system, `seed-${seed}.`, upgrade);
      await run.runProgram(program);
      Object.entries(run.counts).forEach(([name, count]) => addCount(name, count));
      const kinds = run.violations.map(({ kind, subject }) => (subject ? `${subject}: ${kind}` : kind));
      new Set(kinds.length === 0 ? ["exact"] : kinds).forEach((kind) => addCount(kind));
      if (kinds.length > 0) {
        console.error(`seed ${seed} failed:`, run.violations.slice(0, MAX_PRINTED_VIOLATIONS));
        const report = { violations: run.violations, ...run.collectEvidence(), ...program };
        report.faults = [...program.faults].filter(([, fault]) => fault !== "none");
        writeFileSync(join(directory, `seed-${seed}.json`), JSON.stringify(report, undefined, 1));
      }
    }
  }
  await Promise.all(Array.from({ length: upgrade ? programCount : concurrency }, runRemainingPrograms));
  return totals;
}

const options = parseOptions();
if (!hasProductionServer()) {
  console.error("SKIPPED: the production Temporal server; run conformance/adapters/install-temporal-server");
}
const directory = mkdtempSync(join(tmpdir(), "epochstream-adapters-"));
const system = new System(options, directory);
async function stopAndExit(exitCode) {
  await system.stopSystem();
  if (exitCode === 0) {
    rmSync(directory, { recursive: true });
  } else {
    console.error(`The logs, and the histories of failed programs, are in ${directory}`);
  }
  process.exit(exitCode);
}
["SIGINT", "SIGTERM"].forEach((signal) => process.once(signal, () => stopAndExit(1)));

try {
  await system.startSystem();
  const totals = await runPrograms(system, options, directory);
  const crashes = system.listCrashes();
  console.log({ ...options, ...totals, faults: system.faultCounts, crashes });
  console.log(`${totals.exact} of ${options.programCount} programs were exact`);
  await stopAndExit(totals.exact === options.programCount && crashes.length === 0 ? 0 : 1);
} catch (error) {
  console.error(error);
  await stopAndExit(1);
}
