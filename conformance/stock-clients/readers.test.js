// Runs the most used HTTP, SSE and Durable Streams clients of Python and npm as their users do.
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout } from "node:timers/promises";
import { describe, expect, inject, test, vi } from "vitest";
import { restartGracefully, startLocalCluster, startProcess } from "../local-cluster.js";

const PYTHON = [
  join(import.meta.dirname, "../.venv/bin/python"),
  join(import.meta.dirname, "read_stream.py"),
];
const NODE = [process.execPath, join(import.meta.dirname, "read-stream.js")];
const createClients = (command, names) => names.map((name) => ({ name, command }));
const EVENT_CLIENTS = [
  ...createClients(PYTHON, [
    "requests",
    "sseclient-py",
    "httpx",
    "httpx-sse",
    "requests-sse",
    "aiohttp-sse-client2",
  ]),
  ...createClients(NODE, ["eventsource@4", "eventsource@5", "eventsource-client"]),
];
const PYTHON_STREAM_CLIENTS = createClients(PYTHON, ["durable-streams/sse", "durable-streams/long-poll"]);
const NPM_STREAM_CLIENTS = createClients(NODE, [
  "@durable-streams/client/sse",
  "@durable-streams/client/long-poll",
]);
const ALL_CLIENTS = [...EVENT_CLIENTS, ...PYTHON_STREAM_CLIENTS, ...NPM_STREAM_CLIENTS];
const UNUSUAL_TEXT = [
  "café ✅ 答え 🙂",
  "a\u2028b\u2029c\u0085d",
  "\r\n\r\ndata: x\n\n",
  "\ufeff\0\v\f\x1c\x7f",
  " ",
  "",
];
const TIMEOUT_MS = 60_000;

const [nodeUrl] = inject("nodeUrls");
let streamCount = 0;

async function createStream(url = nodeUrl) {
  const name = `stock-reader-${streamCount++}`;
  const sendRequest = async (method, records, headers) => {
    const response = await fetch(`${url}/v1/stream/${name}`, {
      method,
      body: records && JSON.stringify(records),
      headers: { "Content-Type": "application/json", ...headers },
    });
    expect(response.ok, await response.text()).toBe(true);
    return response;
  };
  const firstOffset = (await sendRequest("PUT")).headers.get("Stream-Next-Offset");
  return { name, firstOffset, sendRequest, append: (records) => sendRequest("POST", records) };
}

function startReader(context, client, baseUrl, stream, query) {
  const path = EVENT_CLIENTS.includes(client) ? `events?stream=${stream.name}&` : `stream/${stream.name}?`;
  const [program, script] = client.command;
  const child = startProcess(
    program,
    [script, client.name, `${baseUrl}/v1/${path}${query}`],
    ["ignore", "pipe", "pipe"],
  );
  context.onTestFinished(() => child.stop());
  const reader = { records: [], errors: "" };
  child.stderr.on("data", (text) => (reader.errors += text));
  createInterface({ input: child.stdout }).on("line", (line) => {
    const { records = [], ...fields } = JSON.parse(line);
    Object.assign(reader, fields, { records: reader.records.concat(records) });
  });
  const expectFields = (expected) =>
    vi.waitFor(
      () => expect(reader, `${client.name}: ${reader.errors.slice(-500)}`).toMatchObject(expected),
      TIMEOUT_MS,
    );
  return { expectFields };
}

/** Starts a reader of the records after the current tail, and waits for its response. */
async function startTail(context, client, baseUrl, stream) {
  const query = EVENT_CLIENTS.includes(client) ? "offset=now&keepAliveMs=200" : "";
  const reader = startReader(context, client, baseUrl, stream, query);
  await reader.expectFields({ started: true });
  return reader;
}

/** Starts a TCP proxy whose `disconnect` ends all connections, and accepts no other until `action` has finished. */
async function startProxy(context) {
  const sockets = [];
  let pendingAction;
  const server = createServer(async (socket) => {
    sockets.push(socket.on("error", () => {}));
    await pendingAction;
    const upstream = connect(Number(new URL(nodeUrl).port), "127.0.0.1");
    sockets.push(upstream.on("error", () => {}));
    socket.pipe(upstream).pipe(socket);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const disconnect = (action) => {
    sockets.splice(0).forEach((socket) => socket.destroy());
    return (pendingAction = action());
  };
  context.onTestFinished(() => disconnect(() => void server.close()));
  return { url: `http://127.0.0.1:${server.address().port}`, disconnect };
}

describe.concurrent("a stock reader", { timeout: 3 * TIMEOUT_MS }, () => {
  test.for(ALL_CLIENTS)("$name gets unusual text, also after an idle period", async (client, context) => {
    const stream = await createStream();
    const reader = await startTail(context, client, nodeUrl, stream);
    await stream.append(UNUSUAL_TEXT);
    await reader.expectFields({ records: UNUSUAL_TEXT });
    // Longer than a long poll, and than the read timeout of httpx.
    await setTimeout(5500);
    await stream.append(["late"]);
    await reader.expectFields({ records: [...UNUSUAL_TEXT, "late"] });
  });

  test.for(ALL_CLIENTS)("$name reads a long history", async (client, context) => {
    const stream = await createStream();
    const records = Array.from({ length: 30_000 }, (_, index) => `é${index}`.padEnd(50, "."));
    await stream.append(records);
    await startReader(context, client, nodeUrl, stream, "").expectFields({ records });
  });

  test.for(EVENT_CLIENTS)("$name resumes before its first record and after it", async (client, context) => {
    const stream = await createStream();
    await stream.append(["earlier"]);
    const proxy = await startProxy(context);
    const reader = await startTail(context, client, proxy.url, stream);
    await proxy.disconnect(() => stream.append(["a"]));
    await reader.expectFields({ records: ["a"] });
    // Some clients lose their last event id at a keep-alive.
    await setTimeout(500);
    await proxy.disconnect(() => stream.append(["b"]));
    await reader.expectFields({ records: ["a", "b"] });
  });

  test.for(ALL_CLIENTS)("$name reports a trimmed offset", async (client, context) => {
    const stream = await createStream();
    await stream.append([1, 2]);
    const body = JSON.stringify({ stream: stream.name, offset: 1 });
    expect((await fetch(`${nodeUrl}/v1/streams/trim`, { method: "POST", body })).status).toBe(200);
    const reader = startReader(context, client, nodeUrl, stream, `offset=${stream.firstOffset}`);
    await reader.expectFields({ status: 410, records: [] });
  });

  test.for(ALL_CLIENTS)("$name reports a malformed offset", async (client, context) => {
    await startReader(context, client, nodeUrl, await createStream(), "offset=x").expectFields({
      status: 400,
    });
  });

  test.for([...EVENT_CLIENTS, ...NPM_STREAM_CLIENTS])("$name reports a delete", async (client, context) => {
    const stream = await createStream();
    const reader = await startTail(context, client, nodeUrl, stream);
    await stream.sendRequest("DELETE");
    await reader.expectFields({ status: 404 });
  });

  test("resumes after the restart of its node", async (context) => {
    const cluster = await startLocalCluster({ stdio: "ignore" });
    context.onTestFinished(cluster.stop);
    const [restartedNode, otherNode] = cluster.nodes;
    const stream = await createStream(otherNode.httpUrl);
    const readers = await Promise.all(
      [...EVENT_CLIENTS, ...NPM_STREAM_CLIENTS].map((client) =>
        startTail(context, client, restartedNode.httpUrl, stream),
      ),
    );
    await stream.append(["before"]);
    await restartGracefully(cluster, restartedNode);
    await stream.append(["after"]);
    await Promise.all(readers.map((reader) => reader.expectFields({ records: ["before", "after"] })));
  });
});
