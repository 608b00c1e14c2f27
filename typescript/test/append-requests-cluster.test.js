import { expect, inject, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

vi.mock("../src/web-socket.js", () => ({ SUPPORTS_SOCKETS: false }));

test("without WebSockets, a node stores the appends of one request, and refuses only a fenced one", async (context) => {
  const fetch = vi.spyOn(globalThis, "fetch");
  context.onTestFinished(() => fetch.mockRestore());
  const client = new EpochStreamClient({ urls: inject("nodeUrls") });
  const openAttempt = (index, attempt) =>
    client.openAttempt({ stream: `batched/${index}`, epoch: [0, 1, attempt], startedAtMs: Date.now() });
  const writers = await Promise.all(Array.from({ length: 30 }, (_, index) => openAttempt(index, 1)));
  await openAttempt(29, 2);
  const results = writers.map(async (writer, index) => {
    await writer.append(index);
    await writer.prepare();
    await writer.commit();
    return (await client.readRecords(writer.id.stream)).records;
  });
  await expect(results.pop()).rejects.toMatchObject({ code: "FENCED" });
  expect(await Promise.all(results)).toEqual(results.map((_, index) => [index]));
  expect(fetch.mock.calls.some(([url]) => url.endsWith("/batch"))).toBe(true);
});
