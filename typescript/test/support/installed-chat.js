// Runs in a new project, with the version of `ai` that npm has selected for this Node.js.
import { setTimeout } from "node:timers/promises";
import {
  AbstractChat,
  lastAssistantMessageIsCompleteWithToolCalls,
  simulateReadableStream,
  streamText,
} from "ai";
import { MockLanguageModelV3 } from "ai/test";
import { EpochStreamClient } from "epochstream";
import { EpochStreamChatTransport, writeAnswer } from "epochstream/ai";

const stream = "installed/chat";
const client = new EpochStreamClient({ urls: process.argv[2] });

async function runAttempt(attempt, lastChunk) {
  const writer = await client.openAttempt({ stream, epoch: [0, 1, attempt], startedAtMs: Date.now() });
  const chunks = [
    { type: "text-start", id: "0" },
    { type: "text-delta", id: "0", delta: `attempt ${attempt}` },
    { type: "text-end", id: "0" },
    lastChunk,
  ];
  const model = new MockLanguageModelV3({ doStream: { stream: simulateReadableStream({ chunks }) } });
  await writeAnswer(streamText({ model, prompt: "?", onError() {} }), (chunk) => writer.append(chunk));
  await writer.prepare({ close: true });
  await writer.commit();
}

function createChat(transportOptions) {
  const state = {
    status: "ready",
    messages: [],
    pushMessage: (message) => state.messages.push(message),
    replaceMessage: (index, message) => (state.messages[index] = message),
    snapshot: (value) => structuredClone(value),
  };
  const chat = new AbstractChat({
    state,
    transport: new EpochStreamChatTransport({ client, getChat: () => chat, ...transportOptions }),
    sendAutomaticallyWhen: lastAssistantMessageIsCompleteWithToolCalls,
  });
  return chat;
}

async function printAnswer() {
  const chat = createChat({ findAnswer: () => ({ stream }) });
  await chat.resumeStream();
  console.log(chat.lastMessage.parts.map((part) => part.text).join(""));
}

const printed = printAnswer();
await runAttempt(1, { type: "error", error: new Error("overloaded") }).catch(({ message }) =>
  console.log(message),
);
// Gives the reader time to display the failed attempt.
await setTimeout(300);
await runAttempt(2, {
  type: "finish",
  finishReason: { unified: "stop" },
  usage: { inputTokens: {}, outputTokens: {} },
});
await printed;

// The page must not continue an answer that was stopped during a tool call.
const stoppedWriter = await client.openAttempt({
  stream: "installed/stopped",
  epoch: [0, 1, 1],
  startedAtMs: Date.now(),
});
await stoppedWriter.append({ type: "tool-input-available", toolCallId: "call", toolName: "pay", input: {} });
await stoppedWriter.append({ type: "tool-output-error", toolCallId: "call", errorText: "stopped" });
await stoppedWriter.append({ type: "abort" });
await stoppedWriter.prepare({ close: true });
await stoppedWriter.commit();
const answers = [{ stream: "installed/stopped" }];
// A second request gets no answer, which sets the status to "error".
const chat = createChat({ startAnswer: () => answers.shift() });
await chat.sendMessage({ text: "?" });
console.log(chat.status, chat.lastMessage.parts[0].state);
