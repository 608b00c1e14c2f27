import { expect, inject, test } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { write } from "../dist/temporal/index.js";
import { openPage } from "./support/browser.js";
import { createExecutionFixture } from "./support/execution-fixture.js";
import { startProxy } from "./support/proxy.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });

function waitForTexts(page, selector, expected) {
  return expect.poll(() => page.locator(selector).allTextContents()).toEqual(expected);
}

test("every node serves the page with the cluster's health", async (context) => {
  const page = await openPage(context, "about:blank");
  for (const url of urls) {
    await page.goto(url);
    await waitForTexts(page, "#health", [expect.stringMatching(/^healthy/)]);
    const addresses = await page.locator("#nodes td:nth-child(2)").allTextContents();
    expect(addresses.sort()).toEqual(urls.map((url) => new URL(url).host).sort());
  }
});

test("provisional text is marked, disappears on withdrawal and settles on commit", async (context) => {
  const stream = "page/lifecycle";
  await stageRecords(client, stream, [0, 1, 1], ["Wrong"]);
  const page = await openPage(context, `${urls[0]}/#field=word`);
  const getFontStyle = () =>
    page.locator(".records").evaluate((element) => getComputedStyle(element).fontStyle);
  await page.getByLabel("Stream name or prefix").fill("page/life");
  await waitForTexts(page, "#streams a", [stream]);
  await page.getByRole("link", { name: stream }).click();
  await waitForTexts(page, ".provisional .records", ["Wrong"]);
  expect(await getFontStyle()).toBe("italic");

  const retry = await stageRecords(client, stream, [0, 1, 2], []);
  await waitForTexts(page, ".records", []);
  await appendRecords(retry, ["Right", { word: " answer" }]);
  await waitForTexts(page, ".provisional .records", ["Right answer"]);
  await commitAttempt(retry, { close: true });
  await waitForTexts(page, ".view .badge", ["ended: completed"]);
  await waitForTexts(page, ".committed .records", ["Right answer"]);
  expect(await getFontStyle()).toBe("normal");
});

test("a worker's stream is shown through a reset, by either name and beside a plain stream", async (context) => {
  const { baseName, scripts, startRun, createLatch, resetRun, getStreamName } =
    await createExecutionFixture(context);
  const latch = createLatch();
  let attemptCount = 0;
  scripts.second = () => (++attemptCount === 1 ? write("discarded").then(() => latch) : write("repeated"));
  const run = await startRun(["first", "second"]);
  const generation = await getStreamName(run);
  await commitRecords(client, "page/beside", [0, 1, 1], ["before"]);
  const fragment = new URLSearchParams([generation, baseName, "page/beside"].map((name) => ["stream", name]));
  const page = await openPage(context, `${urls[0]}/#${fragment}`);
  await waitForTexts(page, ".committed", ["first", "first", "before"]);
  await waitForTexts(page, ".provisional", ["discarded", "discarded", ""]);

  const { runId } = await resetRun(run, "findLast");
  await waitForTexts(page, ".view .badge", ["ended: completed", "ended: completed", "live"]);
  latch.release();
  await commitRecords(client, "page/beside", [0, 2, 1], ["after"]);
  await waitForTexts(page, ".attempts", [
    expect.stringMatching(/^\s*firstrepeated\s*$/),
    expect.stringMatching(/^\s*firstrepeated\s*$/),
    expect.stringMatching(/^\s*beforeafter\s*$/),
  ]);
  await waitForTexts(page, ".view h2", [`${baseName} › ${runId}`, `${baseName} › ${runId}`, "page/beside"]);
  await page.getByLabel("Stream name or prefix").fill(generation);
  await waitForTexts(page, "#streams tr:first-child td:last-child", ["superseded"]);

  await client.admin.deleteStream(await client.admin.describeStream(generation));
  await page.reload();
  await waitForTexts(page, ".view .badge", [
    expect.stringContaining("STREAM_NOT_FOUND"),
    "ended: completed",
    "live",
  ]);
});

test("the page marks a slow node, a down node, binary records and an invalid token", async (context) => {
  await fetch(`${urls[0]}/v1/stream/page/binary`, {
    method: "PUT",
    headers: { "Content-Type": "application/octet-stream" },
    body: "abc",
  });
  const page = await openPage(context, `${urls[0]}/#stream=page/binary`);
  await waitForTexts(page, ".records", ["base64: YWJj\n"]);

  const cluster = await (await fetch(`${urls[0]}/v1/cluster`)).json();
  const changes = [{}, { slow: true }, { health: "DOWN" }];
  const nodes = cluster.nodes.map((node, index) => ({
    ...node,
    health: "UP",
    slow: false,
    ...changes[index],
  }));
  await page.route("**/v1/cluster", (route) =>
    route.fulfill({
      json: { ...cluster, controller: {}, underReplicatedShardCount: 0, unavailableShardCount: 0, nodes },
    }),
  );
  await waitForTexts(page, "#nodes [data-level=warning]", ["active, slow"]);
  await waitForTexts(page, "#nodes [data-level=error]", ["down"]);
  await waitForTexts(page, "#health", ["a node is slow"]);

  await page.evaluate(() => (location.hash += "&token=abc…"));
  await waitForTexts(page, ".view .badge", [expect.stringContaining("the access token is invalid")]);
  await waitForTexts(page, "#outage", [""]);
});

test("a reload in the middle of an answer gives the same text as an unbroken reader", async (context) => {
  const unbroken = await openPage(context, `${urls[1]}/#stream=page/reload`);
  const reloaded = await openPage(context, `${urls[2]}/#stream=page/reload`);
  await commitRecords(client, "page/reload", [0, 1, 1], ["Question"]);
  const writer = await stageRecords(client, "page/reload", [0, 2, 1], ["One", " two"]);
  await waitForTexts(reloaded, ".records", ["Question", "One two"]);
  await Promise.all([reloaded.reload(), appendRecords(writer, [" three"])]);
  await waitForTexts(reloaded, ".provisional .records", ["One two three"]);
  await appendRecords(writer, [" four"]);
  await commitAttempt(writer, { close: true });
  for (const page of [unbroken, reloaded]) {
    await waitForTexts(page, ".view .badge", ["ended: completed"]);
    await waitForTexts(page, ".records", ["Question", "One two three four"]);
  }
});

test("HTML and SSE syntax in names and records stay text, and a delete is reported", async (context) => {
  const stream = 'page/<i>名前</i>&token="#+';
  const text = "<i>答え🙂</i>\n\nevent: end\ndata: {}\n\n";
  await commitRecords(client, stream, [0, 1, 1], [text, { html: "<i>" }], { producer: "<i>" });
  const page = await openPage(context, urls[0]);
  await page.getByLabel("Stream name or prefix").fill("page/<");
  await page.getByRole("link", { name: stream }).click();
  await waitForTexts(page, ".records", [`${text}{"html":"<i>"}\n`]);
  await waitForTexts(page, ".view h2", [stream]);
  expect(await page.locator("i").count()).toBe(0);

  await fetch(`${urls[0]}/v1/stream/${encodeURIComponent(stream)}`, { method: "DELETE" });
  await waitForTexts(page, ".view .badge", [expect.stringMatching(/STREAM_NOT_FOUND|STREAM_REPLACED/)]);
});

test("one page follows 20 streams on one connection, and each resumes at its own offset", async (context) => {
  const streams = Array.from({ length: 20 }, (_, index) => `page/many-${index}`);
  const createRecords = (index) => Array.from({ length: index + 1 }, (_, offset) => `${index}.${offset} `);
  await Promise.all(
    streams.map((stream, index) => commitRecords(client, stream, [0, 1, 1], createRecords(index))),
  );
  let eventResponseCount = 0;
  let pendingCommits;
  const proxy = await startProxy(urls[0], async function* (chunks) {
    for await (const chunk of chunks) {
      eventResponseCount += chunk.includes("text/event-stream") ? 1 : 0;
      await pendingCommits;
      yield chunk;
    }
  });
  const page = await openPage(
    context,
    `${proxy.url}/#${streams.map((stream) => `stream=${stream}`).join("&")}`,
  );
  await waitForTexts(
    page,
    ".committed",
    streams.map((_, index) => createRecords(index).join("")),
  );
  expect(eventResponseCount).toBe(1);

  proxy.closeConnections();
  pendingCommits = Promise.all(
    streams.map((stream) => commitRecords(client, stream, [0, 2, 1], [stream], { close: true })),
  );
  await waitForTexts(page, ".view .badge", Array(20).fill("ended: completed"));
  await waitForTexts(
    page,
    ".committed",
    streams.map((stream, index) => createRecords(index).join("") + stream),
  );
  expect(eventResponseCount).toBe(2);
});

test("a missing stream is not live, and a deleted one does not stop the others", async (context) => {
  const page = await openPage(context, `${urls[0]}/#stream=page/deleted&stream=page/kept`);
  await waitForTexts(page, ".view .badge", ["does not exist yet", "does not exist yet"]);
  await commitRecords(client, "page/deleted", [0, 1, 1], ["old"]);
  await commitRecords(client, "page/kept", [0, 1, 1], ["first"]);
  await waitForTexts(page, ".view .badge", ["live", "live"]);

  const streamUrl = `${urls[0]}/v1/stream/page/deleted`;
  await fetch(streamUrl, { method: "DELETE" });
  await waitForTexts(page, ".view .badge", ["deleted (STREAM_NOT_FOUND)", "live"]);
  await commitRecords(client, "page/kept", [0, 2, 1], ["second"]);
  await fetch(streamUrl, { method: "PUT", body: "new" });
  await waitForTexts(page, ".records", ["new", "first", "second"]);
});

test("a record keeps the digits of its numbers, and the fields beside its delta", async (context) => {
  const records = [
    { id: 9007199254740993n },
    { id: 1, delta: "a" },
    { id: 1, delta: "b" },
    { id: 9007199254740995n, delta: "c" },
    null,
  ];
  await commitRecords(client, "page/fields", [0, 1, 1], records);
  const page = await openPage(context, `${urls[0]}/#stream=page/fields`);
  await waitForTexts(page, ".records", ['{"id":9007199254740993}\n{"id":1}ab{"id":9007199254740995}cnull\n']);
});

test("the view of a long stream holds only its last records", async (context) => {
  const records = Array.from({ length: 50_000 }, (_, index) => `${index} `);
  await commitRecords(client, "page/long", [0, 1, 1], records);
  const page = await openPage(context, `${urls[0]}/#stream=page/long`);
  await waitForTexts(page, ".committed", [records.slice(-2000).join("")]);
  await commitRecords(client, "page/long", [0, 2, 1], ["new"]);
  await waitForTexts(page, ".committed", [`${records.slice(-1999).join("")}new`]);
  await waitForTexts(page, ".view .note", [expect.stringContaining("Committed records: 50001 ")]);
});

test("a stream that is clicked at the end of a long list opens on screen", async (context) => {
  const streams = Array.from({ length: 40 }, (_, index) => `page/list/${10 + index}`);
  await Promise.all(streams.map((stream) => commitRecords(client, stream, [0, 1, 1], ["text"])));
  const page = await openPage(context, urls[0]);
  await page.getByLabel("Stream name or prefix").fill("page/list/");
  await waitForTexts(page, "#streams a", streams);
  await page.getByRole("link", { name: streams.at(-1) }).click();
  const { y } = await page.locator(".records").boundingBox();
  expect(y).toSatisfy((top) => top > 0 && top < page.viewportSize().height);
});

test("the page explains the loss of its node, links to the others and recovers", async (context) => {
  await commitRecords(client, "page/outage", [0, 1, 1], ["before"]);
  let isDown = false;
  const proxy = await startProxy(urls[0], async function* (chunks) {
    yield* isDown ? [] : chunks;
  });
  const page = await openPage(context, `${proxy.url}/#stream=page/outage`);
  await waitForTexts(page, "#health", [expect.stringMatching(/^healthy/)]);
  isDown = true;
  proxy.closeConnections();
  await waitForTexts(page, "#outage", [expect.stringContaining("which does not answer")]);
  await waitForTexts(page, ".view .badge", ["connection lost, reconnecting"]);
  expect(await page.locator(`#outage a[href="//${new URL(urls[1]).host}/#stream=page/outage"]`).count()).toBe(
    1,
  );
  await commitRecords(client, "page/outage", [0, 2, 1], ["during"]);
  isDown = false;
  await waitForTexts(page, ".records", ["before", "during"]);
  await waitForTexts(page, "#outage", [""]);
});

test("the built package writes and reads in a browser without a bundler", async (context) => {
  const page = await openPage(context, urls[0]);
  await page.route("**/dist/*.js", (route) =>
    route.fulfill({ path: `${import.meta.dirname}/..${new URL(route.request().url()).pathname}` }),
  );
  // A string, because vitest rewrites import() in functions.
  const library = await page.evaluateHandle('import("/dist/index.js")');
  const texts = await library.evaluate(async ({ EpochStreamClient, StreamState }) => {
    const client = new EpochStreamClient({ urls: "/" });
    const writer = await client.openAttempt({
      stream: "page/package",
      epoch: [0, 1, 1],
      startedAtMs: Date.now(),
    });
    await writer.append("答え🙂");
    await writer.prepare({ close: true });
    const state = new StreamState();
    const texts = [];
    for await (const event of client.readEvents("page/package", { view: "provisional" })) {
      state.applyEvent(event);
      texts.push(`${event.type}: ${state.getRecords().join("")}`);
      await writer.commit();
    }
    return texts;
  });
  expect(texts).toEqual(["provisional: 答え🙂", "commit: 答え🙂", "end: 答え🙂"]);
});
