import { expect, inject, onTestFinished, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { runResolver } from "../src/resolver.js";
import { StreamAdmin } from "../src/stream-admin.js";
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

test("unanswered queries time out, delay no other stream for long, and do not outlast the signal", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  const attempts = Array.from({ length: 20 }, (_, index) => ({ stream: `silent/${index}` }));
  const admin = {
    async *listAttempts() {
      yield* attempts;
    },
    deliverOutcome: vi.fn(async () => {}),
    describeStream: async () => undefined,
  };
  const getOutcome = vi.fn(({ stream }) => (stream === "answered" ? "completed" : new Promise(() => {})));
  const errors = [];
  const controller = new AbortController();
  const onStop = vi.fn();
  runResolver(
    admin,
    { getOutcome },
    { signal: controller.signal, onError: (error) => errors.push(error) },
  ).then(onStop);
  attempts.push({ stream: "answered" });
  await vi.advanceTimersByTimeAsync(11_000);
  expect(admin.deliverOutcome).toHaveBeenCalledWith({ stream: "answered" }, "completed");
  expect(errors[0].message).toContain("silent/0");

  // One pending query is neither repeated nor awaited by the next scans.
  attempts.splice(1, 19);
  await vi.advanceTimersByTimeAsync(30_000);
  getOutcome.mockClear();
  await vi.advanceTimersByTimeAsync(9_000);
  const countQueries = (name) => getOutcome.mock.calls.filter(([{ stream }]) => stream === name).length;
  expect(countQueries("silent/0")).toBeLessThanOrEqual(1);
  expect(countQueries("answered")).toBeGreaterThanOrEqual(8);

  controller.abort();
  await vi.advanceTimersByTimeAsync(1);
  expect(onStop).toHaveBeenCalled();
});

test("an unavailable shard delays no other, and a slow shard is listed to its end", async () => {
  vi.useFakeTimers();
  onTestFinished(() => vi.useRealTimers());
  // The shards are, in hash order: unavailable, slow with two pages, and available.
  const slowPages = {
    slow: { attempts: [{ stream: "slow 1" }], nextCursor: "slow page 2" },
    "slow page 2": { attempts: [{ stream: "slow 2" }], nextCursor: null },
  };
  let unavailableRequestCount = 0;
  async function getJson(path) {
    const { shards, cursor = "unavailable" } = Object.fromEntries(new URLSearchParams(path.split("?")[1]));
    if (cursor === "available") {
      return { attempts: [{ stream: "available" }], nextCursor: null };
    }
    if (shards === "available") {
      return { attempts: [], skippedCursor: cursor, nextCursor: cursor === "slow" ? "available" : "slow" };
    }
    unavailableRequestCount += cursor === "unavailable";
    return new Promise((resolve) => cursor in slowPages && setTimeout(resolve, 3_000, slowPages[cursor]));
  }
  const queriedStreams = new Set();
  const getOutcome = ({ stream }) => (queriedStreams.add(stream), "running");
  const controller = new AbortController();
  const stopped = runResolver(new StreamAdmin({ getJson }), { getOutcome }, { signal: controller.signal });

  await vi.advanceTimersByTimeAsync(100);
  expect([...queriedStreams]).toEqual(["available"]);
  await vi.advanceTimersByTimeAsync(7_000);
  expect([...queriedStreams]).toEqual(["available", "slow 1", "slow 2"]);
  expect(unavailableRequestCount).toBe(1);
  controller.abort();
  await stopped;
});

test.for(["workflow", "child"])(
  "prepare does not wait for an unanswered query about %s",
  async (producer) => {
    const stream = `resolver/unanswered/${producer}`;
    await (await stageRecords(client, stream, [0, 1, 1], ["lost commit"], { producer })).prepare();
    const shortTimeoutClient = new EpochStreamClient({ urls: inject("nodeUrls"), writeTimeoutMs: 300 });
    const writer = await stageRecords(shortTimeoutClient, stream, [0, 2, 1], [], {
      getOutcome: () => new Promise(() => {}),
    });
    await expect(writer.prepare()).rejects.toMatchObject({ code: "IN_DOUBT" });
  },
);
