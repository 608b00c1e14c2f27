import { execFile } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { expect, inject, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { expectFailure } from "./support/known-issues.js";
import { startNginx, startShippedNginx } from "./support/nginx.js";
import { startProxy } from "./support/proxy.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords, startReader } from "./support/streams.js";

const DEFAULT_PROXY_READ_TIMEOUT_MS = 60_000;
const MAX_DELAY_MS = 500;
const [nodeUrl] = inject("nodeUrls");
const client = new EpochStreamClient({ urls: nodeUrl });

/** Starts nginx with its default proxy settings plus `directives`, and returns its URL. */
function startDefaultNginx(context, directives = "") {
  return startNginx(
    context,
    (address) => `server { listen ${address}; location / { proxy_pass ${nodeUrl}; ${directives} } }`,
  );
}

test("behind default nginx, tails outlast the proxy's timeout and records arrive within 500 ms", async (context) => {
  const stream = "nginx/default";
  const proxyUrl = await startDefaultNginx(context);
  const writer = await stageRecords(client, stream, [0, 1, 1], [0]);
  const reader = startReader(new EpochStreamClient({ urls: proxyUrl }), stream, {
    view: "provisional",
    idleTimeoutMs: 15_000,
  });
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
  const proxyUrl = await startDefaultNginx(context, "proxy_read_timeout 200ms;");
  const writer = await stageRecords(client, "nginx/timeout", [0, 1, 1], ["before"]);
  const reader = startReader(new EpochStreamClient({ urls: proxyUrl }), "nginx/timeout", {
    view: "provisional",
  });
  await expect.poll(() => reader.retryErrors).not.toEqual([]);
  await appendRecords(writer, ["after"]);
  await commitAttempt(writer, { close: true });
  expect(await reader.finished).toEqual(["before", "after"]);
});

test("batches of multi-byte text fit the default body limit, and the shipped limit fits any record", async (context) => {
  for (const [proxyUrl, records] of [
    [await startDefaultNginx(context), Array(600).fill("答".repeat(1000))],
    [await startShippedNginx(context, inject("nodeUrls")), ["答".repeat(1_300_000)]],
  ]) {
    const stream = `nginx/size/${records.length}`;
    await commitRecords(new EpochStreamClient({ urls: proxyUrl }), stream, [0, 1, 1], records, {
      close: true,
    });
    expect(await startReader(client, stream).finished).toEqual(records);
  }
});

test("the shipped configuration passes the WebSocket, and a writer uses requests behind the default one", async (context) => {
  const [shippedUrl, defaultUrl] = [
    await startShippedNginx(context, inject("nodeUrls")),
    await startDefaultNginx(context),
  ];
  const requests = vi.spyOn(globalThis, "fetch");
  context.onTestFinished(() => requests.mockRestore());
  for (const [index, urls] of [shippedUrl, defaultUrl].entries()) {
    await commitRecords(new EpochStreamClient({ urls }), `nginx/socket/${index}`, [0, 1, 1], [1, 2]);
    expect((await client.readRecords(`nginx/socket/${index}`)).records).toEqual([1, 2]);
    expect(requests.mock.calls.some(([url]) => url.startsWith(`${urls}/`))).toBe(urls === defaultUrl);
  }
});

test("the command works through the shipped configuration, and its tail outlasts a silent connection", async (context) => {
  const proxyUrl = await startShippedNginx(context, inject("nodeUrls"));
  const runCommand = async (args, url = proxyUrl) => {
    const launcher = join(import.meta.dirname, "../../bin/epochstream");
    return (await promisify(execFile)(launcher, [...args, "--url", url], { signal: context.signal })).stdout;
  };
  const stream = "nginx/command a+b?%2F//c";
  const writer = await stageRecords(client, stream, [0, 1, 1], [{ id: 9007199254740993n }, 1.5, 'a"]', null]);
  await writer.prepare();
  const stalledProxy = await startProxy(proxyUrl, async function* (chunks) {
    let isSilent = false;
    for await (const chunk of chunks) {
      yield* isSilent ? [] : [chunk];
      isSilent ||= chunk.includes("event: records");
    }
  });
  const tail = runCommand(["tail", stream], stalledProxy.url);
  expect(await Promise.all([runCommand(["attempt", "list"]), runCommand(["cluster", "status"])])).toEqual([
    expect.stringContaining(`${stream}  prepared`),
    expect.stringContaining(new URL(nodeUrl).host),
  ]);
  await runCommand(["attempt", "commit", stream, "--epoch=0,1,1", `--writer=${writer.id.writer}`]);
  await runCommand(["stream", "close", stream]);
  expect(await tail).toBe('{"id":9007199254740993}\n1.5\n"a\\"]"\nnull\n');
  await runCommand(["stream", "delete", stream]);
  expect(await client.admin.describeStream(stream)).toBeUndefined();
});

test("the shipped configuration lets a wait outlast its default read timeout", async (context) => {
  const shortenDefaultTimeout = (configuration) => {
    expect(configuration).toContain("proxy_read_timeout 60s;");
    return configuration.replace("proxy_read_timeout 60s;", "proxy_read_timeout 1s;");
  };
  const proxyUrl = await startShippedNginx(context, inject("nodeUrls"), shortenDefaultTimeout);
  const stream = "nginx/long-poll";
  await commitRecords(client, stream, [0, 1, 1], ["record"]);
  const pollStream = async (query) =>
    (await fetch(`${proxyUrl}/v1/stream/${stream}?offset=now&live=long-poll&${query}`)).status;
  const tail = await fetch(`${proxyUrl}/v1/events?stream=${stream}&keepAliveMs=120000`);
  const statuses = Promise.all(
    ["timeoutMs=50000", "%74imeoutMs=120000", "timeoutMs=%31%320000"].map(pollStream),
  );
  // A shorter wait keeps the default timeout.
  expect(await pollStream("timeoutMs=49999")).toBe(504);
  await commitRecords(client, stream, [0, 2, 1], [], { close: true });
  expect(await statuses).toEqual([204, 204, 204]);
  expect(await tail.text()).toContain("event: end");
});

test("the shipped configuration passes a tail of 100 streams with long names", async (context) => {
  const proxyUrl = await startShippedNginx(context, inject("nodeUrls"));
  const query = new URLSearchParams(
    Array.from({ length: 100 }, (_, index) => ["stream", `nginx/${index}/${"答".repeat(330)}`]),
  );
  const response = await fetch(`${proxyUrl}/v1/events?${query}`, { headers: { Cookie: "x".repeat(12_000) } });
  await response.body.cancel();
  expect(response.status).toBe(200);
});

test("the shipped configuration passes stream names with dot segments", async (context) => {
  const proxyUrl = await startShippedNginx(context, inject("nodeUrls"));
  const proxyClient = new EpochStreamClient({ urls: proxyUrl });
  const readRecords = async (url, stream) =>
    (await fetch(`${url}/v1/stream/${encodeURIComponent(stream)}`)).text();
  const [belowRoot, aboveRoot] = ["nginx/../../../x", "nginx/../../../../x"];
  for (const stream of [belowRoot, aboveRoot]) {
    await commitRecords(proxyClient, stream, [0, 1, 1], [1], { close: true });
    expect(await startReader(proxyClient, stream).finished).toEqual([1]);
    expect(await readRecords(nodeUrl, stream)).toBe("[1]");
  }
  expect(await readRecords(proxyUrl, belowRoot)).toBe("[1]");
  const body = await readRecords(proxyUrl, aboveRoot);
  await expectFailure(
    "nginx refuses a path whose stream name has too many `..` segments",
    /expected '<html>/,
    () => expect(body).toBe("[1]"),
  );
});

test("the shipped configuration takes 3,000 addresses", async (context) => {
  const repeatFirstServers = (configuration) =>
    configuration.replaceAll(/^ *server 127\.0\.0\.1:4437 .*\n/gm, (line) => line.repeat(2998));
  const proxyUrl = await startShippedNginx(context, inject("nodeUrls"), repeatFirstServers);
  expect((await fetch(`${proxyUrl}/healthz`)).status).toBe(200);
});

/** Starts the shipped nginx in front of three mock nodes, each `healthy`, `isolated` or `crashing`. */
async function startMockCluster(context, states) {
  const executions = [];
  const refusedIndexes = [];
  const urls = [];
  for (const [index, state] of states.entries()) {
    const server = createServer(async (request, response) => {
      const body = await text(request);
      if (request.url === "/") {
        response.end();
      } else if (state === "isolated" && request.headers["proxy-failover"] === "true") {
        refusedIndexes.push(index);
        response.writeHead(502, { "Request-Executed": "false" }).end();
      } else {
        executions.push(`${request.method} ${body}`);
        if (state === "crashing") {
          request.socket.destroy();
        } else {
          response.writeHead(state === "isolated" ? 503 : 200).end(state);
        }
      }
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    context.onTestFinished(() => server.close());
    urls.push(`http://127.0.0.1:${server.address().port}`);
  }
  const keepFailures = (configuration) => configuration.replaceAll("fail_timeout=5s", "fail_timeout=600s");
  return { url: await startShippedNginx(context, urls, keepFailures), executions, refusedIndexes };
}

const PLAIN_APPEND = ["/v1/stream/s", { method: "POST", body: "record" }];

test.for([
  ["a read", "/v1/stream/s", { method: "GET" }],
  ["a long poll", "/v1/stream/s?timeoutMs=60000", { method: "GET" }],
  ["an operation", "/v1/attempts/commit", { method: "POST", body: "record" }],
  [
    "a producer's append",
    "/v1/stream/s",
    { method: "POST", body: "record", headers: { "Producer-Seq": "0" } },
  ],
  ["a plain append", ...PLAIN_APPEND],
])("the shipped configuration sends %s past an isolated node", async ([, path, request], context) => {
  const execution = `${request.method} ${request.body ?? ""}`;
  const cluster = await startMockCluster(context, ["healthy", "isolated", "isolated"]);
  for (let index = 0; index < 12; index++) {
    expect(await (await fetch(cluster.url + path, request)).text()).toBe("healthy");
  }
  expect(cluster.executions).toEqual(Array(12).fill(execution));
  expect(cluster.refusedIndexes.length).toBeGreaterThan(0);

  // Without any quorum, the answer is still a node's.
  const stopped = await startMockCluster(context, ["isolated", "isolated", "isolated"]);
  const response = await fetch(stopped.url + path, request);
  expect([response.status, await response.text()]).toEqual([503, "isolated"]);
});

test("the shipped configuration never repeats a plain append that may have been executed", async (context) => {
  for (const states of [
    ["crashing", "crashing", "crashing"],
    ["isolated", "crashing", "crashing"],
    ["isolated", "isolated", "crashing"],
  ]) {
    const { url, executions } = await startMockCluster(context, states);
    const [path, request] = PLAIN_APPEND;
    for (let index = 0; index < 9; index++) {
      expect((await fetch(url + path, { ...request, body: String(index) })).ok).toBe(false);
    }
    expect(executions.length).toBeGreaterThan(0);
    expect(executions).toEqual([...new Set(executions)]);
  }
});
