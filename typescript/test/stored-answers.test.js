// Answers without an `answerId`: those of earlier releases, and those that `writeAnswer` writes for other engines.
import { readFileSync } from "node:fs";
import {
  lastAssistantMessageIsCompleteWithApprovalResponses,
  lastAssistantMessageIsCompleteWithToolCalls,
  validateUIMessages,
} from "ai";
import { convertArrayToReadableStream } from "ai/test";
import { expect, inject, test, vi } from "vitest";
import { writeAnswer } from "../src/ai/index.js";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat, getToolParts, getToolStates } from "./support/chat.js";
import { commitRecords } from "./support/streams.js";

const client = new EpochStreamClient({ urls: inject("nodeUrls") });
/** What each release's `writeAnswer` and manual's workflow wrote, with the parts that a page of 0.3.0 showed. */
const RELEASED_ANSWERS = readFileSync(new URL("support/released-answers.jsonl", import.meta.url), "utf8")
  .trim()
  .split("\n")
  .map((line) => JSON.parse(line));
const START_STEP = { type: "start-step" };
const CALL = { type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} };
const OUTPUT = { type: "tool-output-available", toolCallId: "call", output: "paid" };
const REQUEST = { type: "tool-approval-request", toolCallId: "call", approvalId: "approval" };
const RESPONSE = { type: "tool-approval-response", approvalId: "approval", approved: true };
const FINISH = { type: "finish" };
const ABORT = { type: "abort" };
const STOPPED_PART = { state: "output-error", errorText: expect.stringContaining("stopped") };
const APPROVED_MESSAGE = RELEASED_ANSWERS.find((answer) => answer.continuedMessage).continuedMessage;

async function storeAnswer(attempts) {
  const stream = `stored/${crypto.randomUUID()}`;
  for (const [index, chunks] of [...attempts, []].entries()) {
    await commitRecords(client, stream, [0, index + 1, 1], chunks, { close: index === attempts.length });
  }
  return { stream };
}

function sendAutomaticallyWhen(state) {
  return (
    lastAssistantMessageIsCompleteWithToolCalls(state) ||
    lastAssistantMessageIsCompleteWithApprovalResponses(state)
  );
}

/** Replays `attempts` in a new page, and checks that the page runs no tool and sends no request. */
async function replayAnswer(attempts, answerFields) {
  const answer = { ...(await storeAnswer(attempts)), ...answerFields };
  const unexpectedCall = vi.fn();
  const chat = createPlainChat(
    {
      ...{ client, findAnswer: () => answer },
      ...{ startAnswer: unexpectedCall, sendAction: unexpectedCall, tools: { pay: unexpectedCall } },
    },
    { sendAutomaticallyWhen },
  );
  await chat.resumeStream();
  expect(unexpectedCall).not.toHaveBeenCalled();
  return chat;
}

test.each(RELEASED_ANSWERS)("an answer of $release that is $name renders as before", async (answer) => {
  const chat = await replayAnswer(answer.attempts, { continuedMessage: answer.continuedMessage });
  expect([chat.error, chat.lastMessage.parts]).toEqual([undefined, answer.parts]);
  await validateUIMessages({ messages: chat.messages });
});

test.each([
  ["an open call", [], ["output-error"]],
  ["a data part after its finish chunk", [FINISH, { type: "data-a", data: 1 }], ["output-error"]],
  ["a later step", [OUTPUT, START_STEP], ["output-available"]],
  ["a call of an earlier step", [START_STEP], ["output-error"]],
  ["a preliminary result", [{ ...OUTPUT, preliminary: true }], ["output-error"]],
  ["a reused id", [OUTPUT, START_STEP, CALL], ["output-available", "output-error"]],
  ["an approval request", [REQUEST, FINISH], ["approval-requested"]],
  ["an approval", [REQUEST, RESPONSE], ["output-error"]],
  ["a denial", [REQUEST, { ...RESPONSE, approved: false }], ["output-denied"]],
  ["an approved call's result", [REQUEST, RESPONSE, OUTPUT], ["output-available"]],
  ["a reset step", [REQUEST, { type: "reset-step" }], []],
  ["many events", Array(20).fill({ type: "data-large", data: "x".repeat(100_000) }), ["output-error"]],
])("an abort chunk ends an attempt with %s", async (_, chunks, expectedStates) => {
  const chat = await replayAnswer([[START_STEP, CALL, ...chunks], [{ type: "data-b", data: 1 }], [ABORT]]);
  expect([chat.error, getToolStates(chat)]).toEqual([undefined, expectedStates]);
});

test.each([
  [[{ toolCallId: "call", offset: 1, output: "paid" }], { output: "paid" }],
  [[{ toolCallId: "call", offset: 1, errorText: "declined" }], { errorText: "declined" }],
  [[{ toolCallId: "call", offset: 0, output: "another call's" }], STOPPED_PART],
  [null, STOPPED_PART],
  ["text", STOPPED_PART],
  [[null, 1, {}], STOPPED_PART],
])("a replay applies the toolResults %j", async (toolResults, expectedPart) => {
  const chat = await replayAnswer([[START_STEP, CALL, FINISH], [{ ...ABORT, toolResults }]], {
    isStopped: true,
  });
  expect(getToolParts(chat)).toMatchObject([{ ...expectedPart, input: {} }]);
});

test("a replay restores the page's result for a call of the continued message", async () => {
  const toolResults = [{ toolCallId: "pay", output: "paid" }];
  const chat = await replayAnswer([[{ ...ABORT, toolResults }]], { continuedMessage: APPROVED_MESSAGE });
  expect(getToolParts(chat)).toMatchObject([{ output: "paid" }]);
});

test("a replay does not give the page's result to a later call with the same id", async () => {
  const toolResults = [{ toolCallId: "call", offset: 1, output: "paid" }];
  const chat = await replayAnswer([[START_STEP, CALL], [START_STEP, CALL], [{ ...ABORT, toolResults }]]);
  expect(getToolParts(chat).at(-1)).toMatchObject(STOPPED_PART);
});

test.each([
  ["finished", [START_STEP, CALL, FINISH], undefined],
  ["failed", [{ type: "error", errorText: "the activity failed" }], APPROVED_MESSAGE],
  [
    "failed after its own approval",
    [START_STEP, CALL, REQUEST, RESPONSE, { type: "error", errorText: "" }],
    undefined,
  ],
])(
  "isStopped ends the call of an answer that %s without an abort chunk",
  async (_, chunks, continuedMessage) => {
    expect(getToolParts(await replayAnswer([chunks], { isStopped: true, continuedMessage }))).toMatchObject([
      STOPPED_PART,
    ]);
  },
);

test.each([
  ["without a finish chunk", [START_STEP, CALL, OUTPUT]],
  ["after an earlier activity's finish chunk", [START_STEP, CALL, FINISH, OUTPUT]],
])("a stop between two activities starts no other answer, %s", async (_, chunks) => {
  expect(getToolStates(await replayAnswer([chunks]))).toEqual(["output-available"]);
});

test("writeAnswer ends a stopped call of an earlier step without adding a part", async () => {
  const chunks = [];
  const toUIMessageStream = () => convertArrayToReadableStream([START_STEP, CALL, START_STEP, ABORT]);
  await writeAnswer({ toUIMessageStream }, (chunk) => chunks.push(chunk));
  expect(getToolStates(await replayAnswer([chunks]))).toEqual(["output-error"]);
});

test.each([
  ["a finished answer", [CALL, OUTPUT, FINISH, { type: "data-a", data: 1 }], () => {}],
  [
    "a tool's output",
    [CALL],
    (chat) => chat.addToolOutput({ tool: "pay", toolCallId: "call", output: "paid" }),
  ],
  [
    "an approval after a stop",
    [CALL, REQUEST, ABORT],
    (chat) => chat.addToolApprovalResponse({ id: "approval", approved: true }),
  ],
])("the SDK's own methods continue %s", async (_, chunks, act) => {
  const startAnswer = vi
    .fn(() => storeAnswer([[START_STEP, { type: "text-start", id: "0" }, FINISH]]))
    .mockImplementationOnce(() => storeAnswer([[START_STEP, ...chunks]]));
  const chat = createPlainChat({ client, startAnswer }, { sendAutomaticallyWhen });
  await chat.sendMessage({ text: "?" });
  await act(chat);
  await expect.poll(() => [startAnswer.mock.calls.length, chat.status]).toEqual([2, "ready"]);
});

test.each([1e18, 2 ** 60, -1e20])("the tool input %d stays a number", async (amount) => {
  const chat = await replayAnswer([[START_STEP, { ...CALL, toolName: "other", input: { amount } }, FINISH]]);
  expect(chat.lastMessage.parts.at(-1).input).toEqual({ amount });
});
