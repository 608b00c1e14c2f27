import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { bundleWorkflowCode, DefaultLogger } from "@temporalio/worker";
import { expect, inject, test } from "vitest";
import { EpochStreamPlugin } from "../dist/temporal/index.js";
import { openPage } from "./support/browser.js";
import { bundleScript } from "./support/bundle.js";
import { requireProgram } from "./support/programs.js";
import { startTemporalServer } from "./support/temporal-server.js";

const urls = inject("nodeUrls");

/** Completes the manual's activity with a model whose responses the test writes. */
const MODEL = `
  import { jsonSchema, tool } from "ai";
  import { MockLanguageModelV4 } from "ai/test";

  export const responses = [];
  const inputSchema = jsonSchema({ type: "object" });
  const tools = {
    search: tool({ inputSchema, execute: () => "found" }),
    pay: tool({ inputSchema, needsApproval: true, execute: () => "paid" }),
  };
  const createStream = (signal) => new ReadableStream({
    start(controller) {
      signal.addEventListener("abort", () => controller.error(signal.reason));
      responses.push(controller);
    },
  });
  const model = new MockLanguageModelV4({ doStream: async ({ abortSignal }) => ({ stream: createStream(abortSignal) }) });`;

/** A conversation in which the user has approved a tool call that precedes the latest reply. */
const MESSAGES_WITH_EARLIER_APPROVAL = [
  { id: "1", role: "user", parts: [{ type: "text", text: "Pay" }] },
  {
    id: "2",
    role: "assistant",
    parts: [
      {
        type: "tool-pay",
        toolCallId: "payment",
        input: {},
        state: "approval-responded",
        approval: { id: "approval", approved: true },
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
      const { messages, status, sendMessage, setMessages, stopAnswer } = useAgentChat("1", []);
      const sendApproval = () => {
        setMessages(${JSON.stringify(MESSAGES_WITH_EARLIER_APPROVAL)});
        sendMessage();
      };
      const parts = messages.filter(({ role }) => role === "assistant").flatMap(({ parts }) => parts);
      const texts = parts.flatMap((part) => part.text ?? part.data ?? part.output ?? []);
      return createElement("div", {},
        createElement("output", {}, [status, ...texts].join("|")),
        createElement("button", { onClick: () => sendMessage({ text: "Capital?" }) }, "Send"),
        createElement("button", { onClick: sendApproval }, "Approve"),
        createElement("button", { onClick: stopAnswer }, "Stop"));
    }
    createRoot(document.body).render(createElement(ChatPage));`;
}

test("the manual's chat streams from Temporal to React through a failure, a shutdown, a reload, a stop and an approval", async (context) => {
  const server = await startTemporalServer(requireProgram(context, "temporal"));
  context.onTestFinished(server.stop);
  // Inside the package, so that the manual's imports resolve.
  const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
  context.onTestFinished(() => rm(directory, { recursive: true }));
  const manual = await readFile(join(import.meta.dirname, "../../docs/ai-sdk.md"), "utf8");
  const [activityCode, workflowCode, pageCode] = Array.from(
    manual.matchAll(/```js\n(.*?)```/gs),
    (match) => match[1],
  );
  await writeFile(join(directory, "activities.js"), activityCode + MODEL);
  await writeFile(join(directory, "workflows.js"), workflowCode);
  const { responses, ...activities } = await import(join(directory, "activities.js"));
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

  const page = await openPage(context, "about:blank");
  const script = await bundleScript(createPageScript(pageCode));
  await page.route("**/chat", (route) =>
    route.fulfill({ contentType: "text/html", body: '<script type="module" src="/chat.js"></script>' }),
  );
  await page.route("**/chat.js", (route) => route.fulfill({ contentType: "text/javascript", body: script }));
  const temporalClient = server.createClient();
  let handle;
  await page.route("**/api/chats/1/answer", async (route) => {
    if (route.request().method() === "POST") {
      const { answerId, messages, continuedMessage } = route.request().postDataJSON();
      handle = await temporalClient.workflow.start("answerQuestion", {
        workflowId: answerId,
        taskQueue: "chat",
        args: [messages, continuedMessage],
      });
    } else if (route.request().method() === "DELETE") {
      await handle.signal("stop", route.request().postDataJSON().toolResults);
    }
    const answer = handle ? { stream: await plugins[0].getStreamName(temporalClient, handle) } : null;
    await route.fulfill({ body: JSON.stringify(answer) });
  });
  const waitForOutput = (expected) => expect.poll(() => page.locator("output").textContent()).toBe(expected);
  const startResponse = async (delta) => {
    await expect.poll(() => responses.length).toBe(1);
    const response = responses.pop();
    response.enqueue({ type: "text-start", id: "0" });
    response.enqueue({ type: "text-delta", id: "0", delta });
    return response;
  };

  await Promise.all([page.waitForResponse("**/answer"), page.goto(`${urls[0]}/chat`)]);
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

  const toolResponse = await startResponse("Looking");
  toolResponse.enqueue({ type: "text-end", id: "0" });
  toolResponse.enqueue({ type: "tool-call", toolCallId: "call", toolName: "search", input: "{}" });
  toolResponse.enqueue({
    type: "finish",
    finishReason: { unified: "tool-calls" },
    usage: { inputTokens: {}, outputTokens: {} },
  });
  toolResponse.close();
  await startResponse("Canb");
  await waitForOutput("streaming|Searching|Looking|found|Canb");
  await page.reload();
  await waitForOutput("streaming|Searching|Looking|found|Canb");
  await page.getByText("Stop").click();
  await waitForOutput("ready|Searching|Looking|found|Canb");

  await page.getByText("Approve").click();
  await startResponse("Done");
  // With unlimited attempts, a permanent error of the model would never reach the page.
  const [activity] = (await handle.describe()).raw.pendingActivities;
  expect(activity.maximumAttempts).toBeGreaterThan(0);
  await expect.poll(() => page.locator("output").textContent()).toContain("Done");
  await page.getByText("Stop").click();
  await waitForOutput("ready|paid|Searching|Done|Canberra");
});
