import { expect, test } from "vitest";
import { findViolations } from "./oracle.js";

// `c` runs in parallel to `a` and its successor `b`.
const attempts = new Map([
  ["a", { recordCount: 2, predecessors: [] }],
  ["b", { recordCount: 1, predecessors: ["a"] }],
  ["c", { recordCount: 1, predecessors: [] }],
]);

test.for([
  ["a0 a1 b0 c0", "completed", []],
  ["c0 a0 a1 b0", "completed", []],
  ["a0 a1 b0 c0", "superseded", ["end"]],
  ["a0 a1 b0", "completed", ["missing"]],
  ["a0 b0 c0", "completed", ["missing"]],
  ["a0 a1 b0 c0 c0", "completed", ["extra"]],
  ["a0 a1 b0 c0 d0", "completed", ["extra"]],
  ["b0 a0 a1 c0", "completed", ["order"]],
  ["a0 c0 a1 b0", "completed", ["order"]],
  ["a1 a0 b0 c0", "completed", ["order", "order"]],
])("the records %s with the end reason %s have the violations %j", ([text, endReason, kinds]) => {
  const records = text.split(" ").map(([attemptId, index]) => ({ attemptId, index: Number(index) }));
  const violations = findViolations({ attempts, endReason: "completed" }, { records, endReason });
  expect(violations.map(({ kind }) => kind)).toEqual(kinds);
});
