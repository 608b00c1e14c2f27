import { expect } from "vitest";

export async function sendRequest(url, operation, fields) {
  const body = JSON.stringify(fields);
  const headers = { "Content-Type": "application/json" };
  const response = await fetch(`${url}/v1/streams/${operation}`, { method: "POST", headers, body });
  expect(response.status, await response.text()).toBe(200);
}

/** Supersedes `stream` with `next`, which keeps its first `keptCount` records. */
export async function forkStream(client, url, stream, next, keptCount) {
  await sendRequest(url, "supersede", { stream, next });
  const { incarnation } = await client.admin.describeStream(stream);
  await sendRequest(url, "seed", {
    stream: next,
    predecessor: stream,
    ranges: keptCount === 0 ? [] : [{ stream, incarnation, fromOffset: 0, toOffset: keptCount }],
    producerPrefixes: [],
    contentType: "application/json",
    reference: "",
    startedAtMs: Date.now(),
  });
}
