import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { join } from "node:path";
import { bundleWorkflowCode, DefaultLogger } from "@temporalio/worker";
import { lastAssistantMessageIsCompleteWithToolCalls } from "ai";
import { expect, inject, test, vi } from "vitest";
import { EpochStreamPlugin, write } from "../dist/temporal/index.js";
import { EpochStreamChatTransport } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat } from "./support/chat.js";
import { requireProgram } from "./support/programs.js";
import { commitRecords } from "./support/streams.js";
import { startTemporalServer } from "./support/temporal-server.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });
const START_STEP = { type: "start-step" };
const CALL = { type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} };
const OUTPUT = { type: "tool-output-available", toolCallId: "call", output: "paid" };
const FINISH = { type: "finish" };

test.for([
  ["a stop", (handle) => handle.signal("stop"), "output-error"],
  [
    "a stop with toolResults",
    (handle) => handle.signal("stop", [{ toolCallId: "call", offset: 1, output: "paid" }]),
    "output-available",
  ],
  ["a cancellation", (handle) => handle.cancel(), "output-error"],
])(
  "%s that the activity does not learn of starts no other answer",
  async ([, stopWorkflow, expectedState], context) => {
    const server = await startTemporalServer(requireProgram(context, "temporal"));
    context.onTestFinished(server.stop);
    // Inside the package, so that the manual's imports resolve.
    const directory = await mkdtemp(join(import.meta.dirname, "../.manual-"));
    context.onTestFinished(() => rm(directory, { recursive: true }));
    const manual = await readFile(join(import.meta.dirname, "../../docs/ai-sdk.md"), "utf8");
    const workflowsPath = join(directory, "workflows.js");
    await writeFile(workflowsPath, [...manual.matchAll(/```js\n(.*?)```/gs)][1][1]);
    const plugins = [new EpochStreamPlugin({ urls })];
    const workflowBundle = await bundleWorkflowCode({
      workflowsPath,
      plugins,
      logger: new DefaultLogger("ERROR"),
    });
    const temporalClient = server.createClient();
    const workflowIds = [];
    let hasStopped = false;
    const generateAnswer = async () => {
      await write({ type: "start-step" });
      if (hasStopped) {
        await write({ type: "data-continued", data: true });
      } else {
        hasStopped = true;
        await stopWorkflow(temporalClient.workflow.getHandle(workflowIds[0]));
        await write(CALL);
      }
      await write({ type: "finish" });
    };
    const activities = { generateAnswer, writeAbort: (toolResults) => write({ type: "abort", toolResults }) };
    const workerOptions = { taskQueue: "late-stop", activities, plugins, workflowBundle };
    context.onTestFinished(await server.startWorker(workerOptions));
    const startAnswer = async ({ answerId, messages }) => {
      workflowIds.push(answerId);
      const options = { workflowId: answerId, taskQueue: "late-stop", args: [messages] };
      const handle = await temporalClient.workflow.start("answerQuestion", options);
      return { stream: await plugins[0].getStreamName(temporalClient, handle) };
    };
    const chat = createPlainChat(
      { client, startAnswer },
      {
        sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls,
        onToolCall: () => void chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" }),
      },
    );

    await chat.sendMessage({ text: "?" });

    expect(chat.error).toBeUndefined();
    expect(workflowIds).toHaveLength(1);

    const stream = await plugins[0].getStreamName(temporalClient, { workflowId: workflowIds[0] });
    const onToolCall = vi.fn();
    const reloadedChat = createPlainChat({ client, findAnswer: () => ({ stream }) }, { onToolCall });
    await reloadedChat.resumeStream();
    expect(onToolCall).not.toHaveBeenCalled();
    expect(reloadedChat.lastMessage.parts.at(-1).state).toBe(expectedState);
  },
);

test.each([
  ["provisional", [CALL], { state: "output-error", errorText: expect.stringContaining("stopped") }],
  ["committed", [CALL], { state: "output-error", errorText: expect.stringContaining("stopped") }],
  ["provisional", [CALL, OUTPUT], { state: "output-available", output: "paid" }],
])(
  "a stop that only the transport knows ends that answer alone, case %# in the %s view",
  async (view, chunks, expectedPart) => {
    const streams = [0, 1, 2].map(() => `late-stop/${crypto.randomUUID()}`);
    const writer = await client.openAttempt({
      stream: streams[0],
      epoch: [0, 1, 1],
      startedAtMs: Date.now(),
    });
    await Promise.all([START_STEP, ...chunks, FINISH].map((chunk) => writer.append(chunk)));
    await writer.prepare({ close: true });
    await commitRecords(
      client,
      streams[1],
      [0, 1, 1],
      [START_STEP, { ...CALL, toolCallId: "next" }, FINISH],
      { close: true },
    );
    await commitRecords(client, streams[2], [0, 1, 1], [START_STEP, { type: "data-a", data: 1 }, FINISH], {
      close: true,
    });
    const startAnswer = () => ({ stream: streams.shift() });
    const transport = new EpochStreamChatTransport({ client, view, startAnswer });
    const callIds = [];
    const onToolCall = ({ toolCall: { toolCallId } }) => {
      callIds.push(toolCallId);
      void chat.addToolOutput({ tool: "pay", toolCallId, output: "paid" });
    };
    const chat = createPlainChat(
      {},
      { transport, onToolCall, sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls },
    );

    const answered = chat.sendMessage({ text: "?" });
    await expect
      .poll(() => (view === "committed" ? streams.length === 2 : chat.lastMessage?.parts.at(-1)?.toolCallId))
      .toBeTruthy();
    transport.markAnswerStopped(chat.id);
    await writer.commit();
    await answered;

    expect(callIds).toEqual([]);
    expect(streams).toHaveLength(2);
    expect(chat.status).toBe("ready");
    expect(chat.lastMessage.parts).toMatchObject([{ type: "step-start" }, { ...expectedPart, input: {} }]);

    await chat.sendMessage({ text: "?" });
    expect(callIds).toEqual(["next"]);
    expect(streams).toHaveLength(0);
  },
);
