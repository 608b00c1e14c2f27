import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { bundleWorkflowCode, DefaultLogger } from "@temporalio/worker";
import { expect, inject, test, vi } from "vitest";
import { EpochStreamPlugin } from "../dist/temporal/index.js";
import { openPage } from "./support/browser.js";
import { bundleScript } from "./support/bundle.js";
import { requireProgram } from "./support/programs.js";
import { startTemporalServer } from "./support/temporal-server.js";

const urls = inject("nodeUrls");

/** Completes the manual's activities with a model whose responses the test writes. */
const MODEL = `
  import { MockLanguageModelV4 } from "ai/test";

  export const responses = [];
  const searchWeb = () => "found";
  const createStream = (signal) => new ReadableStream({
    start(controller) {
      signal.addEventListener("abort", () => controller.error(signal.reason));
      responses.push(controller);
    },
  });
  const model = new MockLanguageModelV4({ doStream: async ({ abortSignal }) => ({ stream: createStream(abortSignal) }) });`;

/** A conversation with an approval request that precedes the latest reply. */
const MESSAGES_WITH_EARLIER_APPROVAL = [
  { id: "1", role: "user", parts: [{ type: "text", text: "Fee?" }] },
  {
    id: "2",
    role: "assistant",
    parts: [
      {
        type: "tool-search",
        toolCallId: "earlier search",
        input: { query: "fee" },
        state: "approval-requested",
        approval: { id: "approval" },
      },
    ],
  },
  { id: "3", role: "user", parts: [{ type: "text", text: "Capital?" }] },
  { id: "4", role: "assistant", parts: [{ type: "text", text: "Canberra" }] },
];

function createPageScript(manualCode) {
  return `
    import { EpochStreamClient } from "epochstream";
    import { createElement } from "react";
    import { createRoot } from "react-dom/client";

    const client = new EpochStreamClient({ urls: "/" });
    ${manualCode}
    function ChatPage() {
      const { messages, status, sendMessage, setMessages, stop, addToolApprovalResponse } = useAgentChat("1", []);
      const parts = messages.filter(({ role }) => role === "assistant").flatMap(({ parts }) => parts);
      const texts = parts.flatMap((part) => part.text ?? part.data ?? part.output ?? part.state ?? []);
      const request = parts.find(({ state }) => state === "approval-requested");
      return createElement("div", {},
        createElement("output", {}, [status, ...texts].join("|")),
        createElement("button", { onClick: () => sendMessage({ text: "Capital?" }) }, "Send"),
        createElement("button", { onClick: () => setMessages(${JSON.stringify(MESSAGES_WITH_EARLIER_APPROVAL)}) }, "Load"),
        createElement("button", { onClick: () => addToolApprovalResponse({ id: request.approval.id, approved: true }) }, "Approve"),
        createElement("button", { onClick: stop }, "Stop"));
    }
    createRoot(document.body).render(createElement(ChatPage));`;
}

test("the manual's chat streams from Temporal to React through a failure, a shutdown, approvals, a second page, a reload and a stop", async (context) => {
  const server = await startTemporalServer(requireProgram(context, "temporal"));
  context.onTestFinished(server.stop);
  // Inside the package, so that the manual's imports resolve.
  const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const manual = await readFile(join(import.meta.dirname, "../../docs/ai-sdk.md"), "utf8");
  const [activityCode, workflowCode, backendCode, pageCode] = Array.from(
    manual.matchAll(/```js\n(.*?)```/gs),
    (match) => match[1],
  );
  await writeFile(join(directory, "activities.js"), activityCode + MODEL);
  await writeFile(join(directory, "workflows.js"), workflowCode);
  const { responses, answerActivities } = await import(join(directory, "activities.js"));
  const pay = vi.fn(() => "paid");
  const saveMessage = vi.fn();
  const activities = { ...answerActivities, pay, saveMessage };
  const plugins = [new EpochStreamPlugin({ urls })];
  const workflowBundle = await bundleWorkflowCode({
    workflowsPath: join(directory, "workflows.js"),
    plugins,
    logger: new DefaultLogger("ERROR"),
  });
  const startWorker = async () => {
    const options = { taskQueue: "chat", activities, maxHeartbeatThrottleInterval: 200 };
    // Without a cache, no workflow task waits for a stopped worker.
    const stopWorker = await server.startWorker({
      ...options,
      plugins,
      workflowBundle,
      maxCachedWorkflows: 0,
    });
    context.onTestFinished(stopWorker);
    return stopWorker;
  };
  const stopFirstWorker = await startWorker();

  const temporalClient = server.createClient();
  const answersById = new Map();
  const savedAnswers = {
    findLatest: () => [...answersById.values()].at(-1),
    insertIfAbsent: (_chatId, answerId, answer) =>
      answersById.has(answerId) || answersById.set(answerId, answer),
  };
  Object.entries({ temporalClient, plugin: plugins[0], savedAnswers }).forEach(([name, value]) =>
    vi.stubGlobal(name, value),
  );
  context.onTestFinished(() => vi.unstubAllGlobals());
  await writeFile(join(directory, "backend.js"), backendCode);
  const { handleChatRequest } = await import(join(directory, "backend.js"));
  const script = await bundleScript(createPageScript(pageCode));
  const openChatPage = async () => {
    const page = await openPage(context, "about:blank");
    await page.route("**/chat", (route) =>
      route.fulfill({ contentType: "text/html", body: '<script type="module" src="/chat.js"></script>' }),
    );
    await page.route("**/chat.js", (route) =>
      route.fulfill({ contentType: "text/javascript", body: script }),
    );
    await page.route("**/api/chats/1/*", async (route) => {
      const [url, method, body] = [
        route.request().url(),
        route.request().method(),
        route.request().postData(),
      ];
      const response = await handleChatRequest(
        "1",
        url.split("/").at(-1),
        new Request(url, { method, body }),
      );
      await route.fulfill({ body: await response.text() });
    });
    await Promise.all([page.waitForResponse("**/answer"), page.goto(`${urls[0]}/chat`)]);
    return page;
  };
  const page = await openChatPage();
  const waitForOutput = (expected, target = page) =>
    expect.poll(() => target.locator("output").textContent()).toBe(expected);
  const callTools = (response, inputsByName) => {
    response.enqueue({ type: "text-end", id: "0" });
    for (const [toolName, input] of Object.entries(inputsByName)) {
      response.enqueue({ type: "tool-call", toolCallId: toolName, toolName, input: JSON.stringify(input) });
    }
    response.enqueue({
      type: "finish",
      finishReason: { unified: "tool-calls" },
      usage: { inputTokens: {}, outputTokens: {} },
    });
    response.close();
  };
  const startResponse = async (delta) => {
    await expect.poll(() => responses.length).toBe(1);
    const response = responses.pop();
    response.enqueue({ type: "text-start", id: "0" });
    response.enqueue({ type: "text-delta", id: "0", delta });
    return response;
  };

  await page.getByText("Send").click();
  const failingResponse = await startResponse("Sydney");
  await waitForOutput("streaming|Searching|Sydney");
  failingResponse.enqueue({ type: "error", error: "the model is overloaded" });
  failingResponse.close();

  await startResponse("Perth");
  await waitForOutput("streaming|Searching|Perth");
  await stopFirstWorker();
  await waitForOutput("streaming");
  await startWorker();

  callTools(await startResponse("Looking"), { search: { query: "capital" } });
  callTools(await startResponse("Fee"), { pay: { amount: 1 }, getLanguage: {} });
  const prefix = `Searching|Looking|found|Fee`;
  const language = await page.evaluate("navigator.language");
  await waitForOutput(`streaming|${prefix}|approval-requested|${language}`);
  const secondPage = await openChatPage();
  await waitForOutput(`streaming|${prefix}|approval-requested|${language}`, secondPage);
  await secondPage.getByText("Approve").click();
  await startResponse("Canb");
  const output = `${prefix}|paid|${language}|Canb`;
  await waitForOutput(`streaming|${output}`);
  await page.reload();
  await waitForOutput(`streaming|${output}`);
  await page.getByText("Stop").click();
  await waitForOutput(`ready|${output}`);
  await waitForOutput(`ready|${output}`, secondPage);
  expect(pay.mock.calls).toEqual([[{ amount: 1 }, { toolCallId: "pay" }]]);
  expect(saveMessage.mock.lastCall[1].parts.at(-1)).toMatchObject({ text: "Canb", state: "done" });

  await page.getByText("Load").click();
  await waitForOutput("ready|approval-requested|Canberra");
  await page.getByText("Approve").click();
  await startResponse("Done");
  // With unlimited attempts, a permanent error of the model would never reach the page.
  const handle = temporalClient.workflow.getHandle(`chat/1/${savedAnswers.findLatest().answerId}`);
  const [activity] = (await handle.describe()).raw.pendingActivities;
  expect(activity.maximumAttempts).toBeGreaterThan(0);
  await expect.poll(() => page.locator("output").textContent()).toContain("Done");
  await page.getByText("Stop").click();
  await waitForOutput("ready|found|Searching|Done|Canberra");
});
