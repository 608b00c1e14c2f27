import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

const WRITE_TIMEOUT_MS = 30_000;

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Answers like a node that has no leader for the stream `unavailable`. */
async function respondDuringOutage({ body, signal }) {
  if (body.includes("unavailable")) {
    await new Promise((resolve, reject) => {
      setTimeout(resolve, 5_000);
      signal.addEventListener("abort", () => reject(signal.reason));
    });
  }
  const getResult = ({ stream }) => ({ status: stream === "unavailable" ? 503 : 200 });
  const request = JSON.parse(body);
  return Response.json({ results: request.operations?.map(getResult) }, getResult(request));
}

/** Appends to `streams` in one batch, and returns each append's error and duration. */
async function appendInBatch(streams, respond) {
  vi.spyOn(globalThis, "fetch").mockImplementation(async (url, request) =>
    url.endsWith("/open") || request.body.includes("first")
      ? Response.json({ prepared: [] })
      : respond(request),
  );
  const client = new EpochStreamClient({ urls: "http://127.0.0.1:1", writeTimeoutMs: WRITE_TIMEOUT_MS });
  // An idle client sends its first append alone.
  const writers = await Promise.all(
    ["first", ...streams].map((stream) => client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: 1 })),
  );
  const startMs = performance.now();
  const results = writers.map(async (writer) => {
    await writer.append("text");
    const error = await writer.flush().catch((error) => error);
    return { error, durationMs: performance.now() - startMs };
  });
  await vi.advanceTimersByTimeAsync(3 * WRITE_TIMEOUT_MS);
  return Promise.all(results.slice(1));
}

test("an unavailable shard delays the other appends of its batch by one request", async () => {
  const [unavailable, available] = await appendInBatch(["unavailable", "available"], respondDuringOutage);
  expect(available.error).toBeUndefined();
  expect(available.durationMs).toBeLessThan(1_600);
  expect(unavailable.error.isRetryable).toBe(true);
  expect(unavailable.durationMs).toBeGreaterThanOrEqual(WRITE_TIMEOUT_MS);
  expect(unavailable.durationMs).toBeLessThan(WRITE_TIMEOUT_MS + 10_000);
});

test("a batch is resent whole after immediate failures, which count towards writeTimeoutMs", async () => {
  const recoveryMs = performance.now() + 20_000;
  const refusedBodies = new Set();
  const [unavailable, available] = await appendInBatch(["unavailable", "available"], (request) => {
    if (performance.now() >= recoveryMs) {
      return respondDuringOutage(request);
    }
    refusedBodies.add(request.body);
    throw new TypeError("fetch failed");
  });
  expect(refusedBodies.size).toBe(1);
  expect(available.error).toBeUndefined();
  expect(unavailable.durationMs).toBeLessThan(WRITE_TIMEOUT_MS + 10_000);
});

test("a 403 after an unanswered batch leaves the result unknown", async () => {
  const respond = vi.fn(() => Response.json({}, { status: 403 })).mockImplementationOnce(respondDuringOutage);
  const results = await appendInBatch(["unavailable", "available"], respond);
  expect(results.map(({ error }) => error.code)).toEqual(["UNAVAILABLE", "UNAVAILABLE"]);
});
