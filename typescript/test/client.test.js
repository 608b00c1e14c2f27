import { setTimeout } from "node:timers/promises";
import { describe, expect, inject, test, vi } from "vitest";
import { WebSocket } from "ws";
import { EpochStreamClient } from "../src/index.js";
import { openPage } from "./support/browser.js";
import { bundleScript } from "./support/bundle.js";
import { splitBytes, startProxy } from "./support/proxy.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords, startReader } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });

describe("the writer", () => {
  test("keeps the order of an attempt that exceeds the request limit", async () => {
    const records = Array.from({ length: 1800 }, (_, index) => `${index}${"x".repeat(10_000)}`);
    const result = await commitRecords(client, "writer/large", [0, 1, 1], records, { close: true });
    expect(result).toEqual({ offset: 0, recordCount: records.length });
    expect(await startReader(client, "writer/large").finished).toEqual(records);
  });

  test("sends the start of an earlier task of the run as the default chain start", async () => {
    const startMs = Date.now();
    const messages = vi.spyOn(WebSocket.prototype, "send");
    const epochs = [
      [0, 1, 1],
      [0, 1, 2],
      [0, 2, 1],
      [0, 3, 1],
      [1, 4, 1],
    ];
    await stageRecords(client, "writer/connected", [0, 1, 1], []);
    for (const [index, epoch] of epochs.entries()) {
      await client.openAttempt({ stream: "writer/chain", epoch, startedAtMs: startMs + index });
    }
    const opens = messages.mock.calls
      .flatMap(([message]) => message.split("\n"))
      .filter((line) => line.includes("writer/chain"))
      .map((line) => JSON.parse(line));
    messages.mockRestore();
    const chainStarts = new Map(opens.map((open) => [String(open.epoch), open.chainStartedAtMs]));
    expect([...chainStarts.values()]).toEqual([undefined, undefined, startMs + 1, startMs + 1, undefined]);
  });

  test("rejects every write after a retry has fenced it", async () => {
    const zombie = await stageRecords(client, "writer/fenced", [0, 1, 1], ["old"]);
    await stageRecords(client, "writer/fenced", [0, 1, 2], ["new"]);
    await zombie.append("late");
    await expect(zombie.flush()).rejects.toMatchObject({ code: "FENCED" });
    await expect(zombie.append("later")).rejects.toMatchObject({ code: "FENCED" });
    await expect(zombie.prepare()).rejects.toMatchObject({ code: "FENCED" });
  });

  test.each([
    ["is fenced", "FENCED", "late"],
    [
      "has a record that the node cannot parse",
      "LIMIT_EXCEEDED",
      JSON.parse("[".repeat(1100) + "]".repeat(1100)),
    ],
  ])("shares a message among attempts, also if one %s", async (_, code, record) => {
    const streams = Array.from({ length: 20 }, (_, index) => `writer/shared/${code}/${index}`);
    const writers = await Promise.all(streams.map((stream) => stageRecords(client, stream, [0, 1, 1], [])));
    const [failing] = writers.splice(10, 1);
    await stageRecords(client, streams.splice(10, 1)[0], [0, 1, 2], []);
    const messages = vi.spyOn(WebSocket.prototype, "send");
    await Promise.all([...writers.map((writer, index) => writer.append(index)), failing.append(record)]);
    await expect(failing.flush()).rejects.toMatchObject({ code });
    expect(messages.mock.calls[0][0].split("\n")).toHaveLength(20);
    messages.mockRestore();
    for (const [index, writer] of writers.entries()) {
      await writer.prepare({ close: true });
      await writer.commit();
      expect(await startReader(client, streams[index]).finished).toEqual([index]);
    }
  });

  test("uses the WebSocket of a browser", async (context) => {
    const page = await openPage(context, urls[0]);
    const content = await bundleScript('export * from "epochstream";', {
      format: "iife",
      globalName: "library",
    });
    await page.evaluate(`${content}; globalThis.library = library;`);
    const requestUrls = [];
    page.on("request", (request) => requestUrls.push(request.url()));
    await page.evaluate(async () => {
      const pageClient = new globalThis.library.EpochStreamClient({ urls: "/" });
      const writer = await pageClient.openAttempt({
        stream: "writer/page",
        epoch: [0, 1, 1],
        startedAtMs: Date.now(),
      });
      await writer.append("答");
      await writer.prepare();
      await writer.commit();
    });
    expect((await client.readRecords("writer/page")).records).toEqual(["答"]);
    expect(requestUrls.filter((url) => url.includes("/v1/attempts/"))).toEqual([]);
  });

  test("stores each record once when the first reply to every request is lost", async () => {
    let replyCount = 0;
    const proxy = await startProxy(urls[0], async function* (chunks) {
      for await (const chunk of chunks) {
        if (chunk.includes('"index":') && replyCount++ % 2 === 0) {
          return;
        }
        yield chunk;
      }
    });
    const lossyClient = new EpochStreamClient({ urls: proxy.url });
    await commitRecords(lossyClient, "writer/lossy", [0, 1, 1], ["a", "b"], { close: true });
    expect(replyCount).toBeGreaterThanOrEqual(8);
    expect(await startReader(client, "writer/lossy").finished).toEqual(["a", "b"]);
  });

  test.each([
    ["completed", ["first", "second"]],
    ["failed", ["second"]],
  ])("delivers the lost outcome of a %s predecessor before it prepares", async (outcome, expected) => {
    const stream = `writer/${outcome}`;
    await (await stageRecords(client, stream, [0, 1, 1], ["first"], { reference: "run-7" })).prepare();
    const getOutcome = (attempt) =>
      attempt.reference === "run-7" && attempt.stream === stream ? outcome : "unknown";
    await commitRecords(client, stream, [0, 2, 1], ["second"], { getOutcome, close: true });
    expect(await startReader(client, stream).finished).toEqual(expected);
  });

  test("delivers a child's lost commit before its parent's next task prepares", async () => {
    const stream = "writer/child";
    await (await stageRecords(client, stream, [0, 1, 1], ["answer"], { producer: "child" })).prepare();
    const getOutcome = () => "completed";
    const result = await commitRecords(client, stream, [0, 2, 1], ["reaction"], { getOutcome, close: true });
    expect(result.offset).toBe(1);
    expect(await startReader(client, stream).finished).toEqual(["answer", "reaction"]);
  });

  test("delivers more lost commits than one reply lists", async () => {
    const stream = "writer/children";
    const [batchCount, batchSize] = [25, 41];
    const writers = [];
    for (let batch = 0; batch < batchCount; batch++) {
      const stageChild = (_, index) =>
        stageRecords(client, stream, [0, 1, 1], [0], { producer: `child/${batch}/${index}` });
      writers.push(await Promise.all(Array.from({ length: batchSize }, stageChild)));
    }
    for (const batch of writers) {
      await Promise.all(batch.map((writer) => writer.prepare()));
    }
    // The first and the last batch have completed, and the first reply omits one child of the last.
    const getOutcome = ({ producer }) => (/^child\/(0|24)\//.test(producer) ? "completed" : "running");
    const result = await commitRecords(client, stream, [0, 2, 1], ["reaction"], { getOutcome });
    expect(result.offset).toBe(2 * batchSize);
  }, 120_000);

  test("fails with IN_DOUBT while a predecessor's outcome is unknown", async () => {
    const predecessor = await stageRecords(client, "writer/unknown", [0, 1, 1], ["first"]);
    await predecessor.prepare();
    const shortTimeoutClient = new EpochStreamClient({ urls, writeTimeoutMs: 200 });
    const writer = await stageRecords(shortTimeoutClient, "writer/unknown", [0, 2, 1], [], {
      getOutcome: () => "unknown",
    });
    await expect(writer.prepare()).rejects.toMatchObject({ code: "IN_DOUBT" });
    expect(await predecessor.commit()).toEqual({ offset: 0, recordCount: 1 });
  });

  test("rejects invalid input without storing it", async () => {
    expect(() => new EpochStreamClient({ urls: [] })).toThrow("at least one URL");
    await expect(stageRecords(client, "writer/invalid", [0, -1, 1], [])).rejects.toThrow("INVALID_REQUEST");
    const writer = await stageRecords(client, "writer/invalid", [0, 1, 1], [null]);
    await expect(writer.append(undefined)).rejects.toThrow("must be a JSON value");
    await writer.prepare();
    await expect(writer.append("late")).rejects.toThrow("after prepare");
    expect(await writer.commit()).toEqual({ offset: 0, recordCount: 1 });
  });
});

describe("the reader", () => {
  test("drops withdrawn and aborted records, and keeps committed ones", async () => {
    const stream = "reader/withdrawal";
    const { state, finished } = startReader(client, stream, { view: "provisional" });
    await stageRecords(client, stream, [0, 1, 1], ["retried"]);
    await expect.poll(() => state.getRecords()).toEqual(["retried"]);
    const writer = await stageRecords(client, stream, [0, 1, 2], ["aborted"]);
    await expect.poll(() => state.getRecords()).toEqual(["aborted"]);
    await writer.abort();
    await expect.poll(() => state.getRecords()).toEqual([]);
    await commitRecords(client, stream, [0, 1, 3], ["final"], { close: true });
    expect(await finished).toEqual(["final"]);
    expect(state.endReason).toBe("completed");
  });

  test("resumes offset=now exactly after a disconnect before its first event", async () => {
    const stream = "reader/now";
    await commitRecords(client, stream, [0, 1, 1], ["before"]);
    let connectionCount = 0;
    const proxy = await startProxy(urls[0], async function* (chunks) {
      const isFirstConnection = connectionCount++ === 0;
      for await (const chunk of chunks) {
        yield chunk;
        if (isFirstConnection && chunk.includes("\nid: ")) {
          await commitRecords(client, stream, [0, 2, 1], ["after"], { close: true });
          return;
        }
      }
    });
    const reader = startReader(new EpochStreamClient({ urls: proxy.url }), stream, { offset: "now" });
    expect(await reader.finished).toEqual(["after"]);
    expect(reader.retryErrors).not.toEqual([]);
  });

  test("repeats no provisional record after a disconnect", async () => {
    const proxy = await startProxy(urls[0], splitBytes);
    const reader = startReader(new EpochStreamClient({ urls: proxy.url }), "reader/reset", {
      view: "provisional",
    });
    const writer = await stageRecords(client, "reader/reset", [0, 1, 1], ["a"]);
    await expect.poll(() => reader.state.getRecords()).toEqual(["a"]);
    proxy.closeConnections();
    await appendRecords(writer, ["b"]);
    await expect.poll(() => reader.state.getRecords()).toEqual(["a", "b"]);
    expect(reader.events.map((event) => event.records)).toEqual([["a"], ["b"]]);
    await commitAttempt(writer, { close: true });
    expect(await reader.finished).toEqual(["a", "b"]);
  });

  test("finishes a resume from any event id, also after some or all streams have ended", async () => {
    const streams = ["reader/ended-a", "reader/ended-b"];
    await Promise.all(
      streams.map((stream) => commitRecords(client, stream, [0, 1, 1], [stream], { close: true })),
    );
    const reader = startReader(client, streams);
    await reader.finished;
    expect(reader.events).toHaveLength(4);
    const delivered = [];
    for (const { id, records = [] } of reader.events) {
      delivered.push(...records);
      const remaining = await startReader(client, streams, { lastEventId: id }).finished;
      expect([...delivered, ...remaining].sort()).toEqual(streams);
    }
  });

  test("does not count a slow consumer's time as silence", async () => {
    const writer = await stageRecords(client, "reader/slow", [0, 1, 1], ["a"]);
    const options = {
      view: "provisional",
      idleTimeoutMs: 3000,
      onRetry: (error) => expect.fail(error.message),
    };
    const types = [];
    for await (const event of client.readEvents("reader/slow", options)) {
      if (types.push(event.type) === 1) {
        await setTimeout(3200);
        await commitAttempt(writer, { close: true });
      }
    }
    expect(types).toEqual(["provisional", "commit", "end"]);
  });

  test("starts with the last records, and pages with limit", async () => {
    const stream = "reader/last";
    const early = startReader(client, stream, { last: 1, caughtUp: true });
    await expect.poll(() => early.events.length).toBe(1);
    await commitRecords(client, stream, [0, 1, 1], [0, 1, 2]);
    await commitRecords(client, stream, [0, 2, 1], [3, 4]);
    const writer = await stageRecords(client, stream, [0, 3, 1], [5, 6, 7, 8]);
    const proxy = await startProxy(urls[0], splitBytes);
    const tail = startReader(new EpochStreamClient({ urls: proxy.url }), stream, {
      last: 3,
      view: "provisional",
    });
    await expect.poll(() => tail.state.getRecords()).toEqual([2, 3, 4, 5, 6, 7, 8]);
    proxy.closeConnections();
    await commitAttempt(writer, { close: true });
    expect(await tail.finished).toEqual([2, 3, 4, 5, 6, 7, 8]);
    expect(await early.finished).toHaveLength(9);

    const page = await client.readRecords(stream, { last: 5, limit: 2 });
    expect(page).toMatchObject({ records: [4, 5], isUpToDate: false, isLast: false });
    expect(await client.readRecords(stream, { offset: page.nextOffset, limit: 3 })).toMatchObject({
      records: [6, 7, 8],
      isUpToDate: true,
      isLast: true,
    });
    await fetch(`${urls[0]}/v1/streams/trim`, {
      method: "POST",
      body: JSON.stringify({ stream, offset: 6 }),
    });
    const readRecords = async (options) => (await client.readRecords(stream, options)).records;
    expect(await Promise.all([{ last: 100 }, { last: 0 }, { limit: 1 }].map(readRecords))).toEqual([
      [6, 7, 8],
      [],
      [6],
    ]);
    const readText = async (query) => (await fetch(`${urls[0]}/v1/stream/${stream}?${query}`)).text();
    expect(await readText("last=2&limit=1&live=long-poll")).toBe("[7]");
    expect(await readText("last=2&live=sse")).toContain("data:[7,8]");
    expect(await readText("last=2&limit=1&live=sse")).toContain("limit does not apply");
    await expect(readRecords({ last: 1, offset: "now" })).rejects.toThrow("remove one of them");
    await expect(readRecords({ limit: 0 })).rejects.toThrow('limit is "0"');
    await expect(startReader(client, stream, { last: -1 }).finished).rejects.toThrow('last is "-1"');
  });

  test("throws when its stream is deleted or its signal aborts", async () => {
    await commitRecords(client, "reader/deleted", [0, 1, 1], ["a"]);
    const controller = new AbortController();
    const aborted = startReader(client, "reader/deleted", { signal: controller.signal });
    const deleted = startReader(client, "reader/deleted");
    await expect.poll(() => aborted.events.length + deleted.events.length).toBe(2);
    controller.abort(new Error("cancelled by the user"));
    await expect(aborted.finished).rejects.toThrow("cancelled by the user");
    await fetch(`${urls[0]}/v1/stream/reader/deleted`, { method: "DELETE" });
    await expect(deleted.finished).rejects.toThrow(/STREAM_NOT_FOUND|STREAM_REPLACED/);
  });
});

test("the listing of attempts filters by stream and by prefix, across pages", async () => {
  for (const stream of ["listed/a", "listed/ab", "listed/b"]) {
    await stageRecords(client, stream, [0, 1, 1], []);
    await stageRecords(client, stream, [0, 1, 1], [], { producer: "child" });
  }
  const listStreams = async (query, cursor = "") => {
    const page = await (await fetch(`${urls[0]}/v1/attempts?limit=1&${query}${cursor}`)).json();
    const remaining = page.nextCursor ? await listStreams(query, `&cursor=${page.nextCursor}`) : [];
    return [...page.attempts.map(({ stream }) => stream), ...remaining].sort();
  };
  expect(await listStreams("stream=listed/a")).toEqual(["listed/a", "listed/a"]);
  expect(await listStreams("prefix=listed/a")).toEqual(["listed/a", "listed/a", "listed/ab", "listed/ab"]);
  expect(await listStreams("stream=listed/")).toEqual([]);
});

test("a proxy's default page is an error at first, and transient once a node has answered", async () => {
  const failures = [];
  const proxy = await startProxy(urls[0], async function* (chunks) {
    for await (const chunk of chunks) {
      if (failures.length > 0) {
        yield `HTTP/1.1 ${failures.shift()} X\r\nContent-Type: text/html\r\nConnection: close\r\n\r\n<html>`;
        return;
      }
      yield chunk;
    }
  });
  const proxiedClient = new EpochStreamClient({ urls: proxy.url });
  failures.push(404);
  await expect(startReader(proxiedClient, "proxy/default").finished).rejects.toThrow("status 404");
  const writer = await stageRecords(proxiedClient, "proxy/default", [0, 1, 1], ["a"]);
  proxy.closeConnections();
  failures.push(404, 200, 502);
  await commitAttempt(writer, { close: true });
  failures.push(404, 200, 502);
  expect(await startReader(proxiedClient, "proxy/default").finished).toEqual(["a"]);
});

test("a write survives a proxy that sends it to a silent node four times in a row", async () => {
  let silentCount = 4;
  const proxy = await startProxy(urls[0], async function* (chunks) {
    for await (const chunk of chunks) {
      yield* silentCount-- > 0 ? [] : [chunk];
    }
  });
  const result = await commitRecords(
    new EpochStreamClient({ urls: proxy.url }),
    "proxy/silent",
    [0, 1, 1],
    ["a"],
  );
  expect(result).toEqual({ offset: 0, recordCount: 1 });
});
