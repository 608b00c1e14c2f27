import { setTimeout } from "node:timers/promises";
import { expect } from "vitest";
import { copyJson, createCall, createText, normalizeMessage } from "./chat-fixture.js";
import { runSeeds } from "./chat-races.js";
import { createRandom, getToolParts } from "./chat.js";

const STEP_COUNT = 9;

/**
 * One user asks, stops, approves and reloads at random, with slow reads, callbacks and start requests. The page must
 * end with the final message of the latest answer, and of each that it has acted on since, and have them when a stop
 * resolves. It resends no question after the next one, and no tool runs twice.
 */
export function runConversations(createFixture, context, seedCount) {
  const outcomes = ["accepted stop", "refused stop", "accepted earlier approval"];
  return runSeeds(runConversation, createFixture, context, seedCount, outcomes);
}

async function runConversation(createFixture, context, seed, outcomes) {
  const random = createRandom(seed + 2000);
  const delayRandomly = (boundMs) => setTimeout(random(boundMs));
  const hasCalls = Array.from({ length: STEP_COUNT + 1 }, (_, index) =>
    index === 0 ? seed % 2 === 1 : random(3) > 0,
  );
  const fixture = await createFixture(context, {
    getResponse(prompt) {
      const index = Number(prompt.findLast(({ role }) => role === "user").content[0].text);
      const [start, delta, end] = createText("half ");
      const calls = hasCalls[index] && prompt.at(-1).role === "user" ? [createCall("pay", `${index}`)] : [];
      return [start, delta, () => delayRandomly(calls.length > 0 ? 50 : 600), delta, end, ...calls];
    },
  });

  const lateQuestions = [];
  const requests = [];
  let questionCount = 0;
  let savedMessages;
  /** The backend of docs/ai-sdk.md. */
  const handleStart = async (request) => {
    const fault = random(6);
    await delayRandomly(fault < 2 ? 1500 : 50);
    if (fault === 0) return new Response(null, { status: 504 });
    const answer = await fixture.startAnswer(request);
    if (fixture.storedAnswer.answerId === request.answerId) savedMessages = request.messages;
    return answer;
  };
  const countQuestions = (messages) => messages?.filter(({ role }) => role === "user").length;
  const startAnswer = (request) => {
    if (!request.continuedMessage && countQuestions(request.messages) < questionCount) {
      lateQuestions.push(request.answerId);
    }
    return requests[requests.push(handleStart(copyJson(request))) - 1];
  };
  async function* readEvents(...parameters) {
    for await (const event of fixture.plugin.client.readEvents(...parameters)) {
      await delayRandomly(random(8) === 0 ? 700 : 1);
      yield event;
    }
  }
  const onToolCall = () => delayRandomly(random(3) === 0 ? 700 : 1);
  const openPage = (messages) =>
    fixture.openPage(
      { startAnswer, client: { readEvents } },
      { messages, onToolCall, sendAutomaticallyWhen: undefined },
    );

  let page = openPage([]);
  /** The earlier answers that the page has acted on since its last question. */
  const approvedIds = new Set();
  const approvedCallIds = new Set();
  const needsApproval = () => hasCalls[questionCount - 1] && !approvedCallIds.has(`${questionCount - 1}`);
  const waitForStart = () => expect.poll(() => countQuestions(savedMessages)).toBe(questionCount);
  const listActiveIds = () => [...new Set([...approvedIds, fixture.storedAnswer.answerId])];
  const listFinalMessages = () =>
    Promise.all(
      listActiveIds().map(async (id) => normalizeMessage((await fixture.getHandle(id).result()).message)),
    );
  const describePage = () => [
    page.status,
    page.error,
    listActiveIds().map((id) => normalizeMessage(page.messages.find((message) => message.id === id))),
  ];
  const findOpenApproval = (messages) =>
    messages.find((message) =>
      getToolParts({ messages: [message] }).some(({ state }) => state === "approval-requested"),
    );
  const approveCall = async (message) => {
    approvedIds.add(message.id);
    const [{ toolCallId }] = getToolParts({ messages: [message] });
    approvedCallIds.add(toolCallId);
    const { isAccepted } = await page.respond(toolCallId);
    const isEarlier = message.id !== fixture.storedAnswer.answerId;
    outcomes.add(`${isAccepted ? "accepted" : "refused"} ${isEarlier ? "earlier" : "latest"} approval`);
  };
  const stopAnswer = async () => {
    const { isAccepted } = await page.stopAnswer();
    const stateAtStop = describePage();
    outcomes.add(isAccepted ? "accepted stop" : "refused stop");
    expect(stateAtStop).toEqual(["ready", undefined, await listFinalMessages()]);
  };
  const askQuestion = async () => {
    approvedIds.clear();
    const requestCount = requests.length;
    void page.sendMessage({ text: `${questionCount++}` });
    await expect.poll(() => requests.length).toBeGreaterThan(requestCount);
  };
  const steps = {
    stopAndAsk: () => stopAnswer().then(askQuestion),
    async stopAfterEnd() {
      await waitForStart();
      await (needsApproval() || fixture.getHandle().result());
      await steps.stopAndAsk();
    },
    async askDuringApproval() {
      if (needsApproval() && approvedIds.size === 0) {
        await expect.poll(() => findOpenApproval(page.messages.slice(-1))).toBeDefined();
        await (random(2) && page.stop());
        await askQuestion();
      }
    },
    async approveEarliestCall() {
      await waitForStart();
      const message = findOpenApproval(page.messages);
      await (message && approveCall(message));
    },
    async reloadPage() {
      await waitForStart();
      await page.stop();
      approvedIds.clear();
      page = openPage(savedMessages);
      void page.resumeStream();
    },
  };

  await askQuestion();
  // The first steps reach the required outcomes at any timing.
  const firstSteps = hasCalls[0]
    ? seed % 4 === 1
      ? ["askDuringApproval", "approveEarliestCall"]
      : ["stopAndAsk"]
    : ["stopAfterEnd"];
  const history = [];
  try {
    for (let index = 0; index < STEP_COUNT; index++) {
      await delayRandomly([1, 200, 900][random(3)]);
      history.push(firstSteps[index] ?? Object.keys(steps)[random(5)]);
      await steps[history.at(-1)]();
    }
    await waitForStart();
    if (needsApproval()) {
      await stopAnswer();
    }
    await expect.poll(describePage).toEqual(["ready", undefined, await listFinalMessages()]);
  } catch (cause) {
    throw new Error(`after the steps ${history.join(", ")}`, { cause });
  }
  await Promise.all(requests);
  expect(lateQuestions).toEqual([]);
  expect(fixture.answers.size).toBe(questionCount);
  expect(fixture.toolRuns).toEqual([...new Set(fixture.toolRuns)]);
}
