import { readUIMessageStream, stepCountIs, streamText, tool } from "ai";
import { convertArrayToReadableStream, MockLanguageModelV4 } from "ai/test";
import { expect, test } from "vitest";
import { z } from "zod";
import { writeAnswer } from "../src/ai/answer-writer.js";

const PARTIAL_TEXT = [
  { type: "text-start", id: "0" },
  { type: "text-delta", id: "0", delta: "Half" },
];
const TEXT = [...PARTIAL_TEXT, { type: "text-end", id: "0" }];
const TOOL_CALL = { type: "tool-call", toolCallId: "call", toolName: "search", input: "{}" };

function createFinish(unified) {
  return { type: "finish", finishReason: { unified }, usage: { inputTokens: {}, outputTokens: {} } };
}

/** Runs `writeAnswer` on a model with one response for each of `steps`, and returns the written message. */
async function runModel(steps, { execute = () => "found", abortSignal, isStopRequested, onChunk } = {}) {
  const model = new MockLanguageModelV4({
    doStream: async () => ({ stream: convertArrayToReadableStream(await steps.shift()) }),
  });
  const tools = { search: tool({ inputSchema: z.object({}), execute }) };
  const modelResult = streamText({
    model,
    tools,
    abortSignal,
    prompt: "?",
    stopWhen: stepCountIs(5),
    onError() {},
  });
  const chunks = [];
  const write = (chunk) => {
    chunks.push(chunk);
    onChunk?.(chunk);
  };
  const result = await writeAnswer(modelResult, write, { isStopRequested, sendFinish: false });
  for await (const message of readUIMessageStream({ stream: convertArrayToReadableStream(chunks) })) {
    result.parts = message.parts.filter(({ type }) => type !== "step-start");
  }
  return result;
}

test.each([
  ["is refused", () => Promise.reject(new Error("invalid key")), "invalid key"],
  [
    "reports an error",
    () => [...PARTIAL_TEXT, { type: "error", error: new Error("overloaded") }],
    "overloaded",
  ],
  ["reports an error object", () => [...TEXT, { type: "error", error: { code: 529 } }], "529"],
  ["ends without a finish reason", () => TEXT, "incomplete"],
  ["is interrupted", () => [...TEXT, createFinish("interrupted")], "incomplete"],
  ["finishes with an error", () => [...TEXT, createFinish("error")], "incomplete"],
])("writeAnswer rejects if the model call %s", async (_, createResponse, expected) => {
  await expect(runModel([createResponse()])).rejects.toThrow(expected);
});

test("writeAnswer writes all steps, and passes a tool's error on to the model", async () => {
  const steps = [
    [TOOL_CALL, createFinish("tool-calls")],
    [...TEXT, createFinish("stop")],
  ];
  expect(await runModel(steps, { execute: () => Promise.reject(new Error("no match")) })).toMatchObject({
    isStopped: false,
    parts: [{ state: "output-error" }, { text: "Half", state: "done" }],
  });
});

test("a stop ends the unfinished parts, and any other abort rejects", async () => {
  const abortDuringTool = (isStop) => {
    const controller = new AbortController();
    const aborted = new Promise((resolve) => controller.signal.addEventListener("abort", resolve));
    return runModel([[...PARTIAL_TEXT, TOOL_CALL, createFinish("tool-calls")]], {
      abortSignal: controller.signal,
      isStopRequested: () => isStop,
      execute: () => aborted,
      onChunk: ({ type }) => type === "tool-input-available" && controller.abort(),
    });
  };
  expect(await abortDuringTool(true)).toMatchObject({
    isStopped: true,
    parts: [{ text: "Half", state: "done" }, { errorText: expect.stringContaining("stopped") }],
  });
  await expect(abortDuringTool(false)).rejects.toThrow("was aborted");
});
