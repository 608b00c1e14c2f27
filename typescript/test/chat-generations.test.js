import { expect, inject, test } from "vitest";
import {
  ACCEPTED,
  copyJson,
  createCall,
  createRefusal,
  createText,
  defineChatFixture,
  importDefaultModules,
  waitForAbort,
} from "./support/chat-fixture.js";
import { describeParts } from "./support/chat.js";

const createFixture = defineChatFixture(importDefaultModules);
const MODEL_ERROR = [{ type: "error", error: new Error("overloaded") }];

/** Resets the answer's workflow to the workflow task that scheduled its last model call, or the one at `callIndex`. */
async function resetLastModelCall(fixture, callIndex = -1) {
  const handle = fixture.getHandle();
  const { events } = await handle.fetchHistory();
  const { workflowTaskCompletedEventId } = events
    .map((event) => event.activityTaskScheduledEventAttributes)
    .filter((scheduled) => scheduled?.activityType.name === "epochstreamCallModel")
    .at(callIndex);
  await fixture.temporalClient.workflowService.resetWorkflowExecution({
    ...{ namespace: "default", workflowExecution: { workflowId: handle.workflowId } },
    ...{ workflowTaskFinishEventId: workflowTaskCompletedEventId, requestId: crypto.randomUUID() },
  });
}

test.for(["provisional", "committed"])(
  "after a reset, pages in the %s view show the answer once",
  async (view, context) => {
    const responses = ["Kept", "Discarded", "Final"].map((text, index) => [
      ...createText(text),
      createCall(index === 0 ? "locate" : "transfer", text),
    ]);
    const fixture = await createFixture(context, { responses, transportOptions: { view } });
    const pages = [fixture.askQuestion(), await fixture.reloadPage()];
    await Promise.all(pages.map((page) => page.waitForStates("output-available", "approval-requested")));
    await resetLastModelCall(fixture);
    await expect.poll(() => describeParts(pages[0])).toContain("Final");
    await pages[0].waitForStates("output-available", "approval-requested");
    expect(await pages[0].respond("Final")).toEqual(ACCEPTED);
    await fixture.expectAgreement(...pages);
    const expectedParts = ["Kept", "tool-locate", "Final", "tool-transfer", "Done"];
    for (const page of pages) {
      expect(describeParts(page).filter((part) => part !== "step-start")).toEqual(expectedParts);
    }
    expect(fixture.toolRuns).toEqual(["Kept", "Final"]);
  },
);

test.for([
  ["completed", [createText("Discarded")]],
  ["failed", [MODEL_ERROR, MODEL_ERROR]],
])("a reload shows the new run after the reset of a %s answer", async ([endReason, responses], context) => {
  const fixture = await createFixture(context, { responses });
  await fixture.openPage().sendMessage({ text: "?" });
  const { admin } = fixture.plugin.client;
  expect(await admin.describeStream(fixture.storedAnswer.stream)).toMatchObject({ endReason });
  await resetLastModelCall(fixture);

  const { message } = await fixture.getHandle().result();
  const page = await fixture.reloadPage();

  expect(message.parts.at(-1).text).toBe("Done");
  await expect.poll(() => describeParts(page)).toEqual(["step-start", "Done"]);
  await expect.poll(() => [page.status, page.error]).toEqual(["ready", undefined]);
});

test("an answer with the largest message can make the default number of model calls", async (context) => {
  const output = "x".repeat(1_890_000);
  const responses = ["archive", ...Array(18).fill("locate")].map((name, index) => [
    createCall(name, `${index}`),
  ]);
  const fixture = await createFixture(context, { responses, tools: { archive: () => output } });

  const { status, calls } = await fixture.expectAgreement(fixture.askQuestion());

  expect([status, fixture.prompts.length, calls[0].output === output]).toEqual(["finished", 20, true]);
});

test("after a retry of the workflow, pages show only the new run", async (context) => {
  const fixture = await createFixture(context, {
    responses: [[...createText("Discarded"), createCall("archive")], MODEL_ERROR, MODEL_ERROR],
    startOptions: { retry: { maximumAttempts: 2, initialInterval: 10 } },
  });
  const pages = [fixture.askQuestion(), await fixture.reloadPage()];
  await fixture.expectAgreement(...pages);
  expect(pages.map(describeParts)).toEqual(Array(2).fill(["step-start", "Done"]));
});

const FOUR_ATTEMPTS = { workflowType: "answerQuestionInFourAttempts", retry: { initialInterval: 10 } };

test.for(["Stop", "cancellation"])("the retries of the workflow keep a %s", async (action, context) => {
  const fixture = await createFixture(context, {
    responses: [[...createText("Partial", false), waitForAbort]],
    startOptions: FOUR_ATTEMPTS,
  });
  const page = fixture.askQuestion();
  await expect.poll(() => describeParts(page)).toContain("Partial");
  if (action === "Stop") {
    expect(await page.stopAnswer()).toEqual(ACCEPTED);
  } else {
    await fixture.getHandle().cancel();
  }
  expect(await fixture.expectAgreement()).toMatchObject({ status: "stopped" });
  expect(fixture.prompts).toHaveLength(1);
});

test("the retries of the workflow answer again without a Stop", async (context) => {
  const fixture = await createFixture(context, { startOptions: FOUR_ATTEMPTS });
  fixture.askQuestion();
  expect(await fixture.expectAgreement()).toMatchObject({ status: "finished" });
  expect(fixture.prompts).toHaveLength(3);
});

test.for(["trim", "reset"])("a stale approval runs no tool again after a %s", async (change, context) => {
  const fixture = await createFixture(context, { responses: [[createCall("pay")]] });
  const page = fixture.askQuestion();
  await page.waitForStates("approval-requested");
  const messages = copyJson(page.messages);
  await page.respond("pay");
  await fixture.expectAgreement(page);
  if (change === "trim") {
    const { stream } = fixture.storedAnswer;
    const { nextOffset: offset } = await fixture.plugin.client.admin.describeStream(stream);
    const response = await fetch(`${inject("nodeUrls")[0]}/v1/streams/trim`, {
      method: "POST",
      headers: { "Content-Type": "application/json" },
      body: JSON.stringify({ stream, offset }),
    });
    expect(response.ok).toBe(true);
  } else {
    await resetLastModelCall(fixture, 0);
    await fixture.getHandle().result();
  }
  const stalePage = fixture.openPage({}, { messages });

  expect(await stalePage.respond("pay")).toEqual(createRefusal("ended"));

  if (change === "trim") {
    await expect.poll(() => stalePage.error?.message).toContain("trimmed");
    expect(stalePage.messages).toEqual(messages);
  } else {
    await fixture.expectAgreement(stalePage);
  }
  expect([fixture.answers.size, fixture.toolRuns]).toEqual([1, ["pay"]]);
});
