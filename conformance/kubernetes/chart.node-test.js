import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { randomBytes } from "node:crypto";
import { once } from "node:events";
import { appendFileSync, mkdirSync, readFileSync, writeFileSync } from "node:fs";
import { mkdtemp, readdir, rm } from "node:fs/promises";
import { request } from "node:https";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { parseAllDocuments } from "yaml";
import { startTemporalServer } from "../adapters/temporal-server.js";
import { waitUntil } from "../adapters/wait-until.js";
import { findFreePort } from "../free-port.js";
import { PodRunner } from "./pod-runner.js";

const ROOT = fileURLToPath(new URL("../..", import.meta.url));
const CHART = join(ROOT, "packaging/helm");
const DOMAIN = "epochstream-nodes.default.svc";
const READY_SERVICE = "epochstream-ready.default.svc";
const ORDINALS = [0, 1, 2];
const VALUES = { image: "epochstream:test", secretName: "keys", tlsSecretName: "tls", tokenAudience: "test" };

const runProgram = async (program, ...args) => (await promisify(execFile)(program, args)).stdout;
const formatValues = (values) => Object.entries(values).map(([name, value]) => `--set=${name}=${value}`);
const getAddress = (ordinal) => `127.0.0.${ordinal + 1}`;

/** Resolves to the chart's resources by kind. */
async function renderChart(values, ...options) {
  const manifest = await runProgram(
    "helm",
    "template",
    "epochstream",
    CHART,
    ...formatValues(values),
    ...options,
  );
  const resources = parseAllDocuments(manifest).map((document) => document.toJS());
  return Object.fromEntries(resources.map((resource) => [resource.kind, resource]));
}

/** Writes the Secrets and the DNS names below `directory`, and resolves to an admin token. */
async function writeSecrets(directory) {
  const [keys, tls] = ["keys", "tls"].map((name) => join(directory, name));
  mkdirSync(keys);
  mkdirSync(tls);
  for (const name of ["cluster.secret", "token.secret"]) {
    writeFileSync(join(keys, name), randomBytes(32).toString("hex"));
  }
  await runProgram(
    ...["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=epochstream"],
    ...[
      "-addext",
      `subjectAltName=DNS:*.${DOMAIN}`,
      "-keyout",
      join(tls, "tls.key"),
      "-out",
      join(tls, "tls.crt"),
    ],
  );
  writeFileSync(join(tls, "ca.crt"), readFileSync(join(tls, "tls.crt")));
  const hosts = ORDINALS.map((ordinal) => `${getAddress(ordinal)} epochstream-${ordinal}.${DOMAIN}\n`);
  writeFileSync(join(directory, "hosts"), hosts.join(""));
  const token = await runProgram(
    ...[
      join(ROOT, "bin/epochstream"),
      "token",
      "create",
      `--token-secret-file=${join(keys, "token.secret")}`,
    ],
    ...["--audience=test", "--action=admin", "--prefix="],
  );
  writeFileSync(join(keys, "resolver.token"), token);
  return token.trim();
}

test("the chart passes the linter", () =>
  runProgram("helm", "lint", "--strict", CHART, ...formatValues(VALUES)));

test("the chart names a missing or unsafe value", async () => {
  for (const [name, value] of [
    ["image", ""],
    ["secretName", ""],
    ["tlsSecretName", ""],
    ["tokenAudience", ""],
    ["nodeCount", 2],
    ["replicationFactor", 2],
  ]) {
    await assert.rejects(renderChart({ ...VALUES, [name]: value }), ({ stderr }) => stderr.includes(name));
  }
});

test("only an installation can found a cluster", async () => {
  assert.ok((await renderChart(VALUES)).Job);
  assert.equal((await renderChart(VALUES, "--is-upgrade")).Job, undefined);
  assert.equal((await renderChart({ ...VALUES, createCluster: false })).Job, undefined);
});

test("the rendered pods found one cluster, and no second one over lost volumes", async (context) => {
  const directory = await mkdtemp(join(tmpdir(), "epochstream-chart-"));
  const runners = [];
  const stopPods = () => Promise.all(runners.splice(0).map((runner) => runner.stop()));
  const temporal = await startTemporalServer("development", "chart", directory, "ignore");
  context.after(async () => {
    runners.forEach((runner) => context.passed || context.diagnostic(runner.output));
    await stopPods();
    await temporal.stop();
    await rm(directory, { recursive: true });
  });
  const port = await findFreePort();
  const token = await writeSecrets(directory);
  const { StatefulSet, Job, Deployment } = await renderChart({
    ...VALUES,
    port,
    "options.retention-ms": 604_800_000,
    "resolver.temporalAddress": temporal.address,
    "resolver.secretName": "keys",
    "resolver.options.namespace": "chart",
  });

  const getVolume = (ordinal) => join(directory, `data-epochstream-${ordinal}`);
  const startPod = (resource, pod) => {
    const findVolume = (volume) => {
      const name =
        volume.secret?.secretName ?? volume.persistentVolumeClaim?.claimName ?? `${volume}-${pod.name}`;
      mkdirSync(join(directory, name), { recursive: true });
      return join(directory, name);
    };
    runners.push(new PodRunner(resource.spec.template.spec, pod, findVolume, join(directory, "hosts")));
    return runners.at(-1);
  };
  const startNode = (ordinal) =>
    startPod(StatefulSet, {
      name: `epochstream-${ordinal}`,
      address: getAddress(ordinal),
      labels: { "topology.kubernetes.io/zone": `zone-${ordinal}` },
    });
  const sendRequest = async (ordinal, method, path, body) => {
    const outgoing = request({
      ...{ host: getAddress(ordinal), port, method, path, agent: false },
      servername: `epochstream-${ordinal}.${DOMAIN}`,
      ca: readFileSync(join(directory, "tls/ca.crt")),
      headers: { authorization: `Bearer ${token}`, "content-type": "text/plain" },
    });
    const [response] = await once(outgoing.end(body), "response");
    return { status: response.statusCode, body: await text(response) };
  };
  const getProbeStatus = (ordinal, probe) =>
    sendRequest(ordinal, "GET", StatefulSet.spec.template.spec.containers[0][probe].httpGet.path).then(
      ({ status }) => status,
      () => undefined,
    );
  const waitForProbe = (ordinal, probe) =>
    waitUntil(
      async () => (await getProbeStatus(ordinal, probe)) === 200,
      `node ${ordinal} passes its ${probe}`,
    );
  const waitForRecord = (ordinal) =>
    waitUntil(
      async () => (await sendRequest(ordinal, "GET", "/v1/stream/greeting?offset=-1")).body === "Hello",
      `node ${ordinal} returns the record`,
    );

  const [firstNode, , lastNode] = ORDINALS.map(startNode);
  await waitForProbe(1, "startupProbe");
  assert.equal(await getProbeStatus(1, "livenessProbe"), 200);
  assert.equal(await getProbeStatus(1, "readinessProbe"), 503);
  assert.equal(await startPod(Job, { name: "init" }).exitCode, 0);
  await Promise.all(ORDINALS.map((ordinal) => waitForProbe(ordinal, "readinessProbe")));
  await waitUntil(
    async () => (await sendRequest(1, "PUT", "/v1/stream/greeting", "Hello")).status < 300,
    "the stream exists",
  );
  assert.match((await sendRequest(2, "GET", "/v1/cluster")).body, /"zone-2"/);

  const resolver = startPod(Deployment, { name: "resolver" });
  await waitUntil(() => resolver.output.includes("Resolving"), "the resolver has started");
  await resolver.stop();

  // A repeated job changes nothing, and a lost volume is copied from the other nodes.
  assert.equal(await startPod(Job, { name: "init" }).exitCode, 0);
  await firstNode.stop();
  await rm(getVolume(0), { recursive: true });

  // Another pod's stop waits for that node, unless all pods are stopping.
  assert.equal(await lastNode.runPreStopHook(), 0);
  appendFileSync(join(directory, "hosts"), `${getAddress(1)} ${READY_SERVICE}\n`);
  let hasHookEnded = false;
  const hook = lastNode.runPreStopHook().finally(() => (hasHookEnded = true));
  // Each check prints the lookup, and three failed ones would end the hook.
  await waitUntil(
    () => hasHookEnded || lastNode.output.split(READY_SERVICE).length > 4,
    "the hook has checked the cluster four times",
  );
  assert.equal(hasHookEnded, false);
  startNode(0);
  assert.equal(await hook, 0);
  await waitForProbe(0, "readinessProbe");
  await waitForRecord(0);

  await stopPods();
  await Promise.all(ORDINALS.map((ordinal) => rm(getVolume(ordinal), { recursive: true })));
  const [waitingNode] = ORDINALS.map(startNode);
  await Promise.all([1, 2].map((ordinal) => waitForProbe(ordinal, "startupProbe")));
  waitingNode.output = "";
  await waitUntil(
    () => waitingNode.output.match(/The volume is empty/g)?.length > 1,
    "the first node has waited",
  );
  assert.deepEqual(await readdir(getVolume(0)), []);
  assert.equal(await getProbeStatus(1, "readinessProbe"), 503);
});
