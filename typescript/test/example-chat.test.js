import { join } from "node:path";
import { expect, inject, test } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { openPage } from "./support/browser.js";
import { commitRecords } from "./support/streams.js";

const PAGE_PATH = join(
  import.meta.dirname,
  "../../examples/temporal-agent/src/main/resources/io/epochstream/examples/agent/chat.html",
);
const [nodeUrl] = inject("nodeUrls");
const client = new EpochStreamClient({ urls: nodeUrl });

// AgentServerTest covers the example's server, which routes replace here.
test("the example's page outlasts a failing backend, shows its queue, scrolls and follows its fragment", async (context) => {
  const page = await openPage(context, "about:blank");
  const waitForText = (selector, text) =>
    expect.poll(() => page.locator(selector).textContent()).toEqual(text);
  const questions = [];
  let isDown = true;
  await page.route("**/example", (route) => route.fulfill({ path: PAGE_PATH }));
  await page.route("**/chat/*/*", (route) => {
    const [chat, action] = route.request().url().split("/").slice(-2);
    if (isDown) {
      return route.fulfill({ status: 502, body: "Bad Gateway" });
    }
    if (action === "events") {
      return route.continue({ url: `${nodeUrl}/v1/events?view=provisional&stream=example/${chat}` });
    }
    questions.push([chat, route.request().postDataJSON()]);
    return route.fulfill({ status: 202 });
  });
  await page.goto(`${nodeUrl}/example#first`);
  const input = page.getByLabel("Question");
  await input.fill("Kept?");
  await input.press("Enter");
  await waitForText("#status", "The request failed: Bad Gateway");
  await waitForText("#connection", expect.stringContaining("lost"));
  isDown = false;
  await waitForText("#connection", "");
  await input.press("Enter");
  await expect.poll(() => input.inputValue()).toBe("");

  await commitRecords(
    client,
    "example/first",
    [0, 1, 1],
    [
      { type: "token", text: "line\n".repeat(100) },
      { type: "queued", text: "Next" },
    ],
  );
  await waitForText("#queue", "Next");
  await expect
    .poll(async () => (await page.locator("#queue").boundingBox()).y)
    .toBeLessThan(page.viewportSize().height);
  await commitRecords(client, "example/first", [0, 2, 1], [{ type: "question", text: "Next" }]);
  await waitForText("#queue", "");

  await Promise.all([page.waitForEvent("load"), page.evaluate(() => (location.hash = "second"))]);
  await input.fill("Where?");
  await input.press("Enter");
  await expect
    .poll(() => questions)
    .toEqual([
      ["first", "Kept?"],
      ["second", "Where?"],
    ]);
});

test("the example's page names the cause if the backend refuses its chat", async (context) => {
  const page = await openPage(context, "about:blank");
  await page.route("**/example", (route) => route.fulfill({ path: PAGE_PATH }));
  await page.route("**/chat/*/*", (route) => route.fulfill({ status: 404, body: "invalid name" }));
  await page.goto(`${nodeUrl}/example#My_Chat`);
  await expect.poll(() => page.locator("#connection").textContent()).toContain("invalid name");
});
