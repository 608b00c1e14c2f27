import { randomBytes } from "node:crypto";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { beforeAll, expect, test, vi } from "vitest";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { createToken, EpochStreamClient } from "../src/index.js";
import { openPage } from "./support/browser.js";
import { commitRecords, stageRecords, startReader } from "./support/streams.js";

const secret = randomBytes(32).toString("hex");
let urls;
let audience;
let writerClient;

function createPrefixToken(action, options = {}) {
  return createToken({
    secret,
    audience,
    ttlSeconds: 600,
    grants: [{ action, prefix: "chat/" }],
    ...options,
  });
}

beforeAll(async () => {
  const directory = await mkdtemp(join(tmpdir(), "epochstream-secret-"));
  const secretFile = join(directory, "token-secret");
  await writeFile(secretFile, secret, { mode: 0o600 });
  const clusterSecretFile = join(directory, "cluster-secret");
  await writeFile(clusterSecretFile, randomBytes(32).toString("hex"), { mode: 0o600 });
  const cluster = await startLocalCluster({
    nodeCount: 1,
    serverOptions: ["--token-secret-file", secretFile, "--cluster-secret-file", clusterSecretFile],
  });
  urls = cluster.nodes.map((node) => node.httpUrl);
  [audience] = (await (await fetch(`${urls[0]}/v1/token-claims`)).json()).audiences;
  writerClient = new EpochStreamClient({ urls, token: await createPrefixToken("write") });
  return async () => {
    await cluster.stop();
    await rm(directory, { recursive: true });
  };
});

test("a reader gets a new token when its token expires, and misses nothing", async () => {
  await commitRecords(writerClient, "chat/expiry", [0, 1, 1], ["before"]);
  const token = vi.fn(() => createPrefixToken("read", { ttlSeconds: 2 }));
  const reader = startReader(new EpochStreamClient({ urls, token }), "chat/expiry");
  await expect.poll(() => token.mock.calls.length).toBeGreaterThanOrEqual(3);
  await commitRecords(writerClient, "chat/expiry", [0, 2, 1], ["after"], { close: true });
  expect(await reader.finished).toEqual(["before", "after"]);
  expect(reader.retryErrors[0].code).toBe("UNAUTHENTICATED");
});

test("readers and writers outlast failures of the token's backend, but not its refusal", async () => {
  const createClient = () => {
    const token = vi
      .fn(async () => new Response(await createPrefixToken("write")))
      .mockRejectedValueOnce(new TypeError("fetch failed"))
      .mockResolvedValueOnce("<html>\r\n502 Bad Gateway")
      .mockResolvedValueOnce(new Response(null, { status: 503 }))
      .mockResolvedValueOnce("")
      .mockResolvedValueOnce("");
    return new EpochStreamClient({ urls, token });
  };
  const reader = startReader(createClient(), "chat/backend");
  await commitRecords(createClient(), "chat/backend", [0, 1, 1], ["text"], { close: true });
  expect(await reader.finished).toEqual(["text"]);

  const loggedOut = new EpochStreamClient({ urls, token: () => new Response(null, { status: 401 }) });
  await expect(startReader(loggedOut, "chat/backend").finished).rejects.toThrow("status 401");
});

test("an admin grant lists only the attempts under its prefix", async () => {
  await stageRecords(writerClient, "chat/listed", [0, 1, 1], []);
  const { admin } = new EpochStreamClient({ urls, token: await createPrefixToken("admin") });
  expect((await admin.listAttempts({ prefix: "chat/l" }).next()).value.stream).toBe("chat/listed");
  await expect(admin.listAttempts({ prefix: "c" }).next()).rejects.toMatchObject({ code: "FORBIDDEN" });
});

test("a token allows only its action and stream", async () => {
  await commitRecords(writerClient, "chat/own", [0, 1, 1], ["text"], { close: true });
  const token = await createToken({
    secret,
    audience,
    ttlSeconds: 600,
    subject: "user-1",
    grants: [{ action: "read", stream: "chat/own" }],
  });
  const client = new EpochStreamClient({ urls, token });
  expect(await startReader(client, "chat/own").finished).toEqual(["text"]);
  await expect(startReader(client, "chat/other").finished).rejects.toMatchObject({ code: "FORBIDDEN" });
  await expect(stageRecords(client, "chat/own", [0, 2, 1], [])).rejects.toMatchObject({ code: "FORBIDDEN" });
});

test("a reader stops when a new token is refused too", async () => {
  const token = vi.fn(() => createPrefixToken("read", { secret: randomBytes(32).toString("hex") }));
  const reader = startReader(new EpochStreamClient({ urls, token }), "chat/refused");
  await expect(reader.finished).rejects.toMatchObject({ code: "UNAUTHENTICATED" });
  expect(token).toHaveBeenCalledTimes(2);
});

test.each([
  [{ secret: "short" }, "secret has 5 bytes"],
  [{ audience: undefined }, "audience is missing"],
  [{ ttlSeconds: undefined }, "ttlSeconds is undefined"],
  [{ grants: [{ action: "read" }] }, "exactly one of stream and prefix"],
])("createToken rejects %o", async (options, expected) => {
  await expect(createPrefixToken("read", options)).rejects.toThrow(expected);
});

test("the page asks for a token, and takes it from the URL fragment", async (context) => {
  await commitRecords(writerClient, "chat/page", [0, 1, 1], ["private"]);
  const page = await openPage(context, `${urls[0]}/#stream=chat/page`);
  await expect.poll(() => page.locator(".view .badge").textContent()).toContain("Add &token=TOKEN");
  await page.goto(`${page.url()}&token=${await createPrefixToken("read")}`);
  await expect.poll(() => page.locator(".records").allTextContents()).toEqual(["private"]);
});

test("on the page, a stream without a grant does not stop the others", async (context) => {
  await commitRecords(writerClient, "chat/granted", [0, 1, 1], ["visible"]);
  const token = await createPrefixToken("read");
  const page = await openPage(context, `${urls[0]}/#stream=other&stream=chat/granted&token=${token}`);
  await expect
    .poll(() => page.locator(".view .badge").allTextContents())
    .toEqual([expect.stringContaining("FORBIDDEN"), "live"]);
});
