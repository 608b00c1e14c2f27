// The values of docs/temporal-formats.md, on which all languages and the resolver must agree.
import { expect, test } from "vitest";
import { TASKS_PER_ACTIVITY } from "../src/source.js";
import { decodePosition, encodePosition } from "../src/temporal/position.js";
import {
  computeActivityScope,
  computeRunScope,
  createChildScope,
  encodeScope,
} from "../src/temporal/scope.js";
import { computeAddress } from "../src/temporal/stream-address.js";

const listNumbers = (first, length, step) => Array.from({ length }, (_, index) => first + index * step);
const toTasks = (numbers) => numbers.map((number) => number * TASKS_PER_ACTIVITY);
const decodeText = (text) => decodePosition({ data: Buffer.from(JSON.stringify(text)) });

test("the position header has the specified text, and version 2 is still read", () => {
  const position = { task: 7 * TASKS_PER_ACTIVITY, concurrentTasks: toTasks([2, 3, 6]) };
  const header = encodePosition(7, [2, 3, 6]);
  expect(Buffer.from(header.data).toString()).toBe('"3:7:2-4,6-7"');
  expect(decodePosition(header)).toEqual(position);
  const integers = [position.task, 2, 4, 6, 7].map((value) => value.toString(16).padStart(16, "0"));
  expect(decodePosition({ data: Buffer.from(`02${integers.join("")}`, "hex") })).toEqual(position);
  expect(() => decodeText("6:1:")).toThrow("expected version 2 to 5");
});

// Temporal terminates a workflow whose task completion exceeds 4 MiB.
test("the headers of a fan-out beside non-consecutive pending activities fit in one task", () => {
  const pending = listNumbers(1, 1000, 2);
  const header = encodePosition(2001, pending);
  expect(1000 * header.data.length).toBeLessThan(3 * 2 ** 20);
  expect(decodePosition(header)).toEqual({
    task: 2001 * TASKS_PER_ACTIVITY,
    concurrentTasks: toTasks(pending),
  });
});

test("a packed header keeps all ranges, and an abandoned range counts as concurrent", () => {
  const [early, late] = [listNumbers(1, 128, 2), listNumbers(1000, 26, 1)];
  const text = `5:1026:${"bb".repeat(128)}BCqBa:`;
  expect(Buffer.from(encodePosition(1026, [...early, ...late]).data).toString()).toBe(`"${text}"`);
  expect(decodeText(`${text}300-333`).concurrentTasks).toEqual(
    toTasks([...early, ...listNumbers(300, 33, 1), ...late]),
  );
  expect(decodeText("4:9000:5-6,8000-8001:2-8500").concurrentTasks).toEqual(
    toTasks([5, ...listNumbers(6500, 2000, 1)]),
  );
});

const PARENT = {
  runId: "p",
  workflowId: "root",
  generation: "g",
  producer: "workflow",
  run: 3,
  seeded: false,
  startedAtMs: 1,
};
const START = { workflowId: "own", runId: "r", originalRunId: "r", hasParent: false, startedAtMs: 2 };
const OWN = {
  runId: "r",
  workflowId: "own",
  generation: "r",
  producer: "workflow",
  run: 0,
  seeded: true,
  startedAtMs: 2,
};
const CHILD = createChildScope(PARENT);

test.for([
  ["a first run", {}, undefined, { ...OWN, seeded: false }],
  [
    "a first run on a server without original run ids",
    { originalRunId: "" },
    undefined,
    { ...OWN, seeded: false },
  ],
  ["a run with an activity's forwarded header", {}, PARENT, { ...OWN, run: 3, seeded: false }],
  ["a successor", { continuedFromRunId: "p" }, PARENT, { ...PARENT, runId: "r" }],
  ["a successor of a run without the plugin", { continuedFromRunId: "p" }, undefined, OWN],
  ["a retry or cron run", { continuedFromRunId: "failed" }, PARENT, { ...OWN, run: 3 }],
  [
    "a retry",
    { continuedFromRunId: "failed", firstRunId: "f", attempt: 2 },
    undefined,
    { ...OWN, firstRunId: "f", retried: true },
  ],
  ["a reset run", { continuedFromRunId: "p", originalRunId: "base" }, PARENT, { ...OWN, run: 3 }],
  ["a sharing child", { hasParent: true }, CHILD, { ...PARENT, runId: "r", run: 0, producer: "child/3.r" }],
  [
    "a sharing grandchild",
    { hasParent: true },
    createChildScope({ ...PARENT, producer: "child/3.a/b" }),
    { ...PARENT, runId: "r", run: 0, producer: "child/3.a/r" },
  ],
  ["a reset child", { hasParent: true, originalRunId: "base" }, CHILD, OWN],
  ["a separate child", { hasParent: true }, { runId: "p" }, { ...OWN, seeded: false }],
  ["a child of a run without the plugin", { hasParent: true }, undefined, OWN],
])("the scope of %s", ([, fields, header, expected]) => {
  expect(computeRunScope({ ...START, ...fields, header: header && encodeScope(header) }, false)).toEqual(
    expected,
  );
});

test("an activity uses its header's scope only in the run that wrote it", () => {
  expect(computeActivityScope({ workflowId: "own", runId: "p" }, encodeScope(PARENT))).toEqual(PARENT);
  expect(computeActivityScope(START, encodeScope(PARENT))).toEqual({ ...OWN, run: 3, startedAtMs: 0 });
  expect(computeActivityScope(START, undefined)).toEqual({ ...OWN, startedAtMs: 0 });
});

test("an address names the owner's generation and the writer's own run", () => {
  const namespace = { name: "a/b c", id: "id" };
  expect(computeAddress({ streamPrefix: "prod/" }, namespace, START, PARENT)).toEqual({
    stream: "prod/root\u001fg",
    seed: "if-plain",
    reference: "temporal3/id/a%2Fb%20c/shared/r/own",
  });
  const { stream, seed } = computeAddress({}, namespace, START, {
    ...PARENT,
    workflowId: `\t${"語".repeat(320)}`,
  });
  expect([stream.replace(/~[0-9a-f]{16}/, "~HASH"), seed]).toEqual([
    `_${"語".repeat(299)}~HASH\u001fg`,
    "required",
  ]);
});
