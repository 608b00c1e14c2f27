// HTTP/2 with real clients: Node and curl in cleartext and with TLS, and Chromium directly and behind nginx.
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { connect } from "node:http2";
import { text } from "node:stream/consumers";
import { promisify } from "node:util";
import { beforeAll, expect, inject, onTestFinished, test } from "vitest";
import { findFreePort } from "../../conformance/free-port.js";
import { createToken, EpochStreamClient } from "../src/index.js";
import { openPage } from "./support/browser.js";
import { bundleScript } from "./support/bundle.js";
import { startShippedNginx } from "./support/nginx.js";
import { requireProgram } from "./support/programs.js";
import { startSecuredNode } from "./support/secured-node.js";
import { commitRecords } from "./support/streams.js";

const MAX_CONNECTIONS = 60;
const POLL_OPTIONS = { timeout: 30_000 };
const urls = inject("nodeUrls");
const secret = randomBytes(32).toString("hex");
let node;
let token;

beforeAll(async () => {
  node = await startSecuredNode(secret, [`--max-connections=${MAX_CONNECTIONS}`]);
  token = await createToken({
    secret,
    audience: "test",
    ttlSeconds: 3600,
    grants: [{ action: "admin", prefix: "" }],
  });
  return node.stop;
});

async function openSession(url) {
  const session = connect(url, { ca: await readFile(node.certificateFile) });
  onTestFinished(() => session.destroy());
  await once(session, "connect");
  return session;
}

async function startRequest(session, method, path, { body, headers } = {}) {
  const stream = session.request({
    ":method": method,
    ":path": path,
    authorization: `Bearer ${token}`,
    ...headers,
  });
  const [responseHeaders] = await once(stream.end(body), "response");
  return Object.assign(stream, { status: responseHeaders[":status"], responseHeaders });
}

async function sendRequest(...request) {
  const stream = await startRequest(...request);
  return { status: stream.status, body: await text(stream) };
}

test.for(["cleartext", "TLS"])(
  "in %s, a stalled tail stops no other stream, and then gets every record",
  async (mode) => {
    const url = mode === "TLS" ? node.url : urls[0];
    const session = await openSession(url);
    const name = crypto.randomUUID();
    const headers = { "content-type": "application/json" };
    const records = Array.from({ length: 4 }, (_, index) => String(index).repeat(1_000_000));
    const created = await startRequest(session, "PUT", `/v1/stream/${name}`, { headers });
    expect(created.responseHeaders.location).toBe(`${url}/v1/stream/${name}`);
    const stalled = await startRequest(session, "GET", `/v1/events?stream=${name}`);
    const activeBody = text(await startRequest(session, "GET", `/v1/events?stream=${name}`));

    for (const record of records) {
      const reply = await sendRequest(session, "POST", `/v1/stream/${name}`, {
        headers,
        body: JSON.stringify(record),
      });
      expect(reply.status).toBe(204);
    }
    await sendRequest(session, "POST", `/v1/stream/${name}`, { headers: { "stream-closed": "true" } });

    const listRecords = (body) =>
      [...body.matchAll(/^data: (.*)$/gm)].flatMap(([, data]) => JSON.parse(data).records ?? []);
    expect(listRecords(await activeBody)).toEqual(records);
    expect(listRecords(await text(stalled))).toEqual(records);
    expect(await sendRequest(session, "HEAD", `/v1/stream/${name}`)).toEqual({ status: 200, body: "" });
  },
);

test("each stream has its own token, and counts toward --max-connections", async () => {
  const session = await openSession(node.url);
  const headers = { authorization: "Bearer invalid" };
  expect((await sendRequest(session, "GET", "/v1/streams", { headers })).status).toBe(401);
  const tails = [];
  while (tails.length <= MAX_CONNECTIONS && tails.at(-1)?.status !== 503) {
    tails.push(await startRequest(session, "GET", "/v1/events?stream=absent"));
  }
  expect(JSON.parse(await text(tails.pop())).detail).toContain("--max-connections");
  expect(tails.length).toBeGreaterThan(MAX_CONNECTIONS / 2);

  const eventSource = { headers: { accept: "text/event-stream" } };
  const reply = await sendRequest(
    await openSession(node.url),
    "GET",
    "/v1/events?stream=absent",
    eventSource,
  );
  expect(reply).toEqual({ status: 200, body: "retry: 1000\n: the node has reached --max-connections\n" });

  tails.forEach((tail) => tail.close());
  await expect
    .poll(async () => (await sendRequest(session, "GET", "/v1/streams")).status, POLL_OPTIONS)
    .toBe(200);
});

test("curl gets HTTP/2 by ALPN or prior knowledge, and HTTP/1.1 for an upgrade", async (context) => {
  const curl = requireProgram(context, "curl");
  const path = `/v1/stream/${crypto.randomUUID()}-é`;
  const body = JSON.stringify(Array.from({ length: 500 }, (_, index) => `record ${index}`));
  const runCurl = async (...options) => {
    const common = [
      "-s",
      "--noproxy",
      "*",
      "--cacert",
      node.certificateFile,
      "--oauth2-bearer",
      token,
      "-w",
      " %{http_version}",
    ];
    return (await promisify(execFile)(curl, [...common, ...options])).stdout;
  };
  const create = [
    "-X",
    "PUT",
    "-H",
    "Content-Type: application/json",
    "-H",
    "Expect: 100-continue",
    "-d",
    body,
  ];
  for (const target of [[node.url + path], ["--http2-prior-knowledge", urls[0] + path]]) {
    expect(await runCurl(...create, ...target)).toBe(" 2");
    expect(await runCurl("--compressed", ...target)).toBe(`${body} 2`);
  }
  expect(await runCurl("--http2", urls[0] + path)).toBe(`${body} 1.1`);
  expect(await runCurl("--http1.1", node.url + path)).toBe(`${body} 1.1`);
});

async function startTlsNginx(context) {
  const port = await findFreePort();
  const enableTls = (configuration) =>
    configuration
      .replace(/^( +)#(?=\w)/gm, "$1")
      .replace("listen 443", `listen localhost:${port}`)
      .replace("/etc/nginx/tls.crt", node.certificateFile)
      .replace("/etc/nginx/tls.key", node.keyFile);
  await startShippedNginx(context, urls, enableTls);
  return `https://localhost:${port}`;
}

test.for(["a node", "nginx"])(
  "Chromium writes over a WebSocket beside twenty tails through %s",
  async (target, context) => {
    const url = target === "nginx" ? await startTlsNginx(context) : node.url;
    const page = await openPage(context, `${url}/healthz`, ["--ignore-certificate-errors"]);
    await page.addScriptTag({
      content: await bundleScript('export * from "epochstream"', {
        format: "iife",
        globalName: "epochstream",
      }),
    });
    const socketFrames = [];
    page.on("websocket", (socket) =>
      socket.on("framereceived", (frame) => socketFrames.push(String(frame.payload))),
    );

    const result = await page.evaluate(
      async ({ token, stream }) => {
        const { epochstream, EventSource } = globalThis;
        const sources = Array.from(
          { length: 20 },
          () => new EventSource(`/v1/events?stream=${stream}&access_token=${token}`),
        );
        const waitForEvents = (type) =>
          Promise.all(
            sources.map((source) => new Promise((resolve) => source.addEventListener(type, resolve))),
          );
        const received = waitForEvents("records");
        await waitForEvents("open");
        const client = new epochstream.EpochStreamClient({ urls: "/", token });
        const writer = await client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: Date.now() });
        await writer.append("a");
        await writer.prepare();
        await writer.commit();
        return {
          protocol: performance.getEntriesByType("navigation")[0].nextHopProtocol,
          records: (await received).flatMap((event) => JSON.parse(event.data).records),
          page: (await client.readRecords(stream)).records,
        };
      },
      { token, stream: crypto.randomUUID() },
    );

    expect(result).toEqual({ protocol: "h2", records: Array(20).fill("a"), page: ["a"] });
    expect(socketFrames.join("")).toContain('"recordCount":1');
  },
);

test("a response with large headers passes the shipped nginx configuration", async (context) => {
  const url = await startShippedNginx(context, urls);
  const stream = crypto.randomUUID() + "é".repeat(490);
  const headers = { "Content-Type": `text/plain; a=${"x".repeat(1000)}` };
  const response = await fetch(`${url}/v1/stream/${stream}`, { method: "PUT", headers });
  expect(response.status).toBe(201);
  await commitRecords(new EpochStreamClient({ urls: url }), crypto.randomUUID(), [0, 1, 1], ["a"]);
});
