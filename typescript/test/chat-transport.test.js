import { simulateReadableStream, streamText } from "ai";
import { MockLanguageModelV4 } from "ai/test";
import { expect, inject, test, vi } from "vitest";
import { EpochStreamClient } from "../src/index.js";
import { createPlainChat, describeParts } from "./support/chat.js";
import { splitBytes, startProxy } from "./support/proxy.js";
import { appendRecords, commitAttempt, commitRecords, stageRecords } from "./support/streams.js";

const urls = inject("nodeUrls");
const client = new EpochStreamClient({ urls });

function createChat(stream, transportOptions = {}, chatOptions = {}) {
  const getAnswer = () => ({ stream });
  return createPlainChat(
    { client, startAnswer: getAnswer, findAnswer: getAnswer, ...transportOptions },
    chatOptions,
  );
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
  await expect.poll(() => describeParts(chat)).toEqual(["step-start", "Oslo", "tool-book", "Booked."]);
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

const APPROVAL_MESSAGES = [
  { id: "question-1", role: "user", parts: [{ type: "text", text: "Book it" }] },
  {
    id: "reply-1",
    role: "assistant",
    metadata: { model: "mock" },
    parts: [
      { type: "step-start" },
      {
        type: "reasoning",
        id: "r",
        text: "Think",
        state: "done",
        providerMetadata: { mock: { signature: "s" } },
      },
      { type: "source-url", sourceId: "s", url: "https://example.com" },
      { type: "data-status", data: "found" },
      {
        type: "dynamic-tool",
        toolName: "find",
        toolCallId: "a",
        state: "output-available",
        input: {},
        output: 1,
      },
      { type: "tool-pay", toolCallId: "b", state: "output-error", input: { sum: 2 }, errorText: "declined" },
      { type: "text", text: "May I?", state: "done" },
      {
        type: "tool-book",
        toolCallId: "c",
        state: "approval-requested",
        input: "Rome",
        approval: { id: "ok" },
      },
    ],
  },
  { id: "question-2", role: "user", parts: [{ type: "text", text: "Weather?" }] },
  { id: "reply-2", role: "assistant", parts: [{ type: "text", text: "Sunny", state: "done" }] },
];

test.each([
  ["an earlier", APPROVAL_MESSAGES],
  ["the last", APPROVAL_MESSAGES.slice(0, 2)],
])("an approval in %s message continues that message, also after a reload", async (name, messages) => {
  const stream = `ai/approval/${name}`;
  let answer;
  const backend = {
    startAnswer: ({ continuedMessage }) => (answer = structuredClone({ stream, continuedMessage })),
    findAnswer: () => answer,
  };
  const chatOptions = { messages, onToolCall: () => expect.fail("onToolCall ran for an answered call") };
  const [unbroken, reloaded] = [1, 2].map(() => createChat(stream, backend, chatOptions));
  await unbroken.addToolApprovalResponse({ id: "ok", approved: true });
  const expected = structuredClone(unbroken.messages);
  const requests = [unbroken.sendMessage()];
  const chunks = [
    { type: "tool-output-available", toolCallId: "c", output: "booked" },
    ...(await generateChunks(["Done"])),
  ];
  const failedWriter = await stageRecords(client, stream, [0, 1, 1], chunks);
  requests.push(reloaded.resumeStream());
  for (const chat of [unbroken, reloaded]) {
    await expect
      .poll(() => chat.messages[1].parts.slice(-2))
      .toMatchObject([{ output: "booked" }, { text: "Done" }]);
  }
  await failedWriter.abort();
  await expect.poll(() => [unbroken.messages, reloaded.messages]).toEqual([expected, expected]);

  await commitRecords(client, stream, [0, 1, 2], chunks, { close: true });
  await Promise.all(requests);
  Object.assign(expected[1].parts.at(-1), { state: "output-available", output: "booked" });
  expected[1].parts.push({ type: "step-start" }, { type: "text", text: "Done", state: "done" });
  expect([unbroken.messages, reloaded.messages]).toEqual([expected, expected]);

  const uninformed = createChat(stream, {}, { messages });
  await uninformed.resumeStream();
  expect(uninformed.error.message).toContain("findAnswer must return its continuedMessage");
});

test("regenerate() leaves a preceding assistant message unchanged", async () => {
  const messages = APPROVAL_MESSAGES.toSpliced(2, 1);
  const chat = createChat("ai/regenerate", {}, { messages });
  await commitRecords(client, "ai/regenerate", [0, 1, 1], await generateChunks(["Rainy"]), { close: true });
  await chat.regenerate();
  expect(chat.messages.slice(0, 2)).toEqual(messages.slice(0, 2));
  expect(chat.messages[2].parts.at(-1).text).toBe("Rainy");
});

test("a large integer keeps its digits in a message that JSON.stringify accepts", async () => {
  const chat = createChat("ai/integer");
  const chunks = [{ type: "data-order", data: 9007199254740993n }];
  await commitRecords(client, "ai/integer", [0, 1, 1], chunks, { close: true });
  await chat.resumeStream();
  expect(JSON.stringify(chat.messages)).toContain('"data":"9007199254740993"');
});

test("a deleted stream leaves no provisional text, and a trimmed answer is an error", async () => {
  const [deleted, trimmed] = [createChat("ai/deleted"), createChat("ai/trimmed")];
  const chunks = await generateChunks(["partial"]);
  const request = deleted.resumeStream();
  await stageRecords(client, "ai/deleted", [0, 1, 1], chunks);
  await expect.poll(() => describeParts(deleted)).toContain("partial");
  await fetch(`${urls[0]}/v1/stream/ai/deleted`, { method: "DELETE" });
  await request;
  expect(deleted.error.code).toMatch(/STREAM_NOT_FOUND|STREAM_REPLACED/);
  expect(describeParts(deleted)).not.toContain("partial");

  await commitRecords(client, "ai/trimmed", [0, 1, 1], [...chunks, ...chunks], { close: true });
  const body = JSON.stringify({ stream: "ai/trimmed", offset: chunks.length });
  await fetch(`${urls[0]}/v1/streams/trim`, {
    method: "POST",
    body,
    headers: { "Content-Type": "application/json" },
  });
  await trimmed.resumeStream();
  expect(trimmed.error.message).toContain(`trimmed to offset ${chunks.length}`);
});

test("startAnswer and findAnswer are repeated after transient failures, with one answerId", async () => {
  const stream = "ai/backend";
  await commitRecords(client, stream, [0, 1, 1], await generateChunks(["Recovered"]), { close: true });
  const createFailingBackend = () =>
    vi
      .fn(() => Response.json({ stream }))
      .mockRejectedValueOnce(new TypeError("fetch failed"))
      .mockImplementationOnce(() => new Response("<html>").json())
      .mockReturnValueOnce(new Response("<html>", { status: 502 }));
  const backend = { startAnswer: createFailingBackend(), findAnswer: createFailingBackend() };
  const [sender, reloaded] = [createChat(stream, backend), createChat(stream, backend)];
  await Promise.all([sender.sendMessage({ text: "Question" }), reloaded.resumeStream()]);
  expect([sender, reloaded].map((chat) => describeParts(chat).at(-1))).toEqual(["Recovered", "Recovered"]);
  const answerIds = backend.startAnswer.mock.calls.map(([request]) => request.answerId);
  expect(answerIds).toEqual(Array(4).fill(expect.stringContaining(answerIds[0])));

  const startAnswer = vi.fn(() => new Response(null, { status: 403 }));
  const refused = createChat(stream, { startAnswer });
  await refused.sendMessage({ text: "Question" });
  expect([refused.error.problem.status, startAnswer.mock.calls.length]).toEqual([403, 1]);
});

test.each(["sendMessage", "resumeStream"])(
  "after %s, a superseded stream's successor replaces the message, which keeps its id",
  async (methodName) => {
    const [kept, discarded, final] = await Promise.all(
      ["Kept", "Discarded", "Final"].map((text) => generateChunks([text])),
    );
    const generations = [[], [...kept, ...discarded], [...kept, ...discarded], [...kept, ...final]];
    async function* readEvents(stream) {
      for (let index = Number(stream); index < generations.length; index++) {
        const records = structuredClone(generations[index]);
        yield { type: "records", stream, offset: 0, records, producer: "workflow", epoch: [0, 1, 1] };
        const end = { stream, offset: records.length };
        yield index < generations.length - 1
          ? { type: "superseded", next: String(index + 1), ...end }
          : { type: "end", reason: "completed", ...end };
      }
    }
    const onFinish = vi.fn();
    const chat = createChat("0", { client: { readEvents } }, { onFinish });
    await chat[methodName]({ text: "Question" });
    await expect.poll(() => onFinish.mock.calls.map(([{ isAbort }]) => isAbort)).toEqual([true, true, false]);
    expect(describeParts(chat)).toEqual(["step-start", "Kept", "step-start", "Final"]);
    expect([chat.status, chat.error, chat.lastMessage.id]).toEqual(["ready", undefined, "0"]);
  },
);

test("a live page and a reload follow a fork on the cluster, and drop its provisional text", async () => {
  const [first, second] = ["first", "second"].map((generation) => `ai/fork\u001f${generation}`);
  const postJson = async (path, body) => {
    const request = {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify(body),
    };
    expect((await fetch(`${urls[0]}/v1/streams/${path}`, request)).status).toBe(200);
  };
  const keptChunks = await generateChunks(["Kept"]);
  await commitRecords(client, first, [0, 1, 1], keptChunks);
  await commitRecords(client, first, [0, 2, 1], await generateChunks(["Discarded"]));
  await stageRecords(client, first, [0, 3, 1], await generateChunks(["Provisional"]));
  const [live, reloaded] = [createChat(first), createChat(first)];
  void live.sendMessage({ text: "Question" });
  await expect.poll(() => describeParts(live)).toContain("Provisional");

  await postJson("supersede", { stream: first, next: second });
  const { incarnation } = await client.admin.describeStream(first);
  await postJson("seed", {
    ...{ stream: second, predecessor: first, producerPrefixes: [], reference: "", startedAtMs: Date.now() },
    contentType: "application/json",
    ranges: [{ stream: first, incarnation, fromOffset: 0, toOffset: keptChunks.length }],
  });
  await commitRecords(client, second, [1, 1, 1], await generateChunks(["Final"]), { close: true });
  void reloaded.resumeStream();
  for (const chat of [live, reloaded]) {
    await expect
      .poll(() => [chat.status, chat.error, ...describeParts(chat)])
      .toEqual(["ready", undefined, "step-start", "Kept", "step-start", "Final"]);
  }
});

test("a question that follows an answer's end at once is read without a replay", async () => {
  const streams = ["ai/first-question", "ai/second-question"];
  const chunks = await generateChunks(["Answer"]);
  await commitRecords(client, streams[0], [0, 1, 1], chunks, { close: true });
  const writer = await stageRecords(client, streams[1], [0, 1, 1], chunks);
  const startAnswer = () => ({ stream: streams.shift() });
  const onFinish = vi.fn();
  const chat = createChat("unused", { startAnswer }, { onFinish });
  await chat.sendMessage({ text: "First" });
  const request = chat.sendMessage({ text: "Second" });
  await expect.poll(() => describeParts(chat).filter((part) => part === "Answer")).toHaveLength(2);
  await commitAttempt(writer, { close: true });
  await request;
  expect(onFinish.mock.calls.map(([{ isAbort }]) => isAbort)).toEqual([false, false]);
});
