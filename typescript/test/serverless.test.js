import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { EdgeVM } from "@edge-runtime/vm";
import { expect, inject, test } from "vitest";
import { startProcess } from "../../conformance/local-cluster.js";
import { bundleScript } from "./support/bundle.js";
import { findFreePort } from "./support/proxy.js";

const REQUEST_COUNT = 20;
const EXPECTED_REPLIES = Array(REQUEST_COUNT).fill("0123456789");

/** A backend whose invocations share one client. Each one also leaves an append behind when it returns. */
const BACKEND = `
  import { createToken, EpochStreamClient } from "epochstream";

  const token = () => createToken({ secret: "s".repeat(32), audience: "test", ttlSeconds: 60, grants: [] });
  const client = new EpochStreamClient({ urls: ${JSON.stringify(inject("nodeUrls"))}, token });
  const openAttempt = () =>
    client.openAttempt({ stream: "serverless/" + crypto.randomUUID(), epoch: [0, 1, 1], startedAtMs: Date.now() });

  export default {
    async fetch() {
      const [writer, ...abandonedWriters] = await Promise.all([1, 2, 3].map(openAttempt));
      for (let record = 0; record < 10; record++) {
        await writer.append(record);
        await writer.flush();
      }
      await writer.prepare({ close: true });
      await writer.commit();
      let text = "";
      for await (const { records = [] } of client.readEvents(writer.id.stream)) {
        text += records.join("");
      }
      await Promise.all(abandonedWriters.map((abandoned) => abandoned.append("unflushed")));
      return new Response(text);
    },
  };`;

async function assertReplies(sendRequest) {
  for (let round = 0; round < 2; round++) {
    const replies = Array.from({ length: REQUEST_COUNT }, async () => (await sendRequest()).text());
    expect(await Promise.all(replies)).toEqual(EXPECTED_REPLIES);
  }
}

test("concurrent invocations share a client in the runtime of Cloudflare Workers", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "epochstream-workerd-"));
  const address = `127.0.0.1:${await findFreePort()}`;
  await writeFile(join(directory, "backend.js"), await bundleScript(BACKEND));
  await writeFile(
    join(directory, "config.capnp"),
    `using Workerd = import "/workerd/workerd.capnp";
     const config :Workerd.Config = (
       services = [
         (name = "backend", worker = (
           modules = [(name = "backend.js", esModule = embed "backend.js")],
           compatibilityDate = "2025-01-01",
           globalOutbound = "loopback")),
         (name = "loopback", network = (allow = ["127.0.0.1/32"]))],
       sockets = [(name = "http", address = "${address}", http = (), service = "backend")]);`,
  );
  const program = createRequire(import.meta.url)("workerd").default;
  const runtime = startProcess(program, ["serve", join(directory, "config.capnp")]);
  context.onTestFinished(async () => {
    runtime.kill("SIGKILL");
    await rm(directory, { recursive: true });
  });
  const sendRequest = () => fetch(`http://${address}/`);
  await expect.poll(async () => (await sendRequest()).status).toBe(200);
  await assertReplies(sendRequest);
});

test("concurrent invocations share a client in Vercel's Edge Runtime", async () => {
  const runtime = new EdgeVM();
  runtime.evaluate(await bundleScript(BACKEND, { format: "iife", globalName: "backend" }));
  await assertReplies(() => runtime.evaluate("backend.default.fetch()"));
});
