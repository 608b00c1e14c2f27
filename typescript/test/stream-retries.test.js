import { streamText } from "ai";
import { convertArrayToReadableStream, MockLanguageModelV4 } from "ai/test";
import { expect, test } from "vitest";
import { createRetryTransform, writeAnswer } from "../src/ai/index.js";
import {
  createCall,
  createText,
  defineChatFixture,
  importDefaultModules,
  waitForAbort,
} from "./support/chat-fixture.js";
import { expectFailure } from "./support/known-issues.js";

const createFixture = defineChatFixture(importDefaultModules);
const MODEL_ERROR = { type: "error", error: new Error("overloaded") };
const FAILED_TRY = [
  { type: "reasoning-start", id: "r" },
  { type: "reasoning-delta", id: "r", delta: "Hmm" },
  ...createText("Sydney", false),
];

function getTexts(message) {
  return (message?.parts ?? []).flatMap(({ text }) => text ?? []);
}

test.for([
  ["at the call's end", () => undefined, ["Plan. ", "Hmm", "Sydney", "Canberra"]],
  ["at once, with the transform", createRetryTransform, ["Plan. ", "Canberra"]],
])("a retried step's failed try is withdrawn %s", async ([, createTransform, textsDuringRetry], context) => {
  let page;
  const waitForTexts = (texts) => async () => {
    await context.expect.poll(() => getTexts(page.messages[1])).toEqual(texts);
  };
  const fixture = await createFixture(context, {
    responses: [
      [...createText("Plan. "), createCall("search")],
      [...FAILED_TRY, waitForTexts(["Plan. ", "Hmm", "Sydney"]), MODEL_ERROR],
      [...createText("Canberra"), waitForTexts(textsDuringRetry)],
    ],
    modelOptions: { streamRetries: 1, experimental_transform: createTransform() },
  });
  page = fixture.askQuestion();
  const { message } = await fixture.expectAgreement(page);
  expect(getTexts(message)).toEqual(["Plan. ", "Canberra"]);
  expect([fixture.prompts.length, fixture.toolRuns]).toEqual([3, ["search"]]);
});

test.for([
  ["", () => ({}), ["Plan. ", "Can"]],
  [", with the transform", () => ({ experimental_transform: createRetryTransform() }), ["Plan. ", "Can"]],
  [", without telemetry", () => ({ telemetry: { isEnabled: false } }), ["Plan. ", "Can"]],
])(
  "a stop during a retry withdraws the failed try%s",
  async ([label, createOptions, expectedTexts], context) => {
    const fixture = await createFixture(context, {
      responses: [
        [...createText("Plan. "), createCall("search")],
        [...FAILED_TRY, MODEL_ERROR],
        [...createText("Can", false), waitForAbort],
      ],
      modelOptions: { streamRetries: 1, ...createOptions() },
    });
    const page = fixture.askQuestion();
    await context.expect.poll(() => getTexts(page.messages[1])).toContain("Can");
    await page.stopAnswer();
    const texts = getTexts((await fixture.expectAgreement(page)).message);
    expect(texts.filter((text) => text !== "Plan. ")).toEqual(["Can"]);
    const checkTexts = () => expect(texts).toEqual(expectedTexts);
    await (label === ", without telemetry"
      ? expectFailure(
          "A Stop withdraws the finished text of a step that may have been retried",
          /Plan/,
          checkTexts,
        )
      : checkTexts());
  },
);

test("a stop withdraws the failed try of an earlier step", async (context) => {
  const fixture = await createFixture(context, {
    responses: [
      [...FAILED_TRY, MODEL_ERROR],
      [createCall("search")],
      [...createText("It is "), ...createText("Can", false), waitForAbort],
    ],
    modelOptions: { streamRetries: 1 },
  });
  const page = fixture.askQuestion();
  await context.expect.poll(() => getTexts(page.messages[1])).toContain("Can");
  await page.stopAnswer();
  expect(getTexts((await fixture.expectAgreement(page)).message)).toEqual(["It is ", "Can"]);
});

test("without savepoints, a retried step fails the attempt", async () => {
  const finish = {
    type: "finish",
    finishReason: { unified: "stop" },
    usage: { inputTokens: {}, outputTokens: {} },
  };
  const responses = [
    [...FAILED_TRY, MODEL_ERROR],
    [...createText("Canberra"), finish],
  ];
  const model = new MockLanguageModelV4({
    doStream: async () => ({ stream: convertArrayToReadableStream(responses.shift()) }),
  });
  const modelResult = streamText({ model, prompt: "?", streamRetries: 1, onError() {} });
  await expect(writeAnswer(modelResult, () => {})).rejects.toThrow("no createSavepoint");
});
