import { expect, inject, onTestFinished, test } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { commitRecords, stageRecords, startReader } from "./support/streams.js";

const client = new EpochStreamClient({ urls: inject("nodeUrls") });

function startResolver(prefix, source, onError) {
  const controller = new AbortController();
  const timing = { idleThresholdMs: 0, pollIntervalMs: 20, sweepIdleThresholdMs: 20 };
  const stopped = client.runResolver(source, { ...timing, prefix, onError, signal: controller.signal });
  onTestFinished(() => {
    controller.abort();
    return stopped;
  });
}

test("the resolver commits the writer that the engine recorded, after the engine's failure", async () => {
  const stream = "resolver/lost + commit";
  const completed = await stageRecords(client, stream, [0, 1, 1], ["completed"], { reference: "run 7" });
  await completed.prepare();
  await (await stageRecords(client, stream, [0, 1, 2], ["zombie"], { reference: "run 7" })).prepare();
  const errors = [];
  const getOutcome = ({ writer, reference }) => {
    if (errors.length === 0) {
      throw new Error("engine unavailable");
    }
    return reference !== "run 7" ? "unknown" : writer === completed.id.writer ? "completed" : "failed";
  };
  const getEndReason = (name, reference) => (reference === "run 7" ? "canceled" : undefined);
  startResolver(stream, { getOutcome, getEndReason }, (error) => errors.push(error.message));

  const reader = startReader(client, stream);
  expect(await reader.finished).toEqual(["completed"]);
  expect(reader.events.at(-1).reason).toBe("canceled");
  expect(new Set(errors)).toEqual(new Set(["engine unavailable"]));
});

test.for(["running", "unknown"])("the outcome %s decides nothing", async (outcome) => {
  const stream = `resolver/${outcome}`;
  const writer = await stageRecords(client, stream, [0, 1, 1], ["record"]);
  await writer.prepare();
  let queryCount = 0;
  startResolver(stream, {
    getOutcome(attempt) {
      queryCount += attempt.stream === stream;
      return outcome;
    },
  });
  await expect.poll(() => queryCount).toBeGreaterThan(1);
  expect(await client.admin.describeStream(stream)).toMatchObject({
    undecidedAttemptCount: 1,
    nextOffset: 0,
  });
});

test("the sweep closes an idle stream whose workflow has ended", async () => {
  const stream = "resolver/../idle";
  await commitRecords(client, stream, [0, 1, 1], ["record"]);
  startResolver(stream, { getOutcome: () => "unknown", getEndReason: () => "failed" });
  expect(await startReader(client, stream).finished).toEqual(["record"]);
});

test("closeStream does not close another incarnation", async () => {
  const stream = "resolver/incarnation";
  expect(await client.admin.describeStream(stream)).toBeUndefined();
  await commitRecords(client, stream, [0, 1, 1], ["record"]);
  const { incarnation } = await client.admin.describeStream(stream);
  await client.admin.closeStream({ stream, incarnation: incarnation + 1 }, "completed");
  expect(await client.admin.describeStream(stream)).toMatchObject({ closed: false });
});
