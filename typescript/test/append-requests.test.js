// Without WebSockets, appends share requests. A mock of `fetch` and fake timers stand in for nodes and browsers.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { expectFailure } from "./support/known-issues.js";

vi.mock("../src/web-socket.js", () => ({ SUPPORTS_SOCKETS: false }));

const WRITE_TIMEOUT_MS = 30_000;

beforeEach(() => {
  vi.useFakeTimers();
  let randomCount = 0;
  vi.spyOn(Math, "random").mockImplementation(() => (randomCount++ * 0.618) % 1);
});
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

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

/** Answers a single append or a batch. */
function createResponse(body, getStatus) {
  const { operations, stream } = JSON.parse(body);
  const results = operations?.map(({ stream }) => ({ status: getStatus(stream) }));
  return Response.json({ results }, { status: results ? 200 : getStatus(stream) });
}

/** Answers like a node that has no leader for the stream `unavailable`. It splits each line. */
async function respondDuringOutage({ body, headers, signal }) {
  const waitForOutage = () =>
    new Promise((resolve, reject) => {
      setTimeout(resolve, 5_000);
      signal.addEventListener("abort", () => reject(signal.reason));
    });
  const { operations } = JSON.parse(body);
  if (operations === undefined) {
    await (body.includes("unavailable") && waitForOutage());
    return createResponse(body, (stream) => (stream === "unavailable" ? 503 : 200));
  }
  expect(headers.get("Accept")).toContain("application/x-ndjson");
  async function* generateChunks() {
    for (const status of [200, 503]) {
      for (const [index, { stream }] of operations.entries()) {
        if ((stream === "unavailable") === (status === 503)) {
          yield* [`{"index":${index},`, `"status":${status}}\n`].map((text) => Buffer.from(text));
        }
      }
      await (status === 200 && waitForOutage());
    }
  }
  return new Response(ReadableStream.from(generateChunks()), {
    headers: { "Content-Type": "application/x-ndjson" },
  });
}

test("an unavailable shard delays no other append of its request", async () => {
  const respond = vi.fn(respondDuringOutage);
  const [unavailable, available] = await appendInBatch(["unavailable", "available"], respond);
  expect(JSON.parse(respond.mock.calls[0][0].body).operations).toHaveLength(2);
  expect(available.error).toBeUndefined();
  expect(available.durationMs).toBeLessThan(100);
  expect(unavailable.error.isRetryable).toBe(true);
  expect(unavailable.durationMs).toBeGreaterThanOrEqual(WRITE_TIMEOUT_MS);
  expect(unavailable.durationMs).toBeLessThan(WRITE_TIMEOUT_MS + 10_000);
});

test("an unavailable shard delays no other append behind a proxy that buffers responses", async () => {
  const streams = Array.from({ length: 40 }, (_, index) => (index % 4 === 0 ? "unavailable" : "available"));
  const results = await appendInBatch(streams, async (request) => {
    const response = await respondDuringOutage(request);
    return new Response(await response.text(), response);
  });
  const available = results.filter((_, index) => streams[index] === "available");
  expect(available.filter(({ error }) => error)).toEqual([]);
  await expectFailure(
    "An unavailable shard delays other appends behind a buffering proxy",
    /less than 3500/,
    () => expect(Math.max(...available.map(({ durationMs }) => durationMs))).toBeLessThan(3500),
  );
});

test("each append ends with its first status other than 503", async () => {
  const statusesByStream = { available: [200], recovered: [503, 503, 200], fenced: [503, 409] };
  const results = await appendInBatch(Object.keys(statusesByStream), ({ body }) =>
    createResponse(body, (stream) => statusesByStream[stream].shift()),
  );
  expect(results.map(({ error }) => error?.problem.status)).toEqual([undefined, undefined, 409]);
});

test("the refusal of a whole request fails only the append that caused it", async () => {
  const results = await appendInBatch(["invalid", "valid"], ({ body }) =>
    Response.json({}, { status: body.includes("invalid") ? 400 : 200 }),
  );
  expect(results.map(({ error }) => error?.problem.status)).toEqual([400, undefined]);
});

test("an append whose result is missing from the response is resent", async () => {
  const respond = vi
    .fn(({ body }) => createResponse(body, () => 409))
    .mockImplementationOnce(() => Response.json({ results: [{ status: 200 }] }));
  const results = await appendInBatch(["answered", "unanswered"], respond);
  expect(results.map(({ error }) => error?.problem.status)).toEqual([undefined, 409]);
});

test("a 403 after an unanswered request leaves the results unknown", async () => {
  const respond = vi
    .fn(() => Response.json({}, { status: 403 }))
    .mockRejectedValueOnce(new TypeError("fetch failed"));
  const results = await appendInBatch(["a", "b"], respond);
  expect(results.map(({ error }) => error.code)).toEqual(["UNAVAILABLE", "UNAVAILABLE"]);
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
