import { once } from "node:events";
import { createServer } from "node:http";
import { beforeEach, expect, onTestFinished, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";

const PROVISIONAL =
  'event: provisional\ndata: {"stream":"s","producer":"p","epoch":[0,1,1],"sequence":0,"records":[1]}\nid: 0\n\n';
const END = 'event: end\ndata: {"stream":"s"}\nid: 1\n\n';

beforeEach(() => {
  const random = vi.spyOn(Math, "random").mockReturnValue(0.1);
  return () => random.mockRestore();
});

/** Starts a mock node. Without `body`, it sends no response. */
async function startNode(body) {
  const node = { responses: [], paths: [] };
  const server = createServer((request, response) => {
    node.paths.push(request.url);
    node.responses.push(response);
    if (body !== undefined) {
      sendEvents(response, body);
    }
  }).listen(0, "127.0.0.1");
  onTestFinished(() => server.close().closeAllConnections());
  await once(server, "listening");
  return { ...node, url: `http://127.0.0.1:${server.address().port}` };
}

function sendEvents(response, body) {
  response.writeHead(200, { "Content-Type": "text/event-stream" }).write(body);
}

async function readEventTypes(client, options) {
  const types = [];
  const onRetry = (error) => {
    throw error;
  };
  for await (const event of client.readEvents("s", { view: "provisional", onRetry, ...options })) {
    types.push(event.type);
  }
  return types;
}

test.each([
  ["a provisional event", PROVISIONAL, {}, 1300, "keepAliveMs=2200&activeKeepAliveMs=600"],
  ["a keep-alive", `${PROVISIONAL}: keep-alive\n\n`, {}, 2750, "keepAliveMs=2200"],
  ["an explicit timeout", PROVISIONAL, { idleTimeoutMs: 1500 }, 1500, "activeKeepAliveMs=1000"],
])("the silence timeout follows %s", async (_, body, options, expectedMs, expectedQuery) => {
  const node = await startNode(body);
  await expect(readEventTypes(new EpochStreamClient({ urls: node.url }), options)).rejects.toThrow(
    `${node.url} sent nothing for ${expectedMs} ms`,
  );
  expect(node.paths[0]).toContain(expectedQuery);
});

test("a client moves to the second node without a timeout if the first is silent", async () => {
  const nodes = [await startNode(), await startNode(END)];
  const client = new EpochStreamClient({ urls: nodes.map((node) => node.url) });
  expect(await readEventTypes(client)).toEqual(["end"]);
  expect(await readEventTypes(client)).toEqual(["end"]);
  expect(nodes.map((node) => node.paths.length)).toEqual([1, 2]);
  await expect.poll(() => nodes[0].responses[0].closed).toBe(true);
});

test("a slow first node keeps its reader if it responds before the second", async () => {
  const nodes = [await startNode(), await startNode()];
  const types = readEventTypes(new EpochStreamClient({ urls: nodes.map((node) => node.url) }));
  await expect.poll(() => nodes.map((node) => node.paths.length)).toEqual([1, 1]);
  sendEvents(nodes[0].responses[0], "id: 0\n\n");
  await expect.poll(() => nodes[1].responses[0].closed).toBe(true);
  nodes[0].responses[0].write(END);
  expect(await types).toEqual(["end"]);
});

test("the timeout of a hedged read names the node that responded", async () => {
  const nodes = [await startNode(), await startNode(PROVISIONAL)];
  const client = new EpochStreamClient({ urls: nodes.map((node) => node.url) });
  await expect(readEventTypes(client)).rejects.toThrow(`${nodes[1].url} sent nothing for 1300 ms`);
});

test("a reader that has passed several failing nodes still hedges its request to a silent one", async () => {
  const failure = 'event: failure\ndata: {"status":503,"code":"UNAVAILABLE","detail":"full"}\n\n';
  const nodes = await Promise.all([failure, failure, failure, undefined, END].map(startNode));
  const client = new EpochStreamClient({ urls: nodes.map((node) => node.url) });
  const onRetry = vi.fn();
  expect(await readEventTypes(client, { onRetry })).toEqual(["end"]);
  expect(onRetry).toHaveBeenCalledTimes(3);
});

function createMove(url) {
  return `event: move\ndata: ${JSON.stringify({ stream: "s", url })}\nid: 7\n\n`;
}

test("a move event resumes the read on the named node, without an event or a retry", async () => {
  const target = await startNode(END);
  const nodes = [await startNode(createMove(target.url)), await startNode(END), target];
  const client = new EpochStreamClient({ urls: nodes.map((node) => node.url) });
  expect(await readEventTypes(client)).toEqual(["end"]);
  expect(nodes.map((node) => node.paths.length)).toEqual([1, 0, 1]);
  expect(nodes[0].paths[0]).toContain("movable=true");
  expect(target.paths[0]).toContain("lastEventId=7");
});

test("a reader stays with its own urls, and declines further moves after one to an unlisted node", async () => {
  const [node, unlisted] = [await startNode(), await startNode(END)];
  const types = readEventTypes(new EpochStreamClient({ urls: [node.url, (await startNode()).url] }));
  await expect.poll(() => node.paths.length).toBe(1);
  sendEvents(node.responses[0], createMove(unlisted.url));
  await expect.poll(() => node.paths.length).toBe(2);
  sendEvents(node.responses[1], END);
  expect(await types).toEqual(["end"]);
  expect(node.paths[1]).not.toContain("movable");
  expect(unlisted.paths).toEqual([]);
});
