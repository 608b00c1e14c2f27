import { setImmediate } from "node:timers/promises";
import { readUIMessageStream } from "ai";
import { convertArrayToReadableStream } from "ai/test";
import { expect, test } from "vitest";
import { isPreviewPart } from "../src/ai/index.js";
import { createPlainChat, createRandom } from "./support/chat.js";

const SEED_COUNT = 200;

/** Each function returns the chunks of one part that displays `label`. */
const PART_GENERATORS = [
  ...["text", "reasoning"].map((kind) => (label) => [
    { type: `${kind}-start`, id: "0" },
    { type: `${kind}-delta`, id: "0", delta: label },
    { type: `${kind}-delta`, id: "0", delta: "." },
    { type: `${kind}-end`, id: "0" },
  ]),
  (label) => [{ type: "data-note", data: label }],
  (label) => [{ type: "data-card", id: label, data: label }],
  (label) => [{ type: "source-url", sourceId: "s", url: label }],
  (label) => [{ type: "file", mediaType: "image/png", url: label }],
  (label) => [
    { type: "tool-input-start", toolCallId: label, toolName: "search" },
    { type: "tool-input-delta", toolCallId: label, inputTextDelta: "{}" },
    { type: "tool-input-available", toolCallId: label, toolName: "search", input: {} },
    { type: "tool-output-available", toolCallId: label, output: label.replace(">", " output>") },
  ],
  (label) => [{ type: "tool-input-available", toolCallId: label, toolName: "ask", input: label }],
  (label) => [
    { type: "tool-input-available", toolCallId: label, toolName: "pay", input: {} },
    { type: "tool-approval-request", toolCallId: label, approvalId: label },
  ],
  (label) => [{ type: "data-status", id: "shared", data: label.slice(1) }],
  (label) => [{ type: "data-toast", transient: true, data: label.slice(1) }],
  (label) => [{ type: "message-metadata", messageMetadata: { [label]: true } }],
];

function generateAttempt(random, name, { hasSteps, hasLeadingData }) {
  const chunks = [{ type: "start" }, ...(hasLeadingData ? [{ type: "data-note", data: `<${name}>` }] : [])];
  for (let stepCount = 1 + random(3); stepCount > 0; stepCount--) {
    chunks.push(...(hasSteps ? [{ type: "start-step" }] : []));
    for (let partCount = 1 + random(3); partCount > 0; partCount--) {
      chunks.push(...PART_GENERATORS[random(PART_GENERATORS.length)](`<${name}.${chunks.length}>`));
    }
    chunks.push(...(hasSteps ? [{ type: "finish-step" }] : []));
  }
  return chunks;
}

/** Returns the message that the SDK builds from `chunks` alone. */
async function buildMessage(chunks) {
  // The SDK reports the message after each start chunk that has an id.
  const start = { type: "start", messageId: "s" };
  let result;
  const stream = convertArrayToReadableStream(structuredClone([start, ...chunks, start]));
  for await (const message of readUIMessageStream({ stream, terminateOnError: true })) {
    result = message;
  }
  return result;
}

const findLabels = (value) => [...new Set(JSON.stringify(value).match(/<[^>]*>/g))].sort();
const removeSteps = ({ parts, metadata }) => ({
  metadata,
  parts: parts.filter(({ type }) => type !== "step-start"),
});

/** Whether the last step has a call that the page may answer, which rules out a preview in that step. */
function hasUnansweredCall({ parts }) {
  const stepParts = parts.slice(parts.findLastIndex(({ type }) => type === "step-start") + 1);
  return stepParts.some(({ state }) => state === "input-available" || state === "approval-requested");
}

/** Reads three tasks. `caught-up` follows the first `replayedTaskCount` of them. */
async function runScenario(seed, replayedTaskCount) {
  const random = createRandom(seed);
  const shape = { hasSteps: random(4) > 0, hasLeadingData: random(2) > 0 };
  const committed = [];
  const announced = [];
  let hasExactSteps = true;
  const getMessage = () => setImmediate().then(() => chat.lastMessage);

  async function* readEvents() {
    if (replayedTaskCount === 0) {
      yield { type: "caught-up", offset: 0 };
    }
    for (let task = 1; task <= 3; task++) {
      const isReplay = task <= replayedTaskCount;
      const isCommittedBeforeRead = isReplay && random(3) > 0;
      const producers = random(4) === 0 ? ["a", "b"] : ["a"];
      const startAttempt = (producer, attempt) => ({
        id: { producer, epoch: [0, task, attempt] },
        unsent: generateAttempt(random, `${producer}${task}.${attempt}`, shape),
        sent: [],
      });
      const attempts = producers.map((producer) => startAttempt(producer, 1));
      let expected = await buildMessage(committed);
      while (attempts.length > 0) {
        const index = random(attempts.length);
        const { id, unsent, sent } = attempts[index];
        if (isCommittedBeforeRead) {
          attempts.splice(index, 1);
          while (unsent.length > 0) {
            const records = unsent.splice(0, 1 + random(12));
            yield { type: "records", offset: committed.length, records: structuredClone(records), ...id };
            committed.push(...records);
          }
          expected = await buildMessage(committed);
        } else if (random(10) === 0) {
          attempts[index] = startAttempt(id.producer, id.epoch[2] + 1);
          yield { type: "withdraw", ...id };
        } else if (unsent.length > 0) {
          const records = unsent.splice(0, 1 + random(4));
          sent.push(...records);
          yield { type: "provisional", records: structuredClone(records), ...id };
        } else {
          attempts.splice(index, 1);
          const type = random(4) === 0 ? "records" : "commit";
          yield {
            type,
            offset: committed.length,
            recordCount: sent.length,
            records: structuredClone(sent),
            ...id,
          };
          committed.push(...sent);
          expected = await buildMessage(committed);
        }
        const provisional = attempts.flatMap((attempt) => attempt.sent);
        const isBlocked = hasUnansweredCall(expected);
        hasExactSteps &&= !(isBlocked && shape.hasLeadingData);
        if (provisional.length === 0) {
          expect(removeSteps(await getMessage())).toEqual(removeSteps(expected));
        } else if (!isBlocked || provisional.some(({ type }) => type === "start-step")) {
          const content = [...committed, ...provisional].filter(({ type }) => type !== "message-metadata");
          expect(findLabels((await getMessage()).parts)).toEqual(findLabels(content));
        }
      }
      if (task === replayedTaskCount) {
        yield { type: "caught-up", offset: committed.length };
        expect(removeSteps(await getMessage())).toEqual(removeSteps(expected));
      }
    }
  }

  let finalMessage;
  const chat = createPlainChat(
    { client: { readEvents }, startAnswer: () => ({ stream: "s" }) },
    {
      onToolCall: ({ toolCall }) => void announced.push(toolCall),
      onData: (part) => isPreviewPart(part) || announced.push({ ...part }),
      onFinish: ({ message }) => (finalMessage = message),
    },
  );
  await chat.sendMessage({ text: "Question" });
  if (chat.error) {
    throw chat.error;
  }
  const normalize = hasExactSteps ? (message) => message : removeSteps;
  expect(normalize(finalMessage)).toEqual(normalize(await buildMessage(committed)));
  expect(announced).toEqual(committed.filter(({ type }) => /^(data-|tool-input-available)/.test(type)));
}

test.each([
  ["a live read", () => 0],
  ["a replay", (seed) => 1 + (seed % 3)],
])(
  "answers of random shapes appear as written, vanish if withdrawn and announce each commit once, in %s",
  async (_, getReplayedTaskCount) => {
    for (let seed = 1; seed <= SEED_COUNT; seed++) {
      await runScenario(seed, getReplayedTaskCount(seed)).catch((cause) => {
        throw new Error(`seed ${seed} failed`, { cause });
      });
    }
  },
);

test("an attempt's own reset-step removes only its last step", async () => {
  const [generateText] = PART_GENERATORS;
  const records = [
    ...["kept", "redone"].flatMap((label) => [{ type: "start-step" }, ...generateText(label)]),
    { type: "reset-step" },
    ...generateText("final"),
  ];
  const id = { producer: "workflow", epoch: [0, 1, 1] };
  async function* readEvents() {
    yield* records.map((record) => ({ type: "provisional", records: [record], ...id }));
    await setImmediate();
    expect(removeSteps(chat.lastMessage)).toEqual(removeSteps(await buildMessage(records)));
    yield { type: "commit", offset: 0, recordCount: records.length, ...id };
  }
  const chat = createPlainChat({ client: { readEvents }, startAnswer: () => ({ stream: "s" }) });
  await chat.sendMessage({ text: "Question" });
  expect([chat.error, chat.lastMessage]).toEqual([undefined, await buildMessage(records)]);
});
