import { expect, test } from "vitest";
import { decodeHeader, encodeHeader, TASKS_PER_ACTIVITY } from "../src/temporal/header.js";

const listNumbers = (first, length, step) => Array.from({ length }, (_, index) => first + index * step);
const toTasks = (numbers) => numbers.map((number) => number * TASKS_PER_ACTIVITY);

// Temporal terminates a workflow whose task completion exceeds 4 MiB.
test("the headers of a fan-out beside non-consecutive pending activities fit in one task", () => {
  const pending = listNumbers(1, 1000, 2);
  const header = encodeHeader(2001, pending);
  expect(1000 * header.data.length).toBeLessThan(4 * 2 ** 20);
  expect(decodeHeader(header)).toEqual({
    task: 2001 * TASKS_PER_ACTIVITY,
    concurrentTasks: toTasks(pending),
  });
});

// The Java tests have the same header.
test("a packed header keeps all ranges", () => {
  const [early, abandoned, late] = [
    listNumbers(1, 128, 2),
    listNumbers(300, 17, 2),
    listNumbers(1000, 26, 1),
  ];
  const header = encodeHeader(1026, [...early, ...abandoned, ...late], abandoned);
  expect(new TextDecoder().decode(header.data)).toBe(`"5:1026:${"bb".repeat(128)}BCqBa:300-333"`);
  expect(decodeHeader(header)).toMatchObject({
    concurrentTasks: toTasks([...early, ...late]),
    abandonedRange: toTasks([300, 333]),
  });
});
