// Reading by attempt, backward, and with commit times.
import { expect, inject, test } from "vitest";
import { EpochStreamClient, StreamState } from "../src/index.js";
import { forkStream, sendRequest } from "./support/forks.js";
import { commitAttempt, commitRecords, stageRecords, startReader } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
const listRecords = (events) => events.flatMap((event) => event.records ?? []);

/** Attempt N has the records `N.0` to `N.(N - 1)`. */
async function writeAttempts(stream, attemptCount) {
  const attempts = [];
  for (let task = 1; task <= attemptCount; task++) {
    attempts.push(Array.from({ length: task }, (_, index) => `${task}.${index}`));
    await commitRecords(client, stream, [0, task, 1], attempts.at(-1));
  }
  return attempts;
}

async function readUntilCaughtUp(streams, options) {
  const events = [];
  let remainingCount = [streams].flat().length;
  for await (const event of client.readEvents(streams, { ...options, caughtUp: true })) {
    events.push(event);
    if (event.type === "caught-up" && --remainingCount === 0) {
      return events;
    }
  }
}

/** Returns the records of each page from the last to the first, and the state that they give. */
async function readBackward(stream, options) {
  const pages = [];
  const state = new StreamState();
  for (let page = { hasEarlier: true }; page.hasEarlier;) {
    page = await client.readHistory(stream, { ...options, before: page.startOffset });
    pages.push(listRecords(page.events));
    state.prependHistory(page);
  }
  return { pages, state };
}

test.for([0, 1, 3, 5, 1e9])(
  "lastAttempts=%i starts each kind of read at the same record",
  async (lastAttempts) => {
    const name = crypto.randomUUID();
    const attempts = await writeAttempts(`${name}\u001f1`, 5);
    await commitRecords(client, `${name}\u001f1`, [0, 6, 1], []);
    const expected = attempts.slice(Math.max(0, 5 - lastAttempts)).flat();

    for (const conversation of [false, true]) {
      const options = { lastAttempts, conversation };
      expect(listRecords(await readUntilCaughtUp(name, options))).toEqual(expected);
      expect(listRecords((await client.readHistory(name, options)).events)).toEqual(expected);
    }
    expect(listRecords(await readUntilCaughtUp([name, `${name}-absent`], { lastAttempts }))).toEqual(
      expected,
    );
    expect((await client.readRecords(name, { lastAttempts })).records).toEqual(expected);
    const poll = await fetch(
      `${urls[1]}/v1/stream/${name}?lastAttempts=${lastAttempts}&live=long-poll&timeoutMs=0`,
    );
    expect(poll.status === 204 ? [] : await poll.json()).toEqual(expected);
  },
);

test("pages reach the trim point, which may be inside an attempt", async () => {
  const stream = crypto.randomUUID();
  const attempts = await writeAttempts(stream, 6);
  await sendRequest(urls[0], "trim", { stream, offset: 2 });

  const { pages, state } = await readBackward(stream, { lastAttempts: 2 });

  expect(pages).toEqual([attempts.slice(4).flat(), attempts.slice(2, 4).flat(), ["2.1"]]);
  expect(state.committed).toEqual(attempts.flat().slice(2));
  expect(listRecords((await client.readHistory(stream, { lastAttempts: 1, before: 8 })).events)).toEqual([
    "4.0",
    "4.1",
  ]);
  expect(await client.readHistory(stream, { lastAttempts: 1, before: 1 })).toMatchObject({
    events: [],
    hasEarlier: false,
  });
});

test("an attempt of several pages counts once after a fork, and keeps its time", async () => {
  const [first, second] = ["1", "2"].map((generation) => `large-${process.pid}\u001f${generation}`);
  const records = Array.from({ length: 30 }, (_, index) => String(index).padEnd(100_000));
  await commitRecords(client, first, [0, 1, 1], ["small"]);
  await commitRecords(client, first, [0, 2, 1], records);
  const [{ committedAtMs }] = (await client.readHistory(first, { lastAttempts: 1 })).events;
  await forkStream(client, urls[0], first, second, 31);

  const { pages, state } = await readBackward(second, { lastAttempts: 1 });

  expect(pages.map((page) => page.length)).toEqual([30, 1]);
  expect(state.getAttempts()[1]).toMatchObject({ records, committedAtMs });
});

test("a conversation's earlier pages lack what a later fork has discarded", async () => {
  const name = crypto.randomUUID();
  const [message, first, second] = ["m", "1", "2"].map((generation) => `${name}\u001f${generation}`);
  await commitRecords(client, first, [0, 1, 1], ["a", "b"]);
  await commitRecords(client, message, [0, 1, 1], ["deleted"]);
  await commitRecords(client, first, [0, 2, 1], ["discarded"]);
  await forkStream(client, urls[0], first, second, 2);
  await commitRecords(client, second, [0, 2, 2], ["c", "d"]);
  await client.admin.deleteStream(await client.admin.describeStream(message));

  const { pages, state } = await readBackward(name, { lastAttempts: 1, conversation: true });

  expect(pages).toEqual([["c", "d"], ["discarded"], ["a", "b"]]);
  expect(state.committed).toEqual(["a", "b", "c", "d"]);
});

test("a conversation of more generations than one query visits", async () => {
  const name = crypto.randomUUID();
  const turns = Array.from({ length: 80 }, (_, turn) => [`${turn}a`, `${turn}b`]);
  for (const [turn, records] of turns.entries()) {
    const headers = { "Content-Type": "application/json", "Stream-Closed": "true" };
    const response = await fetch(`${urls[0]}/v1/stream/${name}%1F${turn}`, {
      method: "PUT",
      headers,
      body: JSON.stringify(records),
    });
    expect(response.status).toBe(201);
  }
  const { pages } = await readBackward(name, { lastAttempts: 75, conversation: true });
  expect(pages).toEqual([turns.slice(5).flat(), turns.slice(0, 5).flat()]);
});

test("live and stored events have the same commit time", async () => {
  const stream = crypto.randomUUID();
  const readers = ["committed", "provisional"].map((view) =>
    startReader(client, stream, { view, caughtUp: true }),
  );
  const writer = await stageRecords(client, stream, [0, 1, 1], ["a"]);
  await expect.poll(() => readers[1].state.getRecords(), { timeout: 30_000 }).toEqual(["a"]);
  await commitAttempt(writer, { close: true });
  await Promise.all(readers.map((reader) => reader.finished));

  const [{ committedAtMs }] = (await client.readHistory(stream, { lastAttempts: 1 })).events;
  expect(Math.abs(committedAtMs - Date.now())).toBeLessThan(60_000);
  for (const { state } of readers) {
    expect(state.getAttempts()).toMatchObject([{ committedAtMs }]);
  }
});

test.for([
  ["events?stream=a&lastAttempts=1&last=1", "last and lastAttempts both set the start"],
  ["events?stream=a&lastAttempts=-1", 'lastAttempts is "-1"'],
  ["events?stream=a&lastAttempts=1&before=now", "before applies only to"],
  ["streams/history?stream=a&before=7", 'before is "7"'],
])("%s is refused", async ([target, detail]) => {
  const response = await fetch(`${urls[0]}/v1/${target}`);
  expect(await response.json()).toMatchObject({ status: 400, detail: expect.stringContaining(detail) });
});

test.for([false, true])("a page of a later execution is refused, with a set: %s", async (isSet) => {
  const name = crypto.randomUUID();
  await writeAttempts(`${name}\u001f1`, 3);
  const state = new StreamState();
  const events = await readUntilCaughtUp(isSet ? [name] : name, { lastAttempts: 1 });
  events.forEach((event) => state.applyEvent(event));
  state.prependHistory(await client.readHistory(name, { lastAttempts: 1, before: 3 }));
  await writeAttempts(`${name}\u001f2`, 3);

  const page = await client.readHistory(name, { lastAttempts: 1, before: 1 });

  expect(() => state.prependHistory(page)).toThrow("incarnation");
  expect(state.committed).toEqual(["2.0", "2.1", "3.0", "3.1", "3.2"]);
});
