import { randomBytes } from "node:crypto";
import { MockActivityEnvironment } from "@temporalio/testing";
import { describe, expect, inject, test } from "vitest";
import {
  getWriter,
  InMemoryOutput,
  restoreCheckpoint,
  saveCheckpoint,
  savepoint,
  write,
} from "../dist/temporal/index.js";
import { EpochStreamClient } from "../src/index.js";
import { commitAttempt, stageRecords, startReader } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
const EPOCH = [0, 1, 1];

/** Stages a, x, b and y, of which a rollback of `failing` withdraws x and y. */
async function stageInterleavedRecords(stream) {
  const writer = await stageRecords(client, stream, EPOCH, ["a"]);
  const [failing, parallel] = [writer.createSavepoint(), writer.createSavepoint()];
  const nested = failing.createSavepoint();
  await Promise.all([failing.append("x"), parallel.append("b"), nested.append("y")]);
  await writer.flush();
  return { writer, failing, parallel, nested };
}

async function postOperation(operation, fields) {
  const body = JSON.stringify(fields);
  const headers = { "Content-Type": "application/json" };
  return (await fetch(`${urls[0]}/v1/attempts/${operation}`, { method: "POST", headers, body })).json();
}

describe("a writer's savepoint", () => {
  test("withdraws only its own records from a live reader", async () => {
    const { writer, failing, parallel, nested } = await stageInterleavedRecords("savepoints/live");
    const reader = startReader(client, "savepoints/live", { view: "provisional" });
    await expect.poll(() => reader.state.getRecords()).toEqual(["a", "x", "b", "y"]);
    await failing.rollBack();
    await expect.poll(() => reader.state.getRecords()).toEqual(["a", "b"]);
    await expect(nested.append("late")).rejects.toThrow("after its rollback");
    await parallel.append("c");
    await expect.poll(() => reader.events.at(-1)).toMatchObject({ sequence: 2, rollbackCount: 1 });
    await writer.prepare({ close: true });
    await expect(parallel.rollBack()).rejects.toThrow("after prepare");
    expect(await writer.commit()).toEqual({ offset: 0, recordCount: 3 });
    expect(await reader.finished).toEqual(["a", "b", "c"]);
  });

  test.for([
    ["before the rollback", { recordCount: 2 }, ["withdraw", "provisional"], ["a", "b", "c"]],
    ["after the rollback", { recordCount: 2, rollbackCount: 1 }, ["provisional"], ["c"]],
    ["before the rollback and the commit", { recordCount: 2 }, ["records"], ["a", "b", "c"]],
  ])("reaches a reader that resumes from %s", async ([name, position, expectedTypes, expectedRecords]) => {
    const stream = `savepoints/resume/${name}`;
    const { writer, failing } = await stageInterleavedRecords(stream);
    const firstRead = client.readEvents(stream, { view: "provisional" });
    const { id: lastEventId } = (await firstRead.next()).value;
    await firstRead.return();
    await Promise.all([failing.rollBack(), writer.append("c")]);
    await (name.endsWith("commit") ? commitAttempt(writer) : writer.flush());

    const provisional = JSON.stringify([{ stream, epoch: EPOCH, ...position }]);
    const query = new URLSearchParams({ stream, view: "provisional", lastEventId, provisional });
    let text = "";
    for await (const bytes of (await fetch(`${urls[1]}/v1/events?${query}`)).body) {
      if ((text += Buffer.from(bytes)).includes('"c"]}')) {
        break;
      }
    }
    expect(text.match(/(?<=^event: ).*/gm)).toEqual(expectedTypes);
    expect(text).toContain(`"records":${JSON.stringify(expectedRecords)}`);
  });

  test("is not undone by resends, and an invalid rollback changes nothing", async () => {
    const { writer, failing } = await stageInterleavedRecords("savepoints/resend");
    await failing.rollBack();
    await writer.flush();
    const rollBack = (sequence, sequences) =>
      postOperation("rollback", { ...writer.id, sequence, sequences });
    const append = { ...writer.id, sequence: 0, records: ["a", "x", "b", "y"] };
    expect(await postOperation("append", append)).toEqual({ nextSequence: 5 });
    expect(await rollBack(4, [1, 2, 3, 4])).toEqual({ nextSequence: 5 });
    for (const sequences of [undefined, [], [0], [1, 1], [2, 3, 0, 1], [0, 6], [[0, 1]], [-1, 1]]) {
      expect(await rollBack(5, sequences)).toMatchObject({ code: "INVALID_REQUEST" });
    }
    expect(await rollBack(4, [0, 1])).toMatchObject({ code: "INVALID_REQUEST" });
    expect(await rollBack(6, [0, 1])).toMatchObject({ code: "SEQUENCE_GAP" });
    await writer.prepare();
    expect(await rollBack(5, [0, 1])).toMatchObject({ code: "ALREADY_PREPARED" });
    await writer.commit();
    expect((await client.readRecords("savepoints/resend")).records).toEqual(["a", "b"]);
  });
});

describe("an activity's savepoint", () => {
  async function runInMemory(activity, info) {
    const output = new InMemoryOutput();
    const environment = new MockActivityEnvironment(info, { interceptors: [output.interceptor] });
    const heartbeats = [];
    environment.on("heartbeat", (details) => heartbeats.push(details));
    const result = await environment.run(activity);
    return { result, heartbeats, records: output.getRecords(), withdrawn: output.getWithdrawnRecords() };
  }

  test("covers nested blocks and bound writers, but no parallel block", async () => {
    const writeBranch = (name, fails) =>
      savepoint(async () => {
        await getWriter()(`${name}1`);
        await savepoint(() => write(`${name}2`));
        return fails ? Promise.reject(new Error()) : name;
      });
    const run = await runInMemory(() =>
      Promise.allSettled([writeBranch("x", true), writeBranch("a", false)]),
    );
    expect(run).toMatchObject({
      records: ["a1", "a2"],
      withdrawn: ["x1", "x2"],
      result: [{}, { value: "a" }],
    });
  });

  test("is rolled back if the activity returns first", async () => {
    const writeForever = () => write("loser").then(() => new Promise(() => {}));
    const run = await runInMemory(() =>
      Promise.race([savepoint(writeForever), savepoint(() => write("winner"))]),
    );
    expect(run).toMatchObject({ records: ["winner"], withdrawn: ["loser"] });
  });

  test("stays out of a checkpoint while it runs, and misuse is refused", async () => {
    const { heartbeats } = await runInMemory(async () => {
      expect(() => saveCheckpoint(0)).toThrow("needs an earlier restoreCheckpoint");
      expect(restoreCheckpoint()).toBeUndefined();
      expect(restoreCheckpoint).toThrow("called once");
      await write("é\n");
      const block = savepoint(async () => {
        await write("unfinished");
        expect(() => saveCheckpoint(0)).toThrow("cannot run in a savepoint");
      });
      saveCheckpoint({ row: 1 });
      await block;
      await write(randomBytes(600_000).toString("base64"));
      expect(() => saveCheckpoint(0)).toThrow(
        "beside 0 concurrent activities a checkpoint holds at most 524288",
      );
      await write("x".repeat(2 ** 20));
      expect(() => saveCheckpoint(0)).toThrow("at most 1048576");
    });
    expect(heartbeats).toHaveLength(1);
    const retry = await runInMemory(async () => restoreCheckpoint(), { heartbeatDetails: heartbeats[0] });
    expect(retry).toMatchObject({ result: { row: 1 }, records: ["é\n"] });
  });
});
