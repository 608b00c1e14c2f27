import { expect, inject, onTestFinished, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

const urls = inject("nodeUrls");
const { admin } = new EpochStreamClient({ urls });

async function replaceStream(stream) {
  const url = `${urls[0]}/v1/stream/${encodeURIComponent(stream)}`;
  await fetch(url, { method: "DELETE" });
  expect((await fetch(url, { method: "PUT" })).status).toBe(201);
}

test.each(["closeStream", "deleteStream"])("a delayed copy of %s changes no later stream", async (method) => {
  const stream = `admin/delayed/${method}`;
  await replaceStream(stream);
  const fetchSpy = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => fetchSpy.mockRestore());
  await admin[method](await admin.describeStream(stream), "completed");
  const [url, request] = fetchSpy.mock.lastCall;
  await replaceStream(stream);

  const response = await fetch(url, { ...request, signal: undefined });

  expect(await response.json()).toMatchObject({ status: 410, code: "STREAM_REPLACED" });
  expect(await admin.describeStream(stream)).toMatchObject({ closed: false });
});

test("deleteStream deletes only the described incarnation", async () => {
  const stream = "admin/../é +?#";
  await replaceStream(stream);
  const replaced = await admin.describeStream(stream);
  await replaceStream(stream);

  await admin.deleteStream(replaced);
  const current = await admin.describeStream(stream);
  expect(current.incarnation).toBeGreaterThan(replaced.incarnation);

  await admin.deleteStream(current);
  expect(await admin.describeStream(stream)).toBeUndefined();
});
