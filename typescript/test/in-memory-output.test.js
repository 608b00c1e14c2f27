import { CompleteAsyncError } from "@temporalio/activity";
import { MockActivityEnvironment } from "@temporalio/testing";
import { expect, test } from "vitest";
import { getWriter, InMemoryOutput, write } from "../dist/temporal/index.js";

function createEnvironment(info) {
  const output = new InMemoryOutput();
  return { output, environment: new MockActivityEnvironment(info, { interceptors: [output.interceptor] }) };
}

test("records are provisional until their attempt returns or throws", async () => {
  const { output, environment } = createEnvironment();
  const failure = new Error("injected failure");
  await expect(
    environment.run(() => write("first attempt").then(() => Promise.reject(failure))),
  ).rejects.toBe(failure);
  const result = await environment.run(async () => {
    const record = { text: "original", date: new Date(0), count: 2n ** 60n };
    await write(record);
    record.text = "changed";
    expect([output.getProvisionalRecords().length, output.getRecords().length]).toEqual([1, 0]);
    return "result";
  });

  expect(result).toBe("result");
  expect(output.getRecords()).toEqual([
    { text: "original", date: "1970-01-01T00:00:00.000Z", count: 2n ** 60n },
  ]);
  expect(output.getWithdrawnRecords()).toEqual(["first attempt"]);
  expect(output.getProvisionalRecords()).toEqual([]);
});

const cyclicRecord = {};
cyclicRecord.self = cyclicRecord;

test.for([
  ["undefined", undefined, "has type undefined"],
  ["a function", () => {}, "has type function"],
  ["NaN", NaN, "is NaN"],
  ["a promise", Promise.resolve("text"), "is [object Promise]"],
  ["a map", new Map([["key", "value"]]), "is [object Map]"],
  ["a cycle", cyclicRecord, "circular"],
])("%s is refused, and nothing is stored", async ([, record, message]) => {
  const { output, environment } = createEnvironment();
  await environment.run(async () => expect(() => write(record)).toThrow(message));
  expect([...output.getRecords(), ...output.getWithdrawnRecords()]).toEqual([]);
});

test.for([
  [{ isLocal: true }, "cannot write; call it with proxyActivities"],
  [{ inWorkflow: false, workflowExecution: undefined }, "has no stream"],
])("an activity with %j cannot write", async ([info, message]) => {
  const { output, environment } = createEnvironment(info);
  await expect(environment.run(async () => write("record"))).rejects.toThrow(message);
  expect([...output.getRecords(), ...output.getWithdrawnRecords()]).toEqual([]);
});

test("a write after the return, or before an asynchronous completion, is not committed", async () => {
  const { output, environment } = createEnvironment();
  const writeLate = await environment.run(async () => getWriter());
  await expect(writeLate("late")).rejects.toThrow("returned");
  const completion = environment.run(() =>
    write("record").then(() => Promise.reject(new CompleteAsyncError())),
  );
  await expect(completion).rejects.toThrow("cannot complete asynchronously");
  expect(output.getRecords()).toEqual([]);
});

test("a write without the interceptor names the remedy", async () => {
  await expect(new MockActivityEnvironment().run(async () => write("record"))).rejects.toThrow(
    "InMemoryOutput",
  );
});
