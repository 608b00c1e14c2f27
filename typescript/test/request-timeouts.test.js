// A mock of `fetch` and fake timers stand in for a slow link and for an expired token.
import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { NodePool } from "../src/node-pool.js";

vi.mock("../src/web-socket.js", () => ({ SUPPORTS_SOCKETS: false }));

const urls = "http://127.0.0.1:1";

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

function mockFetch(respond) {
  return vi.spyOn(globalThis, "fetch").mockImplementation((url, request) => respond(request, url));
}

function waitUnlessAborted(delayMs, signal) {
  return new Promise((resolve, reject) => {
    setTimeout(resolve, delayMs);
    signal.addEventListener("abort", () => reject(signal.reason));
  });
}

async function settleInVirtualTime(promise) {
  const result = promise.catch((error) => error);
  await vi.advanceTimersByTimeAsync(120_000);
  return result;
}

/** Returns a page whose body has one character per `intervalMs`. */
function createSlowPage(text, intervalMs, signal) {
  const bytes = [...new TextEncoder().encode(text)];
  const body = new ReadableStream({
    async pull(controller) {
      await waitUnlessAborted(intervalMs, signal);
      return bytes.length > 0 ? controller.enqueue(Uint8Array.of(bytes.shift())) : controller.close();
    },
  });
  return new Response(body, { headers: { "Content-Type": "application/json" } });
}

test.each([3_000_000, 1_000_000])("an upload of %d bytes may take 20 s", async (sizeBytes) => {
  mockFetch(({ signal }, url) =>
    waitUnlessAborted(url.endsWith("/healthz") ? 100 : 20_000, signal).then(() => Response.json("stored")),
  );
  const reply = new NodePool({ urls }).postJson("/v1/attempts/append", "x".repeat(sizeBytes));
  expect(await settleInVirtualTime(reply)).toBe("stored");
});

test("one failed probe does not end an upload", async () => {
  let probeCount = 0;
  mockFetch(async ({ signal }, url) => {
    if (!url.endsWith("/healthz")) {
      await waitUnlessAborted(20_000, signal);
    } else if (probeCount++ % 5 === 0) {
      throw new TypeError("fetch failed");
    }
    return Response.json("stored");
  });
  const reply = new NodePool({ urls }).postJson("/v1/attempts/append", "x".repeat(1_000_000));
  expect(await settleInVirtualTime(reply)).toBe("stored");
});

test("a large upload leaves a paused node within 10 s", async () => {
  mockFetch(({ signal }, url) =>
    waitUnlessAborted(url.startsWith(urls) ? 600_000 : 0, signal).then(() => Response.json("stored")),
  );
  const onReply = vi.fn();
  new NodePool({ urls: [urls, "http://127.0.0.1:2"] })
    .postJson("/append", "x".repeat(4_000_000))
    .then(onReply);
  await vi.advanceTimersByTimeAsync(10_200);
  expect(onReply).toHaveBeenCalledWith("stored");
});

test("merged appends are split if the node's request limit is lower", async () => {
  const stored = [];
  mockFetch(async ({ body }) => {
    if (body.length > 16_384) {
      return new Response("", { status: 413 });
    }
    const { sequence, records } = JSON.parse(body);
    records?.forEach((record, index) => (stored[sequence + index] = record));
    return Response.json({ prepared: [] });
  });
  const writer = await new EpochStreamClient({ urls }).openAttempt({
    stream: "s",
    epoch: [0, 1, 1],
    startedAtMs: 1,
  });
  const records = Array.from({ length: 2000 }, (_, index) => `${index}`.padEnd(200));
  records.forEach((record) => writer.append(record));
  expect(await settleInVirtualTime(writer.flush())).toBeUndefined();
  expect(stored).toEqual(records);

  await writer.append("x".repeat(20_000));
  expect(await settleInVirtualTime(writer.flush())).toMatchObject({ problem: { status: 413 } });
});

test("a page that keeps arriving has no time limit, and a stalled one is resent", async () => {
  const record = "答".repeat(10);
  const intervalsMs = [60_000, 1_000];
  const fetch = mockFetch(async ({ signal }) =>
    createSlowPage(`["${record}"]`, intervalsMs.shift() ?? 1_000, signal),
  );
  const page = await settleInVirtualTime(new EpochStreamClient({ urls }).readRecords("slow"));
  expect(page).toMatchObject({ records: [record] });
  expect(fetch).toHaveBeenCalledTimes(2);
});

test("a 401 for a token that another request has cached calls the token function again", async () => {
  const tokens = ["first", "second", "third"];
  let validToken = "second";
  mockFetch(async ({ headers }) =>
    headers.get("Authorization") === `Bearer ${validToken}`
      ? Response.json("ok")
      : new Response("", { status: 401 }),
  );
  const pool = new NodePool({ urls, token: () => tokens.shift() });
  const pausedReply = pool.getJson("/paused");
  await vi.advanceTimersByTimeAsync(0);
  // The first request is in its backoff while the second token is fetched, used and expires.
  expect(await pool.getJson("/other")).toBe("ok");
  validToken = "third";
  expect(await settleInVirtualTime(pausedReply)).toBe("ok");
});

test("the queries of one prepare share writeTimeoutMs", async () => {
  const prepared = ["a", "b", "c", "d"].map((producer) => ({
    stream: "s",
    producer,
    epoch: [0, 1, 1],
    writer: "w",
  }));
  mockFetch(async () => Response.json({ prepared }));
  const getOutcome = () => new Promise((resolve) => setTimeout(resolve, 20_000, "running"));
  const writer = await new EpochStreamClient({ urls }).openAttempt({
    stream: "s",
    epoch: [0, 1, 1],
    startedAtMs: 1,
    getOutcome,
  });
  const onFailure = vi.fn();
  writer.prepare().catch(onFailure);
  await vi.advanceTimersByTimeAsync(30_100);
  expect(onFailure).toHaveBeenCalledWith(expect.objectContaining({ code: "IN_DOUBT" }));
});
