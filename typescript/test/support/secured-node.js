import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { get } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";
import { waitUntil } from "../../../conformance/adapters/wait-until.js";
import { findFreePort } from "../../../conformance/free-port.js";
import { startProcess } from "../../../conformance/local-cluster.js";

const runProgram = promisify(execFile);

/** Starts one node with TLS, and with tokens of `secret` for the audience `test`. */
export async function startSecuredNode(secret, serverOptions = []) {
  const directory = await mkdtemp(join(tmpdir(), "epochstream-socket-"));
  const getPath = (name) => join(directory, name);
  const certificateFile = getPath("tls.crt");
  await writeFile(getPath("token"), secret, { mode: 0o600 });
  await writeFile(getPath("cluster"), randomBytes(32).toString("hex"), { mode: 0o600 });
  const certificateOptions =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1 -subj /CN=test -addext subjectAltName=IP:127.0.0.1";
  const files = ["-keyout", getPath("tls.key"), "-out", certificateFile];
  await runProgram("openssl", [...certificateOptions.split(" "), ...files]);
  const launcher = join(import.meta.dirname, "../../../bin/epochstream");
  await runProgram(launcher, ["cluster", "init", "--replication-factor=1", "--data-dir", getPath("data")]);
  const url = `https://127.0.0.1:${await findFreePort()}`;
  const node = startProcess(launcher, [
    ...["server", `--data-dir=${getPath("data")}`, `--port=${new URL(url).port}`, "--token-audience=test"],
    ...[`--token-secret-file=${getPath("token")}`, `--cluster-secret-file=${getPath("cluster")}`],
    ...[
      `--tls-certificate=${certificateFile}`,
      `--tls-key=${getPath("tls.key")}`,
      `--tls-ca=${certificateFile}`,
    ],
    ...serverOptions,
  ]);
  const ca = await readFile(certificateFile);
  const isReady = async () => {
    const [response] = await once(get(`${url}/readyz`, { ca }), "response").catch(() => []);
    return response?.resume().statusCode === 200;
  };
  await waitUntil(isReady, "the node is ready");
  const stop = async () => {
    await node.stop();
    await rm(directory, { recursive: true });
  };
  return { url, certificateFile, keyFile: getPath("tls.key"), stop };
}
