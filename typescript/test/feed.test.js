import { randomBytes, randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { expect, inject, onTestFinished, test } from "vitest";
import { EpochStreamClient } from "../src/index.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
const createPrefix = () => `feed/${randomUUID()}/`;
const getStreamUrl = (stream) => `${urls[0]}/v1/stream/${encodeURIComponent(stream)}`;

async function commitRecords(stream, task, records, options) {
  const writer = await client.openAttempt({ stream, epoch: [0, task, 1], startedAtMs: Date.now() });
  for (const record of records) {
    await writer.append(record);
  }
  await writer.prepare(options);
  await writer.commit();
}

async function createStream(stream, body, contentType = "application/json") {
  const request = { method: "PUT", body, headers: { "Content-Type": contentType } };
  expect((await fetch(getStreamUrl(stream), request)).status).toBe(201);
}

async function readToEnd(options) {
  const commits = [];
  let page = { nextCursor: options.cursor };
  do {
    page = await client.readFeed({ ...options, cursor: page.nextCursor });
    commits.push(...page.commits);
  } while (!page.upToDate);
  return { commits, cursor: page.nextCursor };
}

/** Returns the first event that has an entry. */
async function readLiveEvent(query, headers, onStart) {
  const response = await fetch(`${urls[1]}/v1/commits?live=sse&${new URLSearchParams(query)}`, { headers });
  expect(response.headers.get("Content-Type")).toMatch(/^text\/event-stream/);
  await onStart?.();
  let text = "";
  for await (const chunk of response.body.pipeThrough(new TextDecoderStream())) {
    text += chunk;
    const match = /^event: commits\ndata: (\{"commits":\[\{.*)\nid: (.*)\n\n/m.exec(text);
    if (match) {
      return { page: JSON.parse(match[1]), id: match[2] };
    }
  }
  throw new Error(`the response ended with ${text}`);
}

test("reports the commits, the end and the delete of a prefix in order", async () => {
  const prefix = createPrefix();
  const stream = `${prefix}chat\x1frun-1`;
  await commitRecords(stream, 1, ["a", "b"]);
  await commitRecords(`${prefix.slice(0, -1)}-other`, 1, ["x"]);
  await commitRecords(stream, 2, [{ text: "c" }], { close: true });
  const description = await client.admin.describeStream(stream);
  const common = { stream, generation: "run-1", incarnation: description.incarnation };

  const { commits, cursor } = await readToEnd({ prefix, records: true, limit: 2 });
  expect(commits).toMatchObject([
    { ...common, type: "commit", offset: 0, recordCount: 2, epoch: [0, 1, 1], records: ["a", "b"] },
    { ...common, type: "commit", offset: 2, recordCount: 1, epoch: [0, 2, 1], records: [{ text: "c" }] },
    { ...common, type: "end", offset: 3, reason: "completed" },
  ]);
  expect(Math.abs(commits[0].committedAtMs - Date.now())).toBeLessThan(600_000);

  await client.admin.deleteStream(description);
  expect((await readToEnd({ prefix, cursor })).commits).toMatchObject([{ ...common, type: "delete" }]);
  const [first] = (await readToEnd({ prefix, records: true })).commits;
  expect(first.recordsOmitted).toBe("removed");
  expect(first).not.toHaveProperty("records");
});

test("partitions divide one cursor without a gap or an overlap", async () => {
  const prefix = createPrefix();
  await createStream(`${prefix}earlier`, "[0]");
  const { nextCursor: cursor } = await client.readFeed({ prefix, cursor: "now" });
  const streams = Array.from({ length: 30 }, (_, index) => `${prefix}${index}`);
  await Promise.all(streams.map((stream) => createStream(stream, "[1]")));

  const parts = await Promise.all(
    [0, 1, 2].map((index) => readToEnd({ prefix, cursor, partition: { index, count: 3 } })),
  );

  const names = parts.flatMap((part) => part.commits.map((commit) => commit.stream));
  expect(names.toSorted()).toEqual(streams.toSorted());
  await expect(
    client.readFeed({ prefix, cursor: parts[0].cursor, partition: { index: 1, count: 3 } }),
  ).rejects.toMatchObject({ code: "INVALID_REQUEST" });
});

test("partition 0/1 refuses the cursor of a smaller partition", async () => {
  const prefix = createPrefix();
  const partition = { index: 0, count: 1 };
  const whole = await client.readFeed({ prefix, cursor: "now" });
  const half = await client.readFeed({ prefix, cursor: "now", partition: { index: 0, count: 2 } });

  await expect(client.readFeed({ prefix, cursor: half.nextCursor, partition })).rejects.toMatchObject({
    code: "INVALID_REQUEST",
  });
  await expect(client.readFeed({ prefix, cursor: half.nextCursor })).resolves.toMatchObject({ commits: [] });
  await expect(client.readFeed({ prefix, cursor: whole.nextCursor, partition })).resolves.toMatchObject({
    commits: [],
  });
});

test("large commits end a page early, and one above the limit comes without records", async () => {
  const prefix = createPrefix();
  const { nextCursor: cursor } = await client.readFeed({ prefix, cursor: "now" });
  const record = randomBytes(100_000).toString("hex");
  const recordCounts = [8, 8, 8, 8, 24, 1];
  for (const [index, count] of recordCounts.entries()) {
    await commitRecords(`${prefix}large`, index + 1, Array(count).fill(record));
  }

  const { commits } = await readToEnd({ prefix, cursor, records: true });

  expect(commits.map((commit) => commit.recordCount)).toEqual(recordCounts);
  expect(commits.map((commit) => commit.recordsOmitted ?? commit.records.length)).toEqual([
    8,
    8,
    8,
    8,
    "too-large",
    1,
  ]);
  expect(commits[3].records.every((value) => value === record)).toBe(true);
});

test("live=sse resumes from Last-Event-ID", async () => {
  const prefix = createPrefix();
  const query = { prefix, cursor: "now", records: "true" };
  const first = await readLiveEvent(query, {}, () => createStream(`${prefix}a`, "one\ntwo", "text/plain"));
  expect(first.page.commits).toMatchObject([{ stream: `${prefix}a`, records: ["one\ntwo"] }]);
  expect(first.id).toBe(first.page.nextCursor);
  await createStream(`${prefix}b`, "[2]");

  const second = await readLiveEvent(query, { "Last-Event-ID": first.id });

  expect(second.page.commits).toMatchObject([{ stream: `${prefix}b`, records: [2] }]);
});

test("a Last-Event-ID as long as the cursor of 8,000 restored shards reaches the cursor's decoder", async () => {
  const headers = { "Last-Event-ID": "1".repeat(13 * 8000) };

  const response = await fetch(`${urls[0]}/v1/commits?live=sse`, { headers });

  expect((await response.json()).detail).toMatch(/^the cursor is neither/);
});

test("followFeed yields new commits until its signal aborts", async () => {
  const prefix = createPrefix();
  const controller = new AbortController();
  const pages = client.followFeed({ prefix, cursor: "now", signal: controller.signal });
  expect((await pages.next()).value.commits).toEqual([]);
  await createStream(`${prefix}a`, "[1, 2]");

  let page;
  do {
    page = (await pages.next()).value;
  } while (page.commits.length === 0);
  controller.abort();

  expect(page.commits).toMatchObject([{ stream: `${prefix}a`, offset: 0, recordCount: 2 }]);
  await expect(pages.next()).rejects.toMatchObject({ name: "AbortError" });
});

test.each([
  ["followFeed", (client, signal) => client.followFeed({ signal }).next(), "rejected"],
  [
    "runResolver",
    (client, signal) => client.runResolver({ getOutcome: () => "unknown" }, { signal }),
    "fulfilled",
  ],
])("the signal of %s ends a request that no node answers", async (_, startCall, expectedStatus) => {
  const controller = new AbortController();
  const reason = new Error("shutdown");
  let requestCount = 0;
  const server = createServer(() => {
    requestCount++;
    controller.abort(reason);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  onTestFinished(() => server.close().closeAllConnections());
  const silentClient = new EpochStreamClient({
    urls: `http://127.0.0.1:${server.address().port}`,
    writeTimeoutMs: 1,
  });

  const [result] = await Promise.allSettled([startCall(silentClient, controller.signal)]);

  expect(result).toEqual({
    status: expectedStatus,
    reason: expectedStatus === "rejected" ? reason : undefined,
  });
  expect(requestCount).toBe(1);
});

test.each([
  ["another prefix", (cursor) => ({ prefix: "feed/", cursor })],
  ["a truncated cursor", (cursor, prefix) => ({ prefix, cursor: cursor.slice(0, -4) })],
  ["a short cursor", () => ({ cursor: "1" })],
  ["a partition beyond its count", () => ({ partition: "2/2" })],
  ["a partition without a count", () => ({ partition: "1" })],
  ["a limit of 0", () => ({ limit: 0 })],
  ["an unknown live mode", () => ({ live: "long-poll" })],
])("%s gets 400", async (_, createQuery) => {
  const prefix = createPrefix();
  const { nextCursor } = await client.readFeed({ prefix, cursor: "now" });

  const response = await fetch(
    `${urls[0]}/v1/commits?${new URLSearchParams(createQuery(nextCursor, prefix))}`,
  );

  expect(await response.json()).toMatchObject({ status: 400, code: "INVALID_REQUEST" });
});
