import { beforeAll, expect, onTestFinished, test, vi } from "vitest";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { EpochStreamClient } from "../src/index.js";
import { openPage } from "./support/browser.js";
import { startShippedNginx } from "./support/nginx.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords, startReader } from "./support/streams.js";

let cluster;
let urls;

beforeAll(async () => {
  cluster = await startLocalCluster();
  urls = cluster.nodes.map((node) => node.httpUrl);
  return cluster.stop;
});

test("a reader detects a paused node by its silence and moves to another", async () => {
  const stream = "failure/pause";
  const writerClient = new EpochStreamClient({ urls: [urls[2], urls[1]] });
  const fetchSpy = vi.spyOn(globalThis, "fetch");
  onTestFinished(() => fetchSpy.mockRestore());
  const reader = startReader(new EpochStreamClient({ urls }), stream, {
    view: "provisional",
  });
  await commitRecords(writerClient, stream, [0, 1, 1], ["a"]);
  const writer = await stageRecords(writerClient, stream, [0, 2, 1], ["b"]);
  await expect.poll(() => reader.state.getRecords()).toEqual(["a", "b"]);
  // If the first node answers slowly, a hedge moves the reader to the second.
  const [eventsUrl] = fetchSpy.mock.calls.find(
    ([url, { signal }]) => url.includes("/v1/events") && !signal.aborted,
  );
  const readerNode = cluster.nodes.find((node) => eventsUrl.startsWith(`${node.httpUrl}/`));
  // A node that was starved of CPU time may already have ended an earlier connection.
  for (const { message } of reader.retryErrors) {
    expect(message).toMatch(/too little CPU time|cannot reach a majority|sent nothing for \d{4,} ms/);
  }
  const earlierErrorCount = reader.retryErrors.length;
  process.kill(readerNode.pid, "SIGSTOP");
  try {
    await appendRecords(writer, ["c"]);
    await commitAttempt(writer, { close: true });
    await expect.poll(() => reader.state.endReason).toBe("completed");
  } finally {
    process.kill(readerNode.pid, "SIGCONT");
  }
  expect(await reader.finished).toEqual(["a", "b", "c"]);
  expect(reader.retryErrors[earlierErrorCount].message).toMatch(
    new RegExp(`${readerNode.httpUrl} sent nothing for [12]\\d{3} ms`),
  );
});

test("attempts that share requests with zombies keep their own records while a node is paused", async () => {
  const client = new EpochStreamClient({ urls });
  const writeStream = async (index) => {
    const stream = `failure/shared/${index}`;
    const records = Array.from({ length: 20 }, (_, sequence) => `${stream} ${sequence}`);
    const zombie = await stageRecords(client, stream, [0, 1, 1], ["withdrawn"]);
    const writer = await stageRecords(client, stream, [0, 1, 2], []);
    for (const [sequence, record] of records.entries()) {
      if (index === 0 && sequence === 10) {
        process.kill(cluster.nodes[2].pid, "SIGSTOP");
      }
      await appendRecords(writer, [record]);
      if (sequence === index % records.length) {
        await expect(appendRecords(zombie, ["late"])).rejects.toMatchObject({ code: "FENCED" });
      }
    }
    await commitAttempt(writer, { close: true });
    expect(await startReader(client, stream).finished).toEqual(records);
  };
  try {
    await Promise.all(Array.from({ length: 100 }, (_, index) => writeStream(index)));
  } finally {
    process.kill(cluster.nodes[2].pid, "SIGCONT");
  }
});

test("behind the shipped nginx configuration, a paused node fails no attempt and no reader", async (context) => {
  const client = new EpochStreamClient({ urls: await startShippedNginx(context, urls) });
  const writeStream = async (_, index) => {
    const reader = startReader(client, `failure/nginx/${index}`);
    await commitRecords(client, `failure/nginx/${index}`, [0, 1, 1], [index], { close: true });
    expect(await reader.finished).toEqual([index]);
  };
  process.kill(cluster.nodes[1].pid, "SIGSTOP");
  try {
    await Promise.all(Array.from({ length: 100 }, writeStream));
  } finally {
    process.kill(cluster.nodes[1].pid, "SIGCONT");
  }
});

test("a bare EventSource survives its node's restart with no gap or repeat, and stops at the end", async (context) => {
  const stream = "failure/restart";
  const page = await openPage(context, urls[0]);
  const tail = await page.evaluateHandle((stream) => {
    const tail = { source: new EventSource(`/v1/events?stream=${stream}`), received: [] };
    tail.source.addEventListener("records", (event) => tail.received.push(...JSON.parse(event.data).records));
    tail.source.addEventListener("end", () => tail.received.push("end"));
    return tail;
  }, stream);
  const getReceived = () => tail.evaluate(({ received }) => received);
  // The package's writer and reader also start on the node that is killed.
  const client = new EpochStreamClient({ urls });
  const reader = startReader(new EpochStreamClient({ urls }), stream);
  await commitRecords(client, stream, [0, 1, 1], [0, 1]);
  const writer = await stageRecords(client, stream, [0, 2, 1], [2]);
  await expect.poll(getReceived).toEqual([0, 1]);

  process.kill(cluster.nodes[0].pid, "SIGKILL");
  await appendRecords(writer, [3]);
  await commitAttempt(writer);
  const statusPage = await openPage(context, urls[1]);
  await expect.poll(() => statusPage.locator("#health").textContent()).toContain("under-replicated");
  // A node that answers no ping is "unknown" until the controller declares it down.
  expect(await statusPage.locator("#nodes").textContent()).toMatch(/unknown|down/);
  await expect.poll(() => statusPage.locator("#nodes").textContent()).toContain("down");
  cluster.restartNode(cluster.nodes[0]);
  await expect.poll(getReceived).toEqual([0, 1, 2, 3]);

  await commitRecords(client, stream, [0, 3, 1], [4], { close: true });
  await expect.poll(() => tail.evaluate(({ source }) => source.readyState === EventSource.CLOSED)).toBe(true);
  expect(await getReceived()).toEqual([0, 1, 2, 3, 4, "end"]);
  expect(await reader.finished).toEqual([0, 1, 2, 3, 4]);
});
