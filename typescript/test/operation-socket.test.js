// A scripted WebSocket and fake timers stand in for failing nodes and proxies.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { openWebSocket } from "../src/web-socket.js";

vi.mock("../src/web-socket.js", async (importOriginal) => ({
  ...(await importOriginal()),
  openWebSocket: vi.fn(),
  runAfterCallbacks: (task) => setTimeout(task, 0),
}));

const URLS = ["http://127.0.0.1:1", "http://127.0.0.1:2"];
const WRITE_TIMEOUT_MS = 30_000;
const ACCEPTED = { status: 200 };
const UNAVAILABLE = { status: 503, code: "UNAVAILABLE", detail: "scripted" };

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/**
 * Returns the list of sockets. `getResult` returns an append's result with an optional `delayMs`, or undefined for
 * silence. `greet` returns the answer to the token.
 */
function mockNodes(getResult, greet = () => ACCEPTED) {
  const sockets = [];
  openWebSocket.mockImplementation(async (url, listener) => {
    const socket = { url, messages: [], isClosed: false, close: () => listener.onClose("scripted") };
    sockets.push(socket);
    let operationCount = 0;
    const sendLine = ({ delayMs = 1, ...line }) =>
      setTimeout(() => listener.onMessage(`${JSON.stringify(line)}\n`), delayMs);
    const answerOperation = (operation) => {
      const index = operationCount++;
      const result = operation.op === "append" ? getResult(operation, socket) : { ...ACCEPTED, prepared: [] };
      for (let delayMs = 400; delayMs < result?.delayMs; delayMs += 400) {
        sendLine({ delayMs });
      }
      return result && sendLine({ index, ...result });
    };
    setTimeout(listener.onOpen, 1);
    return {
      send(text) {
        const lines = text.split("\n").map((line) => JSON.parse(line));
        if (lines[0].op === undefined) {
          return [greet(lines[0].token) ?? []].flat().forEach(sendLine);
        }
        socket.messages.push(lines);
        lines.forEach(answerOperation);
      },
      abort: () => (socket.isClosed = true),
    };
  });
  return sockets;
}

async function openWriters(streams, options = {}) {
  const client = new EpochStreamClient({ urls: URLS, writeTimeoutMs: WRITE_TIMEOUT_MS, ...options });
  const writers = streams.map((stream) => client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: 1 }));
  await vi.advanceTimersByTimeAsync(100);
  return Promise.all(writers);
}

/** Appends to `streams` at the same time, and returns each append's error and duration. */
async function appendTogether(streams, options, record = "text") {
  const writers = await openWriters(streams, options);
  const startMs = performance.now();
  const results = writers.map(async (writer) => {
    await writer.append(record);
    const error = await writer.flush().catch((error) => error);
    return { error, durationMs: performance.now() - startMs };
  });
  await vi.advanceTimersByTimeAsync(3 * WRITE_TIMEOUT_MS);
  return Promise.all(results);
}

function listAppends(sockets) {
  return sockets.flatMap(({ messages }) => messages.flat()).filter(({ op }) => op === "append");
}

test("an unavailable shard delays no other append of its message, and only its append is resent", async () => {
  const sockets = mockNodes(({ stream }) =>
    stream === "down" ? { ...UNAVAILABLE, delayMs: 5_000 } : ACCEPTED,
  );
  const [unavailable, available] = await appendTogether(["down", "up"]);
  expect(sockets[0].messages[1].map(({ stream }) => stream)).toEqual(["down", "up"]);
  expect(available.error).toBeUndefined();
  expect(available.durationMs).toBeLessThan(100);
  expect(listAppends(sockets).filter(({ stream }) => stream === "up")).toHaveLength(1);
  expect(unavailable.error.isRetryable).toBe(true);
  expect(unavailable.durationMs).toBeGreaterThanOrEqual(WRITE_TIMEOUT_MS);
  expect(unavailable.durationMs).toBeLessThan(WRITE_TIMEOUT_MS + 10_000);
  expect(sockets.every(({ isClosed }) => isClosed)).toBe(true);
});

test("each append ends with its first status other than 503, and only a second 503 changes the node", async () => {
  const statusesByStream = { elected: [503, 200], cut: [503, 503, 200], fenced: [503, 409] };
  const sockets = mockNodes(({ stream }) => ({ ...UNAVAILABLE, status: statusesByStream[stream].shift() }));
  expect((await appendTogether(["elected"]))[0].error).toBeUndefined();
  expect(sockets).toHaveLength(1);
  const results = await appendTogether(["cut", "fenced"]);
  expect(results.map(({ error }) => error?.problem.status)).toEqual([undefined, 409]);
  expect(sockets.slice(1).map(({ url }) => new URL(url).origin)).toEqual(URLS);
});

test("appends that a proxy routes to a silent node three times are acknowledged within 6.5 s", async () => {
  const sockets = mockNodes((_, socket) => (sockets.indexOf(socket) < 3 ? undefined : ACCEPTED));
  for (const { error, durationMs } of await appendTogether(["a", "b"], { urls: URLS[0] })) {
    expect(error).toBeUndefined();
    expect(durationMs).toBeLessThan(6_500);
  }
  expect(sockets).toHaveLength(4);
});

test("keep-alives let a slow upload finish on one socket, in messages within the limit", async () => {
  const sockets = mockNodes(() => ({ ...ACCEPTED, delayMs: 12_000 }));
  const streams = Array.from({ length: 21 }, (_, index) => `stream-${index}`);
  const results = await appendTogether(streams, {}, "答".repeat(8_000));
  expect(results.filter(({ error }) => error)).toEqual([]);
  expect([sockets.length, listAppends(sockets).length]).toEqual([1, 21]);
  expect(Math.max(...sockets[0].messages.slice(1).map((lines) => lines.length))).toBe(2);
});

test.each([
  ["refuses", (listener) => setTimeout(() => listener.onClose("scripted"), 1)],
  ["never answers", () => {}],
])("behind a proxy that %s the upgrade, only the first operation waits for it", async (_, handleUpgrade) => {
  openWebSocket.mockImplementation(async (url, listener) => (handleUpgrade(listener), { abort() {} }));
  const headers = { "Content-Type": "application/problem+json" };
  vi.spyOn(globalThis, "fetch").mockImplementation(async (url, { body }) =>
    body.includes("forbidden")
      ? new Response('{"code":"FORBIDDEN"}', { status: 403, headers })
      : Response.json({ prepared: [] }),
  );
  const client = new EpochStreamClient({ urls: URLS[0] });
  const openAttempt = (stream) => client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: 1 });
  const refusal = openAttempt("forbidden").catch(({ code }) => code);
  await vi.advanceTimersByTimeAsync(2_000);
  expect(await refusal).toBe("FORBIDDEN");
  for (let second = 0; second < 10; second++) {
    const onOpened = vi.fn();
    openAttempt("allowed").then(onOpened);
    await vi.advanceTimersByTimeAsync(10);
    expect(onOpened).toHaveBeenCalled();
    await vi.advanceTimersByTimeAsync(990);
  }

  const sockets = mockNodes(() => ACCEPTED);
  await vi.advanceTimersByTimeAsync(30_000);
  const writer = await openAttempt("allowed");
  await vi.advanceTimersByTimeAsync(10);
  await writer.append(1);
  await vi.advanceTimersByTimeAsync(10);
  expect(listAppends(sockets)).toHaveLength(1);
});

test("a 403 after a lost connection leaves the result unknown", async () => {
  const sockets = mockNodes((_, socket) =>
    socket === sockets[0] ? void setTimeout(socket.close, 1) : { status: 403, code: "FORBIDDEN" },
  );
  const results = await appendTogether(["a", "b"]);
  expect(results.map(({ error }) => error.code)).toEqual(["UNAVAILABLE", "UNAVAILABLE"]);
});

test("a socket that closes at its token's expiry reopens with a new token", async () => {
  const tokens = ["first", "second"];
  let validToken = "first";
  const sockets = mockNodes(
    (_, socket) => {
      validToken = "second";
      return socket === sockets[0] ? void setTimeout(socket.close, 1) : ACCEPTED;
    },
    (token) => (token === validToken ? ACCEPTED : { status: 401, code: "UNAUTHENTICATED" }),
  );
  const results = await appendTogether(["a", "b", "c"], { token: () => tokens.shift() });
  expect(results.filter(({ error }) => error)).toEqual([]);
});

test("appends wait for the advised interval and merge, except the first and those that a caller waits for", async () => {
  const sockets = mockNodes(
    () => ACCEPTED,
    () => [{ intervalMs: 500 }, ACCEPTED],
  );
  const [writer] = await openWriters(["a"]);
  for (const record of [0, 1, 2, 3]) {
    await writer.append(record);
    await vi.advanceTimersByTimeAsync(10);
  }
  expect(listAppends(sockets)).toHaveLength(1);
  await vi.advanceTimersByTimeAsync(500);
  await writer.append(4);
  await vi.advanceTimersByTimeAsync(10);
  void writer.flush();
  await vi.advanceTimersByTimeAsync(10);
  expect(listAppends(sockets).map(({ records }) => records)).toEqual([[0], [1, 2, 3], [4]]);
});
