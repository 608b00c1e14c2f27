import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { waitUntil } from "../../../conformance/adapters/wait-until.js";
import { findFreePort } from "../../../conformance/free-port.js";
import { startProcess } from "../../../conformance/local-cluster.js";
import { requireProgram } from "./programs.js";

/** Starts nginx with packaging/nginx.conf in front of three nodes, and returns its URL. */
export async function startShippedNginx(context, nodeUrls, editConfiguration = (text) => text) {
  const configuration = editConfiguration(
    await readFile(join(import.meta.dirname, "../../../packaging/nginx.conf"), "utf8"),
  );
  return startNginx(context, (address) => {
    const addresses = [...nodeUrls.map((url) => new URL(url).host), address];
    const addressPattern = /127\.0\.0\.1:\d+/g;
    const shippedAddresses = [...new Set(configuration.match(addressPattern))];
    return configuration.replaceAll(
      addressPattern,
      (shipped) => addresses[shippedAddresses.indexOf(shipped)],
    );
  });
}

/** Starts nginx with the server that `createServerBlock` defines for a free address, and returns its URL. */
export async function startNginx(context, createServerBlock) {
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
       ${createServerBlock(address)}
     }`,
  );
  const nginx = startProcess(program, ["-p", directory, "-c", "nginx.conf"]);
  context.onTestFinished(async () => {
    await nginx.stop();
    await rm(directory, { recursive: true });
  });
  const isServing = async () => (await fetch(`http://${address}/`).catch(() => undefined))?.ok;
  await waitUntil(isServing, `nginx serves ${address}`);
  return `http://${address}`;
}
