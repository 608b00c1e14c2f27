import { expect, inject, test } from "vitest";
import { EventParser } from "../src/event-parser.js";
import { EpochStreamClient } from "../src/index.js";
import { parseJson } from "../src/json.js";
import { splitBytes, startProxy } from "./support/proxy.js";
import { commitAttempt, commitRecords, stageRecords, startReader } from "./support/streams.js";

const TEXT = " 答え🙂👩‍👧é\n\ndata: x\nevent: end\n\n<b>&amp;</b>";
const [writerUrl, readerUrl] = inject("nodeUrls");

async function readPages(url, liveParameter) {
  const pages = [];
  for (let offset = "-1"; ;) {
    const response = await fetch(`${url}?offset=${offset}${liveParameter}`);
    expect(response.ok).toBe(true);
    pages.push(await response.arrayBuffer());
    if (response.headers.has("Stream-Closed")) {
      return new Blob(pages).text();
    }
    offset = response.headers.get("Stream-Next-Offset");
  }
}

/** Concatenates the `data` events of a Durable Streams SSE body, following the SSE specification. */
function parseDataEvents(body) {
  return body
    .split("\n\n")
    .filter((event) => /^event: ?data$/m.test(event))
    .map((event) => Array.from(event.matchAll(/^data: ?(.*)$/gm), (match) => match[1]).join("\n"))
    .join("");
}

/** Starts all live read modes through a proxy that delivers one byte per TCP read. */
async function startAllReaders(stream) {
  const proxy = await startProxy(readerUrl, splitBytes);
  const client = new EpochStreamClient({ urls: proxy.url });
  const url = `${proxy.url}/v1/stream/${stream}`;
  const committed = startReader(client, stream, { caughtUp: true });
  const provisional = startReader(client, stream, { caughtUp: true, view: "provisional" });
  const longPoll = readPages(url, "&live=long-poll");
  const sse = await fetch(`${url}?offset=-1&live=sse`);
  await expect.poll(() => committed.events.length > 0 && provisional.events.length > 0).toBe(true);
  const assertText = async () => {
    expect((await committed.finished).join("")).toBe(TEXT);
    expect((await provisional.finished).join("")).toBe(TEXT);
    expect(await longPoll).toBe(TEXT);
    expect(parseDataEvents(await sse.text())).toBe(TEXT);
    expect(await readPages(url, "")).toBe(TEXT);
  };
  return { provisional, assertText };
}

test("text that is appended by code point and read byte by byte is intact in every read mode", async () => {
  const sendRequest = async (method, body, headers) => {
    const response = await fetch(`${writerUrl}/v1/stream/text/bytes`, {
      method,
      body,
      headers: { "Content-Type": "text/plain", ...headers },
    });
    expect(response.ok, await response.text()).toBe(true);
  };
  await sendRequest("PUT");
  const { assertText } = await startAllReaders("text/bytes");
  for (const character of TEXT) {
    await sendRequest("POST", character);
  }
  await expect(sendRequest("POST", Buffer.from("答").subarray(0, 1))).rejects.toThrow("inside a character");
  await sendRequest("POST", undefined, { "Stream-Closed": "true" });
  await assertText();
});

test("an attempt's text is intact before and after its commit in every read mode", async () => {
  const client = new EpochStreamClient({ urls: writerUrl });
  const writer = await stageRecords(client, "text/attempt", [0, 1, 1], [...TEXT], {
    contentType: "text/plain",
  });
  const { provisional, assertText } = await startAllReaders("text/attempt");
  await expect.poll(() => provisional.state.getRecords().join("")).toBe(TEXT);
  await commitAttempt(writer, { close: true });
  await assertText();
});

test("a surrogate pair that is split between JSON records is intact", async () => {
  const client = new EpochStreamClient({ urls: writerUrl });
  await commitRecords(client, "text/surrogates", [0, 1, 1], TEXT.split(""), { close: true });
  expect((await startReader(client, "text/surrogates").finished).join("")).toBe(TEXT);
});

test("the event parser yields an event only after its last byte, for every split index", () => {
  const expected = { event: "records", data: JSON.stringify(TEXT), id: "7" };
  const bytes = Buffer.from(`event: records\ndata: ${expected.data}\nid: 7\n\n`);
  for (let index = 0; index < bytes.length; index++) {
    const parser = new EventParser();
    expect([...parser.parseChunk(bytes.subarray(0, index))]).toEqual([]);
    expect([...parser.parseChunk(bytes.subarray(index))]).toEqual([expected]);
  }
});

test("integers beyond 2^53 keep their digits, and every other value its type", async () => {
  const client = new EpochStreamClient({ urls: writerUrl });
  const records = [
    { id: 9007199254740993n, nested: [-123456789012345678901234567890n] },
    ['\\" 9007199254740993 \\', "9007199254740993", 0.1 + 0.2, 1e21, 1e-300, Number.MAX_SAFE_INTEGER],
    9007199254740995n,
  ];
  await commitRecords(client, "text/numbers", [0, 1, 1], records, { close: true });
  expect(await (await fetch(`${readerUrl}/v1/stream/text/numbers`)).text()).toContain(
    '"id":9007199254740993,',
  );
  expect(await startReader(client, "text/numbers").finished).toEqual(records);
});

test("parseNumber gets the text of each number that a double would change", () => {
  const json = "[1.50, 0.12345678901234567890, 1e400, 12345678901234567890]";
  expect(parseJson(json, String)).toEqual([1.5, "0.12345678901234567890", "1e400", "12345678901234567890"]);
});

test("every integer beyond the safe range is a bigint, whatever its last digits", () => {
  for (const firstId of [2n ** 53n, 1234567890123456000n, -(10n ** 20n) - 1000n]) {
    const ids = Array.from({ length: 2000 }, (_, index) => firstId + BigInt(index));
    expect(parseJson(`[${ids}]`)).toEqual(ids);
  }
});

test("a reader refuses a name that its URL would change into another stream's name", async () => {
  const client = new EpochStreamClient({ urls: writerUrl });
  await commitRecords(client, "text/\ufffd", [0, 1, 1], ["other stream"], { close: true });
  await expect(startReader(client, "text/\ud800").finished).rejects.toThrow("unpaired surrogate");
});

test.each([".", ".."])(
  "a request that cannot carry the name %s in its path names the cause",
  async (name) => {
    const client = new EpochStreamClient({ urls: writerUrl });
    await expect(client.readRecords(name)).rejects.toThrow("dot segment");
    await expect(client.admin.deleteStream({ stream: name, incarnation: 1 })).rejects.toThrow("dot segment");
  },
);

test("a failure of parseNumber ends the read, and skips no record", async () => {
  const client = new EpochStreamClient({ urls: writerUrl });
  await commitRecords(client, "text/unparsed", [0, 1, 1], [2n ** 60n], { close: true });
  const failure = new RangeError("unsupported number");
  const parseNumber = () => {
    throw failure;
  };
  await expect(startReader(client, "text/unparsed", { parseNumber }).finished).rejects.toBe(failure);
});
