import { expect, test } from "vitest";
import { getTemporalSource, StreamState } from "../src/index.js";

const ACTIVITY_TASK = 2 * 2 ** 27;

test.for([
  ["workflow", ACTIVITY_TASK, { kind: "activity", activityNumber: 2 }],
  ["workflow", ACTIVITY_TASK + 9, { kind: "workflow" }],
  ["workflow#0.2", ACTIVITY_TASK, { kind: "activity", activityNumber: 2 }],
  ["child/0.first", 3, { kind: "workflow", childRunId: "first" }],
  ["child/0.first/second#1.2", ACTIVITY_TASK, { kind: "activity", childRunId: "second", activityNumber: 2 }],
  ["activity/run/hash", 1_700_000_000_000, { kind: "activity" }],
  ["", 0, undefined],
])("the source of producer %j and task %d", ([producer, task, expected]) => {
  expect(getTemporalSource({ producer, epoch: [0, task, 1] })).toEqual(expected);
});

test("StreamState groups committed and provisional records by attempt", () => {
  const [first, discarded, child] = ["workflow", "child/0.a", "child/0.b"].map((producer) => ({
    producer,
    epoch: [0, 1, 1],
  }));
  const state = new StreamState();
  for (const event of [
    { type: "records", ...first, offset: 0, records: ["a"] },
    { type: "records", ...first, offset: 1, records: ["b"] },
    { type: "records", ...discarded, offset: 2, records: ["x"] },
    { type: "superseded", discarded: [[2, 3]] },
    { type: "provisional", ...child, sequence: 0, records: ["c"] },
  ]) {
    state.applyEvent(event);
  }
  expect(state.getAttempts()).toEqual([
    { ...first, isCommitted: true, records: ["a", "b"] },
    { ...child, isCommitted: false, records: ["c"] },
  ]);
});
