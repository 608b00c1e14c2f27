import { afterEach, expect, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

afterEach(() => {
  vi.useRealTimers();
  vi.restoreAllMocks();
});

/** Like a compressed response in Node.js 20 whose last byte has arrived, this body ignores the request's signal. */
function createStalledResponse(contentType, onRead = () => {}) {
  const body = new ReadableStream({ pull: onRead }, { highWaterMark: 0 });
  return new Response(body, { headers: { "Content-Type": contentType } });
}

test("an abort ends a read of events whose body ignores the signal", async () => {
  const controller = new AbortController();
  vi.spyOn(globalThis, "fetch").mockResolvedValue(
    createStalledResponse("text/event-stream", () => controller.abort()),
  );
  const client = new EpochStreamClient({ urls: "http://node.invalid" });

  const events = client.readEvents("chat", { signal: controller.signal });

  await expect(events.next()).rejects.toMatchObject({ name: "AbortError" });
});

test("a request is resent after its timeout if its body ignores the signal", async () => {
  vi.useFakeTimers();
  vi.spyOn(globalThis, "fetch")
    .mockResolvedValueOnce(createStalledResponse("application/json"))
    .mockResolvedValueOnce(Response.json({ stream: "chat", nextOffset: 3 }));
  const client = new EpochStreamClient({ urls: "http://node.invalid" });

  const description = client.admin.describeStream("chat");
  await vi.runAllTimersAsync();

  expect(await description).toMatchObject({ nextOffset: 3 });
});
