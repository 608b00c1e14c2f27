import { setTimeout } from "node:timers/promises";
import { expect } from "vitest";
import { createCall, createText } from "./chat-fixture.js";
import { createRandom, getToolParts } from "./chat.js";

const TOOL_NAMES = ["search", "archive", "locate", "ask", "pay", "transfer", "share"];
const CONCURRENT_SEED_COUNT = 4;

export function runRaces(createFixture, context, seedCount) {
  const outcomes = ["finished", "stopped", "accepted approve", "accepted result", "refused claim"];
  return runSeeds(runRace, createFixture, context, seedCount, outcomes);
}

/** Runs `seedCount` scenarios, or CHAT_SEED_COUNT from CHAT_FIRST_SEED. A seed fixes the scenario, but not its timing. */
export async function runSeeds(runScenario, createFixture, context, seedCount, expectedOutcomes) {
  const firstSeed = Number(process.env.CHAT_FIRST_SEED ?? 1);
  const seeds = Array.from(
    { length: process.env.CHAT_SEED_COUNT ?? seedCount },
    (_, index) => firstSeed + index,
  );
  const outcomes = new Set();
  const runRemainingSeeds = async () => {
    for (let seed; (seed = seeds.shift()) !== undefined;) {
      await runScenario(createFixture, context, seed, outcomes).catch((cause) => {
        seeds.length = 0;
        throw new Error(`seed ${seed} failed`, { cause });
      });
    }
  };
  await Promise.all(Array.from({ length: CONCURRENT_SEED_COUNT }, runRemainingSeeds));
  expect([...outcomes]).toEqual(expect.arrayContaining(expectedOutcomes));
}

/** Two pages and a reload race a stop, approvals and results, through lost requests and a failing model call. */
async function runRace(createFixture, context, seed, outcomes) {
  const random = createRandom(seed + 1000);
  const steps = [0, 1].map((step) =>
    TOOL_NAMES.filter(() => random(2)).map((name) => createCall(name, `${name} ${step}`)),
  );
  let failingRequestIndex = random(4);
  const delayRandomly = (boundMs = 60) => setTimeout(random(boundMs));
  const fixture = await createFixture(context, {
    getResponse(prompt) {
      const calls = steps[prompt.filter(({ role }) => role === "assistant").length] ?? [];
      return failingRequestIndex-- === 0
        ? [
            ...createText("withdrawn"),
            createCall("locate", "withdrawn"),
            () => delayRandomly(),
            { type: "error", error: "overloaded" },
          ]
        : [...createText("text"), () => delayRandomly(), ...calls];
    },
    tools: Object.fromEntries(TOOL_NAMES.map((name) => [name, () => delayRandomly().then(() => "result")])),
  });

  /** By action id, the accepted actions. */
  const accepted = new Map();
  /** By action id, whether a stop had been acknowledged before the action's first request. */
  const followsStop = new Map();
  let isStopAcknowledged = false;
  const requests = [];
  const sendUnreliably = async (sendRequest) => {
    await delayRandomly();
    const fault = random(10);
    const reply = fault === 0 ? undefined : await sendRequest();
    await delayRandomly();
    return fault <= 1 ? new Response(null, { status: 503 }) : reply;
  };
  const transportOptions = {
    startAnswer: (request) => sendUnreliably(() => fixture.startAnswer(request)),
    sendAction(request) {
      const { actionId, action } = request;
      followsStop.set(actionId, followsStop.get(actionId) ?? isStopAcknowledged);
      const reply = sendUnreliably(async () => {
        const result = await fixture.sendAction(request);
        outcomes.add(`${result.isAccepted ? "accepted" : "refused"} ${action.type}`);
        if (result.isAccepted) {
          accepted.set(actionId, action);
          isStopAcknowledged ||= action.type === "stop";
        }
        return result;
      });
      requests.push(reply);
      return reply;
    },
  };

  let hasEnded = false;
  /** Answers each open request once, and sometimes cancels the read first. */
  const actAsUser = async (page) => {
    const answeredIds = new Set();
    while (!hasEnded) {
      await delayRandomly(150);
      const { toolCallId, state } =
        getToolParts(page).find(
          (part) =>
            !answeredIds.has(part.toolCallId) &&
            (part.state === "approval-requested" ||
              (part.state === "input-available" && part.type === "tool-ask")),
        ) ?? {};
      if (toolCallId !== undefined) {
        answeredIds.add(toolCallId);
        await (random(8) === 0 && page.stop());
        await (state === "input-available"
          ? page.addOutput(toolCallId, { output: "result" })
          : page.respond(toolCallId, random(4) > 0));
      }
    }
    return page;
  };
  const stopDelayMs = [random(100), random(1000), random(3000), undefined][random(4)];
  const [firstView, secondView] = [1, 2].map(() => (random(3) === 0 ? "committed" : undefined));
  const firstPage = fixture.askQuestion({ ...transportOptions, view: firstView });
  const secondPage = fixture.reloadPage({ ...transportOptions, view: secondView });
  const reloadedPage = delayRandomly(1500).then(() => fixture.reloadPage(transportOptions));
  const users = [firstPage, secondPage, reloadedPage].map(async (page) => actAsUser(await page));
  const stopAnswer = async () => {
    await setTimeout(stopDelayMs);
    const { isAccepted } = await (random(2) ? firstPage : await secondPage).stopAnswer();
    // A stop with the start request needs no action.
    isStopAcknowledged ||= isAccepted;
    expect(isAccepted).toBe(isStopAcknowledged);
  };
  try {
    await secondPage;
    await Promise.all([fixture.getHandle().result(), stopDelayMs !== undefined && stopAnswer()]);
  } finally {
    hasEnded = true;
  }
  const { status, message, calls } = await fixture.expectAgreement(...(await Promise.all(users)));
  await Promise.all(requests);

  outcomes.add(status);
  expect(status).toBe(isStopAcknowledged ? "stopped" : "finished");
  expect(fixture.answers.size).toBe(1);
  expect(JSON.stringify([message, fixture.toolRuns])).not.toContain("withdrawn");
  expect([...accepted].filter(([actionId]) => followsStop.get(actionId))).toEqual([]);
  for (const { toolCallId, state, approval, output } of calls) {
    const getTypes = (isTarget) => [...accepted.values()].filter(isTarget).map(({ type }) => type);
    const responses = getTypes((action) => approval && action.approvalId === approval.id);
    const pageActions = getTypes((action) => action.toolCallId === toolCallId);
    const runCount = fixture.toolRuns.filter((id) => id === toolCallId).length;
    const name = toolCallId.split(" ")[0];
    const expectCall = (value) => expect(value, `call ${toolCallId} in the state ${state}`);
    expectCall(state).toMatch(status === "finished" ? /^output-(available|denied)$/ : /^output-/);
    expectCall(responses.length).toBeLessThanOrEqual(1);
    expectCall(approval?.approved ?? false).toBe(responses[0] === "approve");
    // A retry of the model call repeats its own tools.
    const maxRunCount = approval?.approved === false ? 0 : ["search", "pay"].includes(name) ? 2 : 1;
    expectCall(runCount).toBeLessThanOrEqual(maxRunCount);
    expectCall(output === undefined || name === "ask" || runCount > 0).toBe(true);
    if (["locate", "share", "ask"].includes(name)) {
      const claimCount = pageActions.filter((type) => type === "claim").length;
      expectCall(claimCount).toBeLessThanOrEqual(1);
      expectCall(runCount).toBeLessThanOrEqual(claimCount);
      expectCall(pageActions.length - claimCount).toBe(output === undefined ? 0 : 1);
    }
  }
}
