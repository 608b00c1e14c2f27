// The writer's WebSocket against a real node with tokens and TLS. The proxies and browsers have their own files.
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { promisify } from "node:util";
import { beforeAll, expect, test } from "vitest";
import { WebSocket } from "ws";
import { createToken } from "../src/index.js";
import { startSecuredNode } from "./support/secured-node.js";

const runProgram = promisify(execFile);
const secret = randomBytes(32).toString("hex");
const GRANTS = [{ action: "write", prefix: "chat/" }];
let url;
let certificateFile;

beforeAll(async () => {
  const node = await startSecuredNode(secret);
  ({ url, certificateFile } = node);
  return node.stop;
});

async function openSocket(token) {
  const ca = await readFile(certificateFile);
  const socket = new WebSocket(`${url.replace("https", "wss")}/v1/attempts/socket`, { ca });
  const lines = [];
  socket.on("message", (data) => lines.push(...`${data}`.trimEnd().split("\n").map(JSON.parse)));
  const closed = once(socket, "close");
  await once(socket, "open");
  socket.send(JSON.stringify({ token }));
  await expect.poll(() => lines.find(({ status }) => status)).toBeDefined();
  return { socket, lines, closed };
}

test("a writer outlasts its tokens over TLS without a request, and its process exits by itself", async () => {
  const program = `
    import { setTimeout } from "node:timers/promises";
    import { createToken, EpochStreamClient } from "epochstream";
    globalThis.fetch = () => process.exit(3);
    const options = ${JSON.stringify({ secret, audience: "test", grants: GRANTS })};
    let tokenCount = 0;
    const token = () => createToken({ ...options, ttlSeconds: ++tokenCount === 1 ? 5 : 600 });
    const client = new EpochStreamClient({ urls: "${url}", token });
    const writer = await client.openAttempt({ stream: "chat/tls", epoch: [0, 1, 1], startedAtMs: Date.now() });
    let appendCount = 0;
    while (tokenCount < 2) {
      await writer.append(appendCount++);
      await setTimeout(20);
    }
    await writer.prepare();
    console.log((await writer.commit()).recordCount - appendCount);
    // The idle timeout would close the socket after 30 s.
    globalThis.setTimeout(() => process.exit(4), 20_000).unref();`;
  const { stdout } = await runProgram(process.execPath, ["--input-type=module", "--eval", program], {
    cwd: import.meta.dirname,
    env: { ...process.env, NODE_EXTRA_CA_CERTS: certificateFile, FORCE_COLOR: "0" },
  });
  expect(stdout).toBe("0\n");
});

test.each([undefined, "invalid"])("the token %s is refused, and the socket closes", async (token) => {
  const { lines, closed } = await openSocket(token);
  await closed;
  expect(lines).toMatchObject([{ status: 401, code: "UNAUTHENTICATED" }]);
});

test("each line of a message succeeds or fails alone", async () => {
  const token = await createToken({ secret, audience: "test", ttlSeconds: 600, grants: GRANTS });
  const { socket, lines } = await openSocket(token);
  const id = { stream: "chat/lines", epoch: [0, 1, 1], writer: "w" };
  const open = { op: "open", ...id, startedAtMs: Date.now() };
  const operations = [
    JSON.stringify({ ...open, stream: "other" }),
    "{not JSON",
    JSON.stringify({ op: "append", ...id, sequence: 0, records: [1] }),
    JSON.stringify(open),
  ];
  socket.send(operations.join("\n"));
  const listResults = () => lines.filter((line) => "index" in line).sort((a, b) => a.index - b.index);
  await expect.poll(listResults).toHaveLength(4);
  socket.terminate();
  expect(listResults()).toMatchObject([
    { code: "FORBIDDEN" },
    { code: "INVALID_REQUEST" },
    { code: "INVALID_REQUEST", detail: expect.stringContaining("contentType") },
    { status: 200, prepared: [] },
  ]);
});

test.each([
  ["text/plain", "application/json"],
  ["application/json", "text/plain"],
  ["application/octet-stream", "text/plain"],
])("a stream of %s refuses an append as %s, and stores nothing", async (streamType, appendType) => {
  const { socket, lines } = await openSocket(
    await createToken({ secret, audience: "test", ttlSeconds: 600, grants: GRANTS }),
  );
  const id = { stream: `chat/types/${streamType}`, epoch: [0, 1, 1], writer: "w" };
  let nextIndex = 0;
  const sendOperation = async (op, fields) => {
    const index = nextIndex++;
    socket.send(JSON.stringify({ op, ...id, ...fields }));
    await expect.poll(() => lines.find((line) => line.index === index)).toBeDefined();
    return lines.find((line) => line.index === index);
  };
  const appendAs = async (contentType, sequence) =>
    (await sendOperation("append", { contentType, sequence, records: ["1234"] })).code;

  expect(await appendAs(streamType, 0)).toMatch(/^(NOT_OPEN|STREAM_NOT_FOUND)$/);
  await sendOperation("open", { startedAtMs: Date.now(), contentType: streamType });
  expect(await appendAs(appendType, 0)).toBe("STREAM_CONFLICT");
  expect(await appendAs(streamType, 0)).toBeUndefined();
  expect(await appendAs(appendType, 1)).toBe("STREAM_CONFLICT");
  await sendOperation("prepare", { recordCount: 1 });
  expect(await sendOperation("commit")).toMatchObject({ status: 200, recordCount: 1 });
  socket.terminate();
});
