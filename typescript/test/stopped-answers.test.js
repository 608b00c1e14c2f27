import {
  lastAssistantMessageIsCompleteWithApprovalResponses,
  lastAssistantMessageIsCompleteWithToolCalls,
  streamText,
  tool,
  validateUIMessages,
} from "ai";
import * as sdk from "ai";
import { convertArrayToReadableStream, MockLanguageModelV4 } from "ai/test";
import { expect, inject, onTestFinished, test, vi } from "vitest";
import { z } from "zod";
import { EpochStreamChatTransport, writeAnswer } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat } from "./support/chat.js";
import { expectFailure } from "./support/known-issues.js";
import { simulateStops } from "./support/stop-simulation.js";
import { commitRecords } from "./support/streams.js";

const client = new EpochStreamClient({ urls: inject("nodeUrls") });
const START_STEP = { type: "start-step" };
const CALL = { type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} };
const OUTPUT = { type: "tool-output-available", toolCallId: "call", output: "paid" };
const APPROVAL_REQUEST = { type: "tool-approval-request", toolCallId: "call", approvalId: "approval" };
const FINISH_STEP = { type: "finish-step" };
const FINISH = { type: "finish" };
const STOPPED_PART = { state: "output-error", errorText: expect.stringContaining("stopped") };
const APPROVED_MESSAGE = {
  id: "answer",
  role: "assistant",
  parts: [
    {
      type: "tool-pay",
      toolCallId: "call",
      state: "approval-responded",
      input: {},
      approval: { id: "approval", approved: true },
    },
  ],
};
const FINAL_ANSWER = [START_STEP, { type: "text-start", id: "0" }, { type: "text-end", id: "0" }, FINISH];

/** Returns a chat that continues answers automatically, and whose requests get `answers` in turn. */
function createAutomaticChat(answers, { usesCanContinueAnswer, ...chatOptions } = {}) {
  const streams = [];
  const startAnswer = async () => {
    const stream = `stopped/${crypto.randomUUID()}`;
    await commitRecords(client, stream, [0, 1, 1], answers[streams.length] ?? FINAL_ANSWER, { close: true });
    streams.push(stream);
    return { stream };
  };
  const sendAutomaticallyWhen = (state) =>
    (!usesCanContinueAnswer || chat.transport.canContinueAnswer(chat.id)) &&
    (lastAssistantMessageIsCompleteWithToolCalls(state) ||
      lastAssistantMessageIsCompleteWithApprovalResponses(state));
  const chat = createPlainChat({ client, startAnswer }, { sendAutomaticallyWhen, ...chatOptions });
  return { chat, streams };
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
  expect(getToolStates(chat)).toEqual(["output-error"]);
  await validateUIMessages({ messages: chat.messages });
});

test("a stop keeps the result of an approved call", async () => {
  const { chat, streams } = createAutomaticChat([
    [START_STEP, CALL, APPROVAL_REQUEST, FINISH],
    [OUTPUT, { type: "abort" }],
  ]);
  await chat.sendMessage({ text: "?" });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await expect.poll(() => streams.length >= 2 && chat.status).toBe("ready");
  expect(getToolStates(chat)).toEqual(["output-available"]);
});

test("a stop before a step's first token starts no other answer", async () => {
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL, OUTPUT, START_STEP, { type: "abort" }]]);
  await chat.sendMessage({ text: "?" });
  expect(streams).toHaveLength(1);
});

test("a stop starts no other answer after the page has answered a call", async () => {
  const workerCall = { ...CALL, toolCallId: "worker" };
  const stoppedResult = { type: "tool-output-error", toolCallId: "worker", errorText: "stopped" };
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, CALL]);
  const startAnswer = vi.fn(() => ({ stream }));
  const chat = createPlainChat(
    { client, startAnswer },
    {
      sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls,
      onToolCall: ({ toolCall: { toolCallId } }) =>
        void (toolCallId === "call" && chat.addToolOutput({ tool: "pay", toolCallId, output: "paid" })),
    },
  );
  const answered = chat.sendMessage({ text: "?" });
  await expect.poll(() => getToolStates(chat)).toEqual(["output-available"]);
  await commitRecords(client, stream, [0, 2, 1], [workerCall, stoppedResult, { type: "abort" }], {
    close: true,
  });
  await answered;
  expect(getToolStates(chat)).toEqual(["output-available", "output-error"]);
  expect(startAnswer).toHaveBeenCalledOnce();
});

test("a stop during onToolCall ends the step's remaining calls", async () => {
  const onToolCall = vi.fn(async ({ toolCall: { toolCallId } }) => {
    await new Promise((resolve) => setTimeout(resolve));
    chat.transport.markAnswerStopped(chat.id);
    void chat.addToolOutput({ tool: "pay", toolCallId, output: "paid" });
  });
  const { chat, streams } = createAutomaticChat(
    [[START_STEP, CALL, { ...CALL, toolCallId: "next" }, FINISH]],
    { onToolCall },
  );
  await chat.sendMessage({ text: "?" });
  expect(onToolCall).toHaveBeenCalledOnce();
  expect(getToolStates(chat)).toEqual(["output-available", "output-error"]);
  expect(streams).toHaveLength(1);
});

test.each([
  ["no finish chunk", [], ["output-error"]],
  ["a data part after its finish chunk", [FINISH, { type: "data-a", data: 1 }], ["output-error"]],
  ["an approval request", [APPROVAL_REQUEST, FINISH_STEP, FINISH], ["approval-requested"]],
  ["a reset step", [{ type: "reset-step" }], []],
])("a replay applies the workflow's abort chunk to an attempt with %s", async (_, chunks, expectedStates) => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, CALL, ...chunks]);
  await commitRecords(client, stream, [0, 2, 1], [{ type: "abort" }], { close: true });
  const onToolCall = vi.fn();
  const chat = createPlainChat({ client, findAnswer: () => ({ stream }) }, { onToolCall });
  await chat.resumeStream();
  expect(chat.error).toBeUndefined();
  expect(getToolStates(chat)).toEqual(expectedStates);
  expect(onToolCall).not.toHaveBeenCalled();
});

/** Commits each of `attempts`, closes the stream and replays it in a new page. */
async function replayAttempts(attempts) {
  const stream = `stopped/${crypto.randomUUID()}`;
  for (const [index, chunks] of attempts.entries()) {
    await commitRecords(client, stream, [0, index + 1, 1], chunks, { close: index === attempts.length - 1 });
  }
  const onToolCall = vi.fn();
  const chat = createPlainChat({ client, findAnswer: () => ({ stream }) }, { onToolCall });
  await chat.resumeStream();
  expect(chat.error).toBeUndefined();
  return { chat, onToolCall };
}

test.each([
  ["abort", 0, "output-error"],
  ["finish", 1, "input-available"],
])(
  "a replay of a call, another attempt and %s runs onToolCall %d times",
  async (type, callCount, expectedState) => {
    const { chat, onToolCall } = await replayAttempts([
      [START_STEP, CALL, FINISH_STEP],
      [{ type: "data-a", data: 1 }],
      [{ type }],
    ]);
    expect(onToolCall).toHaveBeenCalledTimes(callCount);
    expect(getToolStates(chat)).toEqual([expectedState]);
    expect(chat.lastMessage.parts.at(-1).type).toBe("data-a");
  },
);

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

test.each([
  ["during the attempt", [{ type: "abort" }]],
  ["after the attempt", [FINISH, { type: "abort" }]],
])("a stop %s leaves an approval request open, and its response is sent", async (_, lastChunks) => {
  const onToolCall = vi.fn();
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL, APPROVAL_REQUEST, ...lastChunks]], {
    onToolCall,
  });
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["approval-requested"]);
  expect(onToolCall).not.toHaveBeenCalled();
  expect(streams).toHaveLength(1);
  await validateUIMessages({ messages: chat.messages });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await expect.poll(() => streams.length).toBe(2);
});

test.each([
  [
    "has a result",
    [{ type: "tool-approval-response", approvalId: "approval", approved: true }, OUTPUT],
    ["output-available"],
  ],
  [
    "has a response",
    [{ type: "tool-approval-response", approvalId: "approval", approved: true }],
    ["output-error"],
  ],
  ["was removed", [{ type: "reset-step" }], []],
])("a stop does not deny an approval request that %s", async (_, chunks, expectedStates) => {
  const { chat } = createAutomaticChat([[START_STEP, CALL, APPROVAL_REQUEST, ...chunks, { type: "abort" }]]);
  await chat.sendMessage({ text: "?" });
  expect(chat.error).toBeUndefined();
  expect(getToolStates(chat)).toEqual(expectedStates);
});

test("a stop does not affect an earlier step's call with the same id", async () => {
  const onToolCall = vi.fn();
  const firstCall = { ...CALL, input: { step: 1 } };
  const chunks = [START_STEP, firstCall, OUTPUT, ...(await stopDuringTool())];
  const { chat } = createAutomaticChat([chunks], { onToolCall });
  await chat.sendMessage({ text: "?" });
  expect(getToolStates(chat)).toEqual(["output-available", "output-error"]);
  expect(onToolCall.mock.calls).toEqual([[{ toolCall: firstCall }]]);
});

/** Starts an answer that has `chunks` and stays open. `fetchResponse` replaces `fetch` in the page. */
async function startOpenAnswer(chunks, fetchResponse = (_, forwardRequest) => forwardRequest()) {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, ...chunks]);
  const originalFetch = fetch;
  const [nodeUrl] = inject("nodeUrls");
  const pageUrl = `${nodeUrl}/page`;
  vi.stubGlobal("fetch", (url, request) =>
    url.startsWith(pageUrl)
      ? fetchResponse(new URL(url), () => originalFetch(url.replace(pageUrl, nodeUrl), request))
      : originalFetch(url, request),
  );
  onTestFinished(() => vi.unstubAllGlobals());
  const onToolCall = vi.fn();
  const pageClient = new EpochStreamClient({ urls: pageUrl, writeTimeoutMs: 1 });
  const chat = createPlainChat(
    { client: pageClient, view: "committed", startAnswer: () => ({ stream }) },
    { onToolCall },
  );
  return { stream, chat, onToolCall, answered: chat.sendMessage({ text: "?" }) };
}

/** Like `startOpenAnswer`, but commits a call without `finish-step` after the read has caught up. */
async function commitLiveCall(fetchResponse) {
  const answer = await startOpenAnswer([{ type: "data-a", data: 1 }], fetchResponse);
  await expect.poll(() => answer.chat.lastMessage.parts.at(-1).type).toBe("data-a");
  await commitRecords(client, answer.stream, [0, 2, 1], [CALL]);
  return answer;
}

/** Blocks the read of the tail offset, as a browser without a free connection does. */
function blockTailRead(url, forwardRequest) {
  return url.searchParams.get("offset") === "now" ? new Promise(() => {}) : forwardRequest();
}

async function stopOpenAnswer({ stream, chat, answered }, lateChunks = []) {
  const toolResults = chat.transport.markAnswerStopped(chat.id);
  await commitRecords(client, stream, [0, 3, 1], [...lateChunks, { type: "abort", toolResults }], {
    close: true,
  });
  await answered;
  expect(chat.error).toBeUndefined();
}

test.each([true, false])(
  "a stop keeps the page's result after an approval request, isApproved %s",
  async (isApproved) => {
    const answer = await startOpenAnswer([CALL, APPROVAL_REQUEST, FINISH_STEP]);
    const { chat } = answer;
    await expect.poll(() => getToolStates(chat)).toEqual(["approval-requested"]);
    if (isApproved) {
      await chat.addToolApprovalResponse({ id: "approval", approved: true });
    }
    await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
    await stopOpenAnswer(answer);
    expect(getToolStates(chat)).toEqual(["output-available"]);
  },
);

test("a stop ends a call that was approved while the answer streamed", async () => {
  const answer = await startOpenAnswer([CALL, APPROVAL_REQUEST, FINISH_STEP]);
  await expect.poll(() => getToolStates(answer.chat)).toEqual(["approval-requested"]);
  await answer.chat.addToolApprovalResponse({ id: "approval", approved: true });
  await stopOpenAnswer(answer);
  expect(getToolStates(answer.chat)).toEqual(["output-error"]);
});

test("an approval between a stop and the stream's end is sent", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, CALL, APPROVAL_REQUEST, FINISH_STEP]);
  const startAnswer = vi
    .fn()
    .mockReturnValueOnce({ stream })
    .mockRejectedValue(new Error("startAnswer has no second answer"));
  const chat = createPlainChat(
    { client, startAnswer },
    { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses },
  );
  const answered = chat.sendMessage({ text: "?" });
  await expect.poll(() => getToolStates(chat)).toEqual(["approval-requested"]);
  chat.transport.markAnswerStopped(chat.id);
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await commitRecords(client, stream, [0, 2, 1], [{ type: "abort" }], { close: true });
  await answered;
  expect(startAnswer).toHaveBeenCalledTimes(2);
});

test("a stop keeps the page's result for a continued message's approved call", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [{ type: "data-a", data: 1 }]);
  const chat = createPlainChat({ client, startAnswer: () => ({ stream }) }, { messages: [APPROVED_MESSAGE] });
  const answered = chat.sendMessage();
  await expect.poll(() => chat.lastMessage.parts.at(-1).type).toBe("data-a");
  await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
  expect(getToolStates(chat)).toEqual(["output-available"]);
  await stopOpenAnswer({ stream, chat, answered });
  expect(getToolStates(chat)).toEqual(["output-available"]);
  expect(await replayToolParts(stream, APPROVED_MESSAGE)).toMatchObject([{ output: "paid" }]);
});

test("a stop keeps that result in a page without getMessages", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [{ type: "data-a", data: 1 }]);
  const chat = createPlainChat(
    { client, startAnswer: () => ({ stream }), getMessages: undefined },
    { messages: [APPROVED_MESSAGE] },
  );
  const answered = chat.sendMessage();
  await expect.poll(() => chat.lastMessage.parts.at(-1).type).toBe("data-a");
  await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
  await stopOpenAnswer({ stream, chat, answered });
  await expectFailure(
    "A Stop ignores the tool results and approvals of a page that was written for 0.2.0",
    () => expect(getToolStates(chat)).toEqual(["output-available"]),
  );
});

test("a replay restores a result of over 64 KiB that the page added before the stop", async () => {
  const answer = await startOpenAnswer([CALL, FINISH_STEP]);
  await expect.poll(() => answer.onToolCall.mock.calls.length).toBe(1);
  await answer.chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "x".repeat(65_536) });
  await stopOpenAnswer(answer);
  const [part] = await replayToolParts(answer.stream);
  await expectFailure("A reload shows a large or late result of the page as stopped", () =>
    expect(part.state).toBe("output-available"),
  );
});

/** Replays `stream` in a new page, checks that it runs no call, and returns its tool parts. */
async function replayToolParts(stream, continuedMessage) {
  const onToolCall = vi.fn();
  const chat = createPlainChat({ client, findAnswer: () => ({ stream, continuedMessage }) }, { onToolCall });
  await chat.resumeStream();
  expect(chat.error).toBeUndefined();
  expect(onToolCall).not.toHaveBeenCalled();
  await validateUIMessages({ messages: chat.messages });
  return chat.lastMessage.parts.filter((part) => part.toolCallId);
}

test.each([
  { state: "output-available", output: "paid" },
  { state: "output-error", errorText: "declined" },
])("a replay restores the $state result that the page added before the stop", async (result) => {
  const answer = await startOpenAnswer([CALL, { ...CALL, toolCallId: "next" }, FINISH_STEP]);
  await expect.poll(() => answer.onToolCall.mock.calls.length).toBe(2);
  await answer.chat.addToolOutput({ tool: "pay", toolCallId: "call", ...result });
  await stopOpenAnswer(answer);
  expect(getToolStates(answer.chat)[0]).toBe(result.state);
  expect(await replayToolParts(answer.stream)).toMatchObject([{ ...result, input: {} }, STOPPED_PART]);
});

test("a replay does not give the page's result to a later call with the same id", async () => {
  const answer = await startOpenAnswer([CALL, FINISH_STEP]);
  await expect.poll(() => answer.onToolCall.mock.calls.length).toBe(1);
  await answer.chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
  await stopOpenAnswer(answer, [START_STEP, CALL, FINISH_STEP]);
  expect(await replayToolParts(answer.stream)).toMatchObject([{ output: "paid" }, STOPPED_PART]);
});

test("markAnswerStopped omits a result that exceeds the size limit", async () => {
  const { chat, onToolCall } = await startOpenAnswer([CALL, { ...CALL, toolCallId: "next" }, FINISH_STEP]);
  await expect.poll(() => onToolCall.mock.calls.length).toBe(2);
  await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "x".repeat(65_536) });
  await chat.addToolOutput({ tool: "pay", toolCallId: "next", output: "paid" });
  expect(chat.transport.markAnswerStopped(chat.id)).toEqual([
    { toolCallId: "next", offset: 2, output: "paid" },
  ]);
  await chat.stop();
});

test("markAnswerStopped omits a worker's provisional result", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  const writer = await client.openAttempt({ stream, epoch: [0, 1, 1], startedAtMs: Date.now() });
  await writer.append(OUTPUT);
  const chat = createPlainChat({ client, startAnswer: () => ({ stream }) }, { messages: [APPROVED_MESSAGE] });
  void chat.sendMessage();
  await expect.poll(() => getToolStates(chat)).toEqual(["output-available"]);
  expect(chat.transport.markAnswerStopped(chat.id)).toEqual([]);
  await chat.stop();
  await writer.abort();
});

test.each([[null], ["text"], [[null, 1, {}]]])(
  "a replay ignores the malformed toolResults %j",
  async (toolResults) => {
    const { chat } = await replayAttempts([[START_STEP, CALL], [{ type: "abort", toolResults }]]);
    expect(chat.lastMessage.parts.at(-1)).toMatchObject(STOPPED_PART);
  },
);

test.each([
  [true, "output-error"],
  [false, "output-denied"],
])(
  "a response after a stop does not send the response %s from before it",
  async (approved, expectedState) => {
    const stream = `stopped/${crypto.randomUUID()}`;
    const nextCall = [
      { ...CALL, toolCallId: "next" },
      { ...APPROVAL_REQUEST, toolCallId: "next", approvalId: "next" },
    ];
    await commitRecords(
      client,
      stream,
      [0, 1, 1],
      [START_STEP, CALL, APPROVAL_REQUEST, ...nextCall, FINISH_STEP],
    );
    const startAnswer = vi
      .fn()
      .mockReturnValueOnce({ stream })
      .mockRejectedValue(new Error("startAnswer has no second answer"));
    const chat = createPlainChat(
      { client, startAnswer },
      { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses },
    );
    const answered = chat.sendMessage({ text: "?" });
    await expect.poll(() => getToolStates(chat)).toEqual(["approval-requested", "approval-requested"]);
    await chat.addToolApprovalResponse({ id: "approval", approved });
    chat.transport.markAnswerStopped(chat.id);
    await chat.addToolApprovalResponse({ id: "next", approved: true });
    await commitRecords(client, stream, [0, 2, 1], [{ type: "abort" }], { close: true });
    await answered;
    expect(startAnswer).toHaveBeenCalledTimes(2);
    const { continuedMessage } = startAnswer.mock.lastCall[0];
    expect(continuedMessage.parts.slice(1).map(({ state }) => state)).toEqual([
      expectedState,
      "approval-responded",
    ]);
    await validateUIMessages({ messages: [continuedMessage] });
  },
);

test("canContinueAnswer is false after an abort chunk until the user responds to an approval request", async () => {
  const { chat, streams } = createAutomaticChat([[START_STEP, CALL, APPROVAL_REQUEST, { type: "abort" }]], {
    usesCanContinueAnswer: true,
  });
  await chat.sendMessage({ text: "?" });
  expect(chat.transport.canContinueAnswer(chat.id)).toBe(false);
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await expect.poll(() => streams.length).toBe(2);
});

test("a tool's result after a stop and the stream's end starts no other answer", async () => {
  const { chat } = createAutomaticChat([[START_STEP, CALL, FINISH]], { usesCanContinueAnswer: true });
  await chat.sendMessage({ text: "?" });
  const sendMessages = vi.spyOn(chat.transport, "sendMessages");
  chat.transport.markAnswerStopped(chat.id);
  await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
  expect(sendMessages).not.toHaveBeenCalled();
  await chat.stop();
});

test("one connection suffices for a replayed call and for a live call with finish-step", async () => {
  const { stream, chat, onToolCall } = await startOpenAnswer([CALL], blockTailRead);
  await expect.poll(() => onToolCall.mock.calls.length).toBe(1);
  await commitRecords(client, stream, [0, 2, 1], [{ ...CALL, toolCallId: "next" }, FINISH_STEP]);
  await expect.poll(() => onToolCall.mock.calls.length).toBe(2);
  await chat.stop();
});

test("one connection suffices for a live call without finish-step", async () => {
  const offsets = [];
  const { chat, onToolCall } = await commitLiveCall((url, forwardRequest) => {
    offsets.push(url.searchParams.get("offset"));
    return forwardRequest();
  });
  await expect.poll(() => onToolCall.mock.calls.length).toBe(1);
  await chat.stop();
  await expectFailure(
    "In a chat's `committed` view, a live call without `finish-step` needs a second connection",
    () => expect(offsets).not.toContain("now"),
  );
});

test("a second page that reads live runs no call after a late stop", async () => {
  const answer = await startOpenAnswer([{ type: "data-a", data: 1 }]);
  const { stream, chat } = answer;
  const onToolCall = vi.fn();
  const secondChat = createPlainChat({ client, findAnswer: () => ({ stream }) }, { onToolCall });
  const resumed = secondChat.resumeStream();
  await expect.poll(() => secondChat.lastMessage.parts.at(-1).type).toBe("data-a");
  chat.transport.markAnswerStopped(chat.id);
  await commitRecords(
    client,
    stream,
    [0, 2, 1],
    [CALL, FINISH_STEP, { ...FINISH, messageMetadata: { isCommitted: true } }],
  );
  await expect.poll(() => secondChat.lastMessage.metadata).toEqual({ isCommitted: true });
  await stopOpenAnswer(answer);
  await resumed;
  expect(answer.onToolCall).not.toHaveBeenCalled();
  await expectFailure("A second page that reads live runs tool calls after a late Stop", () =>
    expect(onToolCall).not.toHaveBeenCalled(),
  );
});

test("the page runs the last call of an open answer with requests to /v1/events only", async () => {
  const paths = new Set();
  const { chat, onToolCall } = await commitLiveCall((url, forwardRequest) => {
    paths.add(url.pathname);
    return forwardRequest();
  });
  await expect.poll(() => onToolCall.mock.calls.length).toBe(1);
  await chat.stop();
  expect([...paths]).toEqual(["/page/v1/events"]);
});

test("the page reads on and runs no stopped call while its further requests fail", async () => {
  let requestCount = 0;
  const { stream, chat, onToolCall, answered } = await commitLiveCall((_, forwardRequest) =>
    requestCount++ === 0 ? forwardRequest() : Promise.resolve(new Response("", { status: 503 })),
  );
  await expect.poll(() => requestCount).toBeGreaterThan(2);
  chat.transport.markAnswerStopped(chat.id);
  await commitRecords(client, stream, [0, 3, 1], [{ type: "abort" }], { close: true });
  await answered;
  expect(onToolCall).not.toHaveBeenCalled();
  expect(getToolStates(chat)).toEqual(["output-error"]);
});

test.each([1e18, 2 ** 60, -1e20])("the tool input %d stays a number", async (amount) => {
  const { chat } = createAutomaticChat([[START_STEP, { ...CALL, input: { amount } }, FINISH]]);
  await chat.sendMessage({ text: "?" });
  expect(chat.lastMessage.parts.at(-1).input).toEqual({ amount });
});

const NEXT_REQUEST = [
  { ...CALL, toolCallId: "next" },
  { ...APPROVAL_REQUEST, toolCallId: "next", approvalId: "next" },
];

/** Reads an answer with two approval requests to its end, responds to the first, and stops the answer. */
async function stopAfterStreamEnd({ approved = true, usesSavedMessages = false } = {}) {
  const startAnswer = vi.fn(async ({ continuedMessage }) => {
    const stream = `stopped/${crypto.randomUUID()}`;
    const chunks = continuedMessage
      ? FINAL_ANSWER
      : [START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH];
    await commitRecords(client, stream, [0, 1, 1], chunks, { close: true });
    return { stream };
  });
  const findAnswer = () => startAnswer.mock.results[0].value;
  let chat = createPlainChat({ client, startAnswer, findAnswer });
  await chat.sendMessage({ text: "?" });
  if (usesSavedMessages) {
    chat = createPlainChat({ client, startAnswer }, { messages: chat.messages });
  }
  await chat.addToolApprovalResponse({ id: "approval", approved });
  chat.transport.markAnswerStopped(chat.id);
  return { chat, startAnswer };
}

test.each([
  ["an approved call", {}, "output-error"],
  ["a denied call", { approved: false }, "output-denied"],
  ["a saved message's approved call", { usesSavedMessages: true }, "output-error"],
  ["an approved call after a failed startAnswer", { failsOnce: true }, "output-error"],
])("after a stop after the stream's end, the next answer ends %s", async (_, options, expectedState) => {
  const { chat, startAnswer } = await stopAfterStreamEnd(options);
  await chat.addToolApprovalResponse({ id: "next", approved: true });
  if (options.failsOnce) {
    startAnswer.mockRejectedValueOnce(new Error("startAnswer failed"));
    await chat.sendMessage();
    expect(chat.status).toBe("error");
  }
  await chat.sendMessage();
  const { messages, continuedMessage } = startAnswer.mock.lastCall[0];
  const expectedStates = [expectedState, "approval-responded"];
  expect(getToolStates({ lastMessage: continuedMessage })).toEqual(expectedStates);
  expect(messages.at(-1)).toEqual(continuedMessage);
  expect(getToolStates(chat)).toEqual(expectedStates);
  await validateUIMessages({ messages });
});

test("a new approval of a request that a replay has reopened after a stop is sent", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  await chat.resumeStream();
  expect(getToolStates(chat)).toEqual(["approval-requested", "approval-requested"]);
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await chat.sendMessage();
  const { continuedMessage } = startAnswer.mock.lastCall[0];
  expect(getToolStates({ lastMessage: continuedMessage })[0]).toBe("approval-responded");
});

test("a stop after the stream's end shows an approved call as ended", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  chat.messages = chat.transport.endStoppedCalls(chat.id, chat.messages);
  expect(getToolStates(chat)).toEqual(["output-error", "approval-requested"]);
  expect(await continueFirstAnswer(chat, startAnswer)).toEqual(["output-error", "approval-responded"]);
});

test("an approval before another page's stop is not sent", async () => {
  const answer = await startOpenAnswer([CALL, APPROVAL_REQUEST, FINISH_STEP]);
  await expect.poll(() => getToolStates(answer.chat)).toEqual(["approval-requested"]);
  const startAnswer = vi.fn().mockRejectedValue(new Error("startAnswer has no second answer"));
  const secondChat = createPlainChat(
    { client, startAnswer, findAnswer: () => ({ stream: answer.stream }) },
    { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses },
  );
  const resumed = secondChat.resumeStream();
  await expect.poll(() => getToolStates(secondChat)).toEqual(["approval-requested"]);
  await secondChat.addToolApprovalResponse({ id: "approval", approved: true });
  await stopOpenAnswer(answer);
  await resumed;
  expect(startAnswer).not.toHaveBeenCalled();
  expect(getToolStates(secondChat)).toEqual(["output-error"]);
});

test("an approval after a stop and a reload is sent", async () => {
  const { stream, chat } = await startOpenAnswer([CALL, APPROVAL_REQUEST, FINISH_STEP]);
  await expect.poll(() => getToolStates(chat)).toEqual(["approval-requested"]);
  const toolResults = chat.transport.markAnswerStopped(chat.id);
  await chat.stop();
  const startAnswer = vi.fn().mockRejectedValue(new Error("startAnswer has no second answer"));
  const reloadedChat = createPlainChat(
    { client, startAnswer, findAnswer: () => ({ stream, isStopped: true }) },
    { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses },
  );
  const resumed = reloadedChat.resumeStream();
  await expect.poll(() => getToolStates(reloadedChat)).toEqual(["approval-requested"]);
  await reloadedChat.addToolApprovalResponse({ id: "approval", approved: true });
  await commitRecords(client, stream, [0, 3, 1], [{ type: "abort", toolResults }], { close: true });
  await resumed;
  expect(startAnswer).toHaveBeenCalledOnce();
});

/** Approves the first answer's second request, and returns the states that `startAnswer` receives. */
async function continueFirstAnswer(chat, startAnswer) {
  await chat.addToolApprovalResponse({ id: "next", approved: true });
  await chat.sendMessage();
  const { continuedMessage } = startAnswer.mock.lastCall[0];
  expect(continuedMessage.id).toBe(chat.messages[1].id);
  return getToolStates({ lastMessage: continuedMessage });
}

async function startClosedAnswer(chunks) {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], chunks, { close: true });
  return { stream };
}

test("a request that is resent after a stop has no approved call", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockResolvedValueOnce(new Response(null, { status: 503 }));
  const onRetry = vi.fn(() => chat.transport.markAnswerStopped(chat.id));
  const chat = createPlainChat({ client, startAnswer, onRetry }, { messages: [APPROVED_MESSAGE] });
  await chat.sendMessage();
  expect(onRetry).toHaveBeenCalled();
  const resentStates = startAnswer.mock.calls
    .slice(1)
    .flatMap(([{ continuedMessage }]) => getToolStates({ lastMessage: continuedMessage }));
  expect(resentStates).not.toContain("approval-responded");
});

test("a stopped call stays ended after an answer to another message", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  startAnswer.mockImplementation(() => startClosedAnswer(FINAL_ANSWER));
  await chat.sendMessage({ text: "?" });
  const states = await continueFirstAnswer(chat, startAnswer);
  expect(states).toEqual(["output-error", "approval-responded"]);
});

test("a stopped call stays ended after a replay of its failed answer", async () => {
  const failedAnswer = await startClosedAnswer([{ type: "error", errorText: "the activity failed" }]);
  const startAnswer = vi.fn(() => startClosedAnswer(FINAL_ANSWER)).mockResolvedValueOnce(failedAnswer);
  const findAnswer = () => ({ ...failedAnswer, continuedMessage: APPROVED_MESSAGE });
  const chat = createPlainChat({ client, startAnswer, findAnswer }, { messages: [APPROVED_MESSAGE] });
  await chat.sendMessage();
  chat.transport.markAnswerStopped(chat.id);
  await chat.resumeStream();
  await chat.sendMessage();
  expect(startAnswer).toHaveBeenCalledTimes(2);
  const states = getToolStates({ lastMessage: startAnswer.mock.lastCall[0].continuedMessage });
  expect(states).toEqual(["output-error"]);
});

test("a stopped call stays ended after another message and a reload", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  startAnswer.mockImplementation(() => startClosedAnswer(FINAL_ANSWER));
  await chat.sendMessage({ text: "?" });
  const { messages } = startAnswer.mock.lastCall[0];
  const reloadedChat = createPlainChat({ client, startAnswer }, { messages });
  const states = await continueFirstAnswer(reloadedChat, startAnswer);
  expect(states).toEqual(["output-error", "approval-responded"]);
});

test("a stop of an answer that continues an earlier message ends only that message's calls", async () => {
  const createMessage = (id) => ({
    id,
    role: "assistant",
    parts: [
      {
        type: "tool-pay",
        toolCallId: id,
        input: {},
        state: "approval-responded",
        approval: { id, approved: true },
      },
    ],
  });
  const startAnswer = vi.fn().mockRejectedValue(new Error("startAnswer failed"));
  const chat = createPlainChat({ client, startAnswer }, { messages: ["earlier", "last"].map(createMessage) });
  const continueMessage = async (messageId) => {
    const request = { chatId: chat.id, trigger: "submit-message", messageId, messages: chat.messages };
    await expect(chat.transport.sendMessages(request)).rejects.toThrow("startAnswer failed");
    return getToolStates({ lastMessage: startAnswer.mock.lastCall[0].continuedMessage });
  };
  await continueMessage("earlier");
  chat.transport.markAnswerStopped(chat.id);
  expect(await continueMessage("last")).toEqual(["approval-responded"]);
  expect(await continueMessage("earlier")).toEqual(["output-error"]);
});

test("an early stop of an answer to a system message keeps the approval of an earlier answer", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(() =>
      startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH]),
    );
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  startAnswer.mockImplementationOnce(() => {
    chat.transport.markAnswerStopped(chat.id);
    return startClosedAnswer([{ type: "abort" }]);
  });
  await chat.sendMessage({ role: "system", parts: [{ type: "text", text: "!" }] });
  const states = await continueFirstAnswer(chat, startAnswer);
  expect(states).toEqual(["approval-responded", "approval-responded"]);
});

test("a stop keeps the approval of an earlier answer", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(() =>
      startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH]),
    );
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  await chat.sendMessage({ text: "?" });
  chat.transport.markAnswerStopped(chat.id);
  const states = await continueFirstAnswer(chat, startAnswer);
  expect(states).toEqual(["approval-responded", "approval-responded"]);
});

test("a stop ends an approved call if the page has added a message after the answer", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(() =>
      startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH]),
    );
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  chat.messages = [
    ...chat.messages,
    { id: "notice", role: "assistant", parts: [{ type: "text", text: "!" }] },
  ];
  chat.transport.markAnswerStopped(chat.id);
  const states = await continueFirstAnswer(chat, startAnswer);
  expect(states).toEqual(["output-error", "approval-responded"]);
});

test("a stop ends an approved call if the page has replaced the answer's message", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(() =>
      startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH]),
    );
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  chat.messages = chat.messages.map((message, index) => ({ ...message, id: `saved-${index}` }));
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  chat.transport.markAnswerStopped(chat.id);
  const states = await continueFirstAnswer(chat, startAnswer);
  expect(states).toEqual(["output-error", "approval-responded"]);
});

test("a stop in a reloaded page skips a message that the page has added", async () => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(() =>
      startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, ...NEXT_REQUEST, FINISH]),
    );
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  const notice = { id: "notice", role: "assistant", parts: [{ type: "text", text: "!" }] };
  const reloadedChat = createPlainChat({ client, startAnswer }, { messages: [...chat.messages, notice] });
  await reloadedChat.addToolApprovalResponse({ id: "approval", approved: true });
  reloadedChat.transport.markAnswerStopped(reloadedChat.id);
  const states = await continueFirstAnswer(reloadedChat, startAnswer);
  expect(states).toEqual(["output-error", "approval-responded"]);
});

test("canContinueAnswer is true after a new approval of a request that a replay has reopened", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, CALL, APPROVAL_REQUEST, FINISH_STEP]);
  const chat = createPlainChat({ client, findAnswer: () => ({ stream }) });
  const replayAndApprove = async () => {
    void chat.resumeStream();
    await expect.poll(() => getToolStates(chat)).toEqual(["approval-requested"]);
    await chat.addToolApprovalResponse({ id: "approval", approved: true });
    await chat.stop();
  };
  await replayAndApprove();
  chat.transport.markAnswerStopped(chat.id);
  expect(chat.transport.canContinueAnswer(chat.id)).toBe(false);
  await replayAndApprove();
  expect(chat.transport.canContinueAnswer(chat.id)).toBe(true);
});

test("a replay of a stopped and failed answer shows an approved call as ended", async () => {
  const failedAnswer = await startClosedAnswer([{ type: "error", errorText: "the activity failed" }]);
  const findAnswer = () => ({ ...failedAnswer, continuedMessage: APPROVED_MESSAGE, isStopped: true });
  const chat = createPlainChat({ client, findAnswer });
  await chat.resumeStream();
  await expectFailure("A read that fails after a Stop still shows a call as approved", () =>
    expect(getToolStates(chat)).toEqual(["output-error"]),
  );
});

test("a stopped call stays ended after a replay of the stream's own approval response", async () => {
  const response = { type: "tool-approval-response", approvalId: "approval", approved: true };
  const error = { type: "error", errorText: "the activity failed" };
  const failedAnswer = await startClosedAnswer([START_STEP, CALL, APPROVAL_REQUEST, response, error]);
  const startAnswer = vi.fn(() => startClosedAnswer(FINAL_ANSWER)).mockResolvedValueOnce(failedAnswer);
  const chat = createPlainChat({ client, startAnswer, findAnswer: () => failedAnswer });
  await chat.sendMessage({ text: "?" });
  chat.transport.markAnswerStopped(chat.id);
  await chat.resumeStream();
  await chat.sendMessage();
  expect(startAnswer.mock.lastCall[0].continuedMessage.parts.at(-1)).toMatchObject(STOPPED_PART);
});

test("a stopped call stays ended if the page replaces the message ids after the stop", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  chat.messages = chat.messages.map((message, index) => ({ ...message, id: `saved-${index}` }));
  expect(await continueFirstAnswer(chat, startAnswer)).toEqual(["output-error", "approval-responded"]);
});

test("a new approval of a request that the page has reopened after a stop is sent", async () => {
  const { chat, startAnswer } = await stopAfterStreamEnd();
  const { stream } = await startAnswer.mock.results[0].value;
  chat.messages = chat.messages.with(1, { ...chat.lastMessage, parts: await replayApprovalRequests(stream) });
  await chat.addToolApprovalResponse({ id: "approval", approved: true });
  const states = await continueFirstAnswer(chat, startAnswer);
  await expectFailure("A repeated approval is discarded if the page itself reopened the request", () =>
    expect(states).toEqual(["approval-responded", "approval-responded"]),
  );
});

async function replayApprovalRequests(stream) {
  const chat = createPlainChat({ client, findAnswer: () => ({ stream }) });
  await chat.resumeStream();
  expect(getToolStates(chat)).toEqual(["approval-requested", "approval-requested"]);
  return chat.lastMessage.parts;
}

test("a stop ends an approved call of a later answer that the page has loaded", async () => {
  const startAnswer = vi.fn(() => startClosedAnswer(FINAL_ANSWER));
  const chat = createPlainChat({ client, startAnswer });
  await chat.sendMessage({ text: "?" });
  chat.messages = [...chat.messages, { ...chat.messages[0], id: "question" }, APPROVED_MESSAGE];
  chat.transport.markAnswerStopped(chat.id);
  await chat.sendMessage();
  expect(startAnswer.mock.lastCall[0].continuedMessage.parts).toMatchObject([STOPPED_PART]);
});

test.each([
  ["the page", [{ type: "abort" }]],
  ["the workflow of the first request", [OUTPUT, FINISH]],
])("a request that is resent after a stop keeps a result from %s", async (source, chunks) => {
  const startAnswer = vi
    .fn(() => startClosedAnswer(chunks))
    .mockImplementationOnce(async () => {
      if (source === "the page") {
        await chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" });
      }
      chat.transport.markAnswerStopped(chat.id);
      return new Response(null, { status: 503 });
    });
  const chat = createPlainChat({ client, startAnswer }, { messages: [APPROVED_MESSAGE] });
  await chat.sendMessage();
  expect(chat.lastMessage.parts).toMatchObject([{ state: "output-available", output: "paid" }]);
  await validateUIMessages({ messages: chat.messages });
});

test("a stopped call stays ended after a reload of its failed answer", async () => {
  const failedAnswer = await startClosedAnswer([{ type: "error", errorText: "the activity failed" }]);
  const startAnswer = vi.fn(() => startClosedAnswer(FINAL_ANSWER));
  const findAnswer = () => ({ ...failedAnswer, continuedMessage: APPROVED_MESSAGE, isStopped: true });
  const chat = createPlainChat({ client, startAnswer, findAnswer });
  await chat.resumeStream();
  await chat.sendMessage();
  expect(startAnswer.mock.lastCall[0].continuedMessage.parts).toMatchObject([STOPPED_PART]);
});

test("an approval after another page's stop is sent", async () => {
  const { stream, chat, answered } = await startOpenAnswer([CALL, APPROVAL_REQUEST, FINISH_STEP]);
  const startAnswer = vi.fn().mockRejectedValue(new Error("startAnswer has no second answer"));
  let isStopped = false;
  const secondChat = createPlainChat(
    { client, startAnswer, findAnswer: () => ({ stream, isStopped }) },
    { sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithApprovalResponses },
  );
  const resumed = secondChat.resumeStream();
  await expect.poll(() => getToolStates(secondChat)).toEqual(["approval-requested"]);
  chat.transport.markAnswerStopped(chat.id);
  isStopped = true;
  await secondChat.addToolApprovalResponse({ id: "approval", approved: true });
  await commitRecords(client, stream, [0, 3, 1], [{ type: "abort" }], { close: true });
  await Promise.all([answered, resumed]);
  await expectFailure("An approval after another page's Stop is discarded", () =>
    expect(startAnswer).toHaveBeenCalledOnce(),
  );
});

test("random stops end exactly the calls that were approved before them", () =>
  simulateStops(sdk, EpochStreamChatTransport));

test("a call that is stopped before startAnswer succeeds stays ended after a reload", async () => {
  const failedAnswer = await startClosedAnswer([{ type: "error", errorText: "the activity failed" }]);
  let storedAnswer;
  const startAnswer = vi
    .fn(() => startClosedAnswer(FINAL_ANSWER))
    .mockImplementationOnce(({ continuedMessage }) => {
      // The backend has no `storedAnswer` in which to set `isStopped`.
      chat.transport.markAnswerStopped(chat.id);
      storedAnswer = { ...failedAnswer, continuedMessage };
      return storedAnswer;
    });
  const chat = createPlainChat({ client, startAnswer }, { messages: [APPROVED_MESSAGE] });
  await chat.sendMessage();
  const reloadedChat = createPlainChat({ client, startAnswer, findAnswer: () => storedAnswer });
  await reloadedChat.resumeStream();
  await reloadedChat.sendMessage();
  expect(startAnswer).toHaveBeenCalledTimes(2);
  await expectFailure("A Stop before the backend has stored the answer reaches only the page", () =>
    expect(startAnswer.mock.lastCall[0].continuedMessage.parts).toMatchObject([STOPPED_PART]),
  );
});

test("a stop while findAnswer is in flight runs no tool call of that answer", async () => {
  const onToolCall = vi.fn();
  const findAnswer = () => startClosedAnswer([START_STEP, CALL, FINISH_STEP, FINISH]);
  const findAnswerMock = vi.fn(findAnswer).mockImplementationOnce(() => {
    chat.transport.markAnswerStopped(chat.id);
    return findAnswer();
  });
  const chat = createPlainChat({ client, findAnswer: findAnswerMock }, { onToolCall });
  await chat.resumeStream();
  expect(onToolCall).not.toHaveBeenCalled();
  expect(getToolStates(chat)).toEqual(["output-error"]);
  await chat.resumeStream();
  expect(onToolCall).toHaveBeenCalledOnce();
});

test("a replay of a stopped answer without an abort chunk runs no tool call", async () => {
  const answer = await startClosedAnswer([START_STEP, CALL, FINISH_STEP, FINISH]);
  const onToolCall = vi.fn();
  const findAnswer = () => ({ ...answer, isStopped: true });
  const chat = createPlainChat({ client, findAnswer }, { onToolCall });
  await chat.resumeStream();
  expect(onToolCall).not.toHaveBeenCalled();
  expect(getToolStates(chat)).toEqual(["output-error"]);
});

test("a replay of a stopped answer restores the page's result from a later abort chunk", async () => {
  const stream = `stopped/${crypto.randomUUID()}`;
  await commitRecords(client, stream, [0, 1, 1], [START_STEP, CALL, FINISH_STEP, FINISH]);
  const onToolCall = vi.fn();
  const chat = createPlainChat({ client, findAnswer: () => ({ stream, isStopped: true }) }, { onToolCall });
  const replay = chat.resumeStream();
  await vi.waitFor(() => expect(getToolStates(chat)).toHaveLength(1), { timeout: 10_000 });
  const toolResults = [{ toolCallId: "call", offset: 1, output: "paid" }];
  await commitRecords(client, stream, [0, 2, 1], [{ type: "abort", toolResults }], { close: true });
  await replay;
  expect(onToolCall).not.toHaveBeenCalled();
  expect(chat.lastMessage.parts.at(-1)).toMatchObject({ state: "output-available", output: "paid" });
  expect(chat.lastMessage.parts.at(-1).errorText).toBeUndefined();
});
