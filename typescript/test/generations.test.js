// The client's side of stream generations. The tests fork through the HTTP API, as a resolver does.
import { expect, inject, test } from "vitest";
import { EpochStreamClient, StreamState } from "../src/index.js";
import { forkStream, sendRequest } from "./support/forks.js";
import { expectFailure } from "./support/known-issues.js";
import { commitRecords } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
const pinName = (name, generation) => `${name}\u001f${generation}`;

async function closeStream(stream) {
  await client.admin.closeStream(await client.admin.describeStream(stream), "completed");
}

/** Returns the generations of a new name: the second keeps "kept" of the first, and the third all of the second. */
async function createForkedName() {
  const name = crypto.randomUUID();
  const [first, second, third] = ["1", "2", "3"].map((generation) => pinName(name, generation));
  await commitRecords(client, first, [0, 1, 1], ["kept"]);
  await commitRecords(client, first, [0, 2, 1], ["discarded"]);
  await forkStream(client, urls[0], first, second, 1);
  await commitRecords(client, second, [0, 2, 2], ["second"]);
  await forkStream(client, urls[0], second, third, 2);
  await commitRecords(client, third, [0, 3, 3], ["third"]);
  await closeStream(third);
  return { name, first, second, third };
}

async function collectEvents(streams, options) {
  const events = [];
  for await (const event of client.readEvents(streams, options)) {
    events.push(event);
  }
  return events;
}

function applyEvents(events, stream) {
  const state = new StreamState();
  events.filter((event) => event.stream === stream).forEach((event) => state.applyEvent(event));
  return [...state.committed, state.endReason];
}

test.for(["committed", "provisional"])("a reader of the %s view follows each fork", async (view) => {
  const { first, second, third } = await createForkedName();
  const events = await collectEvents(first, { view });
  expect(applyEvents(events, first)).toEqual(["kept", "second", "third", "completed"]);
  expect(events.filter(({ type }) => type === "superseded").map(({ next }) => next)).toEqual([second, third]);
  expect(events.filter(({ type }) => type === "end")).toHaveLength(1);
});

test.for([{ last: 1 }, { lastAttempts: 1 }])(
  "a successor is read from its start with %o",
  async (options) => {
    const { first } = await createForkedName();
    const events = await collectEvents(first, options);
    expect(applyEvents(events, first)).toEqual(["kept", "second", "third", "completed"]);
  },
);

test("a reader fails at a deleted successor", async () => {
  const { first, third } = await createForkedName();
  await client.admin.deleteStream(await client.admin.describeStream(third));
  await expect(collectEvents(first)).rejects.toMatchObject({ code: "STREAM_NOT_FOUND" });
});

test("a reader fails at a cycle of successors, and the other streams of its set continue", async () => {
  const { name, third } = await createForkedName();
  const [left, right] = [pinName(name, "left"), pinName(name, "right")];
  await sendRequest(urls[0], "supersede", { stream: left, next: right });
  await sendRequest(urls[0], "supersede", { stream: right, next: left });
  await expect(collectEvents(left)).rejects.toMatchObject({ code: "STREAM_CONFLICT" });

  const events = [];
  const readSet = async () => {
    for await (const event of client.readEvents([left, third])) {
      events.push(event);
    }
  };
  await expect(readSet()).rejects.toMatchObject({ code: "STREAM_CONFLICT" });
  expect(applyEvents(events, third)).toEqual(["kept", "second", "third", "completed"]);
});

test("the state of a conversation separates attempts with equal producers and epochs", () => {
  const state = new StreamState();
  const createEvent = (offset, generation, committedAtMs) => {
    const attempt = { producer: "", epoch: [0, 0, 0], committedAtMs };
    return { type: "records", stream: "chat", id: "", offset, generation, records: [offset], ...attempt };
  };
  [
    createEvent(0, "first", 10),
    createEvent(1, "first", 10),
    createEvent(2, "second", 10),
    createEvent(3, "second", 20),
  ].forEach((event) => state.applyEvent(event));
  expect(state.getAttempts().map(({ records, committedAtMs }) => [records, committedAtMs])).toEqual([
    [[0, 1], 10],
    [[2], 10],
    [[3], 20],
  ]);
});

test("a read of several forked streams resumes from each of its events", async () => {
  const [left, right] = [await createForkedName(), await createForkedName()];
  const streams = [left.first, right.second, right.third];
  const events = await collectEvents(streams);
  for (const [index, { id }] of events.entries()) {
    const resumedEvents = [
      ...events.slice(0, index + 1),
      ...(await collectEvents(streams, { lastEventId: id })),
    ];
    for (const stream of streams) {
      expect(applyEvents(resumedEvents, stream), id).toEqual(["kept", "second", "third", "completed"]);
    }
  }
});

test("a malformed lastEventId is refused", async () => {
  await expect(collectEvents("stream", { lastEventId: "[{" })).rejects.toThrow("is not an event's id");
});

test("a page of a superseded generation names its successor", async () => {
  const { first, second } = await createForkedName();
  expect(await client.readRecords(first)).toMatchObject({ isLast: true, next: second });
});

test("deleteGenerations deletes every generation of a name", async () => {
  const { name, ...generations } = await createForkedName();
  await client.admin.deleteGenerations(name);
  for (const stream of Object.values(generations)) {
    expect(await client.admin.describeStream(stream)).toBeUndefined();
  }
});

test("an open waits for its seed, and names the resolver if none comes", async () => {
  const name = crypto.randomUUID();
  const [first, second] = [pinName(name, "1"), pinName(name, "2")];
  const options = { stream: second, epoch: [0, 2, 1], startedAtMs: Date.now(), seed: "required" };
  await commitRecords(client, first, [0, 1, 1], ["kept"]);
  const refused = new EpochStreamClient({ urls, writeTimeoutMs: 200 }).openAttempt(options);
  await expect(refused).rejects.toMatchObject({
    code: "NOT_SEEDED",
    message: expect.stringContaining("resolver"),
  });

  const opened = client.openAttempt(options);
  await forkStream(client, urls[0], first, second, 1);

  expect((await opened).id.stream).toBe(second);
});

test("an open follows a redirect with its producer and run", async () => {
  const next = crypto.randomUUID();
  const stream = pinName(crypto.randomUUID(), "1");
  await sendRequest(urls[0], "redirect", {
    stream,
    next,
    ownerProducer: "child/a",
    producerPrefix: "",
    runOffset: 40,
  });

  await commitRecords(client, stream, [2, 1, 1], ["record"], { seed: "required" });

  await closeStream(next);
  expect((await collectEvents(stream)).find(({ type }) => type === "records")).toMatchObject({
    stream,
    producer: "child/a",
    epoch: [42, 1, 1],
    records: ["record"],
  });
});

test("the state of a conversation drops only the discarded records", async () => {
  const { name } = await createForkedName();
  await commitRecords(client, pinName(name, "later execution"), [0, 1, 1], ["last"]);
  const state = new StreamState();
  for await (const event of client.readEvents(name, { conversation: true })) {
    state.applyEvent(event);
    if (state.committed.includes("last")) {
      break;
    }
  }
  expect(state.committed).toEqual(["kept", "second", "third", "last"]);
});

test("getAttempts separates two plain appends of one millisecond", async () => {
  const state = new StreamState();
  const append = { type: "records", stream: "s", producer: "", epoch: [0, 0, 0], committedAtMs: 1 };
  state.applyEvent({ ...append, offset: 0, records: ["first"] });
  state.applyEvent({ ...append, offset: 1, records: ["second"] });
  const attemptCount = state.getAttempts().length;
  await expectFailure("StreamState.getAttempts joins two plain appends", /expected 1 to be 2/, () =>
    expect(attemptCount).toBe(2),
  );
});

test("a message passes a prepared attempt that this client's resolver finds running", async () => {
  const name = crypto.randomUUID();
  const stream = pinName(name, "1");
  const writer = await client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: Date.now() });
  await writer.prepare();
  const controller = new AbortController();
  const options = { prefix: name, idleThresholdMs: 0, pollIntervalMs: 50, signal: controller.signal };
  const resolver = client.runResolver({ getOutcome: () => "running" }, options);
  const url = `${urls[0]}/v1/stream/${encodeURIComponent(pinName(name, "message"))}`;
  const headers = { "Content-Type": "application/json", "Stream-Closed": "true" };
  const { status } = await fetch(url, { method: "PUT", headers, body: "1" });
  controller.abort();
  await Promise.all([resolver, writer.abort()]);
  await expectFailure(
    "A prepared attempt blocks its name's messages without a Java resolver",
    /to be 201/,
    () => expect(status).toBe(201),
  );
});
