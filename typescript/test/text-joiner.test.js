import { expect, test } from "vitest";
import { StreamState } from "../src/index.js";
import { TextJoiner } from "../src/text-joiner.js";

const TEXT = "\ufeff 答\n é🙂";

/** Encodes `records` as a node does. */
function createEvent(type, task, position, records) {
  const isText = records.every((record) => Buffer.from(record.toString()).equals(record));
  return {
    type,
    stream: "s",
    producer: "workflow",
    epoch: [0, task, 1],
    [type === "records" ? "offset" : "sequence"]: position,
    records: records.map((record) => record.toString(isText ? "utf8" : "base64")),
    ...(isText ? {} : { encoding: "base64" }),
  };
}

function joinEvents(events) {
  const joiner = new TextJoiner();
  const state = new StreamState();
  for (const event of events) {
    joiner.joinText(event);
    state.applyEvent(event);
  }
  return state.getRecords();
}

const BYTES = [...Buffer.from(TEXT)].map((byte) => Buffer.of(byte));

test("joins committed text that is split at every byte", () => {
  const records = joinEvents(BYTES.map((byte, index) => createEvent("records", index, index, [byte])));
  expect(records).toHaveLength(BYTES.length);
  expect(records.join("")).toBe(TEXT);
});

test.each(BYTES.map((_, index) => index).slice(1))(
  "joins two attempts that are split at byte %i",
  (index) => {
    const events = [BYTES.slice(0, index), BYTES.slice(index)].flatMap((bytes, task) => [
      ...bytes.map((byte, sequence) => createEvent("provisional", task, sequence, [byte])),
      { ...createEvent("commit", task, 0, []), offset: task * index, recordCount: bytes.length },
    ]);
    expect(joinEvents(events).join("")).toBe(TEXT);
  },
);

test("keeps the bytes of text that is not UTF-8", () => {
  const stored = Buffer.from("caf\xe9", "latin1");
  const events = [createEvent("records", 1, 0, [stored]), createEvent("records", 2, 1, [Buffer.from("!")])];
  expect(joinEvents(events).join("")).toBe("caf\ufffd!");
  expect(events[0].bytes).toEqual([new Uint8Array(stored)]);
});
