// A mock of `fetch` loses the response to a write's first copy.
import { afterEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

vi.mock("../src/web-socket.js", () => ({ SUPPORTS_SOCKETS: false }));

afterEach(() => vi.restoreAllMocks());

function createRefusal(status, code) {
  const headers = { "Content-Type": "application/problem+json" };
  return new Response(JSON.stringify({ code, detail: "scripted" }), { status, headers });
}

function mockResults(...results) {
  vi.spyOn(globalThis, "fetch").mockImplementation(async () => {
    const result = results.shift();
    if (result instanceof Error) {
      throw result;
    }
    return result;
  });
}

function createClient() {
  return new EpochStreamClient({ urls: "http://127.0.0.1:1" });
}

async function commitAttempt(...results) {
  mockResults(Response.json({ prepared: [] }), ...results);
  const writer = await createClient().openAttempt({ stream: "s", epoch: [1, 1, 1], startedAtMs: 1 });
  return writer.commit();
}

test.each([
  [404, "STREAM_NOT_FOUND"],
  [401, "UNAUTHENTICATED"],
  [403, "FORBIDDEN"],
])("%d %s is definite for a commit only if every copy was refused", async (status, code) => {
  const afterLoss = commitAttempt(new TypeError("connection lost"), createRefusal(status, code));
  await expect(afterLoss).rejects.toMatchObject({ code: "UNAVAILABLE" });
  const afterOverload = commitAttempt(createRefusal(429, "OVERLOADED"), createRefusal(status, code));
  await expect(afterOverload).rejects.toMatchObject({ code });
});

test("a refusal that states the attempt's outcome stays definite", async () => {
  const commit = commitAttempt(new TypeError("connection lost"), createRefusal(409, "OUTCOME_CONFLICT"));
  await expect(commit).rejects.toMatchObject({ code: "OUTCOME_CONFLICT" });
});

test("a resent delete succeeds if the stream is gone, and is unknown if its token has expired", async () => {
  const description = { stream: "s", incarnation: 1 };
  mockResults(new TypeError("connection lost"), createRefusal(404, "STREAM_NOT_FOUND"));
  await expect(createClient().admin.deleteStream(description)).resolves.toBeUndefined();
  mockResults(createRefusal(503, "UNAVAILABLE"), createRefusal(401, "UNAUTHENTICATED"));
  await expect(createClient().admin.deleteStream(description)).rejects.toMatchObject({ code: "UNAVAILABLE" });
});
