// Runs in a new project, with the version of `ai` that npm has selected for this Node.js.
import { setTimeout } from "node:timers/promises";
import { readUIMessageStream, simulateReadableStream, streamText } from "ai";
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

async function printAnswer() {
  const transport = new EpochStreamChatTransport({ client, findAnswer: () => ({ stream }) });
  let parts;
  for await (const message of readUIMessageStream({ stream: await transport.reconnectToStream({}) })) {
    parts = message.parts;
  }
  console.log(parts.map((part) => part.text).join(""));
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
