import { AbstractChat, simulateReadableStream, streamText } from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { expect, inject, test } from "vitest";
import { EpochStreamChatTransport } from "../src/chat-transport.js";
import { EpochStreamClient } from "../src/index.js";
import { splitBytes, startProxy } from "./support/proxy.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });

/** Creates the class behind `useChat`, with a plain object in place of a UI framework's state. */
function createChat(stream, transportOptions = {}, chatOptions = {}) {
  const state = {
    status: "ready",
    messages: [],
    pushMessage: (message) => state.messages.push(structuredClone(message)),
    popMessage: () => state.messages.pop(),
    replaceMessage: (index, message) => (state.messages[index] = structuredClone(message)),
    snapshot: (value) => structuredClone(value),
  };
  const getAnswer = () => ({ stream });
  const transport = new EpochStreamChatTransport({
    client,
    startAnswer: getAnswer,
    findAnswer: getAnswer,
    ...transportOptions,
  });
  return new AbstractChat({ state, transport, ...chatOptions });
}

/** Returns the chunks that `streamText` produces for a model that emits `deltas`. */
async function generateChunks(deltas, options = {}) {
  const modelChunks = [
    { type: "text-start", id: "0" },
    ...deltas.map((delta) => ({ type: "text-delta", id: "0", delta })),
    { type: "text-end", id: "0" },
    { type: "finish", finishReason: { unified: "stop" }, usage: { inputTokens: {}, outputTokens: {} } },
  ];
  const model = new MockLanguageModelV4({
    doStream: { stream: simulateReadableStream({ chunks: modelChunks }) },
  });
  const chunks = [];
  for await (const chunk of streamText({ model, prompt: "Question" }).toUIMessageStream(options)) {
    chunks.push(chunk);
  }
  return chunks;
}

function describeParts(chat) {
  return chat.messages
    .filter((message) => message.role === "assistant")
    .flatMap((message) => message.parts.map((part) => part.text ?? part.type));
}

test("a retry replaces withdrawn text, and a reload or disconnect in mid-answer gives the same message", async () => {
  const stream = "ai/retry";
  const proxy = await startProxy(urls[1], splitBytes);
  const unbroken = createChat(stream);
  const committedOnly = createChat(stream, { view: "committed" });
  const disconnected = createChat(stream, { client: new EpochStreamClient({ urls: proxy.url }) });
  const requests = [unbroken, committedOnly, disconnected].map((chat) =>
    chat.sendMessage({ text: "Capital?" }),
  );

  const firstChunks = await generateChunks(["Searching."], { sendFinish: false });
  firstChunks[0].messageMetadata = { model: "mock" };
  const firstStep = await stageRecords(client, stream, [0, 1, 1], firstChunks);
  await expect.poll(() => describeParts(unbroken)).toEqual(["step-start", "Searching."]);
  await commitAttempt(firstStep);
  const waitForText = (chat, text) =>
    expect.poll(() => describeParts(chat)).toEqual(["step-start", "Searching.", "step-start", text]);
  await stageRecords(
    client,
    stream,
    [0, 2, 1],
    await generateChunks(["Sydney"], { generateMessageId: () => "other" }),
  );
  await waitForText(unbroken, "Sydney");

  const chunks = await generateChunks(["Can", "berra"]);
  const splitIndex = chunks.findIndex((chunk) => chunk.delta === "berra");
  const retry = await stageRecords(client, stream, [0, 2, 2], chunks.slice(0, splitIndex));
  const reloaded = createChat(stream);
  requests.push(reloaded.resumeStream());
  for (const chat of [unbroken, disconnected, reloaded]) {
    await waitForText(chat, "Can");
  }
  await expect.poll(() => describeParts(committedOnly)).toEqual(["step-start", "Searching."]);
  proxy.closeConnections();
  await appendRecords(retry, chunks.slice(splitIndex));
  await commitAttempt(retry, { close: true });
  await Promise.all(requests);

  for (const chat of [unbroken, committedOnly, disconnected, reloaded]) {
    expect([chat.status, chat.error]).toEqual(["ready", undefined]);
    await waitForText(chat, "Canberra");
    expect(chat.lastMessage).toEqual({ ...committedOnly.lastMessage, metadata: { model: "mock" } });
  }
});

test("a withdrawn attempt runs no tool and leaves none of its steps", async () => {
  const toolInputs = [];
  const chat = createChat(
    "ai/tools",
    {},
    { onToolCall: ({ toolCall }) => void toolInputs.push(toolCall.input) },
  );
  const request = chat.sendMessage({ text: "Book it" });
  const generateAttempt = async (city) => [
    ...(await generateChunks([city], { sendFinish: false })),
    { type: "tool-input-available", toolCallId: city, toolName: "book", input: city },
    ...(await generateChunks(["Booked."], { sendStart: false })),
  ];
  await stageRecords(client, "ai/tools", [0, 1, 1], await generateAttempt("Oslo"));
  await expect.poll(() => describeParts(chat)).toEqual(["step-start", "Oslo"]);
  await commitRecords(client, "ai/tools", [0, 1, 2], await generateAttempt("Rome"), { close: true });
  await request;
  expect(toolInputs).toEqual(["Rome"]);
  expect(describeParts(chat)).toEqual(["step-start", "Rome", "tool-book", "step-start", "Booked."]);
});

test("parallel tasks end up in commit order", async () => {
  const chat = createChat("ai/parallel");
  const request = chat.sendMessage({ text: "Both" });
  const slowWriter = await stageRecords(client, "ai/parallel", [0, 1, 1], await generateChunks(["slow"]));
  await expect.poll(() => describeParts(chat)).toEqual(["step-start", "slow"]);
  await commitRecords(
    client,
    "ai/parallel",
    [0, 2, 1],
    await generateChunks(["fast"], { sendFinish: false }),
    { concurrentTasks: [1] },
  );
  await commitAttempt(slowWriter, { close: true });
  await request;
  expect(describeParts(chat)).toEqual(["step-start", "fast", "step-start", "slow"]);
});

test("stop() ends the request, and a stream that is closed in mid-answer is an error", async () => {
  const [stopped, failed] = [createChat("ai/closed"), createChat("ai/closed")];
  const requests = [stopped, failed].map((chat) => chat.sendMessage({ text: "Question" }));
  await stageRecords(client, "ai/closed", [0, 1, 1], await generateChunks(["partial"]));
  await expect.poll(() => describeParts(stopped)).toContain("partial");
  await stopped.stop();
  await requests[0];
  expect(stopped.status).toBe("ready");

  const headers = { "Stream-Closed": "true", "Stream-Close-Reason": "terminated" };
  await fetch(`${urls[0]}/v1/stream/ai/closed`, { method: "POST", headers });
  await requests[1];
  expect(failed.error.message).toContain("terminated");
  expect(describeParts(failed)).not.toContain("partial");
});

test("resumeStream() does nothing without an answer in progress", async () => {
  const chat = createChat("ai/none", { findAnswer: () => null });
  await chat.resumeStream();
  expect([chat.status, chat.messages]).toEqual(["ready", []]);
});
