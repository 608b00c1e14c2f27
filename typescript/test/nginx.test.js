import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { expect, inject, test } from "vitest";
import { startProcess } from "../../conformance/local-cluster.js";
import { EpochStreamClient } from "../src/index.js";
import { requireProgram } from "./support/programs.js";
import { findFreePort } from "./support/proxy.js";
import { appendRecords, commitAttempt, stageRecords, startReader } from "./support/streams.js";

const DEFAULT_PROXY_READ_TIMEOUT_MS = 60_000;
const MAX_DELAY_MS = 500;
const [nodeUrl] = inject("nodeUrls");
const client = new EpochStreamClient({ urls: nodeUrl });

/** Starts nginx with its default proxy settings plus `directives`, and returns its URL. */
async function startNginx(context, directives = "") {
  const program = requireProgram(context, "nginx");
  const directory = await mkdtemp(join(tmpdir(), "epochstream-nginx-"));
  const address = `127.0.0.1:${await findFreePort()}`;
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; error_log stderr crit; events {}
     http {
       access_log off; ${temporaryPaths.join(" ")}
       server { listen ${address}; location / { proxy_pass ${nodeUrl}; ${directives} } }
     }`,
  );
  const nginx = startProcess(program, ["-p", directory, "-c", "nginx.conf"]);
  context.onTestFinished(async () => {
    await nginx.stop();
    await rm(directory, { recursive: true });
  });
  await expect.poll(async () => (await fetch(`http://${address}/`)).status).toBe(200);
  return `http://${address}`;
}

test("behind default nginx, tails outlast the proxy's timeout and records arrive within 500 ms", async (context) => {
  const stream = "nginx/default";
  const proxyUrl = await startNginx(context);
  const writer = await stageRecords(client, stream, [0, 1, 1], [0]);
  const reader = startReader(new EpochStreamClient({ urls: proxyUrl }), stream, { view: "provisional" });
  // These never reconnect, and rely on the node's default keep-alive interval.
  const bodies = Promise.all(
    [`/v1/events?stream=${stream}`, `/v1/stream/${stream}?offset=-1&live=sse`].map(async (path) =>
      (await fetch(proxyUrl + path)).text(),
    ),
  );
  await setTimeout(DEFAULT_PROXY_READ_TIMEOUT_MS + 3000);

  const delaysMs = [];
  const measureDelay = async (write, expectedEvent) => {
    await write;
    const acknowledgedAtMs = performance.now();
    await expect.poll(() => reader.events.at(-1)).toMatchObject(expectedEvent);
    delaysMs.push(reader.events.at(-1).receivedAtMs - acknowledgedAtMs);
  };
  for (let record = 1; record <= 20; record++) {
    await measureDelay(appendRecords(writer, [record]), { type: "provisional", records: [record] });
  }
  await measureDelay(commitAttempt(writer, { close: true }), { type: "end", offset: 21 });

  await context.annotate(`maximum delay after acknowledgment: ${Math.max(...delaysMs).toFixed(1)} ms`);
  expect(Math.max(...delaysMs)).toBeLessThan(MAX_DELAY_MS);
  expect(reader.retryErrors).toEqual([]);
  expect(await bodies).toEqual([
    expect.stringContaining("event: end"),
    expect.stringContaining('"streamClosed":true'),
  ]);
});

test("a reader does not take the proxy's timeout for the end of the stream", async (context) => {
  const proxyUrl = await startNginx(context, "proxy_read_timeout 200ms;");
  const writer = await stageRecords(client, "nginx/timeout", [0, 1, 1], ["before"]);
  const reader = startReader(new EpochStreamClient({ urls: proxyUrl }), "nginx/timeout", {
    view: "provisional",
  });
  await expect.poll(() => reader.events.map((event) => event.type)).toContain("reset");
  await appendRecords(writer, ["after"]);
  await commitAttempt(writer, { close: true });
  expect(await reader.finished).toEqual(["before", "after"]);
});
