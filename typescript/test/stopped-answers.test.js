import {
  lastAssistantMessageIsCompleteWithApprovalResponses,
  lastAssistantMessageIsCompleteWithToolCalls,
  streamText,
  tool,
} from "ai";
import { convertArrayToReadableStream, MockLanguageModelV4 } from "ai/test";
import { expect, inject, test, vi } from "vitest";
import { z } from "zod";
import { writeAnswer } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat } from "./support/chat.js";
import { commitRecords } from "./support/streams.js";

const client = new EpochStreamClient({ urls: inject("nodeUrls") });
const START_STEP = { type: "start-step" };
const CALL = { type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} };
const OUTPUT = { type: "tool-output-available", toolCallId: "call", output: "paid" };
const APPROVAL_REQUEST = { type: "tool-approval-request", toolCallId: "call", approvalId: "approval" };
const FINISH = { type: "finish" };
const FINAL_ANSWER = [START_STEP, { type: "text-start", id: "0" }, { type: "text-end", id: "0" }, FINISH];

/** Returns a chat that continues answers automatically, and whose requests get `answers` in turn. */
function createAutomaticChat(answers, chatOptions) {
  const streams = [];
  const startAnswer = async () => {
    const stream = `stopped/${crypto.randomUUID()}`;
    await commitRecords(client, stream, [0, 1, 1], answers[streams.length] ?? FINAL_ANSWER, { close: true });
    streams.push(stream);
    return { stream };
  };
  const sendAutomaticallyWhen = (state) =>
    lastAssistantMessageIsCompleteWithToolCalls(state) ||
    lastAssistantMessageIsCompleteWithApprovalResponses(state);
  return {
    chat: createPlainChat({ client, startAnswer }, { sendAutomaticallyWhen, ...chatOptions }),
    streams,
  };
}

/** Returns what `writeAnswer` writes if the user stops the answer while a tool runs. */
async function stopDuringTool(options = {}) {
  const controller = new AbortController();
  const modelChunks = [
    { type: "tool-call", toolCallId: "call", toolName: "pay", input: "{}" },
    { type: "finish", finishReason: { unified: "tool-calls" }, usage: { inputTokens: {}, outputTokens: {} } },
  ];
  const lastChunkType = options.toolApproval ? "tool-approval-response" : "tool-input-available";
  const aborted = new Promise((resolve) => controller.signal.addEventListener("abort", resolve));
  const modelResult = streamText({
    model: new MockLanguageModelV4({ doStream: { stream: convertArrayToReadableStream(modelChunks) } }),
    tools: { pay: tool({ inputSchema: z.object({}), execute: () => aborted }) },
    prompt: "?",
    abortSignal: controller.signal,
    ...options,
  });
  const chunks = [];
  const write = (chunk) => chunks.push(chunk) && chunk.type === lastChunkType && controller.abort();
  await writeAnswer(modelResult, write, { isStopRequested: () => true });
  return chunks;
}

function getToolStates(chat) {
  return chat.lastMessage.parts.filter((part) => part.toolCallId).map((part) => part.state);
}

test.each([
  ["a tool", {}],
  ["an automatically approved tool", { toolApproval: { pay: () => "approved" } }],
])("a stop during %s ends the call, and the page starts no other answer", async (_, options) => {
  const { chat, streams } = createAutomaticChat([await stopDuringTool(options)]);
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["output-error"]);
  expect(streams).toHaveLength(1);
  expect(chat.status).toBe("ready");
});

test("a stop ends a call of an earlier step without adding a part", async () => {
  const chunks = [];
  const toUIMessageStream = () =>
    convertArrayToReadableStream([START_STEP, CALL, START_STEP, { type: "abort" }]);
  await writeAnswer({ toUIMessageStream }, (chunk) => chunks.push(chunk));
  const { chat } = createAutomaticChat([chunks]);
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["output-error"]);
});

test.each([
  ["without a finish chunk", [START_STEP, CALL, OUTPUT]],
  ["after an earlier activity's finish chunk", [START_STEP, CALL, FINISH, OUTPUT]],
])("a stop between two activities starts no other answer, %s", async (_, chunks) => {
  const { chat, streams } = createAutomaticChat([chunks]);
  await chat.sendMessage({ text: "?" });
  expect(streams).toHaveLength(1);
});

test("a stop before the activity writes does not resend the approval", async () => {
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL, APPROVAL_REQUEST, FINISH], []]);
  await chat.sendMessage({ text: "?" });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await expect.poll(() => streams.length >= 2 && chat.status).toBe("ready");
  expect(streams).toHaveLength(2);
});

test("a stop before a step's first token starts no other answer", async () => {
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL, OUTPUT, START_STEP, { type: "abort" }]]);
  await chat.sendMessage({ text: "?" });
  expect(streams).toHaveLength(1);
});

test("a stop starts no other answer after the page has answered a call", async () => {
  const workerCall = { ...CALL, toolCallId: "worker" };
  const stoppedResult = { type: "tool-output-error", toolCallId: "worker", errorText: "stopped" };
  const { chat, streams } = createAutomaticChat(
    [[START_STEP, CALL, workerCall, stoppedResult, { type: "abort" }]],
    {
      onToolCall: ({ toolCall: { toolCallId } }) =>
        void (toolCallId === "call" && chat.addToolOutput({ tool: "pay", toolCallId, output: "paid" })),
    },
  );
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["output-available", "output-error"]);
  expect(streams).toHaveLength(1);
});

test("the page does not run a call that a stop has ended", async () => {
  const onToolCall = vi.fn();
  const { chat } = createAutomaticChat([await stopDuringTool()], { onToolCall });
  await chat.sendMessage({ text: "?" });
  expect(onToolCall).not.toHaveBeenCalled();
  expect(chat.lastMessage.parts.at(-1)).toMatchObject({ state: "output-error", input: {} });
});

test("the page does not run a stopped call whose attempt spans several events", async () => {
  const [callIndex, chunks] = await stopDuringTool().then((all) => [
    all.findIndex(({ input }) => input),
    all,
  ]);
  const largeChunks = Array.from({ length: 20 }, () => ({ type: "data-large", data: "x".repeat(100_000) }));
  const onToolCall = vi.fn();
  const { chat } = createAutomaticChat([chunks.toSpliced(callIndex + 1, 0, ...largeChunks)], { onToolCall });
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["output-error"]);
  expect(onToolCall).not.toHaveBeenCalled();
});

test("a finished answer is still continued automatically", async () => {
  const { chat, streams } = createAutomaticChat([
    [START_STEP, CALL, OUTPUT, FINISH, { type: "data-a", data: 1 }],
  ]);
  await chat.sendMessage({ text: "?" });
  expect(streams).toHaveLength(2);
});

test("a page's tool output continues an answer that has no finish chunk", async () => {
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL]]);
  await chat.sendMessage({ text: "?" });
  await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
  await expect.poll(() => streams.length).toBe(2);
});
