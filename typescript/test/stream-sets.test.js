import { expect, inject, test } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { startProxy } from "./support/proxy.js";
import { appendRecords, commitRecords, stageRecords } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });

function startRead(context, reader, streams, options) {
  const controller = new AbortController();
  context.onTestFinished(() => controller.abort());
  const events = [];
  const finished = (async () => {
    for await (const event of reader.readEvents(streams, { ...options, signal: controller.signal })) {
      events.push(event);
    }
  })();
  finished.catch(() => {});
  const listRecords = () => events.flatMap((event) => event.records ?? []).sort();
  return { events, finished, listRecords, stop: () => controller.abort() };
}

const deleteStream = async (stream) => client.admin.deleteStream(await client.admin.describeStream(stream));

test("one connection follows 1,000 streams, with a small id for each event", async (context) => {
  const streams = Array.from({ length: 1000 }, (_, index) => `sets/many/agent-${index}`);
  const chunks = [];
  const proxy = await startProxy(urls[0], async function* (source) {
    for await (const chunk of source) {
      chunks.push(chunk);
      yield chunk;
    }
  });
  const read = startRead(context, new EpochStreamClient({ urls: proxy.url }), streams);
  // A response that starts at the tail is not compressed.
  await expect.poll(() => chunks.length).toBeGreaterThan(0);
  await commitRecords(client, streams[0], [0, 1, 1], [streams[0]]);
  await expect.poll(read.listRecords).toEqual([streams[0]]);
  expect(Buffer.concat(chunks).toString()).toMatch(/event: records\ndata: .*\nid: .{1,20}\n/);

  for (let index = 1; index < streams.length; index += 50) {
    await Promise.all(
      streams.slice(index, index + 50).map((stream) => commitRecords(client, stream, [0, 1, 1], [stream])),
    );
    if (index === 501) {
      proxy.closeConnections();
    }
  }
  await expect.poll(read.listRecords).toEqual(streams.toSorted());
  await expect(startRead(context, client, [...streams, "sets/extra"]).finished).rejects.toThrow(
    "the limit is 1000",
  );
});

test.for(["live", "missed"])("a %s delete and trim end only their streams", async (mode, context) => {
  const streams = ["deleted", "trimmed", "kept"].map((name) => `sets/${mode}/${name}`);
  const [deleted, trimmed, kept] = streams;
  await Promise.all(streams.map((stream) => commitRecords(client, stream, [0, 1, 1], [1])));
  let read = startRead(context, client, streams);
  await expect.poll(read.listRecords).toEqual([1, 1, 1]);
  const lastEventId = read.events.at(-1).id;
  if (mode === "missed") {
    read.stop();
  }
  await deleteStream(deleted);
  await commitRecords(client, trimmed, [0, 2, 1], ["t"], { close: true });
  if (mode === "missed") {
    await fetch(`${urls[0]}/v1/streams/trim`, {
      method: "POST",
      body: JSON.stringify({ stream: trimmed, offset: 2 }),
    });
    read = startRead(context, client, streams, { lastEventId });
  }
  const listFailures = () =>
    read.events.filter((event) => event.type === "failure").map((event) => event.code);
  await expect
    .poll(listFailures)
    .toEqual(mode === "live" ? ["STREAM_NOT_FOUND"] : ["STREAM_NOT_FOUND", "OFFSET_TRIMMED"]);

  await commitRecords(client, kept, [0, 2, 1], ["k"], { close: true });

  await expect(read.finished).rejects.toMatchObject({ code: "STREAM_NOT_FOUND" });
  expect(read.listRecords()).toEqual(mode === "live" ? [1, 1, 1, "k", "t"] : ["k"]);
  const resumed = startRead(context, client, streams, { lastEventId: read.events.at(-1).id });
  await resumed.finished;
  expect(resumed.events).toEqual([]);
});

test("each event's id resumes another set of streams after that event", async (context) => {
  const [removed, kept, added] = ["removed", "kept", "added"].map((name) => `sets/change/${name}`);
  const read = startRead(context, client, [removed, kept]);
  for (let task = 1; task <= 6; task++) {
    await commitRecords(client, kept, [0, task, 1], [task], { close: task === 6 });
    await expect.poll(() => read.listRecords().length).toBe(task);
  }
  await commitRecords(client, added, [0, 1, 1], ["added"], { close: true });

  for (const event of read.events.filter(({ type }) => type === "records")) {
    const later = [1, 2, 3, 4, 5, 6].slice(event.records[0]);
    for (const streams of [[kept], [kept, added]]) {
      const resumed = startRead(context, client, streams, { lastEventId: event.id });
      await resumed.finished;
      expect(resumed.listRecords()).toEqual([...later, ...streams.slice(1).map(() => "added")]);
    }
  }
});

test("the id of a GET resumes its set of streams", async (context) => {
  const streams = ["sets/get/b", "sets/get/a"];
  await commitRecords(client, streams[0], [0, 1, 1], ["old"], { close: true });
  await commitRecords(client, streams[1], [0, 1, 1], ["old"]);
  const response = await fetch(`${urls[0]}/v1/events?offset=now&stream=${streams.join("&stream=")}`);
  let text = "";
  for await (const chunk of response.body.pipeThrough(new TextDecoderStream())) {
    if (/event: end\n.*\nid: .*\n/.test((text += chunk))) break;
  }
  await commitRecords(client, streams[1], [0, 2, 1], ["new"], { close: true });

  const read = startRead(context, client, streams, {
    lastEventId: text.match(/event: end\n.*\nid: (.*)/)[1],
  });
  await read.finished;
  expect(read.events.map(({ type, stream }) => [type, stream])).toEqual([
    ["records", streams[1]],
    ["end", streams[1]],
  ]);
});

test("a fork of one stream repeats no provisional record of another", async (context) => {
  const [forked, running] = ["sets/fork/forked", "sets/fork/running"];
  const [first, second] = [1, 2].map((generation) => `${forked}\x1fg${generation}`);
  await commitRecords(client, first, [0, 1, 1], ["first"]);
  const writer = await stageRecords(client, running, [0, 1, 1], ["a"]);
  const read = startRead(context, client, [forked, running], { view: "provisional" });
  await expect.poll(read.listRecords).toEqual(["a", "first"]);

  const body = JSON.stringify({ stream: first, next: second });
  expect((await fetch(`${urls[0]}/v1/streams/supersede`, { method: "POST", body })).status).toBe(200);
  await commitRecords(client, second, [0, 1, 1], ["second"]);
  await appendRecords(writer, ["b"]);

  await expect.poll(read.listRecords).toEqual(["a", "b", "first", "second"]);
  const types = read.events.filter(({ stream }) => stream === forked).map(({ type }) => type);
  expect(types.slice(0, 4)).toEqual(["generation", "records", "superseded", "generation"]);
  expect(read.events.filter(({ stream }) => stream === running).map(({ type }) => type)).toEqual([
    "provisional",
    "provisional",
  ]);
});

test("a set of one stream grows and keeps its position", async (context) => {
  const streams = ["sets/growing/first", "sets/growing/second"];
  await commitRecords(client, streams[0], [0, 1, 1], [1]);
  const first = startRead(context, client, streams.slice(0, 1));
  await expect.poll(first.listRecords).toEqual([1]);
  first.stop();
  await commitRecords(client, streams[0], [0, 2, 1], [2], { close: true });
  await commitRecords(client, streams[1], [0, 1, 1], [3], { close: true });

  const second = startRead(context, client, streams, { lastEventId: first.events.at(-1).id });

  await second.finished;
  expect(second.listRecords()).toEqual([2, 3]);
});
