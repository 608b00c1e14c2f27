import { afterEach, beforeEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

vi.mock("../src/web-socket.js", () => ({ SUPPORTS_SOCKETS: false }));

const urls = "http://127.0.0.1:1";
const ATTEMPT = { stream: "s", epoch: [0, 1, 1], startedAtMs: 1 };

beforeEach(() => vi.useFakeTimers());
afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Returns the mutable list of prepared attempts that every reply contains. */
function mockPreparedChildren(childCount) {
  const prepared = Array.from({ length: childCount }, (_, index) => ({
    stream: "s",
    producer: `child/${index}`,
    epoch: [0, 1, 1],
    writer: "w",
  }));
  vi.spyOn(globalThis, "fetch").mockImplementation(async () => Response.json({ prepared }));
  return prepared;
}

function mockGetOutcome(delayMs, outcome) {
  return vi.fn(() => new Promise((resolve) => setTimeout(resolve, delayMs, outcome)));
}

async function prepareInVirtualTime(writer) {
  const result = writer.prepare().then(
    () => "prepared",
    (error) => error.code,
  );
  await vi.advanceTimersByTimeAsync(120_000);
  return result;
}

test("a prepare skips the attempts that were decided after its open", async () => {
  const prepared = mockPreparedChildren(400);
  const getOutcome = mockGetOutcome(100, "completed");
  const writer = await new EpochStreamClient({ urls }).openAttempt({ ...ATTEMPT, getOutcome });
  // The children's own workers commit all attempts but the last.
  prepared.splice(0, 399);

  expect(await prepareInVirtualTime(writer)).toBe("prepared");
  expect(getOutcome.mock.calls.length).toBeLessThan(20);
  expect(getOutcome).toHaveBeenLastCalledWith(prepared[0]);
});

test.each([
  [400, 100, "running"],
  [4, 20_000, "completed"],
])("a prepare outlasts %i queries of %i ms that return %s", async (childCount, delayMs, outcome) => {
  mockPreparedChildren(childCount);
  const getOutcome = mockGetOutcome(delayMs, outcome);
  const writer = await new EpochStreamClient({ urls }).openAttempt({ ...ATTEMPT, getOutcome });

  expect(await prepareInVirtualTime(writer)).toBe("prepared");
  expect(getOutcome).toHaveBeenCalledTimes(childCount);
});

test("getOutcome can be a class method", async () => {
  const prepared = mockPreparedChildren(1);
  const queriedAttempts = [];
  class Options {
    #outcome = "completed";
    getOutcome(attempt) {
      queriedAttempts.push(attempt);
      return this.#outcome;
    }
  }
  const writer = await new EpochStreamClient({ urls }).openAttempt(Object.assign(new Options(), ATTEMPT));

  expect(await prepareInVirtualTime(writer)).toBe("prepared");
  expect(queriedAttempts).toEqual(prepared);
});

test("a prepare ignores changes to the options of its open", async () => {
  mockPreparedChildren(2);
  const options = { ...ATTEMPT, getOutcome: mockGetOutcome(1100, "completed") };
  const writer = await new EpochStreamClient({ urls }).openAttempt(options);
  options.stream = "other";

  expect(await prepareInVirtualTime(writer)).toBe("prepared");

  const streams = new Set(fetch.mock.calls.map(([, { body }]) => JSON.parse(body).stream));
  expect(streams).toContain(ATTEMPT.stream);
  expect(streams).not.toContain("other");
});

test("an option can be a class accessor", async () => {
  mockPreparedChildren(0);
  class TextOptions {
    get contentType() {
      return "text/plain";
    }
  }

  await new EpochStreamClient({ urls }).openAttempt(Object.assign(new TextOptions(), ATTEMPT));

  const request = JSON.parse(fetch.mock.calls[0][1].body);
  expect(request.contentType).toBe("text/plain");
});

test("every option can be inherited", async () => {
  mockPreparedChildren(0);
  const options = {
    ...ATTEMPT,
    producer: "p",
    concurrentTasks: [0],
    timeoutMs: 5,
    contentType: "text/plain",
    reference: "r",
  };

  const writer = await new EpochStreamClient({ urls }).openAttempt(Object.create(options));

  expect(JSON.parse(fetch.mock.calls[0][1].body)).toEqual({
    op: "open",
    ...options,
    writer: writer.id.writer,
  });
});
