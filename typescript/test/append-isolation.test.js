import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

const WRITE_TIMEOUT_MS = 30_000;

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Answers like a node that has no leader for the stream `unavailable`. */
function respondDuringOutage(request) {
  const { operations = [] } = JSON.parse(request.body);
  const listLines = (status) =>
    operations
      .map(({ stream }, index) => ({ index, status: stream === "unavailable" ? 503 : 200 }))
      .filter((result) => result.status === status)
      .map((result) => `${JSON.stringify(result)}\n`);
  const [promptLines, lateLines] = [200, 503].map(listLines);
  if (promptLines.length === 0 || lateLines.length === 0) {
    return respondAtOnce(request);
  }
  expect(request.headers.get("Accept")).toContain("application/x-ndjson");
  const body = new ReadableStream({
    start(controller) {
      // A proxy may split a line anywhere.
      const enqueueLines = (lines) =>
        [...lines.join("")].forEach((text) => controller.enqueue(Buffer.from(text)));
      enqueueLines(promptLines);
      const timer = setTimeout(() => {
        enqueueLines(lateLines);
        controller.close();
      }, 5_000);
      request.signal.addEventListener("abort", () => {
        clearTimeout(timer);
        controller.error(request.signal.reason);
      });
    },
  });
  return new Response(body, { headers: { "Content-Type": "application/x-ndjson" } });
}

/** Answers like that node behind a proxy that buffers the response. */
async function respondAtOnce({ body, signal }) {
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
    url.endsWith("/open") || url.endsWith("/healthz") || request.body.includes("first")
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

test("an unavailable shard delays no other append of its batch, and only its append is resent", async () => {
  const respond = vi.fn(respondDuringOutage);
  const [unavailable, available] = await appendInBatch(["unavailable", "available"], respond);
  expect(available.error).toBeUndefined();
  expect(available.durationMs).toBeLessThan(100);
  expect(respond.mock.calls.filter(([{ body }]) => body.includes('"available"'))).toHaveLength(1);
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

test("a batch that a proxy routes to a silent node three times is acknowledged within 6.5 s", async () => {
  let sendCount = 0;
  const respond = ({ body, signal }) => {
    if (body.includes('"delayed"') && sendCount++ < 3) {
      return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
    }
    return Response.json({ results: JSON.parse(body).operations?.map(() => ({ status: 200 })) });
  };
  const [{ error, durationMs }] = await appendInBatch(["delayed", "other"], respond);
  expect(error).toBeUndefined();
  expect(durationMs).toBeLessThan(6_500);
});

test("a 403 after an unanswered batch leaves the result unknown", async () => {
  const respond = vi.fn(() => Response.json({}, { status: 403 })).mockImplementationOnce(respondAtOnce);
  const results = await appendInBatch(["unavailable", "available"], respond);
  expect(results.map(({ error }) => error.code)).toEqual(["UNAVAILABLE", "UNAVAILABLE"]);
});

test("a 403 after a 503 in a batch's response leaves the result unknown", async () => {
  const respond = vi
    .fn(() => Response.json({}, { status: 403 }))
    .mockImplementationOnce(() => Response.json({ results: [{ status: 503 }, { status: 200 }] }));
  const [unavailable, available] = await appendInBatch(["unavailable", "available"], respond);
  expect(available.error).toBeUndefined();
  expect(unavailable.error.code).toBe("UNAVAILABLE");
});

/** Queues the requests that exceed a browser's 6 HTTP/1.1 connections. `getReply` runs when a request leaves the queue. */
function createBrowserResponder(getReply) {
  const connections = Array.from({ length: 6 }, () => Promise.resolve());
  return async ({ body, signal }) => {
    const aborted = new Promise((resolve) => signal.addEventListener("abort", resolve));
    const finished = connections.shift().then(() => {
      const { delayMs, status } = getReply();
      return Promise.race([aborted, new Promise((resolve) => setTimeout(resolve, delayMs, status))]);
    });
    connections.push(finished);
    const status = await Promise.race([aborted, finished]);
    signal.throwIfAborted();
    const results = JSON.parse(body).operations?.map(() => ({ status }));
    return Response.json({ results }, { status: results ? 200 : status });
  };
}

async function countFailedAppends(length, respond) {
  const streams = Array.from({ length }, (_, index) => `stream-${index}`);
  return (await appendInBatch(streams, respond)).filter(({ error }) => error).length;
}

test("appends over 6 connections with a latency of 2 s are acknowledged", async () => {
  const respond = createBrowserResponder(() => ({ delayMs: 2_000, status: 200 }));
  expect(await countFailedAppends(150, respond)).toBe(0);
});

test("appends over 6 connections are acknowledged after a shard's outage of 12 s", async () => {
  const recoveryMs = performance.now() + 12_000;
  const respond = createBrowserResponder(() => {
    const remainingMs = Math.max(0, recoveryMs - performance.now());
    return { delayMs: 300 + Math.min(remainingMs, 5_000), status: remainingMs > 5_000 ? 503 : 200 };
  });
  expect(await countFailedAppends(600, respond)).toBe(0);
});

test("appends that got 503 are resent together, and each ends with its first other status", async () => {
  // The last status of a stream repeats.
  const statusesByStream = {
    available: [200],
    recovered: [503, 503, 200, 409],
    fenced: [503, 409],
    unavailable: [503],
  };
  const getResult = ({ stream }) => {
    const statuses = statusesByStream[stream];
    return { status: statuses.length > 1 ? statuses.shift() : statuses[0] };
  };
  const batches = new Set();
  const results = await appendInBatch(Object.keys(statusesByStream), ({ body }) => {
    const request = JSON.parse(body);
    if (request.operations === undefined) {
      return Response.json({}, getResult(request));
    }
    batches.add(request.operations.map(({ stream }) => stream).join());
    return Response.json({ results: request.operations.map(getResult) });
  });

  expect([...batches]).toEqual([
    "available,recovered,fenced,unavailable",
    "recovered,fenced,unavailable",
    "recovered,unavailable",
    "unavailable",
  ]);
  expect(results.map(({ error }) => error?.problem.status)).toEqual([undefined, undefined, 409, 503]);
  expect(results.map(({ durationMs }) => durationMs < WRITE_TIMEOUT_MS)).toEqual([true, true, true, false]);
  expect(results[3].durationMs).toBeLessThan(WRITE_TIMEOUT_MS + 10_000);
});
