// Measures how soon Chromium shows a conversation of 50 turns at 10 Mbit/s, with the manual's render loops.
// Usage: node test/long-conversation.js [FILE]. The tokens are the words of FILE, or else 19 common words.
import assert from "node:assert/strict";
import { readFile } from "node:fs/promises";
import { EpochStreamClient } from "epochstream";
import { chromium } from "playwright-core";
import { startLocalCluster } from "../../conformance/local-cluster.js";
import { bundleScript } from "./support/bundle.js";

const TURN_COUNT = 50;
const ATTEMPTS_PER_TURN = 8;
const TOKENS_PER_ATTEMPT = 500;
const RUN_COUNT = 5;
const STREAM = "chat/42";
const COMMON_WORDS = "the of and to in is that for it as with was on be by at this from or";

async function writeConversation(client, words) {
  const texts = [];
  for (let task = 1; task <= TURN_COUNT * ATTEMPTS_PER_TURN; task++) {
    const writer = await client.openAttempt({ stream: STREAM, epoch: [0, task, 1], startedAtMs: Date.now() });
    const deltas = Array.from(
      { length: TOKENS_PER_ATTEMPT },
      () => ` ${words[Math.floor(Math.random() * words.length)]}`,
    );
    for (const delta of deltas) {
      await writer.append({ type: "text-delta", id: `m${task}`, delta });
    }
    await writer.prepare();
    await writer.commit();
    texts.push(deltas.join(""));
  }
  return texts;
}

/** Runs in the page. Returns the time until the frame after the complete text, and that text. */
async function showConversation({ stream, options, rendersByAttempt }) {
  const { epochstream, document, requestAnimationFrame } = globalThis;
  const output = document.querySelector("#output");
  const startMs = performance.now();
  const state = new epochstream.StreamState();
  const client = new epochstream.EpochStreamClient({ urls: "/" });
  const joinText = (records) => records.map((record) => record.delta).join("");
  const renderAttempts = () => {
    const texts = state.getAttempts().map(({ records }) => joinText(records));
    texts.forEach((text, index) => {
      const element = output.children[index] ?? output.appendChild(document.createElement("p"));
      if (element.textContent !== text) element.textContent = text;
    });
    [...output.children].slice(texts.length).forEach((element) => element.remove());
  };
  let frame;
  for await (const event of client.readEvents(stream, { view: "provisional", caughtUp: true, ...options })) {
    state.applyEvent(event);
    frame ??= requestAnimationFrame(() => {
      frame = undefined;
      if (rendersByAttempt) {
        renderAttempts();
      } else {
        output.textContent = joinText(state.getRecords());
      }
    });
    if (event.type === "caught-up") {
      break;
    }
  }
  await new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve)));
  return { durationMs: Math.round(performance.now() - startMs), text: output.textContent };
}

const words = (process.argv[2] ? await readFile(process.argv[2], "utf8") : COMMON_WORDS).match(/\w+/g);
const cluster = await startLocalCluster({ stdio: "ignore" });
const browser = await chromium.launch({ executablePath: "/usr/bin/chromium" });
try {
  const url = cluster.nodes[0].httpUrl;
  const texts = await writeConversation(new EpochStreamClient({ urls: url }), words);
  const script = await bundleScript('export * from "epochstream"', {
    format: "iife",
    globalName: "epochstream",
  });
  console.log(`${texts.join("").length} characters`);
  for (const [turnCount, rendersByAttempt] of [3, TURN_COUNT].flatMap((count) => [
    [count, true],
    [count, false],
  ])) {
    const lastAttempts = turnCount * ATTEMPTS_PER_TURN;
    const options = turnCount === TURN_COUNT ? {} : { lastAttempts };
    const results = [];
    for (let run = 0; run < RUN_COUNT; run++) {
      const page = await browser.newPage();
      await page.goto(`${url}/healthz`);
      await page.setContent(`<div id="output"></div><script>${script}</script>`);
      const session = await page.context().newCDPSession(page);
      let wireBytes = 0;
      session.on("Network.dataReceived", (event) => (wireBytes += event.encodedDataLength));
      await session.send("Network.enable");
      const conditions = { offline: false, latency: 40, downloadThroughput: 1_250_000, uploadThroughput: -1 };
      await session.send("Network.emulateNetworkConditions", conditions);
      const { durationMs, text } = await page.evaluate(showConversation, {
        stream: STREAM,
        options,
        rendersByAttempt,
      });
      assert.equal(text, texts.slice(-lastAttempts).join(""));
      results.push(`${durationMs} ms (${wireBytes} bytes)`);
      await page.close();
    }
    console.log(
      `${turnCount} turns, ${rendersByAttempt ? "one element per attempt" : "one element"}: ${results.join(", ")}`,
    );
  }
} finally {
  await browser.close();
  await cluster.stop();
}
