import { convertToModelMessages, streamText, tool } from "ai";
import { convertArrayToReadableStream, MockLanguageModelV4 } from "ai/test";
import { expect, test, vi } from "vitest";
import { z } from "zod";
import { closeInterruptedToolCalls, writeAnswer } from "../src/ai/index.js";

const QUESTION = { id: "question", role: "user", parts: [{ type: "text", text: "?" }] };
const APPROVED = { state: "approval-responded", approval: { id: "approval", approved: true } };
const DENIED = { state: "approval-responded", approval: { id: "approval", approved: false } };
const FINISH = {
  type: "finish",
  finishReason: { unified: "stop" },
  usage: { inputTokens: {}, outputTokens: {} },
};

function createToolMessage(fields) {
  return {
    id: "reply",
    role: "assistant",
    parts: [{ type: "tool-pay", toolCallId: "call", input: {}, ...fields }],
  };
}

async function generateChunks(messages, execute, abortSignal) {
  const modelResult = streamText({
    model: new MockLanguageModelV4({ doStream: { stream: convertArrayToReadableStream([FINISH]) } }),
    tools: { pay: tool({ inputSchema: z.object({}), needsApproval: true, execute }) },
    messages: await convertToModelMessages(messages),
    abortSignal,
    onError() {},
  });
  const chunks = [];
  await writeAnswer(modelResult, (chunk) => chunks.push(chunk), {
    originalMessages: messages,
    isStopRequested: () => true,
  });
  return chunks;
}

test("a stop gives a result to a running tool that was approved in an earlier answer", async () => {
  const controller = new AbortController();
  const execute = () => {
    controller.abort();
    throw controller.signal.reason;
  };
  const chunks = await generateChunks([QUESTION, createToolMessage(APPROVED)], execute, controller.signal);
  expect(chunks.filter(({ toolCallId }) => toolCallId === "call")).toMatchObject([
    { type: "tool-output-error", errorText: expect.stringContaining("stopped") },
  ]);
});

test.each([
  ["approved", APPROVED, "output-error"],
  ["denied", DENIED, "output-denied"],
  ["awaiting approval", { state: "approval-requested", approval: { id: "approval" } }, "output-denied"],
  ["requested", { state: "input-available" }, "output-error"],
])("a chat continues after a tool call that was %s and has no result", async (_, fields, expectedState) => {
  const messages = closeInterruptedToolCalls([QUESTION, createToolMessage(fields), QUESTION]);
  expect(messages[1].parts[0].state).toBe(expectedState);
  const execute = vi.fn();
  expect((await generateChunks(messages, execute)).at(-1).type).toBe("finish");
  expect(execute).not.toHaveBeenCalled();
});

test("closeInterruptedToolCalls lets the last message's approved tool run", async () => {
  const messages = closeInterruptedToolCalls([QUESTION, createToolMessage(APPROVED)]);
  expect(await generateChunks(messages, () => "paid")).toContainEqual(
    expect.objectContaining({ output: "paid" }),
  );
});
